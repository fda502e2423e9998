# The first attempt could commit after its retry had failed with a final error

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** A retry under the key violated a CHECK constraint. The delayed first attempt committed afterwards.
- **Cause:** An attempt that failed at its origin, or had nothing to write, left no trace in the ledger.
- **Fix:** The node commits a fence before such an answer, and gives error 1290 if it cannot.
- **Cost:** One commit per failed or empty keyed request, which publishes its key. The Go client's generated keys are exempt.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/idempotency.txt`. `TestFailureIsFinalOnlyAfterItsFence` in `internal/sql/engine/repetition_test.go`. The original reproduction passes.
