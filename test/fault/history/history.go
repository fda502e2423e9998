// Package history defines what clients observed during a fault test, and checks that record against
// the guarantees in docs/reference/guarantees.md. It imports no server code.
//
// The main data type is the append-only list of unique elements. The final content of a list gives
// the order of its writes, and each read names the exact version that it saw, so the dependencies
// between transactions follow from client observations alone.
package history

import (
	"fmt"
	"time"
)

// History is the record of one network's run. Times are offsets on the test's monotonic clock.
type History struct {
	Transactions []*Transaction
	CutOffs      []CutOff
	// SignatureSamples were read during the run, by party.
	SignatureSamples map[string][]Countersignature
	VerifierCount    int
	ClockSkews       []ClockSkew
	Damages          []Damage
	Misbehaviors     []Misbehavior
	FeedChanges      []FeedChange
	// SnapshotFeeds holds the changes of each further subscription, which began with a snapshot.
	SnapshotFeeds [][]FeedChange
	// AdmissionHeights holds the height of the change that admitted each party that is not a founder.
	AdmissionHeights map[string]uint64

	// The remaining fields are read after the last fault has ended.
	FinalLists map[Key][]int64
	// FinalOrders holds the price of each order by its ID.
	FinalOrders map[int64]int64
	Replicas    []ReplicaState
	Alarms      []Alarm
	Exports     []Export
}

// Key identifies a list: one column of one row. An absent row reads as empty lists.
type Key int64

// Outcome is what the client knows about a transaction.
type Outcome string

const (
	// Committed includes read-only transactions that completed.
	Committed Outcome = "committed"
	// Aborted means a conflict or a constraint violation.
	Aborted Outcome = "aborted"
	// Refused means error 1290 or 1637: the node claims that it submitted nothing.
	Refused Outcome = "refused"
	// Abandoned means that the client never asked to commit.
	Abandoned Outcome = "abandoned"
	// NotCommitted is the final answer of LEDGER_OUTCOME.
	NotCommitted Outcome = "not_committed"
	Unknown      Outcome = "unknown"
)

// Transaction is one attempt by one client on one node.
type Transaction struct {
	ID          int64
	Party, Node string
	// Start precedes the first statement. End follows the last reply or failure, but precedes any look-up.
	Start, End time.Duration
	Outcome    Outcome
	// WasLookedUp says that the outcome was unknown at End and comes from LEDGER_OUTCOME or a retry.
	WasLookedUp bool `json:",omitempty"`
	// LookupEnd follows the reply that settled the outcome.
	LookupEnd time.Duration `json:",omitempty"`
	Error     string        `json:",omitempty"`
	Receipt   *Receipt      `json:",omitempty"`

	Operations     []Operation     `json:",omitempty"`
	Transfer       *Transfer       `json:",omitempty"`
	Balances       *BalanceRead    `json:",omitempty"`
	ItemStatements []ItemStatement `json:",omitempty"`
	TableStatement *TableStatement `json:",omitempty"`
	Price          *PriceAccess    `json:",omitempty"`

	ConstrainedStatement *ConstrainedStatement `json:",omitempty"`
	RuledStatement       *RuledStatement       `json:",omitempty"`
	OfferStatement       *OfferStatement       `json:",omitempty"`
	DocumentStatement    *DocumentStatement    `json:",omitempty"`

	// ReservationCount is the number of reservation rows that the transaction read.
	ReservationCount   int  `json:",omitempty"`
	ChangesReservation bool `json:",omitempty"`
}

// getOutcomeTime returns when the client had learned the outcome.
func (t *Transaction) getOutcomeTime() time.Duration { return max(t.End, t.LookupEnd) }

func (t *Transaction) String() string {
	description := fmt.Sprintf("T%d(%s on %s at %v", t.ID, t.Outcome, t.Node, t.Start.Round(time.Millisecond))
	if t.Receipt != nil {
		description += fmt.Sprintf(", position=%d height=%d", t.Receipt.Position, t.Receipt.Height)
	}
	return description + ")"
}

// Operation is an append if Appended is not 0, and otherwise a read.
type Operation struct {
	Key      Key
	Appended int64   `json:",omitempty"`
	Elements []int64 `json:",omitempty"`
	Label
}

// Label is the ledger height and staleness that came with a read.
type Label struct {
	Height  uint64 `json:",omitempty"`
	IsStale bool   `json:",omitempty"`
	// IsHistorical marks an AS OF query, whose Height the client chose.
	IsHistorical bool `json:",omitempty"`
}

// Constants of the account and reservation workloads.
const (
	AccountCount   = 8
	InitialBalance = 50
	// ReservationLimit is enforced only by clients that count the rows before they insert one.
	ReservationLimit = 3
)

// Transfer moves Amount with two relative updates, if the source's balance covers it.
type Transfer struct{ Source, Destination, Amount int64 }

// BalanceRead is the result of a query for the accounts with a balance of at least Minimum.
type BalanceRead struct {
	Minimum  int64
	Balances map[int64]int64
	Label
}

// Receipt holds the claims of a receipt whose proofs and signatures the client has verified.
type Receipt struct {
	LedgerEntry
	StateDigest string
}

// LedgerEntry is a row of ledger.transactions.
type LedgerEntry struct {
	Position, Height uint64
	TransactionHash  string
	IsCommitted      bool
}

// Countersignature is a row of ledger.countersignatures.
type Countersignature struct {
	FirstHeight, LastHeight uint64
	Signature               string
}

// ReplicaState is what one replica node reports up to a height that is the same for all nodes.
type ReplicaState struct {
	Node, Party string
	// Entries, AbortReasons and Digests start at position 1 and height 1.
	Entries           []LedgerEntry
	AbortReasons      []string
	Digests           []string
	Countersignatures []Countersignature
	// Rows holds the results of the same queries, through each index.
	Rows []string
}

// CutOff is a period in which a replica node had no two-way path to a majority of the log nodes.
type CutOff struct {
	Node       string
	Start, End time.Duration
}

// Export is the table of lists at a past height, as an auditor obtained and verified it.
type Export struct {
	Verifier string
	Height   uint64
	Lists    map[Key][]int64
}

// FeedChange is one list in an event of the change feed.
type FeedChange struct {
	Position uint64
	Key      Key
	Old, New []int64
}

// Alarm is an integrity alarm of one node.
type Alarm struct {
	Node, Kind, Subject, Message string
	// RaisedAt is by the node's clock, which may be skewed. SeenAt is when the test first read the alarm.
	RaisedAt, SeenAt time.Duration
	// ClockReading is the verifier's time that a clock alarm compares with a batch's timestamp.
	ClockReading time.Duration
}

// ClockSkew is a period in which a verifier's clock was off by more than the genesis file permits.
type ClockSkew struct {
	Verifier           string
	Offset, Start, End time.Duration
}

// Damage lasts from the test's damaging a node's file until the network has recovered and its alarms have been read.
type Damage struct {
	Node string
	// RelayNodes show copies of Node's alarms: a verifier's replica nodes.
	RelayNodes []string
	Start, End time.Duration
}

// Misbehavior justifies alarms of one kind, from a node's first dishonest act. An End of 0 is set once the network
// has recovered and its alarms have been read.
type Misbehavior struct {
	AlarmKind, SubjectPrefix string
	Start, End               time.Duration
}
