# A verifier proved no absence after a restart without a quorum

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of auditing.
- **Symptom:** After more than 256 intervals without a quorum and a restart, proofs of absence at countersigned heights got status 503.
- **Cause:** The key index persisted its oldest recent layout, which by then was newer than the quorum's.
- **Fix:** It persists the quorum's layout.
- **Cost:** A restart during such an outage indexes all intervals since the last quorum again, and sealing waits at that height; not measured.
- **Test:** `TestRestartKeepsQuorumProvableBeyondRecentLayouts` in `internal/audit/keyindex/index_test.go`. The original reproduction passes.
