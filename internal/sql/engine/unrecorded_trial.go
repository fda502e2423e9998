package engine

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// clockOffset changes every fractional digit and the second.
	clockOffset = 1_111_111 * time.Microsecond
	// randomTrialCount makes it unlikely that a random value with few outcomes is equal in all trial runs.
	randomTrialCount = 32
)

// trialRun describes a run of a write statement whose writes were discarded.
type trialRun struct {
	requestrecord.Statement
	clock     time.Time
	changes   []trialChange
	selection rowSelection
	// failure is the statement's own error.
	failure                    error
	usesRandomValues, usesRand bool
	// generatingTable is the table of Result.GeneratedID.
	generatingTable table.ID
	// hasVariableAssignedID says that another run assigned another ID.
	hasVariableAssignedID bool
}

// trialChange is a change of a trial run, with the parts that differed in other runs. A transient row counts as inserted.
type trialChange struct {
	txn.RowChange
	hasVariableKey   bool
	variableOrdinals []int
}

// runTrial runs the statement at clock, with new random values, and with generated IDs and connection properties that depend on trialNumber.
func (comparison bodyComparison) runTrial(cached *statement, clock time.Time, trialNumber int) (*trialRun, error) {
	session, writes := comparison.session, comparison.earlier.writes
	allocator, random, savepoint, results := &trialAllocator{writes: writes, offset: uint64(trialNumber)}, new(trialRandom), writes.trial.Savepoint(), session.statementResults
	session.recording.current.generatedIDs = nil // They would replace those of allocator.
	comparison.beginAttempt(session.Context(), writes.trial, true)
	comparison.scalar.Now = clock
	comparison.scalar.Random, comparison.trialNumber, session.recording.AutoIncrementAllocator = random, trialNumber, allocator
	defer func() {
		writes.trial.RollbackTo(savepoint)
		comparison.trialNumber, session.recording.AutoIncrementAllocator, session.statementResults = 0, session.engine.node, results
	}()
	run := &trialRun{clock: clock, failure: comparison.planAndRun(cached)}
	if isAttemptError(run.failure) || sqlerror.HasCode(run.failure, sqlerror.CodeQueryMemoryExceeded) {
		return nil, run.failure
	}
	run.Statement = comparison.describeStatement(requestrecord.Fingerprint{}, run.failure)
	run.usesRandomValues, run.usesRand, run.generatingTable = random.isUsed.Load(), random.isUsedByRand.Load(), allocator.table
	if run.failure == nil {
		for _, change := range writes.trial.ListChanges(savepoint) {
			if change.TransientRow != nil {
				change.NewRow = change.TransientRow
			}
			run.changes = append(run.changes, trialChange{RowChange: change})
		}
	}
	run.selection = newRowSelection(run)
	return run, nil
}

func (comparison bodyComparison) planAndRun(cached *statement) error {
	if load, isLoad := cached.parsed.Tree.(*ast.Load); isLoad {
		loader, err := comparison.planLoad(load)
		if err != nil {
			return err
		}
		return loader.LoadFile(comparison.beginWrite(), func() ([]byte, error) { return comparison.session.request.file, nil })
	}
	planned, err := comparison.getTemplatePlan(cached, cached.parsed.Tree)
	if err != nil {
		return err
	}
	return comparison.runWrite(planned)
}

// markDifferences records what differs in other, a run of the same statement with other inputs.
// Inserted rows correspond by their order, and all others by their key.
func (run *trialRun) markDifferences(other *trialRun) error {
	var otherInserts []txn.RowChange
	otherChanges := map[rowKey]txn.RowChange{}
	for _, change := range other.changes {
		if change.isInsert() {
			otherInserts = append(otherInserts, change.RowChange)
		}
		otherChanges[newRowKey(change.RowChange)] = change.RowChange
	}
	hasEqualInsertCounts := maps.Equal(run.selection.insertCounts, other.selection.insertCounts)
	run.hasVariableAssignedID = run.hasVariableAssignedID || run.AssignedID != other.AssignedID
	for index := range run.changes {
		change := &run.changes[index]
		counterpart, isFound := otherChanges[newRowKey(change.RowChange)]
		if change.isInsert() && hasEqualInsertCounts {
			counterpart, otherInserts = otherInserts[0], otherInserts[1:]
			change.hasVariableKey = change.hasVariableKey || !bytes.Equal(change.Key, counterpart.Key)
		} else if change.isInsert() || change.isUnchanged() || !isFound || counterpart.NewRow == nil || bytes.Equal(counterpart.OldRow, counterpart.NewRow) {
			continue
		}
		if change.NewRow != nil && change.Schema == counterpart.Schema {
			ordinals, err := change.listDifferences(counterpart.NewRow)
			if err != nil {
				return err
			}
			change.variableOrdinals = append(change.variableOrdinals, ordinals...)
		}
	}
	return nil
}

