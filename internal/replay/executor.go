package replay

import (
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// executor is the serial stage of replay. It stages the changes of one transaction, job step or
// bookkeeping update, validates them, and only then hands them to the state writer, which cannot roll back.
type executor struct {
	store         *state.Store
	speculator    *speculator
	window        *window
	evictedWrites evictedWrites
	usage         usageMeter
	sequences     sequenceCache
	gaps          indexGaps
	prefixRows    prefixRowCache
	insertPlans   *insertPlans
	checks        checkCache
	workerCount   int
	jobs          jobIndex
	// keyBucket is the schema of the bucket of expiring idempotency keys that was written last.
	keyBucket *table.Schema
	// budgets mirrors the rows of catalog.WorkBudgets that have been read.
	budgets map[proof.PartyID]catalog.WorkBudget
	// cannotScan is set for one of several executors that share a writer.
	cannotScan bool
	// isPredicting is set for a speculative executor that stages a whole transaction.
	isPredicting bool
	// prestager is nil unless it contains this executor.
	prestager *prestager

	// The current batch.
	reader     rowReader
	writer     *state.Writer
	header     *proof.Header
	membership *proof.Membership
	rules      format.Rules
	// committedCatalog excludes the staged changes.
	committedCatalog *catalog.Catalog
	assumedCatalog   *catalog.Catalog // The definitions of Prepared.assumedCatalog.
	hasTableChanges  bool
	serialReader     serialReader
	progress         progress
	// stallTime is the time that the batch has waited for the disk.
	stallTime      time.Duration
	prestagedCount int

	// The current changes.
	position proof.Position
	party    *proof.Party
	// catalog includes the staged changes.
	catalog *catalog.Catalog
	changes changeSet
	meter   workMeter
	// storedBytes estimates the storage that the changes take.
	storedBytes uint64
	// precomputed belongs to the write that is being staged, or is nil.
	precomputed *precomputedChange
	derived     *derivedRow // Likewise.
	// absenceHeight is 0, or the result of state.Store.FindUniqueKeyAbsence for the key that checkUnique is checking.
	absenceHeight proof.Height

	// retained holds derived keys and rows, which the state writer aliases.
	retained                   arena
	entries                    entryList
	uniqueKeys                 stagedUniqueKeys
	prefixes                   prefixCache
	finalChecks                finalChecks
	cells                      cellChecker
	evaluator                  expr.Evaluator
	current, proposed, updated []table.Value
	keyBuffer, rowBuffer       []byte
	deltaBuffer, boundBuffer   []byte
}

func (executor *executor) beginBatch(writer *state.Writer, prepared *Prepared) {
	executor.writer, executor.serialReader, executor.prestagedCount = writer, serialReader{writer, executor}, 0
	executor.hasTableChanges, executor.stallTime, executor.progress = false, 0, progress{prepared: prepared, gaps: &executor.gaps}
	executor.beginReading(&executor.serialReader, writer.Catalog(), prepared)
	if !memorybudget.ShouldReuseBuffer() {
		executor.changes, executor.entries, executor.prefixes, executor.finalChecks.writes = changeSet{}, entryList{}, prefixCache{}, nil
	}
}

// beginReading is the part of beginBatch that a speculative executor needs.
func (executor *executor) beginReading(reader rowReader, committed *catalog.Catalog, prepared *Prepared) {
	executor.reader, executor.rules = reader, prepared.Batch.Header.Rules()
	executor.evaluator.Rules = executor.rules
	executor.header, executor.membership, executor.assumedCatalog = &prepared.Batch.Header, prepared.membership, prepared.assumedCatalog.GetDefinitions()
	executor.committedCatalog, executor.catalog = committed, committed
}

// finishBatch stores the layout of the conflict window if a restart could not derive it from the stored one.
func (executor *executor) finishBatch() error {
	hasRotated := executor.window.rotateGenerations(executor.header.Height, uint64(executor.membership.Limits.ConflictWindowWrites))
	if !hasRotated && !executor.hasTableChanges {
		return nil
	}
	executor.beginChanges(0)
	if err := executor.stageSystemRow(executor.window.getLayout(executor.header.Height).EncodeRow()); err != nil {
		return err
	}
	return executor.commitChanges()
}

// beginChanges discards whatever is staged and starts unmetered changes at position.
func (executor *executor) beginChanges(position proof.Position) {
	executor.progress.step, executor.progress.body, executor.progress.index = nil, nil, 0
	executor.discardChanges()
	executor.position, executor.meter, executor.evaluator.Work = position, newUnlimitedMeter(), 0
}

func (executor *executor) discardChanges() {
	executor.catalog, executor.storedBytes = executor.committedCatalog, 0
	executor.changes.reset()
	executor.entries.reset()
	executor.prefixes.reset()
	executor.finalChecks.reset()
	executor.uniqueKeys = nil
}

// getRow returns a row as the staged changes leave it, or nil, with the position that wrote it.
func (executor *executor) getRow(id table.ID, key []byte) ([]byte, proof.Position, error) {
	if change := executor.changes.findChange(id, key); change != nil {
		return change.newRow, executor.position, executor.chargeLookup(id, change.newRow)
	}
	row, isFound, err := executor.reader.Get(id, key)
	if err != nil {
		return nil, 0, err
	}
	if !isFound {
		return nil, 0, executor.chargeWork(workPerLookup)
	}
	return row.Data, row.Position, executor.chargeLookup(id, row.Data)
}

// getData is getRow as a catalog.Getter.
func (executor *executor) getData(id table.ID, key []byte) ([]byte, error) {
	data, _, err := executor.getRow(id, key)
	return data, err
}

// stageSystemRow stages a write to a system table and updates the catalog.
func (executor *executor) stageSystemRow(row catalog.Row) error {
	oldRow, err := executor.getData(row.Table, row.Key)
	if err != nil {
		return err
	}
	executor.changes.stageChange(executor.catalog.GetSchema(row.Table), row.Key, oldRow, row.Data, table.AllColumns)
	next, err := executor.catalog.WithRow(row.Table, row.Key, row.Data)
	if err != nil {
		return err
	}
	work := len(row.Data)
	if next != executor.catalog {
		// Decoding a definition and copying the catalog cost far more than copying the row.
		work = 8*work + workPerCatalogObject*next.CountObjects()
	}
	executor.catalog = next
	if err := executor.chargeWork(work); err != nil {
		return err
	}
	return executor.recordDefinitionChange(row.Table)
}

// stageSystemRows calls stageSystemRow for each row.
func (executor *executor) stageSystemRows(rows ...catalog.Row) error {
	for _, row := range rows {
		if err := executor.stageSystemRow(row); err != nil {
			return err
		}
	}
	return nil
}

// commitChanges writes one version for each staged key, in the order of the keys' first writes.
func (executor *executor) commitChanges() error {
	if !executor.canCachePrefixRows() {
		executor.prefixRows.reset()
	}
	if len(executor.changes.rows) < 2*minRowsPerWorker || executor.workerCount == 1 {
		executor.addChangesToWindow()
		return executor.putVersions()
	}
	var windowUpdate sync.WaitGroup
	windowUpdate.Go(executor.addChangesToWindow)
	defer windowUpdate.Wait()
	return executor.putVersions()
}

func (executor *executor) addChangesToWindow() {
	changes := executor.changes.rows
	for i := range changes {
		change := &changes[i]
		executor.gaps.excludeEntries(change, &executor.entries)
		if change.table == nil || change.oldRow == nil && change.newRow == nil {
			continue
		}
		if executor.prefixRows.tables != nil {
			executor.prefixRows.applyChange(change, &executor.entries)
		}
		executor.window.addChange(change, &executor.entries, executor.header.Height, executor.position)
		if len(changes) > minRowsPerWorker && (i == 0 || changes[i-1].table != change.table) {
			executor.window.reserveRepetitions(change, changes[i+1:])
		}
	}
}

func (executor *executor) putVersions() error {
	for i := range executor.changes.rows {
		change := &executor.changes.rows[i]
		if change.oldRow == nil && change.newRow == nil {
			continue
		}
		id, indexingSchema := change.schema.ID, change.schema
		var job *catalog.Job
		if change.table != nil {
			if job = executor.catalog.GetJob(id); job != nil {
				indexingSchema = executor.catalog.GetIndexingSchema(id, change.key, catalog.NewVersion)
			} else if !executor.entries.hasMovedEntry(change) {
				indexingSchema = nil
			}
		}
		executor.storedBytes += uint64(storedBytesPerVersion + len(change.key) + executor.countWrittenBytes(change))
		write := state.Write{Key: change.key, Data: change.newRow, Position: executor.position, Columns: change.columns, HashesLargeValues: executor.rules.HashesLargeValues(), Job: job}
		if change.derived != nil && change.derived.schema == indexingSchema {
			write.Entries = change.derived.entries
		}
		if _, err := executor.writer.Put(id, indexingSchema, write); err != nil {
			return err
		}
		if id == catalog.TablesID {
			executor.hasTableChanges = true
		}
	}
	executor.storedBytes += executor.entries.countMovedBytes()
	executor.committedCatalog = executor.catalog
	return nil
}

// arena copies small byte slices into shared chunks. It never reuses memory.
type arena struct{ free []byte }

const arenaChunkBytes = 32 << 10

func (arena *arena) copyBytes(content []byte) []byte {
	if len(content) > len(arena.free) {
		arena.free = make([]byte, max(len(content), arenaChunkBytes))
	}
	copied := arena.free[:copy(arena.free, content):len(content)]
	arena.free = arena.free[len(content):]
	return copied
}

// truncateScratch empties a reused slice, and releases it if a large transaction made it grow.
func truncateScratch[T any](scratch []T) []T {
	const maxRetainedLength = 1 << 20
	if cap(scratch) > maxRetainedLength {
		return nil
	}
	return scratch[:0]
}

// resizeValues makes *values a row of schema, with unspecified content, and returns it.
func resizeValues(values *[]table.Value, schema *table.Schema) []table.Value {
	if cap(*values) < len(schema.Columns) {
		*values = make([]table.Value, len(schema.Columns))
	}
	return (*values)[:len(schema.Columns)]
}
