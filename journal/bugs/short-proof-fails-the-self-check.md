# A verifier refused every proof that omitted key changes

- **Status:** fixed
- **Severity:** other promise
- **Found by:** reading the prover while adding `--short` to exports.
- **Symptom:** After any key change, `vinterdb-audit prove --short` got status 500, with the advice to use another verifier.
- **Cause:** A verifier checks each document before it serves it, and did so with the genesis file alone. The tests of short documents called the prover without that check.
- **Fix:** The check expands a document with the ledger's own key changes.
- **Cost:** None known.
- **Test:** `TestVerifierServesShortDocuments`.
