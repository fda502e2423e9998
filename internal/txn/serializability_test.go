package txn

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

var seedCount = flag.Uint64("seeds", 12, "number of random histories in TestRandomHistoriesAreSerializable")

// model runs commands serially on a map. Its rows are immutable.
type model struct {
	rows, savedRows map[int64][]table.Value
}

func (model *model) hasDuplicate(key int64, values []table.Value) bool {
	for otherKey, other := range model.rows {
		if otherKey != key && (other[0] == values[0] || other[4] == values[4]) {
			return true
		}
	}
	return false
}

func (model *model) replaceRow(key int64, values []table.Value, result string) string {
	if model.hasDuplicate(key, values) {
		return "duplicate"
	}
	delete(model.rows, key)
	model.rows[values[0].Int()] = values
	return result
}

func (model *model) assignColumn(key int64, ordinal int, number int64, result string) string {
	values := slices.Clone(model.rows[key])
	if values[ordinal].Int() == number && result == "changed" {
		return "unchanged"
	}
	values[ordinal] = table.NewInt(number)
	return model.replaceRow(key, values, result)
}

func (model *model) scanRows(command command) string {
	ordinals := map[string][]int{"k": {0}, "a": {1, 2, 0}, "u": {4, 0}}[command[1]]
	sorted := slices.SortedFunc(maps.Values(model.rows), func(left, right []table.Value) (order int) {
		for _, ordinal := range ordinals {
			order = cmp.Or(order, cmp.Compare(left[ordinal].Int(), right[ordinal].Int()))
		}
		return order
	})
	if command[0] == "reverse" {
		slices.Reverse(sorted)
	}
	var rows []string
	for _, values := range sorted {
		if number := values[ordinals[0]].Int(); number >= command.getNumber(2) && number <= command.getNumber(3) && len(rows) < int(command.getNumber(4)) {
			rows = append(rows, formatRow(values, command[5]))
		}
	}
	return fmt.Sprint(rows)
}

func (model *model) runCommand(command command) string {
	switch command[0] {
	case "savepoint":
		model.savedRows = maps.Clone(model.rows)
		return "ok"
	case "rollback":
		model.rows = maps.Clone(model.savedRows)
		return "ok"
	case "scan", "reverse":
		return model.scanRows(command)
	case "join", "select":
		return model.runLookupCommand(command)
	}
	key := command.getNumber(1)
	switch name, row := command[0], model.rows[key]; {
	case row == nil && name == "insert":
		return model.replaceRow(key, command.getRow(), "ok")
	case row == nil && name == "upsert":
		return model.replaceRow(key, command.getRow(), "inserted")
	case row == nil && (name == "get" || name == "update" || name == "delete"):
		return "absent"
	case row == nil:
	case name == "get":
		return formatRow(row, command[2])
	case name == "insert":
		return "duplicate"
	case name == "update":
		return model.assignColumn(key, command.getOrdinal(2), command.getNumber(3), "ok")
	case name == "upsert":
		return model.assignColumn(key, 1, row[1].Int()+command.getNumber(2), "changed")
	case name == "copy":
		return model.assignColumn(key, command.getOrdinal(2), row[command.getOrdinal(3)].Int(), "changed")
	case name == "add" && row[command.getOrdinal(2)].Int()+command.getNumber(3) >= 0:
		return model.assignColumn(key, command.getOrdinal(2), row[command.getOrdinal(2)].Int()+command.getNumber(3), "changed")
	case name == "delete":
		delete(model.rows, key)
		return "ok"
	case name == "delete-if-zero" && row[command.getOrdinal(2)].Int() == 0:
		delete(model.rows, key)
		return "changed"
	}
	return "not-matched"
}

func generateCommand(random *rand.Rand) string {
	key, small, unique := random.IntN(6), random.IntN(4), random.IntN(12)
	chooseLetter := func(letters string) byte { return letters[random.IntN(len(letters))] }
	choices := []string{
		fmt.Sprintf("get %d %c", key, chooseLetter(columnLetters)),
		fmt.Sprintf("scan %c %d %d %d k%c", chooseLetter("kaau"), small, small+random.IntN(3), 1+random.IntN(3), chooseLetter("kkabc")),
		fmt.Sprintf("reverse %c %d %d %d k%c", chooseLetter("kaau"), small, small+random.IntN(3), 1+random.IntN(3), chooseLetter("kkabc")),
		fmt.Sprintf("insert %d %d %d 0 %d", key, small, random.IntN(4), unique),
		fmt.Sprintf("upsert %d %d %d 1 %d", key, random.IntN(2), small, unique),
		fmt.Sprintf("update %d %c %d", key, chooseLetter("kaaabbcu"), small),
		fmt.Sprintf("add %d %c %d", key, chooseLetter("aabbcu"), small-2),
		fmt.Sprintf("join %d %c %c %c", key, chooseLetter("aabcu"), chooseLetter("ku"), chooseLetter("abc")),
		fmt.Sprintf("select %d %c %d %c %d", key, chooseLetter("ku"), random.IntN(6), chooseLetter("aabcu"), unique),
		fmt.Sprintf("copy %d %c %c", key, chooseLetter("abc"), chooseLetter("abc")),
	}
	rareChoices := []string{fmt.Sprintf("delete %d", key), fmt.Sprintf("delete-if-zero %d %c", key, chooseLetter("abc")), "savepoint", "rollback"}
	choices = slices.Concat(choices, choices, rareChoices)
	return choices[random.IntN(len(choices))]
}

