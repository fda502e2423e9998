# A lost connection committed its idempotency key, and the retry stored nothing

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** `LEDGER_OUTCOME` returned a receipt for a key whose write had never been sent.
- **Cause:** Closing a session added its postponed foreign keys with an `ALTER TABLE` under the key that was still set.
- **Fix:** Sessions postpone no foreign keys, so closing one commits nothing.
- **Cost:** None known.
- **Test:** `TestSessionMaintenanceDoesNotUseTheKey` in `internal/sql/engine/repetition_test.go`. The original reproduction passes.
