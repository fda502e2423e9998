# Two transactions that read each other's row history both committed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of documented behavior.
- **Symptom:** Each saw no acceptance in the other offer's `LEDGER_HISTORY` and accepted its own.
- **Cause:** History functions recorded no read.
- **Fix:** `LEDGER_HISTORY` records a read of its key, `LEDGER_CHANGES` without a past last height one of the table, and `ledger.policies` one of the catalog. Reads of the other `ledger` tables are still not validated: most change with every batch.
- **Cost:** Such transactions can abort.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/history_isolation.txt`. The original reproduction passes.
