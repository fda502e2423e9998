# Another INSERT under a committed key was confirmed if only its row count or a literal's form differed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** independent model-run tests of the core and of connectors.
- **Symptom:** After two rows of `(DEFAULT)`, three such rows under the same key succeeded without a write. So did `'1'` after `0x31`.
- **Cause:** The fingerprint covered a template's text and parameter values, but not its count of repeated rows or the parameters' forms.
- **Fix:** It covers every part of the template.
- **Cost:** One more hashed byte per parameter.
- **Test:** `TestRowCountAndLiteralFormArePartOfTheRequest` in `internal/sql/engine/fingerprint_test.go`.
