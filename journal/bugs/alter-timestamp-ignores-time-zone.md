# ALTER TABLE to or from TIMESTAMP shifted the values outside UTC

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** Under `+02:00`, every converted value moved by two hours.
- **Cause:** Replay converts in UTC, and the origin accepted the statement in any zone.
- **Fix:** The origin refuses the conversion unless the session is in UTC, and names both alternatives. Converting in a named zone would make the zone
  database a part of the format.
- **Cost:** Such a migration needs `SET time_zone`, or a new column and an UPDATE.
- **Test:** `TestScripts/column_definitions`, which runs `internal/sql/testdata/column_definitions.txt`. The original reproduction passes through the
  refusal.
