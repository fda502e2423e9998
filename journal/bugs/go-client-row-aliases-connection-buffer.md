# `Row.Scan` into `sql.RawBytes` returned another query's value

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** The call succeeded, and the value changed with the pool's next query.
- **Cause:** `Row.Scan` releases the connection whose buffer the bytes alias.
- **Fix:** It refuses that destination, as `database/sql` does.
- **Cost:** Callers must scan into `[]byte`.
- **Test:** `TestRowRefusesRawBytes` in `client/query_test.go`. The original reproduction passes.
