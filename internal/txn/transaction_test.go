package txn

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

func newSeededDatabase(t testing.TB) *database {
	database := newDatabase(t, narrowColumnIDs, nil)
	for _, text := range []string{"insert 1 10 0 0 1", "insert 2 20 0 0 2", "insert 5 50 0 0 5"} {
		database.CommitWrites(1, database.schema, replaytest.NewInsert(database.schema, command(strings.Fields(text)).getRow()...))
	}
	return database
}

// A scenario is a title and lines of "SESSION COMMAND [-> RESULT]", where the default result is "ok". A
// session begins with its first command. One named "autocommit" or "found-rows" has that option.
func TestConflictScenarios(t *testing.T) {
	content, err := os.ReadFile("testdata/conflicts.txt")
	require.NoError(t, err)
	for scenario := range strings.SplitSeq(strings.TrimSpace(string(content)), "\n\n") {
		lines := strings.Split(scenario, "\n")
		t.Run(strings.TrimPrefix(lines[0], "# "), func(t *testing.T) {
			database, sessions := newSeededDatabase(t), map[string]*session{}
			for _, line := range lines[1:] {
				name, text, _ := strings.Cut(line, " ")
				text, expected, hasResult := strings.Cut(text, " -> ")
				if !hasResult {
					expected = "ok"
				}
				if sessions[name] == nil {
					sessions[name] = database.beginSession(Options{IsAutocommit: name == "autocommit", CountsMatchedRows: name == "found-rows"})
				}
				require.Equal(t, expected, sessions[name].runCommand(text), line)
			}
		})
	}
}

func TestKeyChangeInWideTableLosesNoConcurrentUpdate(t *testing.T) {
	database := newDatabase(t, wideColumnIDs, nil)
	database.CommitWrites(1, database.schema, replaytest.NewInsert(database.schema, command(strings.Fields("insert 1 0 0 0 1")).getRow()...))
	mover, updater := database.beginSession(Options{}), database.beginSession(Options{})
	require.Equal(t, "ok", mover.runCommand("update 1 k 2"))
	require.Equal(t, "ok", updater.runCommand("update 1 u 9"))
	require.Equal(t, "committed", updater.runCommand("commit"))
	require.Equal(t, "conflict", mover.runCommand("commit"))
}

func TestScanIgnoresWritesMadeAfterItOpened(t *testing.T) {
	session := newSeededDatabase(t).beginSession(Options{})
	require.Equal(t, "ok", session.runCommand("insert 3 30 0 0 3"))
	iterator := session.transaction.Scan(session.schema, 1, nil, nil, false, table.AllColumns)
	var actual []string
	for iterator.Next() {
		actual = append(actual, formatRow(session.decodeRow(iterator.Row()), "ka"))
		for _, key := range []int{1, 3, 5} {
			require.Equal(t, "changed", session.runCommand(fmt.Sprintf("add %d a 15", key)))
		}
	}
	_, err := session.transaction.EncodeBody()
	require.ErrorContains(t, err, "1 iterators are open")
	iterator.Close()
	require.Equal(t, []string{"1,10", "2,20", "3,30", "5,50"}, actual)
	require.Equal(t, "[2,20 1,70 3,90 5,110]", session.runCommand("scan a 0 999 9 ka"))
}

func TestOwnWritesAreFoundInAnyKeyOrder(t *testing.T) {
	session := newDatabase(t, narrowColumnIDs, nil).beginSession(Options{})
	keys := []int{2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 7, 24, 1}
	for count, key := range keys {
		require.Equal(t, "ok", session.runCommand(fmt.Sprintf("insert %d 0 0 0 %[1]d", key)))
		for _, inserted := range keys[:count+1] {
			require.Equal(t, fmt.Sprint(inserted), session.runCommand(fmt.Sprintf("get %d u", inserted)))
		}
	}
}

