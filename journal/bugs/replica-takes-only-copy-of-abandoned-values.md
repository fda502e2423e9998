# The first node to roll back took its party's only copy of abandoned values

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of a recovery with an S3 archive and limited disks.
- **Symptom:** Of 12,002 confidential values on an abandoned branch, each verifier kept 2. The others were only on the replica node that had received the anchor first, whose disk may be replaced at any time.
- **Cause:** A node saved the archived segments of that branch and deleted their objects, which its siblings share. They then took those segments for empty.
- **Fix:** A replica node that has indexed the values leaves the objects. The verifier saves and deletes them.
- **Cost:** Objects that no verifier shares stay in the archive, where requests reach them. A replica node that cannot read the abandoned versions still deletes its objects, because its erasures would miss them.
- **Test:** `TestVerifierSavesArchivedAbandonedPayloadsAfterItsReplicaHasRolledBack` in `internal/storage/payload/erasure_test.go`.
