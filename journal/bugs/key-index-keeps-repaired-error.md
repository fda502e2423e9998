# A verifier stopped countersigning after its key index read a damaged version

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the archive and of damaged disks.
- **Symptom:** After `CREATE INDEX`, the verifier repaired the version, but logged "countersigning waits for a repair" until its restart.
- **Cause:** The key index stored the state's error, and returned it to every retry.
- **Fix:** The key index does not store that error. It reads the state before it changes anything, so the interval can be repeated.
- **Cost:** None.
- **Test:** `TestAdvanceContinuesAfterTheRepairOfAVersion` in `internal/audit/keyindex/index_test.go`.
