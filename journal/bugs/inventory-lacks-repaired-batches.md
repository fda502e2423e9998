# A verifier that joins soon after its source repaired a batch raises `corrupt_ledger`

- **Status:** open
- **Severity:** false alarm
- **Found by:** an independent model-run test, the [run with all features](../promise-check.md), in which a lying archive preceded an admission.
- **Symptom:** The first party's verifier repaired the sealed heights 177 and 193. Eight seconds later the new party's verifier adopted its inventory. Two minutes after that it raised `corrupt_ledger` for height 177, and fetched both batches from a peer. Reads of the 16 batches in such a group fail until then. No answer was wrong.
- **Cause:** A repair appends the batch to the active segment, and points its packed index entry there. The inventory has the packed index, but only sealed segments. `ExportSealed` checks the locations of its last group alone, so the adopted entry points into a segment that the joining node fills with other batches. That lasts until the source seals the segment with the repair.
- **Fix:** None yet. Ending the inventory before the repaired height could make the joining node copy years of batches. The inventory should carry the repaired batches, or list their heights so that the node fetches them without an alarm. Until then, acknowledge the alarm.
- **Test:** `TestAdoptedLedgerHasTheBatchesThatItsSourceRepaired` in `internal/storage/ledger/inventory_test.go` is expected to fail.
