# `Client.Query` failed for an argument such as `bob@163.com`

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** The error was "expected a result column with exactly one height label".
- **Cause:** An argument in the select list becomes part of the column's name, where `@163.` resembles a label.
- **Fix:** Only a table name precedes the label, and it is part of the query's text. If that text has no such pattern, the first match is the label.
- **Cost:** None.
- **Test:** `TestArgumentThatResemblesALabelIsAccepted` in `client/client_test.go`.
