// Package statetest generates random histories for a state.Store and checks the store against a
// model that keeps every version in a slice.
package statetest

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Directory is where Open puts a store.
const Directory = "state"

// Open opens a store with small caches, and closes it when the test ends.
func Open(t testing.TB, fileSystem vfs.FS) *state.Store {
	return OpenWithOptions(t, state.Options{Directory: Directory, FS: fileSystem, CacheBytes: 64 << 10})
}

// NewSchema returns a table (id, category, payload) with a secondary index on category.
func NewSchema(t testing.TB, id table.ID) *table.Schema {
	schema := &table.Schema{ID: id, Database: "test", Name: table.NewUint(uint64(id)).String(), Version: 1, Owner: 1}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeBigInt}})}
	category := schema.AddColumn(table.Column{Name: "category", Type: table.Type{Kind: table.TypeBigInt}})
	schema.AddColumn(table.Column{Name: "payload", Type: table.Type{Kind: table.TypeBlob, Length: table.MediumBlobLength}})
	schema.AddIndex(table.Index{Name: "category", Columns: []table.ColumnID{category}})
	require.NoError(t, schema.Finalize())
	return schema
}

// NewWrite returns the write of a row of NewSchema.
func NewWrite(schema *table.Schema, id, category int, payload []byte) state.Write {
	values := []table.Value{table.NewInt(int64(id)), table.NewInt(int64(category)), table.NewBytes(payload)}
	return state.Write{Key: schema.AppendPrimaryKey(nil, values), Data: schema.AppendRow(nil, values), Columns: table.AllColumns}
}

// NewCategoryUpdate is NewWrite for a row that already has payload.
func NewCategoryUpdate(schema *table.Schema, id, category int, payload []byte) state.Write {
	write := NewWrite(schema, id, category, payload)
	write.Columns = table.ColumnSet(0).With(schema.Columns[1].ID)
	return write
}

// PutSystemRows writes rows and applies them to the writer's catalog.
func PutSystemRows(t testing.TB, writer *state.Writer, rows ...catalog.Row) {
	for _, row := range rows {
		changed, err := writer.Catalog().WithRow(row.Table, row.Key, row.Data)
		require.NoError(t, err)
		_, err = writer.Put(row.Table, nil, state.Write{Key: row.Key, Data: row.Data, Columns: table.AllColumns})
		require.NoError(t, err)
		writer.SetCatalog(changed)
	}
}

// Model is the expected content of a store.
type Model struct {
	// WindowLength, unless 0, makes each batch store a conflict window of that many heights.
	WindowLength proof.Height
	// BaseLength, unless 0, makes each multiple of it a boundary. EffectiveRuns, unless nil, take effect with the next batch.
	BaseLength    proof.Height
	EffectiveRuns []keyrun.BaseRun

	t        testing.TB
	random   *rand.Rand
	versions map[table.ID][]proof.Version
	newest   map[table.ID]map[string]proof.VersionIndex
	// catalogs and outcomes are indexed by height.
	catalogs []*catalog.Catalog
	outcomes [][]proof.Outcome
	position proof.Position

	// The batch in progress.
	writer  *state.Writer
	catalog *catalog.Catalog
}

// NewModel returns the model of an empty store. Equal seeds and calls give equal histories.
func NewModel(t testing.TB, seed uint64) *Model {
	return &Model{
		t: t, random: rand.New(rand.NewPCG(seed, 0)),
		versions: map[table.ID][]proof.Version{}, newest: map[table.ID]map[string]proof.VersionIndex{},
		catalogs: []*catalog.Catalog{catalog.NewEmpty()}, outcomes: [][]proof.Outcome{nil}, catalog: catalog.NewEmpty(),
	}
}

// Height returns the number of generated batches.
func (model *Model) Height() proof.Height { return proof.Height(len(model.outcomes) - 1) }

// ApplyBatches applies random batches to the model and to store, which must be at the model's height.
// They insert, update and delete hot and cold rows, create tables, and build and drop indexes.
// Each batch begins while its predecessors are being committed.
func (model *Model) ApplyBatches(store *state.Store, batchCount int) {
	var commits errgroup.Group
	defer func() {
		if model.writer != nil {
			model.writer.Abort(state.ErrClosed) // Lets the store close after a failed assertion.
		}
	}()
	for range batchCount {
		writer, err := store.Begin()
		require.NoError(model.t, err)
		model.writer = writer
		outcomes := model.queueBatch()
		writer.Seal()
		model.writer = nil
		commits.Go(func() error {
			_, err := writer.Commit(outcomes)
			return err
		})
	}
	require.NoError(model.t, commits.Wait())
}

