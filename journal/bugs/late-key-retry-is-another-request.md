# An identical retry is called another request if its key follows a write

- **Status:** fixed
- **Severity:** misleading error
- **Found by:** a model-run review of the idempotency rules.
- **Symptom:** The second run of `BEGIN; UPDATE ...; SET idempotency_key = 'k'; COMMIT` got error 1440, "that transaction was another request". A client that believes it may pay again under a new key.
- **Cause:** Statements before the key are not recorded, and the lack of a match was reported as a difference.
- **Fix:** The first commit marks its record as incomplete. Either kind of retry gets error 1180 with the position, like every other request that a node cannot compare. Refusing the late key was rejected, because programs that set it late commit at most once and would stop working.
- **Cost:** One more entry in the record of such a commit.
- **Test:** `TestLateKeyCommitsOnceAndItsRetryIsNotCalledAnotherRequest` in `internal/sql/engine/repetition_uncompared_test.go`.
