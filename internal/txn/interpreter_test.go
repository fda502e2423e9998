package txn

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The tests run commands on a table of the integer columns k (primary key), a, b, c and u, with an
// index on (a, b), a unique index on u, and CHECK (c < 100). COLUMNS is a string of their letters.
//
//	get KEY COLUMNS
//	scan|reverse k|a|u LOWER UPPER LIMIT COLUMNS    the bounds are inclusive
//	insert K A B C U
//	update KEY COLUMN VALUE
//	delete KEY
//	add KEY COLUMN AMOUNT        deferred, if the sum is not negative
//	copy KEY TARGET SOURCE       deferred
//	delete-if-zero KEY COLUMN    deferred
//	upsert K A B C U             deferred, on a duplicate a = a + VALUES(a)
//	join KEY COLUMN k|u SOURCE   deferred, COLUMN = SOURCE of the row whose k or u is this row's b, if there is one
//	select K k|u KEY COLUMN U    deferred, inserts (K, 0, 0, 0, U) with COLUMN = a of the row whose k or u is KEY, if there is one
//	merge|ignore|replace K A B C U    deferred on both unique keys, under autocommit
//	savepoint, rollback, refresh, commit
const columnLetters = "kabcu"

type command []string

func (command command) getNumber(index int) int64 {
	number, _ := strconv.ParseInt(command[index], 10, 64)
	return number
}

func (command command) getOrdinal(index int) int { return strings.Index(columnLetters, command[index]) }

func (command command) getRow() (values []table.Value) {
	for ordinal := range columnLetters {
		values = append(values, table.NewInt(command.getNumber(1+ordinal)))
	}
	return values
}

func formatRow(values []table.Value, letters string) string {
	var texts []string
	for _, letter := range letters {
		texts = append(texts, values[strings.IndexRune(columnLetters, letter)].String())
	}
	return strings.Join(texts, ",")
}

var effectNames = map[txbody.Effect]string{
	txbody.EffectNotMatched: "not-matched", txbody.EffectUnchanged: "unchanged", txbody.EffectChanged: "changed", txbody.EffectInserted: "inserted",
}

type database struct {
	*replaytest.Ledger
	t      testing.TB
	schema *table.Schema
	// earlyAbortCount counts the conflicts that FindAppliedConflict predicted.
	earlyAbortCount int
}

var (
	narrowColumnIDs = []table.ColumnID{1, 2, 3, 4, 5}
	// wideColumnIDs make c share its bit in a column set with a, and u with k.
	wideColumnIDs = []table.ColumnID{1, 2, 3, 66, 65}
)

func newDatabase(t testing.TB, ids []table.ColumnID, editLimits func(*proof.Limits)) *database {
	schema := &table.Schema{Database: "trade", Name: "items", PrimaryKey: ids[:1]}
	for ordinal, letter := range columnLetters {
		schema.Columns = append(schema.Columns, table.Column{ID: ids[ordinal], Name: string(letter), Type: table.Type{Kind: table.TypeBigInt}})
	}
	schema.AddIndex(table.Index{Name: "a", Columns: ids[1:3]})
	schema.AddIndex(table.Index{Name: "u", Columns: ids[4:], Unique: true})
	check := expr.NewOperation(expr.OpLess, expr.NewColumn(schema, 3), expr.NewConstant(table.NewInt(100)))
	schema.Checks = []table.Check{{Name: "limit", Expression: check.AppendEncoding(nil, nil)}}
	ledger := replaytest.New(t, replaytest.Options{EditLimits: editLimits, DiscardsBatches: true})
	return &database{Ledger: ledger, t: t, schema: ledger.CreateTable(1, schema)}
}

type session struct {
	*database
	transaction *Transaction
	savepoint   Savepoint
}

func (database *database) beginSession(options Options) *session {
	options.Limits = &database.Genesis.Limits
	return &session{database: database, transaction: Begin(database.Store, options)}
}

func (database *database) encodeKey(number int64) []byte {
	return replaytest.EncodeKey(database.schema, table.PrimaryIndex, table.NewInt(number))
}

func (database *database) parseColumns(letters string) (columns table.ColumnSet) {
	for _, letter := range letters {
		columns = columns.With(database.schema.Columns[strings.IndexRune(columnLetters, letter)].ID)
	}
	return columns
}

func (database *database) decodeRow(row []byte) []table.Value {
	values := make([]table.Value, len(columnLetters))
	require.NoError(database.t, database.schema.DecodeRow(values, row))
	return values
}

