package history

import (
	"fmt"
	"slices"
)

// Guarantee names one checked statement of docs/reference/guarantees.md.
type Guarantee string

const (
	Saved            Guarantee = "saved"
	TruthfulOutcome  Guarantee = "truthful outcome"
	AppliedOnce      Guarantee = "applied once"
	Serializable     Guarantee = "serializable"
	LedgerOrder      Guarantee = "ledger order"
	Identical        Guarantee = "identical replicas"
	ExactHeight      Guarantee = "exact height"
	ReadYourWrites   Guarantee = "read your writes"
	BoundedStaleness Guarantee = "bounded staleness"
	CutOffIsStale    Guarantee = "cut-off node is stale"
	NoFalseAlarm     Guarantee = "no false alarm"
	NeverSkipped     Guarantee = "never skipped"
	Auditable        Guarantee = "auditable"
	SignedOnce       Guarantee = "signed once"
	CompleteFeed     Guarantee = "complete feed"
	Authorized       Guarantee = "authorized"
	Confidential     Guarantee = "confidential"
	Erased           Guarantee = "erased"
)

const maximumViolationsPerGuarantee = 5

// Violation is one observation that contradicts a guarantee.
type Violation struct {
	Guarantee Guarantee
	Detail    string
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s", v.Guarantee, v.Detail) }

// element identifies one append.
type element struct {
	key   Key
	value int64
}

type checker struct {
	*History
	writers map[element]*Transaction
	// isApplied holds the transactions with an element in a final list.
	isApplied       map[*Transaction]bool
	violations      []Violation
	violationCounts map[Guarantee]int
}

// Check returns the first few violations of each guarantee.
func Check(history *History) []Violation {
	c := &checker{History: history, writers: map[element]*Transaction{}, isApplied: map[*Transaction]bool{}, violationCounts: map[Guarantee]int{}}
	c.checkFinalLists()
	c.checkSerializability()
	c.checkReceipts()
	c.checkReplicasAgree()
	c.checkReadHeights()
	c.checkExports()
	c.checkFeed(c.FeedChanges, false)
	for _, changes := range c.SnapshotFeeds {
		c.checkFeed(changes, true)
	}
	c.checkAccounts()
	c.checkItems()
	c.checkTables()
	c.checkConstraints()
	c.checkRules()
	c.checkOffers()
	c.checkDocuments()
	c.checkPrices(false)
	c.checkPrices(true)
	c.checkFreshness()
	c.checkCutOffs()
	c.checkCountersignatures()
	c.checkAlarms()
	return c.violations
}

func (c *checker) reportUnsettled(transaction *Transaction) {
	c.reportViolation(TruthfulOutcome, "%v has an idempotency key, but its outcome was never settled", transaction)
}

func (c *checker) reportViolation(guarantee Guarantee, format string, arguments ...any) {
	c.violationCounts[guarantee]++
	if c.violationCounts[guarantee] <= maximumViolationsPerGuarantee {
		c.violations = append(c.violations, Violation{guarantee, fmt.Sprintf(format, arguments...)})
	}
}

// checkFinalLists requires all appends of a committed transaction, none of a failed one, and all or
// none of one with an unknown outcome. It fills writers and isApplied.
func (c *checker) checkFinalLists() {
	for _, transaction := range c.Transactions {
		for _, operation := range transaction.Operations {
			if operation.Appended != 0 {
				c.writers[element{operation.Key, operation.Appended}] = transaction
			}
		}
	}
	for key, list := range c.FinalLists {
		var previous *Transaction
		for index, value := range list {
			writer := c.writers[element{key, value}]
			if writer == nil {
				c.reportViolation(TruthfulOutcome, "key=%d holds element=%d, which no client appended", key, value)
				continue
			}
			c.isApplied[writer] = true
			if slices.Contains(list[:index], value) {
				c.reportViolation(AppliedOnce, "key=%d holds element=%d of %v twice", key, value, writer)
			}
			if writer.Outcome != Committed && writer.Outcome != Unknown {
				c.reportViolation(TruthfulOutcome, "key=%d holds element=%d of %v: %s", key, value, writer, writer.Error)
			}
			if writer.Receipt != nil {
				if previous != nil && previous.Receipt.Position > writer.Receipt.Position {
					c.reportViolation(LedgerOrder, "key=%d has the append of %v before that of %v", key, previous, writer)
				}
				previous = writer
			}
		}
	}
	for appended, writer := range c.writers {
		switch {
		case slices.Contains(c.FinalLists[appended.key], appended.value):
		case writer.Outcome == Committed:
			c.reportViolation(Saved, "key=%d lacks element=%d of %v", appended.key, appended.value, writer)
		case c.isApplied[writer]:
			c.reportViolation(AppliedOnce, "%v was applied in part: key=%d lacks element=%d", writer, appended.key, appended.value)
		}
	}
}

// visitExternalReads calls visit for each list read of transaction, without the transaction's own
// earlier appends. isComplete is false if the read did not end with them.
func visitExternalReads(transaction *Transaction, visit func(read Operation, isComplete bool)) {
	for index, read := range transaction.Operations {
		if read.Appended != 0 {
			continue
		}
		var ownElements []int64
		for _, earlier := range transaction.Operations[:index] {
			if earlier.Key == read.Key && earlier.Appended != 0 {
				ownElements = append(ownElements, earlier.Appended)
			}
		}
		externalCount := max(0, len(read.Elements)-len(ownElements))
		isComplete := slices.Equal(read.Elements[externalCount:], ownElements)
		read.Elements = read.Elements[:externalCount]
		visit(read, isComplete)
	}
}

func hasPrefix(list, prefix []int64) bool {
	return len(prefix) <= len(list) && slices.Equal(list[:len(prefix)], prefix)
}
