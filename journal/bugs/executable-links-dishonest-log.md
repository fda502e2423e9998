# The `vinterdb` executable contains the dishonest ordering service

- **Status:** open
- **Severity:** other promise
- **Found by:** the project's own review (known issue K38).
- **Symptom:** The executable that runs production nodes includes code that signs forks.
- **Cause:** `vinterdb demo` forks the log of its temporary network in its own process. No node role imports that code, and no flag points it at another network.
- **Fix:** Not attempted, for lack of time. The next step is a separate executable that `vinterdb demo` starts, which also changes the release archive and the tests' builds.
- **Cost:** None known.
- **Test:** `TestNodeExecutableExcludesTheDishonestLog` in `test/demo/dependencies_test.go` requires that no role imports it, and is expected to fail for the executable.