func (model *Model) queueBatch() []proof.Outcome {
	require.Equal(model.t, model.Height()+1, model.writer.Height())
	for _, job := range model.catalog.ListJobs() {
		model.advanceJob(*job)
	}
	outcomes := make([]proof.Outcome, model.random.IntN(12))
	for index := range outcomes {
		model.position++
		outcomes[index] = model.applyTransaction()
	}
	if height := model.writer.Height(); model.WindowLength > 0 && height > model.WindowLength {
		model.putSystemRow(catalog.WindowLayout{Generations: []catalog.WindowGeneration{{BaseHeight: height - model.WindowLength}}}.EncodeRow(), 0)
	}
	if height := model.writer.Height(); model.BaseLength > 0 && height%model.BaseLength == 0 {
		model.putSystemRow(catalog.Boundary{Number: uint64(height/model.BaseLength) - 1, Height: height}.EncodeRows()[0], 0)
	}
	if model.EffectiveRuns != nil {
		model.putSystemRow(catalog.EncodeRunsRow(model.EffectiveRuns), 0)
		model.EffectiveRuns = nil
	}
	model.writer.SetCatalog(model.catalog)
	model.catalogs, model.outcomes = append(model.catalogs, model.catalog), append(model.outcomes, outcomes)
	return outcomes
}

const (
	tableCount    = 3
	keyCount      = 120
	categoryCount = 6
)

func (model *Model) applyTransaction() proof.Outcome {
	random := model.random
	id := catalog.FirstUserTableID + table.ID(random.IntN(tableCount))
	schema := model.catalog.GetSchema(id)
	switch choice := random.IntN(40); {
	case schema == nil:
		model.putSystemRow((&catalog.Table{Schema: NewSchema(model.t, id)}).EncodeRow(), model.position)
	case choice == 0 && !model.catalog.HasJobs():
		target := schema.Clone()
		target.Indexes = target.Indexes[len(target.Indexes)-1:]
		target.Version++
		target.AddIndex(table.Index{Name: table.NewUint(uint64(target.Version)).String(), Columns: []table.ColumnID{2, 1}})
		require.NoError(model.t, target.Finalize())
		model.putSystemRow((&catalog.Job{Table: id, Target: target, Position: model.position}).EncodeRow(), model.position)
	case choice == 1:
		bounds := chooseRange(random, schema)
		model.requireScan(schema, model.Height()+1, bounds, model.writer.Scan(id, schema, bounds))
		require.Len(model.t, model.collectRows(model.writer.ScanVersions(id, state.Range{})), len(model.newest[id]))
	case choice < 4:
		return proof.Outcome{Code: proof.OutcomeConflict, Table: id, Key: []byte{1}, WinningPosition: model.position - 1}
	default:
		model.writeRow(schema)
	}
	return proof.Outcome{Code: proof.OutcomeCommitted, AffectedRows: 1}
}

func (model *Model) writeRow(schema *table.Schema) {
	random := model.random
	rowID, payloadLength := random.IntN(keyCount), random.IntN(60)
	if random.IntN(3) == 0 {
		rowID %= 2
	}
	if random.IntN(50) == 0 {
		payloadLength = random.IntN(24_000)
	}
	write := NewWrite(schema, rowID, random.IntN(categoryCount), bytes.Repeat([]byte{byte(model.position)}, payloadLength))
	write.Position = model.position
	if random.IntN(4) == 0 {
		write.Data = nil
	}
	newest, hasVersion := model.newest[schema.ID][string(write.Key)]
	hints := []state.Hint{{}, state.HintVersion(newest), state.HintVersion(proof.VersionIndex(random.IntN(len(model.versions[schema.ID]) + 3)))}
	if choice := random.IntN(len(hints) + 1); choice < len(hints) {
		model.writer.Request(schema.ID, write.Key, hints[choice])
		require.NoError(model.t, model.writer.Prefetch())
	}
	var expected []byte
	if hasVersion {
		expected = model.versions[schema.ID][newest].Row
	}
	actual, err := model.writer.GetData(schema.ID, write.Key)
	require.NoError(model.t, err)
	require.Equal(model.t, expected, actual)
	if len(expected) > table.MinSharedValueBytes && random.IntN(8) > 0 {
		payload, err := schema.DecodeValue(expected, 2)
		require.NoError(model.t, err)
		write = NewCategoryUpdate(schema, rowID, random.IntN(categoryCount), []byte(payload.Text()))
		write.Position = model.position
	}
	model.putRow(schema.ID, write)
}

