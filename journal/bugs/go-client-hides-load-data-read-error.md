# `Exec` of `LOAD DATA` reported success for a part of a file

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the clients.
- **Symptom:** A truncated gzip stream committed half of its rows, with a receipt and no error.
- **Cause:** The driver ends the file normally after a read error. The client took the error for a lost reply and found the commit. The server also sent a receipt row where the protocol allows none.
- **Fix:** The client runs `LOAD DATA` in a transaction, which a read error ends. The server answers `LOAD DATA` with an OK packet.
- **Cost:** Two more round trips.
- **Test:** `TestFileThatCannotBeReadToItsEndCommitsNothing` in `client/commit_test.go`. The original reproduction passes.
