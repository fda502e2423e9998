// Package ledgerdb presents the ledger to SQL: the read-only tables of the database
// "ledger", and the table functions LEDGER_HISTORY and LEDGER_CHANGES. Nothing here
// scans the ledger to find a height, a position or a key.
package ledgerdb

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ContendedKey is a row whose writes keep aborting other transactions.
type ContendedKey struct {
	Table        table.ID
	Key          []byte
	AbortCount   uint64
	LastPosition proof.Position
}

// Node is the source of the tables.
type Node interface {
	// Party returns the node's party.
	Party() proof.PartyID
	Store() *state.Store
	Ledger() *ledger.Store
	// ReadCountersignatures returns this party's countersignatures in ascending
	// order, starting with the interval that contains from.
	ReadCountersignatures(ctx context.Context, from proof.Height, limit int) ([]proof.Countersignature, error)
	// GetCountersignedHeight returns the newest height that party is known to have countersigned.
	GetCountersignedHeight(party proof.PartyID) proof.Height
	ListAlarms() []alarmstore.Alarm
	// ListContendedKeys returns the most contended keys first.
	ListContendedKeys() []ContendedKey
}

// Session is what this package needs from scalar.Statement.Session.
type Session interface {
	// Snapshot returns the state that the statement reads.
	Snapshot() *state.Snapshot
	// Transaction returns the statement's transaction, which records its reads.
	Transaction() *txn.Transaction
	// HidesLookups says that the transaction must not record the key of a read.
	HidesLookups() bool
	Node() Node
	// ListAccounts returns the accounts of the party that the user may see, in order of name.
	ListAccounts() []*account.Account
}

// The string types of the ledger's tables and functions.
var (
	NameType = table.Type{Kind: table.TypeVarChar, Length: 255, Collation: scalar.DefaultCollation}
	TextType = table.Type{Kind: table.TypeText, Length: table.LongBlobLength, Collation: scalar.DefaultCollation}
)

var (
	// Heights and positions are signed in SQL, so that subtracting from one cannot overflow.
	numberType = table.Type{Kind: table.TypeBigInt}
	timeType   = table.Type{Kind: table.TypeTimestamp, Scale: 6}
	flagType   = table.Type{Kind: table.TypeTinyInt, Length: 1}
	jsonType   = table.Type{Kind: table.TypeJSON}
)

// FindTable returns nil if the database has no such table.
func FindTable(name string) *plan.VirtualTable {
	for _, candidate := range virtualTables {
		if strings.EqualFold(candidate.Name, name) {
			return candidate
		}
	}
	return nil
}

// ListTables returns the tables in the order of their names. The caller must not modify them.
func ListTables() []*plan.VirtualTable { return virtualTables }

// source gives one scan access to the ledger up to its statement's snapshot.
type source struct {
	Node
	ctx *scalar.Context
	// cancel is ctx.Cancel, for a pageReader that outlives the statement.
	cancel     context.Context
	session    Session
	snapshot   *state.Snapshot
	erasures   *erasure.Tracker
	emitValues func([]table.Value) error
}

func newSource(ctx *scalar.Context, emit func([]table.Value) error) source {
	session := ctx.Session.(Session)
	return source{
		Node: session.Node(), ctx: ctx, cancel: ctx.Cancel, session: session, snapshot: session.Snapshot(),
		erasures: session.Transaction().Keyring().Erasures(), emitValues: emit,
	}
}

// record is a row whose cells are nil, a bool, an int64, a string, a proof.Timestamp or a table.Value.
type record []any

func (source source) emitRecord(cells record) error {
	values := make([]table.Value, len(cells))
	for index, cell := range cells {
		switch cell := cell.(type) {
		case nil:
		case bool:
			values[index] = table.NewBool(cell)
		case int64:
			values[index] = table.NewInt(cell)
		case string:
			values[index] = table.NewString(cell)
		case proof.Timestamp:
			values[index] = table.NewDatetime(int64(cell))
		default:
			values[index] = cell.(table.Value)
		}
	}
	return cmp.Or(source.emitValues(values), source.ctx.Cancel.Err())
}

// getPartyName returns nil for an ID that was no party at height.
func (source source) getPartyName(id proof.PartyID, height proof.Height) any {
	if party, exists := source.Ledger().Membership().At(height).FindParty(id); exists {
		return party.Name
	}
	return nil
}

// ConvertNumber converts the argument of a function to a height or a position.
func ConvertNumber[T proof.Height | proof.Position](name string, value table.Value) (T, error) {
	number, err := strconv.ParseUint(cmp.Or(value.Text(), value.String()), 10, 64)
	if err != nil {
		return 0, sqlerror.NewError(sqlerror.CodeWrongArguments, "A %s must be an integer that is not negative, not %v", name, value)
	}
	return T(number), nil
}
