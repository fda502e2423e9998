# An import of rows without a key needed one more connection than before

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run check of the importer's fixes.
- **Symptom:** With exactly six free connections it failed with error 1040 after 61 s. No release has the bug.
- **Cause:** Four open chunks held their connections while their fences waited for another.
- **Fix:** A transaction repeats on its own connection each fence that has no answer after a second. It still commits only after a final answer for every key. Chunks also connect in file order, so 50,000 rows now load with three free connections; f416a5f needs six. With fewer than six, a chunk that retries can still [lose its connection to a later one](import-retry-lacks-a-connection.md).
- **Cost:** With six free connections 50,000 rows took 2.4 s, and with three 10 s. Without a limit, 200,000 rows took 3.1 to 4.6 s, and 3.7 to 5.2 s before, on a loaded machine. A fence that takes over a second can be recorded twice.
- **Test:** `TestRetryingChunkGetsAConnection` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