type recordedSession struct {
	*session
	commands, results []string
}

// verifyResults runs the session's commands serially on rows and returns the rows afterwards.
func (recorded *recordedSession) verifyResults(rows map[int64][]table.Value) map[int64][]table.Value {
	serial := model{rows: maps.Clone(rows), savedRows: rows}
	var expected []string
	for index, text := range recorded.commands {
		if recorded.results[index] == notDeferrable {
			expected = append(expected, notDeferrable)
			continue
		}
		expected = append(expected, serial.runCommand(strings.Fields(text)))
	}
	require.Equal(recorded.t, expected, recorded.results, "commands %q on rows %v", recorded.commands, rows)
	return serial.rows
}

// runAndUndoCommand is the first run of a restarted statement, which must leave the transaction as it was.
func (recorded *recordedSession) runAndUndoCommand(text string) bool {
	if text == "savepoint" || text == "rollback" {
		return false
	}
	expected, err := recorded.transaction.EncodeBody()
	require.NoError(recorded.t, err)
	recorded.transaction.BeginStatement()
	recorded.runCommand(text)
	recorded.transaction.undoStatement()
	actual, err := recorded.transaction.EncodeBody()
	require.NoError(recorded.t, err)
	require.Equal(recorded.t, expected, actual, "%s after %q", text, recorded.commands)
	return true
}

// Every result that a committed transaction saw must equal that of running it alone at its ledger
// position, and every result of a transaction without writes that of running it alone on its snapshot.
func TestRandomHistoriesAreSerializable(t *testing.T) {
	outcomeCounts := map[string]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runRandomHistory(t, seed, outcomeCounts) })
	}
	t.Log(outcomeCounts)
	for _, outcome := range []string{"committed", "read-only", "conflict", "assertion_failed", "duplicate_key", "early abort", "undone statement"} {
		require.Positive(t, outcomeCounts[outcome], outcome)
	}
}

func runRandomHistory(t *testing.T, seed uint64, outcomeCounts map[string]int) {
	random := rand.New(rand.NewPCG(seed, 0))
	undoRandom := rand.New(rand.NewPCG(seed, 1))
	database := newDatabase(t, [][]table.ColumnID{narrowColumnIDs, narrowColumnIDs, wideColumnIDs}[seed%3], nil)
	if seed%4 == 3 {
		database.Genesis.Limits.MaxTransactionReads = 4 // coalesces the reads of most transactions
	}
	defer func() { outcomeCounts["early abort"] += database.earlyAbortCount }()
	rowsByHeight := map[proof.Height]map[int64][]table.Value{database.Store.Height(): {}}
	var sessions [3]*recordedSession
	for range 20_000 {
		index := random.IntN(len(sessions))
		if sessions[index] == nil {
			sessions[index] = &recordedSession{session: database.beginSession(Options{})}
			require.NoError(t, sessions[index].transaction.ReadSchema(database.schema))
		}
		switch current, choice := sessions[index], random.IntN(10); {
		case choice == 0:
			current.runCommand("refresh")
		case choice < 8 || len(current.commands) == 0:
			text := generateCommand(random)
			if seed%2 == 0 && current.runAndUndoCommand(generateCommand(undoRandom)) {
				outcomeCounts["undone statement"]++
			}
			current.commands, current.results = append(current.commands, text), append(current.results, current.runCommand(text))
		default:
			rows := rowsByHeight[database.Store.Height()]
			requireExactRowBytes(t, current.transaction)
			outcome := current.runCommand("commit")
			outcomeCounts[outcome]++
			switch outcome {
			case "committed":
				rows = current.verifyResults(rows)
			case "read-only":
				current.verifyResults(rowsByHeight[current.transaction.Height()])
			}
			rowsByHeight[database.Store.Height()], sessions[index] = rows, nil
			const scanAll = "scan a 0 1000 1000 kabcu"
			require.Equal(t, (&model{rows: rows}).scanRows(strings.Fields(scanAll)), database.beginSession(Options{}).runCommand(scanAll))
		}
	}
}
