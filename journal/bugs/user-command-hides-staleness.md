# `vinterdb user list` and `user show` did not label a stale result

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a developer's search for tools that trust a stale node.
- **Symptom:** A stale node's users and grants were printed like current ones.
- **Cause:** The command ignored the label and the warnings of its query.
- **Fix:** It prints the statement's warnings to standard error, as `vinterdb sql` does.
- **Cost:** One round trip.
- **Test:** `TestUserCommandLabelsStaleResult` in `cmd/vinterdb/user_test.go`.
