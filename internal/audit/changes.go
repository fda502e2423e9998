package audit

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ProveChanges proves every change to a table or row from query.FromHeight to the selected height.
func (prover *Prover) ProveChanges(ctx context.Context, query Query) (*claim.ChangesDocument, error) {
	return buildDocument(ctx, prover, &query, func(builder *builder) *claim.ChangesDocument {
		changes := changesBuilder{builder: builder, fromHeight: query.FromHeight, positions: map[proof.Position]bool{}}
		return changes.proveChanges(&query)
	})
}

type changesBuilder struct {
	*builder
	fromHeight proof.Height
	key        []byte
	start, end provenState
	tableIDs   []table.ID
	positions  map[proof.Position]bool
}

func validateHeightRange(fromHeight, toHeight proof.Height) error {
	if fromHeight < 1 || fromHeight > toHeight {
		return fmt.Errorf("%w: from_height=%d is outside [1, %d]", ErrInvalidQuery, fromHeight, toHeight)
	}
	return nil
}

func (builder *changesBuilder) proveChanges(query *Query) *claim.ChangesDocument {
	var err error
	builder.key, err = query.EncodeChangedKey(builder.table.Schema)
	if builder.recordError(err) || builder.recordError(validateHeightRange(builder.fromHeight, builder.snapshot.Height())) {
		return nil
	}
	document := &claim.ChangesDocument{Subject: builder.getSubject(claim.TypeChanges), FromHeight: builder.fromHeight, Key: builder.key}
	if len(builder.key) == 0 {
		builder.end = builder.proveState(builder.snapshot.Height())
		document.EndState = &builder.end.StateProof
		if builder.fromHeight > 1 {
			builder.start = builder.proveState(builder.fromHeight - 1)
			document.StartState = &builder.start.StateProof
		}
	}
	document.Changes = builder.proveLog(builder.table.Schema)
	document.Replaced = builder.proveReplacedTables()
	builder.recordError(builder.checkNameContinuity())
	document.Batches = builder.proveTransactions(slices.Sorted(maps.Keys(builder.positions)))
	return document
}

// checkNameContinuity refuses a range at whose start an unrelated table had the name. The proof would
// be true, but the auditor would take it for the history of that other table too.
func (builder *changesBuilder) checkNameContinuity() error {
	first, err := builder.State.SnapshotAt(builder.fromHeight)
	if err != nil {
		return err
	}
	schema := builder.table.Schema
	if earlier := first.Catalog().FindSchema(schema.Database, schema.Name); earlier != nil && !slices.Contains(builder.tableIDs, earlier.ID) {
		return fmt.Errorf("%w: %q names table=%d at height=%d but, after a DROP or RENAME, table=%d at height=%d; request each table's heights separately",
			ErrInvalidQuery, schema.QualifiedName(), earlier.ID, builder.fromHeight, schema.ID, builder.snapshot.Height())
	}
	return nil
}

func (builder *changesBuilder) proveReplacedTables() (tables []claim.ReplacedTable) {
	for id := builder.table.Predecessor; id != 0; {
		tombstone := builder.getVersion(catalog.TablesID, catalog.EncodeTableKey(id))
		last := builder.readVersion(catalog.TablesID, tombstone.Previous)
		entry, err := catalog.DecodeTable(last.Row)
		if builder.recordError(err) {
			return nil
		}
		replaced := claim.ReplacedTable{Schema: builder.proveVersion(catalog.TablesID, last), Tombstone: builder.proveVersion(catalog.TablesID, tombstone)}
		if tombstone.Height < builder.fromHeight {
			return append(tables, replaced)
		}
		if len(builder.key) > 0 && !claim.HaveEqualKeyEncoding(entry.Schema, builder.table.Schema) {
			builder.recordError(fmt.Errorf("%w: the primary key changed at height=%d; request the heights before and after it separately", ErrInvalidQuery, tombstone.Height))
		}
		replaced.Changes, builder.positions[tombstone.Position] = new(builder.proveLog(entry.Schema)), true
		tables, id = append(tables, replaced), entry.Predecessor
	}
	return tables
}

