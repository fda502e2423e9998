// Package ledgerdb presents the ledger to SQL: the read-only tables of the database
// "ledger", and the table functions LEDGER_HISTORY and LEDGER_CHANGES. Nothing here
// scans the ledger to find a height, a position or a key.
package ledgerdb

import (
	"context"
	"errors"
	"io"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/ledger"
	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/relation"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/state"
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
	Store() *state.Store
	Ledger() *ledger.Store
	// ReadCountersignatures returns this party's countersignatures in ascending
	// order, starting with the interval that contains from.
	ReadCountersignatures(ctx context.Context, from proof.Height, limit int) ([]proof.Countersignature, error)
	// GetCountersignedHeight returns the newest height that party is known to have countersigned.
	GetCountersignedHeight(party proof.PartyID) proof.Height
	ListAlarms() []node.Alarm
	// ListContendedKeys returns the most contended keys first.
	ListContendedKeys() []ContendedKey
}

// Session is what this package needs from the session in a statement's context.
type Session interface {
	dml.Session
	Node() Node
	// ListAccounts returns the accounts of the party that the user may see, in order of name.
	ListAccounts() []*account.Account
}

// The string types of the ledger's tables and functions.
var (
	NameType sql.Type = types.MustCreateString(sqltypes.VarChar, 255, sqltype.ToLibraryCollation(sqltype.DefaultCollation))
	TextType sql.Type = types.CreateLongText(sqltype.ToLibraryCollation(sqltype.DefaultCollation))
)

// Heights and positions are signed in SQL, so that subtracting from one cannot overflow.
var numberType, timeType sql.Type = types.Int64, types.DatetimeMaxPrecision

// Database is the database "ledger".
type Database struct{}

// Name implements sql.Database.
func (Database) Name() string { return catalog.SystemDatabase }

// GetTableInsensitive implements sql.Database.
func (Database) GetTableInsensitive(_ *sql.Context, name string) (sql.Table, bool, error) {
	for _, candidate := range virtualTables {
		if strings.EqualFold(candidate.name, name) {
			return candidate, true, nil
		}
	}
	return nil, false, nil
}

// GetTableNames implements sql.Database.
func (Database) GetTableNames(*sql.Context) (names []string, err error) {
	for _, listed := range virtualTables {
		names = append(names, listed.name)
	}
	return names, nil
}

// source gives one statement access to the ledger up to its snapshot.
type source struct {
	Node
	ctx      *sql.Context
	session  Session
	snapshot *state.Snapshot
}

func newSource(ctx *sql.Context) source {
	session := ctx.Session.(Session)
	return source{Node: session.Node(), ctx: ctx, session: session, snapshot: session.Transaction().Snapshot()}
}

func (source source) convertTime(timestamp proof.Timestamp) time.Time {
	return time.UnixMicro(int64(timestamp)).UTC().Add(source.session.TimeZoneOffset())
}

// getPartyName returns nil for an ID that was no party at height.
func (source source) getPartyName(id proof.PartyID, height proof.Height) any {
	if party, exists := source.Ledger().Membership().At(height).FindParty(id); exists {
		return party.Name
	}
	return nil
}

// errStopped ends a rowGenerator whose consumer needs no more rows.
var errStopped = errors.New("the iterator was closed")

// rowGenerator calls emit for each row, and returns the first error of emit.
type rowGenerator func(emit func(sql.Row) error) error

type generatorIterator struct {
	next    func() (sql.Row, error, bool)
	stop    func()
	cursors *relation.Cursors
}

func (source source) newIterator(generate rowGenerator) sql.RowIter {
	iterator := &generatorIterator{cursors: source.session.Cursors()}
	iterator.next, iterator.stop = iter.Pull2(func(yield func(sql.Row, error) bool) {
		err := generate(func(row sql.Row) error {
			if !yield(row, nil) {
				return errStopped
			}
			return source.ctx.Err()
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	})
	iterator.cursors.Add(iterator)
	return iterator
}

func (iterator *generatorIterator) Next(*sql.Context) (sql.Row, error) {
	if row, err, hasNext := iterator.next(); hasNext {
		return row, err
	}
	return nil, io.EOF
}

func (iterator *generatorIterator) Close(*sql.Context) error {
	iterator.stop()
	iterator.cursors.Remove(iterator)
	return nil
}

// ConvertNumber converts the argument of a function to a height or a position.
func ConvertNumber[T proof.Height | proof.Position](name string, value table.Value) (T, error) {
	number, err := strconv.ParseUint(sqltype.FormatValue(types.LongText, value), 10, 64)
	if err != nil {
		return 0, wire.NewError(wire.CodeWrongArguments, "A %s must be an integer that is not negative, not %v", name, value)
	}
	return T(number), nil
}
