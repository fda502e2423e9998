# Error 1213 named a later write of another column as the winner

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of open leads.
- **Symptom:** A conditional UPDATE lost to a change of its column, but the error and the receipt named a later change of a note. Error 1062 did the same.
- **Cause:** Replay, and the origin for a duplicate key, reported the row's last writer.
- **Fix:** Under format version 3 replay takes the winner from the conflict window, by the columns that decided the effect. For a duplicate key, the origin and the console follow the row's versions back to the last write of the key's columns. If either finds none, no winner is named.
- **Cost:** A format change; outcomes of earlier batches are hashed and keep the last writer. One window lookup per such abort (not measured).
- **Test:** `TestAbortNamesTheWriteThatCausedIt` in `internal/replay/winner_test.go`, and `TestScripts/key_text` in `internal/sql/script_test.go`. The reproduction passes.
