package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// An exported height holds only data that its result leaf authenticates:
//
//	proof.ResultLeaf
//	bytes   the list of proof.Outcome
//	then, for each changed table in ascending order of ID:
//	proof.TableSummary, and the list of its new versions, each as bytes
//
// The importer derives the bitmaps and indexes itself, so a peer has no way to falsify them.

// ErrUnauthentic is wrapped by errors about a peer's data that does not match a trusted hash.
var ErrUnauthentic = errors.New("data does not match the trusted hash")

// ExportHeight appends the changes of one applied height, for an Importer.
func (store *Store) ExportHeight(buffer []byte, height proof.Height) ([]byte, error) {
	record, err := store.readResultRecord(height, detailAll)
	if err != nil {
		return nil, err
	}
	buffer = canon.AppendBytes(record.leaf.Append(buffer), record.outcomes)
	reader := canon.NewReader(record.tables)
	for reader.Remaining() > 0 {
		result := readTableResult(&reader)
		if result.addedCount == 0 {
			continue
		}
		buffer = canon.AppendUvarint(result.Append(buffer), result.addedCount)
		end := proof.VersionIndex(result.VersionCount)
		for version, err := range store.ReadVersions(result.Table, end-proof.VersionIndex(result.addedCount), end) {
			if err != nil {
				return nil, err
			}
			buffer = canon.AppendBytes(buffer, version.Encoded)
		}
	}
	return buffer, wrapResultError(height, reader.Err())
}

type importedHeight struct {
	leaf     proof.ResultLeaf
	outcomes []proof.Outcome
	tables   []importedTable
}

type importedTable struct {
	summary proof.TableSummary
	// encodedVersions is decoded into versions only after it has been authenticated.
	encodedVersions []byte
	versionCount    int
	versions        []proof.Version
}

func decodeImportedHeight(exported []byte, leafHash proof.Hash) (*importedHeight, error) {
	reader := canon.NewReader(exported)
	imported := &importedHeight{leaf: proof.ReadResultLeaf(&reader)}
	if actual := imported.leaf.Hash(); actual != leafHash {
		return nil, fmt.Errorf("expected result leaf hash %s, actual %s", leafHash, actual)
	}
	var err error
	imported.outcomes, err = decodeOutcomes(reader.ReadBytes())
	if err != nil {
		return nil, err
	}
	if actual := proof.ComputeOutcomesRoot(imported.outcomes); actual != imported.leaf.OutcomesRoot {
		return nil, fmt.Errorf("expected outcomes root %s, actual %s", imported.leaf.OutcomesRoot, actual)
	}
	for reader.Remaining() > 0 {
		changed := importedTable{summary: proof.ReadTableSummary(&reader), versionCount: reader.ReadCount(1)}
		start := reader.Offset()
		for range changed.versionCount {
			reader.ReadBytes()
		}
		changed.encodedVersions = exported[start:reader.Offset()]
		if last := len(imported.tables) - 1; changed.versionCount == 0 || last >= 0 && imported.tables[last].summary.Table >= changed.summary.Table {
			reader.Failf("table=%d is unchanged or out of order", changed.summary.Table)
		}
		imported.tables = append(imported.tables, changed)
	}
	return imported, reader.Err()
}

