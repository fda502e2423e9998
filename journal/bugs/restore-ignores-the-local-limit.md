# A restore ignored the node's local limit

- **Status:** fixed
- **Severity:** hang, and erased values that stayed in the archive
- **Found by:** an independent model-run test of erasures with an S3 archive, lost disks and backups.
- **Symptom:** A restored verifier with `max_local_mib = 64` stopped its replay for good. With a limit below 4 GiB, a restored node also wrote payload objects that no sibling had. Once that node was replaced, no erasure would have reached them.
- **Cause:** The restore wrote segments of the default sizes. The last ledger segment cannot move to the archive, and a payload segment's heights name its object.
- **Fix:** The restore derives both sizes from the node's limit.
- **Cost:** More files during the restore.
- **Test:** `TestRestoredNodeHasThePayloadSegmentsOfItsLocalLimit` in `internal/party/backup/payloads_test.go`.
