# A node that loses its disk and its `trust` directory after an abandoned key rotation stays refused

- **Status:** open
- **Severity:** hang
- **Found by:** an independent model-run test: the network simulation with the seeds 90019, 90031 and 90093.
- **Symptom:** A node rotates its key, and a recovery abandons that rotation. The node returns to its earlier key by itself. If it later loses both `data_dir` and `trust` before anyone has rotated again, it never becomes ready: every peer "refuses this node's key". No data is lost, and its siblings keep working.
- **Cause:** The key file still has the abandoned key as its newest, with the membership change that recorded it. Only the anchor or the ledger tells the node that this change is void, and it can get neither from peers that refuse that key.
- **Fix:** None yet. The node could offer its retired keys after every peer has refused the newest. Until then, run `vinterdb anchor` with the recovery on that node's machine.
- **Test:** `TestNodeWithAnAbandonedRotationReturnsAfterItLosesItsTrustDirectory` in `test/simulation/trust_scenarios_test.go` is expected to fail, and then checks that remedy. The random simulation still fails on such seeds.
