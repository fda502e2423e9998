package replay_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Bounds on the resources of a submission, per unit of its charged work plus its allowance.
const (
	maxAllocatedBytesPerUnit = 16
	maxStoredBytesPerUnit    = 5
	maxCPUTimePerUnit        = 100 * time.Nanosecond
)

func getCPUTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// requireMeteredCost replays copies of body as one submission. It measures the whole process, so its test must
// not be parallel. It checks CPU time only while fuzzing, because that depends on the machine.
func requireMeteredCost(t *testing.T, ledger *replaytest.Ledger, body []byte, copyCount int) {
	submission := ledger.SignSubmission(ledger.GetReplica(1), slices.Repeat([]proof.Transaction{{Party: 1, Body: body}}, copyCount)...)
	ledger.Now = ledger.Now.Add(time.Minute)
	var memoryBefore, memoryAfter runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memoryBefore)
	before, cpuTime := readUsage(t, ledger, 1), -getCPUTime(t)
	outcome := ledger.AppendBatch(submission).Outcomes[0]
	ledger.FinishJobs()
	cpuTime += getCPUTime(t)
	runtime.ReadMemStats(&memoryAfter)
	after := readUsage(t, ledger, 1)

	const unitsPerBatch = 1 << 20
	units := float64(after.Work - before.Work + uint64(unitsPerBatch+copyCount*(8192+32*len(body))))
	allocatedBytes := float64(memoryAfter.TotalAlloc - memoryBefore.TotalAlloc)
	t.Logf("outcome=%v %q units=%.0f cpu_time=%v allocated_bytes=%.0f", outcome.Code, outcome.Detail, units, cpuTime, allocatedBytes)
	require.Less(t, allocatedBytes/units, float64(maxAllocatedBytesPerUnit))
	require.Less(t, float64(after.StoredBytes-before.StoredBytes)/units, float64(maxStoredBytesPerUnit))
	if flag.Lookup("test.fuzz").Value.String() != "" {
		require.Less(t, float64(cpuTime)/units, float64(maxCPUTimePerUnit))
	}
}

// expensiveBodies each prepare a ledger and return a short body that is expensive to replay.
var expensiveBodies = []func(testing.TB, *replaytest.Ledger) *txbody.Body{
	buildInvalidEnumInserts, buildPaddedChildRow, buildScanOfDeletedChildren, buildBacktrackingLike, buildRenamesAmongForeignKeys, buildTruncations,
	buildRepeatedSums, buildRepeatedHashes, buildAlterationsAmongReaders,
}

func FuzzCostPerWork(f *testing.F) {
	for index, buildBody := range expensiveBodies {
		f.Add(uint8(index), buildBody(f, replaytest.New(f, replaytest.Options{})).AppendEncoding(nil))
	}
	generator := bodyGenerator{rand.New(rand.NewPCG(1, 4)), newJobLedger(f, 10).Store.Snapshot()}
	for range 10 {
		f.Add(uint8(len(expensiveBodies)), generator.generateBody())
	}
	f.Fuzz(func(t *testing.T, ledgerIndex uint8, body []byte) {
		var ledger *replaytest.Ledger
		if int(ledgerIndex) < len(expensiveBodies) {
			ledger = replaytest.New(t, replaytest.Options{})
			expensiveBodies[ledgerIndex](t, ledger)
		} else {
			ledger = newJobLedger(t, 10)
		}
		requireMeteredCost(t, ledger, body, min(64, 1+(1<<20)/(1+len(body))))
	})
}

func TestBodyPastTheWriteLimitIsNotStored(t *testing.T) {
	encoded := slices.Concat(canon.AppendCount([]byte{1, 0, 0, 0, 1, 64, 1, 0, 0}, 1<<20), bytes.Repeat([]byte{byte(txbody.Insert), 0}, 1<<20), []byte{0})
	ledger := replaytest.New(t, replaytest.Options{})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	requireAbort(t, proof.OutcomeLimitExceeded, "max_transaction_writes", ledger.CommitTransaction(proof.Transaction{Party: 1, Body: encoded}).Outcome)
	requireAbort(t, proof.OutcomeMalformed, "body encoding", ledger.CommitTransaction(proof.Transaction{Party: 1, Body: encoded[:len(encoded)-1]}).Outcome)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16*len(encoded)))
}

