# The shell ran a truncated line

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A DELETE removed an unlisted row.
- **Cause:** The line editor drops tabs and characters after 4,096.
- **Fix:** Tabs are kept. After a line above 4,000 bytes, input is discarded until `\c`.
- **Cost:** Long lines must come from a file.
- **Test:** `TestTerminalAcceptsOnlyUnchangedLines` in `internal/tool/sqlshell/terminal_test.go`. The original reproduction passes.
