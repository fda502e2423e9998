# The documented renewal of a certificate stopped the node

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The node exited with "private key does not match public key".
- **Cause:** `key certify` generated a new key if the old one was only on the node's machine.
- **Fix:** Without the key file, it certifies the public key of the existing certificate. Without either it must generate a key, so it names the files to copy.
- **Cost:** Replacing the key takes the deletion of both files.
- **Test:** `TestRenewedCertificateMatchesAKeyOnAnotherMachine` in `internal/tool/governance/certificates_test.go`.
