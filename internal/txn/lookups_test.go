package txn

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

const notDeferrable = "not-deferrable"

func (session *session) deferLookupCommand(command command) (txbody.Effect, error) {
	transaction, schema := session.transaction, session.schema
	newLookup := func(indexLetter string, key expr.Node, ordinal int) []Lookup {
		return []Lookup{{schema, table.IndexID(strings.Index("kau", indexLetter)), []expr.Node{key}, []table.ColumnID{schema.Columns[ordinal].ID}, true, false, false}}
	}
	newAssignment := func(ordinal int, value expr.Node) []Assignment {
		return []Assignment{{Column: &schema.Columns[ordinal], Expression: value}}
	}
	switch command[0] {
	case "join":
		operation := NewOperation(nil, newAssignment(command.getOrdinal(2), expr.NewLookupValue(0)))
		lookups := newLookup(command[3], expr.NewColumn(schema, 2), command.getOrdinal(4))
		return transaction.DeferUpdate(schema, session.encodeKey(command.getNumber(1)), operation.WithLookups(lookups, nil), nil)
	case "select":
		lookups := newLookup(command[2], expr.Node{Operator: expr.OpParameter}, 1)
		operation := NewOperation(nil, nil).WithLookups(lookups, newAssignment(command.getOrdinal(4), expr.NewLookupValue(0)))
		return transaction.DeferInsert(schema, command.getSelectedRow(table.Value{}), operation, []table.Value{table.NewDecimal(10*command.getNumber(3), 1)})
	case "merge":
		sum := expr.NewOperation(expr.OpAdd, expr.NewColumn(schema, 1), expr.NewProposed(schema, 1))
		return transaction.DeferMerge(schema, command.getRow(), NewOperation(nil, newAssignment(1, sum)), nil)
	case "ignore":
		return transaction.DeferMerge(schema, command.getRow(), NewOperation(nil, nil), nil)
	}
	return txbody.EffectInserted, transaction.DeferReplace(schema, command.getRow())
}

func (command command) getSelectedRow(selected table.Value) []table.Value {
	zero := table.NewInt(0)
	values := []table.Value{table.NewInt(command.getNumber(1)), zero, zero, zero, table.NewInt(command.getNumber(5))}
	values[command.getOrdinal(4)] = selected
	return values
}

func (model *model) findRow(ordinal int, number int64) []table.Value {
	for _, row := range model.rows {
		if row[ordinal].Int() == number {
			return row
		}
	}
	return nil
}

func (model *model) runLookupCommand(command command) string {
	key := command.getNumber(1)
	if command[0] == "select" {
		if source := model.findRow(command.getOrdinal(2), command.getNumber(3)); source != nil {
			const unusedKey = -1
			return model.replaceRow(unusedKey, command.getSelectedRow(source[1]), "inserted")
		}
	} else if row := model.rows[key]; row != nil {
		if source := model.findRow(command.getOrdinal(3), row[2].Int()); source != nil {
			return model.assignColumn(key, command.getOrdinal(2), source[command.getOrdinal(4)].Int(), "changed")
		}
	}
	return "not-matched"
}

// runMergeCommand returns the affected-row count.
func (model *model) runMergeCommand(command command) (affectedRows uint64) {
	values := command.getRow()
	for _, ordinal := range []int{0, 4} {
		switch duplicate := model.findRow(ordinal, values[ordinal].Int()); {
		case duplicate == nil:
		case command[0] == "replace":
			delete(model.rows, duplicate[0].Int())
			affectedRows++
		case command[0] == "merge" && model.assignColumn(duplicate[0].Int(), 1, duplicate[1].Int()+values[1].Int(), "changed") == "changed":
			return 2
		default:
			return 0
		}
	}
	model.rows[values[0].Int()] = values
	return affectedRows + 1
}

func TestLookupsUseValuesAtLedgerPosition(t *testing.T) {
	database := newDatabase(t, narrowColumnIDs, nil)
	runCommands := func(session *session, texts ...string) (results []string) {
		for _, text := range texts {
			results = append(results, session.runCommand(text))
		}
		return results
	}
	runCommands(database.beginSession(Options{}), "insert 1 18 0 0 7", "commit")
	blind, observer := database.beginSession(Options{}), database.beginSession(Options{})
	require.Equal(t, []string{"inserted", "0"}, runCommands(blind, "select 2 u 7 c 8", "get 2 a"))
	require.Equal(t, []string{"inserted", "18", notDeferrable}, runCommands(observer, "select 3 k 1 c 9", "get 3 c", "select 4 k 1 c 10"))
	runCommands(database.beginSession(Options{}), "add 1 a 2", "commit")
	require.Equal(t, "committed", blind.runCommand("commit"))
	require.Equal(t, "conflict", observer.runCommand("commit"))
	require.Equal(t, "20", database.beginSession(Options{}).runCommand("get 2 c"))
}

func TestMergesOnStaleSnapshotsCommitAndEqualSerialModel(t *testing.T) {
	database, random := newDatabase(t, narrowColumnIDs, nil), rand.New(rand.NewPCG(1, 0))
	serial := model{rows: map[int64][]table.Value{}}
	var pending []*recordedSession
	for range 1000 {
		statement := &recordedSession{session: database.beginSession(Options{IsAutocommit: true})}
		name := []string{"merge", "ignore", "replace"}[random.IntN(3)]
		for range 1 + random.IntN(4) {
			text := fmt.Sprintf("%s %d %d 0 0 %d", name, random.IntN(8), random.IntN(3), random.IntN(8))
			statement.commands = append(statement.commands, text)
			statement.runCommand(text)
		}
		pending = append(pending, statement)
		if len(pending) < 4 {
			continue
		}
		statement, pending = pending[0], pending[1:]
		expected := proof.Outcome{Code: proof.OutcomeCommitted}
		for _, text := range statement.commands {
			expected.AffectedRows += serial.runMergeCommand(strings.Fields(text))
		}
		body, err := statement.transaction.EncodeBody()
		require.NoError(t, err)
		require.Equal(t, expected, database.CommitTransaction(proof.Transaction{Party: 1, Body: body}).Outcome, statement.commands)
		const scanAll = "scan u 0 1000 1000 kabcu"
		require.Equal(t, serial.scanRows(strings.Fields(scanAll)), database.beginSession(Options{}).runCommand(scanAll))
	}
}
