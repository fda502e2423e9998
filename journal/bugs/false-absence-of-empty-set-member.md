# A proof showed the absence of a row whose key is the empty member of a SET

- **Status:** fixed
- **Severity:** false proof
- **Found by:** an independent model-run test of auditing.
- **Symptom:** `prove --key ''` verified that no such row existed, although SQL returned one. Similarly, the FLOAT key 16777217 was rounded without a refusal.
- **Cause:** The empty set and the set of the empty member have the same text, which was parsed as the former. The check for rounding skipped FLOAT.
- **Fix:** The prover refuses both texts. A checker marks a document with the ambiguous bound as incomplete, and prints the bound's number.
- **Cost:** Such a row is provable only within a wider range.
- **Test:** `TestKeyTextThatDenotesAnotherValueIsRefused` in `internal/audit/auditor/changes_test.go`. The original reproduction passes through the refusal.
