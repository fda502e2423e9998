# Prepared statements rounded FLOAT results to six digits

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients.
- **Symptom:** The stored value 1234567 was read as 1234570.
- **Cause:** The binary row was built from the text protocol's rounded form.
- **Fix:** A binary row has the stored bits.
- **Cost:** None known.
- **Test:** `TestBinaryResultHasEveryBitOfAFloat` in `internal/sql/binary_protocol_test.go`. The original reproduction passes.
