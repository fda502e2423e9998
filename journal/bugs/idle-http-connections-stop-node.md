# HTTP connections without a token stopped a node

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** Stalled requests used up the file descriptors, and the next write to a state file ended the process.
- **Cause:** The HTTP server had no connection limit and no timeout for bodies.
- **Fix:** At its limit the server closes the connection that has gone longest without an authenticated request. A plain limit would have let anyone block health checks. Uploads and downloads have timeouts. The SQL, HTTP and peer listeners each get a fixed share of the descriptor limit.
- **Cost:** At most 1,024 HTTP connections. A low descriptor limit lowers `sql.max_connections`.
- **Test:** `TestStalledConnectionsWithoutATokenAreDisplaced` in `internal/network/node/http_server_test.go`. The original reproduction passes. The timeouts and the shares of the other listeners have no test.
