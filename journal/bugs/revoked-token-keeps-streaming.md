# A revoked token kept its open streams

- **Status:** fixed
- **Severity:** security
- **Found by:** reasoning in the project's own records.
- **Symptom:** A feed went on delivering new rows after `token revoke`.
- **Cause:** A token was checked only at the start of a request.
- **Fix:** Each write of a response checks the token again, against a state at least as new as the data. A cut-off node cannot learn of a revocation, and it must keep serving stale reads, so it still accepts the token for the rows that it has.
- **Cost:** One lookup and decryption for each write; not measured.
- **Test:** `TestRevocationEndsAnOpenFeed` in `internal/role/replica/token_test.go`. There was no earlier reproduction.
