# A node's row locks vanished briefly after a pause

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of row locks.
- **Symptom:** After the holder's node resumed from a pause of 1.5 s, another node's `NOWAIT` got the locked row.
- **Cause:** The resumed node briefly knows no log leader, and closed its connection to the lease server, which then forgot its locks.
- **Fix:** The connection stays open until another leader is known, or none has been for 2 s.
- **Cost:** If the leader stalls and no other is elected, a lease request waits up to 2 s longer.
- **Test:** `TestConnectionOutlastsAShortLossOfTheLeader` in `internal/network/lease/client_test.go`. The original reproduction passes.