func TestRefreshAfterLongRangeRead(t *testing.T) {
	database := newDatabase(t, narrowColumnIDs, nil)
	loader := database.beginSession(Options{})
	for key := range 400 {
		require.Equal(t, "ok", loader.runCommand(fmt.Sprintf("insert %d 0 0 0 %[1]d", 2*key)))
	}
	require.Equal(t, "committed", loader.runCommand("commit"))
	for _, scenario := range []struct{ write, expected string }{
		{"update 8 a 1", "true"}, {"update 502 a 1", "true"}, {"update 20 b 1", "true"}, {"delete 600", "true"},
		{"update 10 a 1", "false"}, {"update 500 a 1", "false"}, {"insert 21 0 0 0 21", "false"}, {"delete 22", "false"},
	} {
		reader, writer := database.beginSession(Options{}), database.beginSession(Options{})
		reader.runCommand("scan k 10 500 999 a")
		require.Equal(t, "ok", writer.runCommand(scenario.write))
		require.Equal(t, "committed", writer.runCommand("commit"))
		require.Equal(t, scenario.expected, reader.runCommand("refresh"), scenario.write)
	}
}

func TestRefreshDetectsADeletionFromADelegatedScan(t *testing.T) {
	database := newDatabase(t, narrowColumnIDs, nil)
	loader := database.beginSession(Options{})
	for key := range maxRefreshCost + 1 {
		require.Equal(t, "ok", loader.runCommand(fmt.Sprintf("insert %d 0 0 0 %[1]d", key)))
	}
	require.Equal(t, "committed", loader.runCommand("commit"))
	reader, deleter := database.beginSession(Options{}), database.beginSession(Options{})
	_, err := reader.transaction.DelegateScan(database.schema, state.Range{Index: database.schema.Indexes[0].ID}, 0)
	require.NoError(t, err)
	require.Equal(t, "ok", deleter.runCommand("delete 1"))
	require.Equal(t, "committed", deleter.runCommand("commit"))
	expectedHeight := reader.transaction.Height()
	require.NoError(t, reader.transaction.refreshSnapshot(math.MaxInt))
	require.Equal(t, expectedHeight, reader.transaction.Height())
}

func TestLimitsRefuseOnlyTheExcessWrite(t *testing.T) {
	session := newSeededDatabase(t).beginSession(Options{})
	limits := &session.Genesis.Limits
	insertRow := func(text string) error {
		return session.transaction.Insert(session.schema, command(strings.Fields(text)).getRow())
	}
	limits.MaxRowBytes, limits.MaxTransactionWrites, limits.MaxTransactionReads = 10, 1, 10
	require.ErrorIs(t, insertRow("insert 7 1000000 0 0 7"), ErrRowTooLarge)
	require.NoError(t, insertRow("insert 8 0 0 0 8"))
	require.ErrorIs(t, insertRow("insert 9 0 0 0 9"), ErrTransactionTooLarge)
	limits.MaxTransactionWrites, limits.MaxTransactionBytes = 10, 40
	require.ErrorIs(t, insertRow("insert 9 0 0 0 9"), ErrTransactionTooLarge)
	for key := range 1000 {
		require.Equal(t, "absent", session.runCommand(fmt.Sprintf("get %d a", 100+key)))
	}
	require.Len(t, session.transaction.tables[0].rows, 1)
	require.Equal(t, "committed", session.runCommand("commit"))
	require.Equal(t, "[1 2 5 8]", session.beginSession(Options{}).runCommand("scan k 0 9 9 k"))
}

func TestShortUpdatesOfLongRowsHitTheMemoryLimit(t *testing.T) {
	const noteLength = 512 << 10
	ledger, schema := replaytest.New(t, replaytest.Options{}), &table.Schema{Database: "trade", Name: "notes", PrimaryKey: []table.ColumnID{1}}
	schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeInt}})
	revision := schema.AddColumn(table.Column{Name: "revision", Type: table.Type{Kind: table.TypeInt}})
	schema.AddColumn(table.Column{Name: "note", Type: table.Type{Kind: table.TypeBlob, Length: table.LongBlobLength}})
	schema = ledger.CreateTable(1, schema)
	values := []table.Value{table.NewInt(1), table.NewInt(1), table.NewBytes(make([]byte, noteLength))}
	ledger.CommitWrites(1, schema, replaytest.NewInsert(schema, values...))
	transaction := Begin(ledger.Store, Options{})
	updateRevision := func() error {
		return transaction.Update(schema, schema.AppendPrimaryKey(nil, values), values, table.NewColumnSet(revision))
	}
	for range MaxRowMemoryBytes/noteLength - 1 {
		require.NoError(t, updateRevision())
	}
	require.ErrorIs(t, updateRevision(), ErrTransactionTooLarge)
	transaction.RollbackTo(Savepoint{})
	require.NoError(t, updateRevision())
}

