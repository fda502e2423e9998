# Nodes with different tzdata gave different results at one height

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** `CONVERT_TZ` returned different dates on two siblings.
- **Cause:** `time.LoadLocation` uses Go's embedded database only if the machine has no file for the zone.
- **Fix:** Zones come only from an archive in the executable. Its names match in any letter case, as in MySQL.
- **Cost:** A change of a zone's rules needs a release with a new `internal/sql/scalar/temporal/zoneinfo.zip`.
- **Test:** `TestNamedZonesIgnoreTheMachinesDatabase` in `internal/sql/scalar/time_zone_test.go`. The original reproduction passes.
