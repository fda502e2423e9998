# An update event could change the primary key

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients.
- **Symptom:** After `ab-1` became `AB-1`, a copy that stores rows under their key held both.
- **Cause:** Both spellings have one encoded key, so the change is one row version.
- **Fix:** Every change list shows it as a delete and an insert. Both count as one event in a cursor, so stored cursors keep their meaning.
- **Cost:** The cursor of that delete has version 3, which a node of an earlier release refuses. Each listed update decodes its text key columns; not measured.
- **Test:** `TestNewSpellingOfKeyIsDeleteAndInsert` in `internal/audit/auditor/changes_test.go`, `TestFeedResumesBetweenDeleteAndInsertOfRespelledKey` in `internal/role/replica/changefeed/cursor_spelling_test.go`. The original reproduction passes.
