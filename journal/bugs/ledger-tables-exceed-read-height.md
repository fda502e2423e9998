# `ledger.users` and `ledger.countersignatures` showed rows above the read height

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** Both changed within a `READ ONLY` transaction.
- **Cause:** They read the node's newest state.
- **Fix:** Accounts come from the statement's snapshot. Countersignatures and `ledger.parties` stop at its height. A signature of an earlier interval can still arrive during a transaction, because signatures are not part of the state.
- **Cost:** None known.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/history_isolation.txt`. `TestLedgerTablesShowTheNodeState` in `internal/sql/engine/engine_test.go`. The original reproduction passes.
