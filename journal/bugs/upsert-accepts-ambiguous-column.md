# An upsert from a query accepted ambiguous column names

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a review of the project's records, confirmed against MySQL 8.4.
- **Symptom:** If both tables had `quantity`, `ON DUPLICATE KEY UPDATE quantity = quantity` kept the old value. A column of an aggregated query gave
  an arbitrary row's value.
- **Cause:** Names were matched against the written table alone.
- **Fix:** They are also checked against the query's tables, with MySQL's errors 1052 and 1054. Beside a row alias, an inserted column needs
  a qualifier too. In a subquery after `INSERT ... SELECT`, an unqualified name still means the written table.
- **Cost:** Such statements must qualify the name.
- **Test:** `TestScripts/writes`, which runs `internal/sql/testdata/writes.txt`.
