# `BATCH LIMIT` with `AS OF` omitted and duplicated rows after a change of the primary key

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** A copy of four past rows lacked one and had two of them twice.
- **Cause:** The statement divided the past rows by the current primary key, which was neither unique nor `NOT NULL` then.
- **Fix:** It uses the primary key of that height.
- **Cost:** None known.
- **Test:** `TestBatchAsOfUsesThePrimaryKeyOfThatHeight` in `internal/sql/engine/batch_test.go`. The original reproduction passes.