func (change *trialChange) isInsert() bool { return change.OldRow == nil && change.NewRow != nil }

func (change *trialChange) isUnchanged() bool { return bytes.Equal(change.OldRow, change.NewRow) }

// listDifferences returns the ordinals, other than variableOrdinals, at which row differs from NewRow. Neither may be nil.
func (change *trialChange) listDifferences(row []byte) (ordinals []int, _ error) {
	expected, actual := make([]table.Value, len(change.Schema.Columns)), make([]table.Value, len(change.Schema.Columns))
	if err := cmp.Or(change.Schema.DecodeRow(expected, change.NewRow), change.Schema.DecodeRow(actual, row)); err != nil {
		return nil, err
	}
	for ordinal := range expected {
		if expected[ordinal] != actual[ordinal] && !slices.Contains(change.variableOrdinals, ordinal) {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals, nil
}

// allowsRow reports whether another attempt at the statement could have written row, which is nil for a deletion.
func (change *trialChange) allowsRow(row []byte) (bool, error) {
	if row == nil || change.NewRow == nil {
		return row == nil && change.NewRow == nil, nil
	}
	ordinals, err := change.listDifferences(row)
	return len(ordinals) == 0, err
}

// adoptGeneratedID replaces the generated ID of the result with that of its committed row, and reports whether there is one.
// versions is the result of matchChanges.
func (run *trialRun) adoptGeneratedID(versions []rowVersion) (isFound bool, _ error) {
	result := &run.Result
	for index := range run.changes {
		change, version := &run.changes[index], versions[index]
		if result.GeneratedID == 0 || version.row == nil || change.NewRow == nil || change.Schema.ID != run.generatingTable {
			continue
		}
		id, err := decodeAutoIncrement(change.Schema, change.NewRow)
		if err != nil {
			return false, err
		} else if id == result.GeneratedID {
			result.GeneratedID, err = decodeAutoIncrement(change.Schema, version.row.versions[version.index])
			result.LastInsertID = result.GeneratedID
			return true, err
		}
	}
	return result.GeneratedID == 0, nil
}

// decodeAutoIncrement returns 0 unless the row's value is positive.
func decodeAutoIncrement(schema *table.Schema, row []byte) (uint64, error) {
	value, err := schema.DecodeValue(row, dml.FindAutoIncrement(schema))
	if err != nil || value.IsNull() || value.Sign() <= 0 {
		return 0, err
	}
	return value.Uint(), nil
}

// trialRandom is safe for concurrent use by the workers of a scan.
type trialRandom struct{ isUsed, isUsedByRand atomic.Bool }

func (random *trialRandom) Read(buffer []byte) (int, error) {
	random.isUsed.Store(true)
	if len(buffer) == scalar.RandSize {
		random.isUsedByRand.Store(true)
	}
	return rand.Read(buffer)
}

// trialAllocator reserves nothing. It counts from offset above the ID of the table's first unmatched insert, or else above the snapshot's counter.
type trialAllocator struct {
	writes       *committedWrites
	offset, next uint64
	table        table.ID
}

func (allocator *trialAllocator) AllocateAutoIncrement(_ context.Context, id table.ID, count uint64) (uint64, error) {
	if allocator.table != id {
		first, err := allocator.findFirstID(id)
		if err != nil {
			return 0, err
		}
		allocator.table, allocator.next = id, max(allocator.next, first, 1)+allocator.offset
	}
	allocator.next += count
	return allocator.next - count, nil
}

func (allocator *trialAllocator) findFirstID(id table.ID) (uint64, error) {
	if inserts := allocator.writes.listUnmatchedInserts(id, 1); len(inserts) > 0 {
		return decodeAutoIncrement(inserts[0].row.schema, inserts[0].row.versions[inserts[0].index])
	}
	return catalog.ReadCounter(allocator.writes.trial.Snapshot().GetData, id)
}

func (allocator *trialAllocator) ObserveAutoIncrement(_ context.Context, _ table.ID, value uint64) error {
	allocator.next = max(allocator.next, value+1+allocator.offset)
	return nil
}