func (session *session) runCommand(text string) string {
	result, err := session.dispatchCommand(strings.Fields(text))
	if _, isDuplicate := errors.AsType[*DuplicateKeyError](err); isDuplicate {
		return "duplicate"
	} else if _, isViolation := errors.AsType[*CheckError](err); isViolation {
		return "check-failed"
	} else if errors.Is(err, ErrNotDeferrable) {
		return notDeferrable
	} else if errors.Is(err, ErrRowNotFound) {
		return "absent"
	}
	require.NoError(session.t, err, text)
	return result
}

func (session *session) dispatchCommand(command command) (string, error) {
	transaction, schema := session.transaction, session.schema
	switch command[0] {
	case "get":
		row, err := transaction.Get(schema, session.encodeKey(command.getNumber(1)), session.parseColumns(command[2]))
		if row == nil {
			return "absent", err
		}
		return formatRow(session.decodeRow(row), command[2]), nil
	case "scan", "reverse":
		index := table.IndexID(strings.Index("kau", command[1]))
		lower, upper := session.encodeKey(command.getNumber(2)), table.AppendPrefixEnd(session.encodeKey(command.getNumber(3)))
		iterator := transaction.Scan(schema, index, lower, upper, command[0] == "reverse", session.parseColumns(command[5]))
		defer iterator.Close()
		var rows []string
		for len(rows) < int(command.getNumber(4)) && iterator.Next() {
			rows = append(rows, formatRow(session.decodeRow(iterator.Row()), command[5]))
		}
		return fmt.Sprint(rows), iterator.Err()
	case "insert":
		return "ok", transaction.Insert(schema, command.getRow())
	case "update":
		// The old row supplies the columns that share a bit with the assigned one, without a recorded read.
		key := session.encodeKey(command.getNumber(1))
		_, row, err := transaction.loadRow(schema, key)
		require.NoError(session.t, err)
		values := session.decodeRow(row.getData())
		values[command.getOrdinal(2)] = table.NewInt(command.getNumber(3))
		return "ok", transaction.Update(schema, key, values, session.parseColumns(command[2]))
	case "delete":
		return "ok", transaction.Delete(schema, session.encodeKey(command.getNumber(1)))
	case "savepoint":
		session.savepoint = transaction.Savepoint()
	case "rollback":
		transaction.RollbackTo(session.savepoint)
	case "refresh":
		err := transaction.Refresh()
		return strconv.FormatBool(transaction.Height() == session.Store.Height()), err
	case "commit":
		if !transaction.HasWrites() {
			return "read-only", nil
		}
		_, isLost := transaction.FindAppliedConflict()
		body, err := transaction.EncodeBody()
		outcome := session.CommitTransaction(proof.Transaction{Party: 1, User: "test", Body: body}).Outcome
		if isLost {
			session.earlyAbortCount++
			require.Equal(session.t, proof.OutcomeConflict, outcome.Code, "an early abort must be final")
		}
		return outcome.Code.String(), err
	case "join", "select", "merge", "ignore", "replace":
		effect, err := session.deferLookupCommand(command)
		return effectNames[effect], err
	default:
		effect, err := session.deferCommand(command)
		return effectNames[effect], err
	}
	return "ok", nil
}

func (session *session) deferCommand(command command) (txbody.Effect, error) {
	require.True(session.t, slices.Contains([]string{"upsert", "add", "copy", "delete-if-zero"}, command[0]), "unknown command %q", command)
	schema, zero := session.schema, expr.NewConstant(table.NewInt(0))
	if command[0] == "upsert" {
		sum := expr.NewOperation(expr.OpAdd, expr.NewColumn(schema, 1), expr.NewProposed(schema, 1))
		return session.transaction.DeferUpsert(schema, command.getRow(), NewOperation(nil, []Assignment{{Column: &schema.Columns[1], Expression: sum}}), nil)
	}
	key, column := session.encodeKey(command.getNumber(1)), expr.NewColumn(schema, command.getOrdinal(2))
	switch command[0] {
	case "add":
		sum := expr.NewOperation(expr.OpAdd, column, expr.Node{Operator: expr.OpParameter})
		guard := expr.NewOperation(expr.OpGreaterOrEqual, sum, zero)
		operation := NewOperation(&guard, []Assignment{{Column: column.Column, Expression: sum}})
		return session.transaction.DeferUpdate(schema, key, operation, []table.Value{table.NewInt(command.getNumber(3))})
	case "copy":
		operation := NewOperation(nil, []Assignment{{Column: column.Column, Expression: expr.NewColumn(schema, command.getOrdinal(3))}})
		return session.transaction.DeferUpdate(schema, key, operation, nil)
	}
	isZero := expr.NewOperation(expr.OpEqual, column, zero)
	return session.transaction.DeferDelete(schema, key, NewOperation(&isZero, nil), nil)
}
