# `\_` and `\%` lost their backslash in some clauses

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** A prepared DELETE with `LIKE 'TMP\_%'` also deleted rows without the underscore. Views, defaults and ENUM members were affected too.
- **Cause:** Two pieces of code decoded strings. The template kept the backslash, as MySQL does, and the SQL library's tokenizer removed it.
- **Fix:** The parser doubles that backslash before the library reads the text.
- **Cost:** The generated name of an unaliased expression shows the doubled backslash.
- **Test:** `TestScripts/literals`, which runs `internal/sql/testdata/literals.txt`. The original reproduction passes.
