package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

const (
	// CutOffDetectionLimit is the 2 s heartbeat timeout, and 1 s for heartbeats that were already in flight.
	CutOffDetectionLimit = 3 * time.Second
	// StalenessLimit adds the 2 s by which a node may be behind its last heartbeat.
	StalenessLimit = CutOffDetectionLimit + 2*time.Second
)

// checkReadHeights requires each list read to hold exactly the appends at or below its height.
func (c *checker) checkReadHeights() {
	for _, reader := range c.Transactions {
		visitExternalReads(reader, func(read Operation, _ bool) {
			if read.Height == 0 {
				c.reportViolation(ExactHeight, "%v read key=%d without a height", reader, read.Key)
			}
			if err := c.checkVisibility(read.Key, len(read.Elements), read.Height); err != nil {
				c.reportViolation(ExactHeight, "%v read %v", reader, err)
			}
		})
	}
}

// checkVisibility requires that the list had the given length at height.
func (c *checker) checkVisibility(key Key, length int, height uint64) error {
	for index, value := range c.FinalLists[key] {
		writer := c.writers[element{key, value}]
		if isVisible := index < length; writer != nil && writer.Receipt != nil && isVisible != (writer.Receipt.Height <= height) {
			return fmt.Errorf("key=%d at height=%d, with visible=%t for the append of %v", key, height, isVisible, writer)
		}
	}
	return nil
}

func (c *checker) checkExports() {
	for _, export := range c.Exports {
		for key, list := range export.Lists {
			if !hasPrefix(c.FinalLists[key], list) {
				c.reportViolation(Auditable, "%s proved key=%d as %v, which is no prefix of the final %v", export.Verifier, key, list, c.FinalLists[key])
			}
		}
		for key := range c.FinalLists {
			if err := c.checkVisibility(key, len(export.Lists[key]), export.Height); err != nil {
				c.reportViolation(Auditable, "%s proved %v", export.Verifier, err)
			}
		}
	}
}

// checkAccounts executes the committed transfers serially in ledger order. Every guard must hold,
// and every read must equal that execution's state at its height.
func (c *checker) checkAccounts() {
	var transfers, readers []*Transaction
	for _, transaction := range c.Transactions {
		switch {
		case transaction.Balances != nil:
			readers = append(readers, transaction)
		case transaction.Transfer == nil:
		case transaction.Outcome == Unknown:
			c.reportUnsettled(transaction)
			return
		case transaction.Outcome == Committed && transaction.Receipt != nil:
			transfers = append(transfers, transaction)
		}
	}
	slices.SortFunc(transfers, func(a, b *Transaction) int { return cmp.Compare(a.Receipt.Position, b.Receipt.Position) })
	// states[i] holds the balances after i transfers.
	states := [][AccountCount]int64{[AccountCount]int64(slices.Repeat([]int64{InitialBalance}, AccountCount))}
	for index, transaction := range transfers {
		balances, transfer := states[index], transaction.Transfer
		if balances[transfer.Source] < transfer.Amount {
			c.reportViolation(LedgerOrder, "%v moved %d from a balance of %d", transaction, transfer.Amount, balances[transfer.Source])
		}
		balances[transfer.Source] -= transfer.Amount
		balances[transfer.Destination] += transfer.Amount
		states = append(states, balances)
	}
	for _, reader := range readers {
		read, expected := reader.Balances, map[int64]int64{}
		for id, balance := range states[sort.Search(len(transfers), func(index int) bool { return transfers[index].Receipt.Height > read.Height })] {
			if balance >= read.Minimum {
				expected[int64(id)] = balance
			}
		}
		if !maps.Equal(expected, read.Balances) {
			c.reportViolation(ExactHeight, "%v read the balances at height=%d: expected %v, actual %v", reader, read.Height, expected, read.Balances)
		}
	}
}

// getSnapshotLabel returns the label of a transaction's first read of current data. Later reads may
// use the same snapshot, however old it has become.
func getSnapshotLabel(transaction *Transaction) (label Label, found bool) {
	if transaction.Balances != nil {
		return transaction.Balances.Label, !transaction.Balances.IsHistorical
	}
	if statements := transaction.ItemStatements; len(statements) > 0 {
		return statements[0].Label, !statements[0].IsWrite() && !statements[0].IsHistorical
	}
	if statement := transaction.OfferStatement; statement != nil {
		return statement.Label, statement.Action == ReadOffer
	}
	if statement := transaction.DocumentStatement; statement != nil {
		return statement.Label, !statement.IsWrite && !statement.IsHistorical
	}
	for _, operation := range transaction.Operations {
		if operation.Appended == 0 {
			return operation.Label, !operation.IsHistorical
		}
	}
	return Label{}, false
}

// acknowledgements holds commits with ascending end times and ascending heights.
type acknowledgements []*Transaction

func (a acknowledgements) addIfHighest(transaction *Transaction) acknowledgements {
	if len(a) > 0 && a[len(a)-1].Receipt.Height >= transaction.Receipt.Height {
		return a
	}
	return append(a, transaction)
}

// findMissed returns the earliest commit above height if it was acknowledged before deadline, or else nil.
func (a acknowledgements) findMissed(height uint64, deadline time.Duration) *Transaction {
	index := sort.Search(len(a), func(index int) bool { return a[index].Receipt.Height > height })
	if index < len(a) && a[index].getOutcomeTime() < deadline {
		return a[index]
	}
	return nil
}

// checkFreshness checks the reads that are not labeled stale. A server cannot tell which connections
// belong to one client, so reading one's own writes means reading all of the party's acknowledged writes.
func (c *checker) checkFreshness() {
	var inNetwork acknowledgements
	byParty := map[string]acknowledgements{}
	for _, transaction := range slices.SortedFunc(slices.Values(c.Transactions), func(a, b *Transaction) int { return cmp.Compare(a.getOutcomeTime(), b.getOutcomeTime()) }) {
		if transaction.Outcome == Committed && transaction.Receipt != nil {
			inNetwork = inNetwork.addIfHighest(transaction)
			byParty[transaction.Party] = byParty[transaction.Party].addIfHighest(transaction)
		}
	}
	for _, reader := range c.Transactions {
		label, found := getSnapshotLabel(reader)
		if !found || label.IsStale {
			continue
		}
		for guarantee, missed := range map[Guarantee]*Transaction{
			ReadYourWrites:   byParty[reader.Party].findMissed(label.Height, reader.Start),
			BoundedStaleness: inNetwork.findMissed(label.Height, reader.Start-StalenessLimit),
		} {
			if missed != nil {
				c.reportViolation(guarantee, "%v read height=%d without a stale label, %v after the reply to %v", reader, label.Height, reader.Start-missed.getOutcomeTime(), missed)
			}
		}
	}
}

func (c *checker) checkCutOffs() {
	for _, cutOff := range c.CutOffs {
		for _, transaction := range c.Transactions {
			if transaction.Start < cutOff.Start+CutOffDetectionLimit || transaction.End > cutOff.End || transaction.Node != cutOff.Node {
				continue
			}
			if label, found := getSnapshotLabel(transaction); found && !label.IsStale {
				c.reportViolation(CutOffIsStale, "%v read without a stale label, %v after the node was cut off", transaction, transaction.Start-cutOff.Start)
			}
			if transaction.Receipt != nil && !transaction.WasLookedUp {
				c.reportViolation(CutOffIsStale, "%v got a receipt %v after the node was cut off", transaction, transaction.Start-cutOff.Start)
			}
		}
	}
}
