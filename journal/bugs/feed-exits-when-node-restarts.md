# A starting node ended `vinterdb feed --follow` with status 404 or 401

- **Status:** fixed
- **Severity:** crash
- **Found by:** independent model-run tests of clients and of faults.
- **Symptom:** The command exited during a planned restart of its node.
- **Cause:** The HTTP server runs before the role has registered its handlers or can look up tokens.
- **Fix:** Until then, unknown paths and issued tokens get status 503, which clients retry.
- **Cost:** None known.
- **Test:** `TestStartingNodeReportsNoPathAsUnknown` in `internal/network/node/http_server_test.go`. Both original reproductions pass.
