# The `vinterdb` executable contained the dishonest ordering service

- **Status:** fixed
- **Severity:** other promise
- **Found by:** the project's own review.
- **Symptom:** The executable that runs production nodes included code that signs forks.
- **Cause:** `vinterdb demo` forked the log of its temporary network in its own process.
- **Fix:** The demo is the executable `vinterdb-demo`, which `vinterdb demo` executes from its own directory.
- **Cost:** `make build` and the release archive have a fourth executable. `vinterdb demo` fails without it.
- **Test:** `TestNodeExecutableExcludesTheDishonestLog` and `TestDemoSettlesDisputeAndProvesFork` in `test/demo`.