func buildInvalidEnumInserts(_ testing.TB, ledger *replaytest.Ledger) *txbody.Body {
	enumType := table.Type{Kind: table.TypeEnum, Collation: table.CollationBin}
	for index := range 4096 {
		enumType.Members = append(enumType.Members, fmt.Sprint("member", index))
	}
	schema := ledger.CreateTable(1, newSchema("items", table.Column{Name: "grade", Type: enumType}))
	return ledger.NewBody(schema, slices.Repeat([]txbody.Write{replaytest.NewInsert(schema, table.NewInt(1), table.NewUint(0))}, 100)...)
}

func newSelfReferencingSchema(name string) *table.Schema {
	schema := newSchema(name)
	for index := range table.MaxConstraints {
		schema.ForeignKeys = append(schema.ForeignKeys, table.ForeignKey{Name: fmt.Sprint("key", index), Columns: schema.PrimaryKey, ParentColumns: schema.PrimaryKey})
	}
	return schema
}

func buildPaddedChildRow(_ testing.TB, ledger *replaytest.Ledger) *txbody.Body {
	schema := ledger.CreateTable(1, newSelfReferencingSchema("items"))
	return ledger.NewBody(schema, txbody.Write{Kind: txbody.Insert, Row: schema.AppendRow(make([]byte, 1<<14), []table.Value{table.NewInt(1)})})
}

func buildScanOfDeletedChildren(_ testing.TB, ledger *replaytest.Ledger) *txbody.Body {
	schema := newItemSchema("items")
	addForeignKey(schema, "parent", quantityColumn, 0, 1)
	schema = ledger.CreateTable(1, schema)
	inserts, deletes := []txbody.Write{insertItem(schema, -1, -1, ""), insertItem(schema, 0, -1, "")}, []txbody.Write{}
	for id := int64(1); id <= 50_000; id++ {
		inserts, deletes = append(inserts, insertItem(schema, id, 0, "")), append(deletes, deleteItem(schema, id))
	}
	for _, writes := range [][]txbody.Write{inserts, deletes} {
		for chunk := range slices.Chunk(writes, ledger.Genesis.Limits.MaxTransactionWrites) {
			ledger.CommitWrites(1, schema, chunk...)
		}
	}
	// The insert lacks its parent, so the transaction aborts after its scan for children of row 0.
	return ledger.NewBody(schema, deleteItem(schema, 0), insertItem(schema, -2, -3, ""))
}

func buildBacktrackingLike(_ testing.TB, ledger *replaytest.Ledger) *txbody.Body {
	schema := ledger.CreateTable(1, newSchema("items", table.Column{Name: "content", Type: textType}, table.Column{Name: "pattern", Type: textType}))
	ledger.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewInt(1), table.NewString(strings.Repeat("Ạ", 400)), table.NewString("%"+strings.Repeat("ạ", 200)+"b")))
	like := expr.NewOperation(expr.OpLike, expr.NewColumn(schema, 1), expr.NewColumn(schema, 2))
	like.Collation = table.Collation0900AICI
	return ledger.NewBody(schema, txbody.Write{Kind: txbody.DeferredDelete, Key: encodeID(1), Condition: like.AppendEncoding(nil, nil)})
}

func buildRenamesAmongForeignKeys(_ testing.TB, ledger *replaytest.Ledger) *txbody.Body {
	for index := range 100 {
		ledger.CreateTable(1, newSelfReferencingSchema(fmt.Sprint("items", index)))
	}
	rename := txbody.RenameTable{Table: ledger.CreateTable(1, newSchema("renamed")).ID, Database: "trade", Name: "renamed"}
	return &txbody.Body{Commands: slices.Repeat([]txbody.Command{rename}, 50)}
}

func buildTruncations(_ testing.TB, ledger *replaytest.Ledger) *txbody.Body {
	body, firstID := new(txbody.Body), ledger.CreateTable(1, newSchema("items")).ID
	for offset := range table.ID(100) {
		body.Commands = append(body.Commands, txbody.TruncateTable{Table: firstID + offset})
	}
	return body
}