func (builder *changesBuilder) proveLog(schema *table.Schema) claim.LogProof {
	builder.tableIDs = append(builder.tableIDs, schema.ID)
	if len(builder.key) == 0 {
		return claim.LogProof{Range: builder.proveVersionRange(schema.ID)}
	}
	version, found := builder.findVersion(schema.ID, builder.key)
	if !found {
		selection, _, err := claim.KeyRange{From: builder.key, To: builder.key}.Resolve(schema, builder.snapshot.Height())
		builder.recordError(err)
		return claim.LogProof{Absence: builder.proveKeyRange(selection)}
	}
	history := &claim.RowHistory{Table: builder.proveTable(builder.newest, schema.ID), Newest: builder.proveRow(schema.ID, version)}
	for version.Height >= builder.fromHeight && builder.err == nil {
		if builder.positions[version.Position] = true; !version.HasPrevious {
			break
		}
		version = builder.readVersion(schema.ID, version.Previous)
		history.Earlier = append(history.Earlier, builder.proveVersion(schema.ID, version))
	}
	return claim.LogProof{History: history}
}

func (builder *changesBuilder) proveVersionRange(id table.ID) *claim.VersionRange {
	versionRange := &claim.VersionRange{End: builder.proveTable(builder.end, id)}
	if builder.fromHeight > 1 {
		versionRange.Start = new(builder.proveTable(builder.start, id))
	}
	begin, end := builder.start.getVersionCount(id), builder.end.getVersionCount(id)
	for version, err := range builder.State.ReadVersions(id, proof.VersionIndex(begin), proof.VersionIndex(end)) {
		if builder.recordError(err) {
			return nil
		}
		builder.chargeBytes(len(version.Encoded), 0)
		versionRange.Versions, builder.positions[version.Position] = append(versionRange.Versions, version.Encoded), true
	}
	var err error
	versionRange.Path, err = merkle.ProveRange(builder.State.VersionTree(id), begin, end, end)
	builder.recordError(err)
	return versionRange
}

// proveTransactions proves the transactions at positions, which are strictly ascending.
func (builder *builder) proveTransactions(positions []proof.Position) (batches []claim.BatchProof) {
	for len(positions) > 0 {
		height, err := builder.Ledger.FindHeightByPosition(positions[0])
		if builder.recordError(err) {
			return nil
		}
		batch, err := builder.Ledger.ReadBatch(height)
		if builder.recordError(err) {
			return nil
		}
		count, _ := slices.BinarySearch(positions, batch.Header.NextPosition())
		batches, positions = append(batches, builder.proveBatch(batch, positions[:count])), positions[count:]
	}
	return batches
}

func (builder *builder) proveBatch(batch *proof.Batch, positions []proof.Position) claim.BatchProof {
	// The approximate size of the fixed members of a header, submission or transaction, before hexadecimal encoding.
	const fixedBytes = 200
	batchProof := claim.BatchProof{HeaderProof: builder.proveHeader(batch.Header.Height)}
	builder.chargeBytes(fixedBytes, len(batchProof.LogPath))
	batchTree, submissionsTree := merkle.NewTree(batch.TransactionHashes), merkle.NewTree(batch.HashSubmissions())
	var current *claim.SubmissionProof
	var currentTree *merkle.Tree
	for _, position := range positions {
		submissionIndex, transactionIndex, _ := batch.LocateTransaction(position)
		submission := &batch.Submissions[submissionIndex]
		if current == nil || current.Index != uint32(submissionIndex) {
			batchProof.Submissions = append(batchProof.Submissions, claim.SubmissionProof{
				Index: uint32(submissionIndex), SubmissionSummary: submission.Summarize(),
				Path:       submissionsTree.AppendPath(nil, uint64(submissionIndex)),
				KeyChanges: builder.Ledger.Membership().ProveNodeKey(batch.Header.Height, submission.Node),
			})
			current, currentTree = &batchProof.Submissions[len(batchProof.Submissions)-1], merkle.NewTree(submission.TransactionHashes)
			builder.chargeBytes(fixedBytes, len(current.Path))
			for _, change := range current.KeyChanges {
				builder.chargeBytes(len(change.Append(nil)), 0)
			}
		}
		transaction := claim.TransactionProof{
			Position: position, Index: uint32(transactionIndex), TransactionSummary: submission.Transactions[transactionIndex].Summarize(),
			BatchPath:      batchTree.AppendPath(nil, uint64(position-batch.Header.FirstPosition)),
			SubmissionPath: currentTree.AppendPath(nil, uint64(transactionIndex)),
		}
		// An alias would keep the whole batch in memory.
		transaction.IdempotencyKey = slices.Clone(transaction.IdempotencyKey)
		builder.chargeBytes(fixedBytes, len(transaction.BatchPath)+len(transaction.SubmissionPath))
		current.Transactions = append(current.Transactions, transaction)
	}
	return batchProof
}
