# A multi-row upsert with `id = VALUES(id)` overwrote its own rows

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the fixes to transactions. No release has the bug.
- **Symptom:** Three proposed rows left one, without an error.
- **Cause:** The [fix for drivers' generated keys](generated-keys-after-skipped-row.md) passed a generated value on even if the update had stored it.
- **Fix:** Only a value that was not stored is passed on.
- **Cost:** None known.
- **Test:** `TestGeneratedIDThatAnUpdateStoredIsNotPassedOn` in `internal/sql/engine/write_race_test.go`.