func (imported *importedHeight) decodeVersions() (err error) {
	for index := range imported.tables {
		changed := &imported.tables[index]
		reader := canon.NewReader(changed.encodedVersions)
		changed.versions = make([]proof.Version, changed.versionCount)
		for index := range changed.versions {
			changed.versions[index], err = proof.DecodeVersion(reader.ReadBytes())
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// applyImportedHeight requires an authenticated height with decoded versions.
func (store *Store) applyImportedHeight(imported *importedHeight) error {
	writer, err := store.Begin()
	if err != nil {
		return err
	}
	if err := writer.putImportedVersions(imported); err != nil {
		writer.Abort(err)
		return err
	}
	_, err = writer.commitBatch(imported.outcomes, &imported.leaf)
	return err
}

func (writer *Writer) putImportedVersions(imported *importedHeight) error {
	var catalogChanges []Change
	for _, changed := range imported.tables {
		id := changed.summary.Table
		isCatalogSource := slices.Contains(catalog.ListSourceTables(), id)
		for index := range changed.versions {
			version := &changed.versions[index]
			if version.HasPrevious {
				writer.Request(id, version.Key, HintVersion(version.Previous))
			}
			if isCatalogSource {
				catalogChanges = append(catalogChanges, Change{Table: id, Version: Version{Version: *version}})
			}
		}
	}
	timeline, err := writer.applyCatalogChanges(catalogChanges)
	if err != nil {
		return err
	}
	if err := writer.Prefetch(); err != nil {
		return err
	}
	for _, changed := range imported.tables {
		for index := range changed.versions {
			version := &changed.versions[index]
			if target := writer.store.tables[changed.summary.Table]; target != nil && !version.HasPrevious {
				writer.getSlot(target, version.Key).isLoaded = true // The authentic version shows that its key is new.
			}
			var schema *table.Schema
			write := Write{Key: version.Key, Data: version.Row, Position: version.Position, Columns: version.Columns, HashesLargeValues: version.ValueHashes != nil}
			if objects := timeline.getCatalog(version.Position); !writer.store.options.ImportsWithoutSecondaryIndexes {
				schema, write.Job = objects.GetIndexingSchema(changed.summary.Table, version.Key, catalog.NewVersion), objects.GetJob(changed.summary.Table)
			}
			if _, err := writer.Put(changed.summary.Table, schema, write); err != nil {
				return err
			}
		}
	}
	return nil
}

// catalogTimeline lists the catalogs of one batch, each with the position from which it applies.
type catalogTimeline struct {
	positions []proof.Position
	catalogs  []*catalog.Catalog // One more than positions: the first is the catalog before the batch.
}

func (timeline *catalogTimeline) getCatalog(position proof.Position) *catalog.Catalog {
	return timeline.catalogs[sort.Search(len(timeline.positions), func(index int) bool { return timeline.positions[index] > position })]
}

// applyCatalogChanges derives the catalogs of a batch and repeats its job step, which precedes all
// its transactions and has the position of the job.
func (writer *Writer) applyCatalogChanges(changes []Change) (timeline catalogTimeline, err error) {
	before := writer.catalog
	timeline.catalogs = []*catalog.Catalog{before}
	slices.SortStableFunc(changes, func(left, right Change) int { return cmp.Compare(left.Position, right.Position) })
	for _, change := range changes {
		writer.catalog, err = writer.catalog.WithRow(change.Table, change.Key, change.Row)
		if err != nil {
			return timeline, err
		}
		timeline.positions, timeline.catalogs = append(timeline.positions, change.Position), append(timeline.catalogs, writer.catalog)
	}
	for _, job := range before.ListJobs() {
		after, current := timeline.getCatalog(job.Position), before.GetSchema(job.Table)
		switch stepped := after.GetJob(job.Table); {
		case job.IsRewrite() || stepped == job || writer.store.options.ImportsWithoutSecondaryIndexes:
		case stepped != nil:
			err = writer.backfillRange(job, current, stepped.Cursor)
		case after.GetSchema(job.Table) != current: // Otherwise the job failed.
			err = writer.backfillRange(job, current, nil)
		}
	}
	return timeline, err
}

// backfillRange repeats the step of job that ended at endCursor, or with nil its last one.
func (writer *Writer) backfillRange(job *catalog.Job, current *table.Schema, endCursor []byte) (err error) {
	backfillRow := func(row Row) bool {
		for _, index := range job.Target.Indexes {
			if err == nil && row.Data != nil && current.GetIndex(index.ID) == nil {
				err = writer.BackfillIndex(job.Working, index.ID, row)
			}
		}
		return err == nil
	}
	span, hasSpan := job.GetVersionSpan()
	remaining, hasRemaining := (&catalog.Job{Cursor: endCursor}).GetVersionSpan()
	if hasSpan || hasRemaining {
		if !hasRemaining {
			remaining = catalog.VersionSpan{Next: span.End, End: span.End}
		}
		visitErr := writer.VisitJobRows(job, catalog.VersionSpan{Next: span.Next, End: remaining.End}, remaining.Next, backfillRow)
		return cmp.Or(visitErr, err)
	}
	rows := writer.Scan(job.Table, nil, Range{Lower: job.Cursor, Upper: endCursor})
	defer rows.Close()
	for rows.Next() && backfillRow(rows.Row()) {
	}
	return cmp.Or(rows.Err(), err)
}
