# A node that had deleted its ledger for a rollback answered "Unknown database"

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test: the network simulation with the seed 91112.
- **Symptom:** A party chose a recovery whose log did not run yet. After 3 s, those of its replica nodes that had pruned the surviving height refused logins with error 1049. That error has no stale label, and clients do not retry it. No data was lost.
- **Cause:** Such a node deletes its ledger and state, but kept the file `caught-up`. So it served height 0 like a cut-off node with an old disk.
- **Fix:** It deletes that file before the ledger.
- **Cost:** Like a node with an empty disk, it accepts no connection until it has caught up.
- **Test:** `TestNodeThatDeletesItsLedgerAcceptsNoConnectionUntilItHasCaughtUp` in `test/simulation/trust_scenarios_test.go`.
