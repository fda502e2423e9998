# `--expect` accepted a false outcome that one replica node attested

- **Status:** fixed
- **Severity:** false proof
- **Found by:** the project's own records, and reproduced by an independent model-run test of auditing.
- **Symptom:** With a replica node's key, the receipt of a committed transaction was made to pass `--expect aborted`.
- **Cause:** A quorum was required only on request.
- **Fix:** `--expect` needs a countersigned receipt unless `--allow-attested` is set. Without `--expect`, an attested receipt still verifies as proof that the transaction is saved, and the report names the one node behind the outcome. The guide no longer says that `LEDGER_RECEIPT` is always countersigned.
- **Cost:** A script that checks the receipt of a commit must wait for the quorum or pass the flag. The quick start waits.
- **Test:** `TestExitCodesAndOutput` in `cmd/vinterdb-verify/main_test.go`. The original reproduction passes.
