# A grant or token covered a table that differs in non-ASCII case

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** A grant on `łódź` also applied to the separate table `Łódź`.
- **Cause:** Grants and tokens folded more letters than the catalog does.
- **Fix:** Both use the catalog's folding.
- **Cost:** A stored grant on a name with such a capital applies to the lower-case name, and must be granted again.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/account_scope.txt`. `TestGrantFoldsNamesAsTheCatalogDoes` in `internal/network/httpapi/grant_test.go`. The original reproduction passes.
