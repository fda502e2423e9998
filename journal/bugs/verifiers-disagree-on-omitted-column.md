# The JavaScript verifier accepted a payload without a required column

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of confidential columns.
- **Symptom:** It reported a `NOT NULL` column as a disclosed NULL, where the Go verifier and every node called the payload invalid.
- **Cause:** It did not validate the fill value of a column without an entry.
- **Fix:** It does.
- **Test:** `TestVerifiersAgreeOnMalformedPlaintexts` in `test/vectors/disclosure_test.go`.
