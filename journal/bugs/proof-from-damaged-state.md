# A verifier served proofs without checking them against the countersigned roots

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a developer, while looking for other forms of a storage bug.
- **Symptom:** With stored data that did not match its statement, a verifier answered with a proof that failed at the auditor like a forgery.
- **Cause:** Paths were copied from the trees unchecked.
- **Fix:** The verifier verifies each proof of rows, changes, tables or transactions before it responds, and otherwise answers with status 500. It verifies an export while streaming, so damage there ends the stream with an error.
- **Cost:** One more verification per proof; not measured.
- **Test:** `TestVerifierWithDamagedStateServesNoProof` in `internal/audit/auditor/client_test.go`. It substitutes another ledger's state; damage to a file of a running node was not tried.
