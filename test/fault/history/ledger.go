package history

import (
	"cmp"
	"fmt"
	"slices"
)

// checkReceipts compares every receipt that a client ever got with the final ledger.
func (c *checker) checkReceipts() {
	final := c.Replicas[0]
	holders := map[uint64]*Transaction{}
	for _, transaction := range c.Transactions {
		receipt := transaction.Receipt
		if receipt == nil {
			hasAppend := slices.ContainsFunc(transaction.Operations, func(operation Operation) bool { return operation.Appended != 0 })
			if transaction.Outcome == Committed && (hasAppend || transaction.Transfer != nil || transaction.ChangesReservation) {
				c.reportViolation(Saved, "%v has no receipt", transaction)
			}
			continue
		}
		switch {
		case receipt.Position > uint64(len(final.Entries)):
			c.reportViolation(Saved, "the ledger ends at position=%d, before %v", len(final.Entries), transaction)
		case final.Entries[receipt.Position-1] != receipt.LedgerEntry:
			c.reportViolation(Saved, "%v has the receipt %+v, but the ledger has %+v", transaction, receipt.LedgerEntry, final.Entries[receipt.Position-1])
		case final.Digests[receipt.Height-1] != receipt.StateDigest:
			c.reportViolation(Identical, "%v got the state digest %s, but the final one is %s", transaction, receipt.StateDigest, final.Digests[receipt.Height-1])
		case receipt.IsCommitted != (transaction.Outcome == Committed):
			c.reportViolation(TruthfulOutcome, "%v contradicts its receipt", transaction)
		case holders[receipt.Position] != nil:
			c.reportViolation(TruthfulOutcome, "%v got the receipt of %v", transaction, holders[receipt.Position])
		}
		holders[receipt.Position] = transaction
	}
	committedPositions := map[string]uint64{}
	for _, entry := range final.Entries {
		if !entry.IsCommitted {
			continue
		}
		if first := committedPositions[entry.TransactionHash]; first != 0 {
			c.reportViolation(AppliedOnce, "transaction %s committed at positions %d and %d", entry.TransactionHash, first, entry.Position)
		}
		committedPositions[entry.TransactionHash] = entry.Position
	}
}

func (c *checker) checkReplicasAgree() {
	first := c.Replicas[0]
	for _, other := range c.Replicas[1:] {
		difference := cmp.Or(
			describeDifference("position", first.Entries, other.Entries),
			describeDifference("abort reason", first.AbortReasons, other.AbortReasons),
			describeDifference("height", first.Digests, other.Digests),
			describeDifference("result row", first.Rows, other.Rows),
		)
		if difference != "" {
			c.reportViolation(Identical, "%s and %s differ: %s", first.Node, other.Node, difference)
		}
	}
}

func describeDifference[T comparable](unit string, left, right []T) string {
	for index := range min(len(left), len(right)) {
		if left[index] != right[index] {
			return fmt.Sprintf("%s %d is %+v and %+v", unit, index+1, left[index], right[index])
		}
	}
	if len(left) != len(right) {
		return fmt.Sprintf("the last %s is %d and %d", unit, len(left), len(right))
	}
	return ""
}

// checkCountersignatures relies on Ed25519 being deterministic: a verifier that signs an interval
// again after losing its disk produces the same bytes unless the statement differs.
func (c *checker) checkCountersignatures() {
	lastHeights := map[uint64]uint64{} // by first height, over all parties
	for _, replica := range c.Replicas {
		nextHeight := c.AdmissionHeights[replica.Party] + 1
		signatures := map[uint64]Countersignature{}
		for _, signed := range replica.Countersignatures {
			if signed.FirstHeight != nextHeight {
				c.reportViolation(NeverSkipped, "%s: expected an interval from height=%d, actual %+v", replica.Node, nextHeight, signed)
			}
			if expected, found := lastHeights[signed.FirstHeight]; found && expected != signed.LastHeight {
				c.reportViolation(NeverSkipped, "%s has %+v, but another node's interval ends at height=%d", replica.Node, signed, expected)
			}
			nextHeight, lastHeights[signed.FirstHeight], signatures[signed.FirstHeight] = signed.LastHeight+1, signed.LastHeight, signed
		}
		if finalHeight := uint64(len(replica.Digests)); nextHeight <= finalHeight {
			c.reportViolation(NeverSkipped, "%s has no countersignature for heights %d to %d", replica.Node, nextHeight, finalHeight)
		}
		for _, sample := range c.SignatureSamples[replica.Party] {
			if final := signatures[sample.FirstHeight]; final != sample {
				c.reportViolation(SignedOnce, "%s signed %+v, but %s now has %+v", replica.Party, sample, replica.Node, final)
			}
		}
	}
}
