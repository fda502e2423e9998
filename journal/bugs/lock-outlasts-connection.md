# A named lock whose acquisition had an unknown outcome outlasted its connection

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** `GET_LOCK` failed while the log was paused, then committed, and blocked others until its lease ended.
- **Cause:** The holder released only locks whose acquisition was confirmed.
- **Fix:** It also releases unconfirmed ones. An acquisition that commits only after the connection has closed still lasts for its lease of 15 s.
- **Cost:** None known.
- **Test:** `TestLockWithAnUnknownOutcomeIsRefusedAndReleased` in `internal/sql/engine/named_locks_test.go`. The original reproduction passes.