func TestTransactionsShareAMemoryPool(t *testing.T) {
	database, options := newSeededDatabase(t), Options{MemoryPool: &memorybudget.Pool{Limit: 1 << 20}}
	insertUntilRefused := func(transaction *Transaction, expected error) int {
		for rowCount := 0; ; rowCount++ {
			if err := transaction.Insert(database.schema, command(strings.Fields(fmt.Sprintf("insert %d 0 0 0 %[1]d", 100+rowCount))).getRow()); err != nil {
				require.ErrorIs(t, err, expected)
				return rowCount
			}
		}
	}
	first, second := Begin(database.Store, options), Begin(database.Store, options)
	firstCount, secondCount := insertUntilRefused(first, ErrTransactionTooLarge), insertUntilRefused(second, ErrOverloaded)
	require.Greater(t, secondCount, 100, "a small transaction needs no share of the pool")
	require.Less(t, secondCount, firstCount/10)
	first.Close()
	require.Equal(t, firstCount, insertUntilRefused(Begin(database.Store, options), ErrTransactionTooLarge))
}

func TestReadOnlyTransactionKeepsItsSnapshot(t *testing.T) {
	database := newSeededDatabase(t)
	reader := &session{database: database, transaction: BeginReadOnly(database.Store.Snapshot())}
	database.CommitWrites(1, database.schema, replaytest.NewDelete(database.schema, table.NewInt(1)))
	require.Equal(t, "false", reader.runCommand("refresh"))
	require.Equal(t, "10", reader.runCommand("get 1 a"))
	require.Equal(t, "[5 2 1]", reader.runCommand("reverse u 0 9 9 k"))
	require.ErrorIs(t, reader.transaction.Delete(database.schema, database.encodeKey(2)), ErrReadOnly)
}

func TestSchemaChangeAbortsEarlierTransactions(t *testing.T) {
	session := newSeededDatabase(t).beginSession(Options{})
	require.Equal(t, "ok", session.runCommand("update 1 c 1"))
	session.RequireCommitted(session.RunCommands(1, txbody.TruncateTable{Table: session.schema.ID}))
	require.Equal(t, "false", session.runCommand("refresh"))
	require.Equal(t, "schema_changed", session.runCommand("commit"))
	_, err := Begin(session.Store, Options{}).Get(session.schema, session.encodeKey(1), 0)
	require.ErrorIs(t, err, ErrSchemaChanged)
}

// fakeLocker runs waitForHolder as the wait for the lock.
func TestHiddenKeysKeepInsertionOrder(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{})
	schema := &table.Schema{Database: "trade", Name: "log"}
	schema.AddColumn(table.Column{Name: "sequence", Type: table.Type{Kind: table.TypeInt}})
	schema.AddHiddenPrimaryKey()
	schema = ledger.CreateTable(1, schema)
	transaction := Begin(ledger.Store, Options{})
	for sequence := range int64(50) {
		require.NoError(t, transaction.Insert(schema, []table.Value{table.NewInt(sequence), {}}))
	}
	iterator := transaction.Scan(schema, table.PrimaryIndex, nil, nil, false, table.AllColumns)
	defer iterator.Close()
	for expected := range int64(50) {
		require.True(t, iterator.Next())
		actual, err := schema.DecodeValue(iterator.Row(), 0)
		require.NoError(t, err)
		require.Equal(t, expected, actual.Int())
	}
}

// BenchmarkLargeTransaction reports the time per row, which must not grow with the row count.
func BenchmarkLargeTransaction(b *testing.B) {
	for _, rowCount := range []int64{100, 2_000, 40_000} {
		b.Run(fmt.Sprint("rows=", rowCount), func(b *testing.B) {
			database := newDatabase(b, narrowColumnIDs, nil)
			for b.Loop() {
				transaction := Begin(database.Store, Options{})
				for key := range rowCount {
					number, zero := table.NewInt(key), table.NewInt(0)
					if err := transaction.Insert(database.schema, []table.Value{number, number, zero, zero, number}); err != nil {
						b.Fatal(err)
					}
				}
				_, err := transaction.EncodeBody()
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(int64(b.N)*rowCount), "ns/row")
		})
	}
}