// advanceJob indexes the next rows and installs the target schema after the last one. Every other job runs in version order.
func (model *Model) advanceJob(job catalog.Job) {
	const rowsPerStep = 15
	span, hasSpan := job.GetVersionSpan()
	if len(job.Cursor) == 0 && job.Position%2 == 0 {
		span.End, hasSpan = model.writer.VersionCount(job.Table), true
	}
	var rows []state.Row
	addRow := func(row state.Row) bool {
		if row.Data != nil {
			rows = append(rows, row)
		}
		return len(rows) <= rowsPerStep
	}
	if hasSpan {
		require.NoError(model.t, model.writer.VisitJobRows(&job, span, span.End, addRow))
	} else {
		scanned := model.writer.Scan(job.Table, nil, state.Range{Lower: job.Cursor})
		for scanned.Next() && addRow(scanned.Row()) {
		}
		scanned.Close()
		require.NoError(model.t, scanned.Err())
	}
	for _, row := range rows[:min(len(rows), rowsPerStep)] {
		require.NoError(model.t, model.writer.BackfillIndex(job.Working, job.Target.LastIndexID, row))
	}
	if len(rows) > rowsPerStep {
		if job.Cursor = rows[rowsPerStep].Key; hasSpan {
			job.Cursor = catalog.VersionSpan{Next: rows[rowsPerStep].Index, End: span.End}.EncodeCursor()
		}
		model.putSystemRow(job.EncodeRow(), job.Position)
		return
	}
	model.putSystemRow(job.EncodeDeletion(), job.Position)
	model.putSystemRow((&catalog.Table{Schema: job.Target}).EncodeRow(), job.Position)
}

func (model *Model) putSystemRow(row catalog.Row, position proof.Position) {
	model.putRow(row.Table, state.Write{Key: row.Key, Data: row.Data, Position: position})
	var err error
	model.catalog, err = model.catalog.WithRow(row.Table, row.Key, row.Data)
	require.NoError(model.t, err)
}

func (model *Model) putRow(id table.ID, write state.Write) {
	write.HashesLargeValues = len(model.versions[id])%4 != 0 // An upgraded network has versions of both kinds.
	write.Job = model.catalog.GetJob(id)
	index, err := model.writer.Put(id, model.catalog.GetIndexingSchema(id, write.Key, catalog.NewVersion), write)
	require.NoError(model.t, err)
	require.Equal(model.t, proof.VersionIndex(len(model.versions[id])), index)
	version := proof.Version{
		Key: write.Key, Row: write.Data, Columns: write.Columns, Height: model.Height() + 1, Position: write.Position, IsTombstone: write.Data == nil,
	}
	if write.HashesLargeValues {
		version.ValueHashes = proof.HashLargeValues(write.Data, nil, nil)
	}
	if model.newest[id] == nil {
		model.newest[id] = map[string]proof.VersionIndex{}
	}
	version.Previous, version.HasPrevious = model.newest[id][string(write.Key)]
	model.newest[id][string(write.Key)] = index
	model.versions[id] = append(model.versions[id], version)
}

// listVersions returns the version log of a table at height.
func (model *Model) listVersions(id table.ID, height proof.Height) []proof.Version {
	versions := model.versions[id]
	for len(versions) > 0 && versions[len(versions)-1].Height > height {
		versions = versions[:len(versions)-1]
	}
	return versions
}

// listNewestRows returns the newest version of each key at height, tombstones included, in key order.
func (model *Model) listNewestRows(id table.ID, height proof.Height) []state.Row {
	rows := map[string]state.Row{}
	for index, version := range model.listVersions(id, height) {
		rows[string(version.Key)] = state.Row{
			Key: version.Key, Data: version.Row, Index: proof.VersionIndex(index), Height: version.Height, Position: version.Position,
		}
	}
	return slices.SortedFunc(maps.Values(rows), func(left, right state.Row) int { return bytes.Compare(left.Key, right.Key) })
}
