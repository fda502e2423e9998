package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/audit/keyindex"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// builder assembles one document. It keeps its first error, after which its methods return zero or
// partial values, so a document is written as one expression and checked once.
type builder struct {
	ctx context.Context
	*Source
	anchor
	query *Query
	// snapshot is at the query's height.
	snapshot   *state.Snapshot
	disclosure *disclosureChecker
	// newest is the state at the statement's last height.
	newest provenState

	// keyChangePositions maps encoded key changes to the claim.SubmissionProof.KeyChangesOf that refers to them.
	keyChangePositions map[string]proof.Position

	bitmapPool     *bitmapPool
	bitmaps        map[table.ID]*pooledBitmap
	remainingBytes int
	err            error
}

// buildDocument passes a builder at the height that query selects to build.
// It retries while the key index is catching up.
func buildDocument[T any](ctx context.Context, prover *Prover, query *Query, build func(*builder) *T) (document *T, err error) {
	if err := query.authorizeDisclosure(); err != nil {
		return nil, err
	}
	prover.waitUntil(ctx, func() bool {
		document, err = buildDocumentOnce(ctx, prover, query, build)
		isBackfilling := errors.Is(err, keyindex.ErrNotCovered)
		if isBackfilling {
			prover.requestBatch()
		}
		return !isBackfilling && !errors.Is(err, errNoKeyIndexAnchor)
	})
	return document, err
}

func buildDocumentOnce[T any](ctx context.Context, prover *Prover, query *Query, build func(*builder) *T) (*T, error) {
	height, acquired, err := prover.waitForAnchor(ctx, query)
	if err != nil {
		return nil, err
	}
	builder := &builder{
		ctx: ctx, Source: &prover.source, anchor: acquired, query: query, remainingBytes: prover.source.MaxDocumentBytes,
		bitmapPool: prover.bitmapPool, bitmaps: map[table.ID]*pooledBitmap{}, keyChangePositions: map[string]proof.Position{},
	}
	defer builder.close()
	builder.snapshot, err = builder.State.SnapshotAt(height)
	if err != nil {
		return nil, err
	}
	builder.disclosure = &disclosureChecker{query.Grant, builder.State, builder.snapshot, map[table.ID]tableCoverage{}}
	builder.newest = builder.proveState(builder.statement.LastHeight)
	if builder.err != nil {
		return nil, builder.err
	}
	document := build(builder)
	if builder.err != nil {
		return nil, builder.err
	}
	return document, nil
}

func (builder *builder) close() {
	for _, bitmap := range builder.bitmaps {
		builder.bitmapPool.release(bitmap)
	}
	builder.release()
}

// recordError keeps the first error and reports whether the builder has failed.
func (builder *builder) recordError(err error) (hasFailed bool) {
	builder.err = cmp.Or(builder.err, err, builder.ctx.Err())
	return builder.err != nil
}

// chargeBytes accounts for one JSON object with contentBytes of binary data and hashCount hashes.
func (builder *builder) chargeBytes(contentBytes, hashCount int) {
	const objectOverheadBytes, quotedHashBytes = 32, 2*merkle.HashSize + 3
	builder.remainingBytes -= objectOverheadBytes + 2*contentBytes + hashCount*quotedHashBytes
	if builder.remainingBytes < 0 {
		builder.recordError(fmt.Errorf("%w: the proof would exceed %d bytes; request fewer keys or heights, request changes in parts, or export the table",
			ErrInvalidQuery, builder.MaxDocumentBytes))
	}
}

// proveAnchor includes all key changes if the signers' own do not name every party that schemas refer to.
func (builder *builder) proveAnchor(documentType proof.DocumentType, version uint32, schemas ...*table.Schema) claim.Anchor {
	memberships, height := builder.Ledger.Membership(), builder.snapshot.Height()
	proven := claim.Anchor{
		Envelope: proof.Envelope{Type: documentType, Version: version, NetworkID: memberships.Latest().NetworkID}, Height: height,
		Statement: memberships.ProveStatement(builder.statement), Batch: builder.proveHeader(height),
		State: builder.newest.StateProof, Catalog: builder.proveTable(builder.newest, catalog.TablesID),
	}
	if time := builder.query.Time; time != nil {
		proven.Time = &claim.TimeProof{Timestamp: *time, NextBatch: builder.proveHeader(height + 1)}
	}
	provenNames, allNames := memberships.NewTrust().ListPartyNames(proven.Statement.KeyChanges), memberships.ListPartyNames()
	if len(provenNames) < len(allNames) && slices.ContainsFunc(schemas, func(schema *table.Schema) bool {
		return provenNames[schema.Owner] == "" || history.DescribePolicy(schema, provenNames) != history.DescribePolicy(schema, allNames)
	}) {
		proven.Statement = memberships.ProveMembership(builder.statement)
	}
	builder.omitTrustedChanges(&proven.Statement)
	return proven
}

func (builder *builder) omitTrustedChanges(statement *proof.StatementProof) {
	statement.KeyChangesAfter, statement.KeyChanges = builder.Ledger.Membership().OmitKeyChanges(builder.query.KeyChangesAfter, statement.LastHeight, statement.KeyChanges)
}

// proveSubject returns a nil schema after an error.
func (builder *builder) proveSubject(documentType proof.DocumentType) (claim.Subject, *table.Schema) {
	name, err := builder.query.ParseTableName()
	if builder.recordError(err) {
		return claim.Subject{}, nil
	}
	schema := builder.snapshot.Catalog().FindSchema(name.Database, name.Table)
	if schema == nil {
		builder.recordError(newUnknownTableError(name, "does not exist at", builder.snapshot.Height()))
		return claim.Subject{}, nil
	}
	return claim.Subject{
		Anchor: builder.proveAnchor(documentType, 1, schema),
		Schema: builder.proveRow(catalog.TablesID, builder.getVersion(catalog.TablesID, catalog.EncodeTableKey(schema.ID))),
	}, schema
}

func newUnknownTableError(name history.Name, predicate string, height proof.Height) error {
	advice := `the command "tables" lists the names`
	if name.Fold().Database == catalog.SystemDatabase {
		advice = `the commands "tables" and "transactions" prove the policies and transactions`
	}
	return fmt.Errorf("%w: table %q %s height=%d; %s", ErrNotFound, name, predicate, height, advice)
}

func (builder *builder) proveHeader(height proof.Height) proof.HeaderProof {
	headerProof, err := proveHeader(builder.Ledger, height, builder.statement.LastHeight)
	builder.recordError(err)
	return headerProof
}

func proveHeader(store *ledger.Store, height, treeHeight proof.Height) (proof.HeaderProof, error) {
	header, err := store.ReadHeader(height)
	if err != nil {
		return proof.HeaderProof{}, err
	}
	return proof.ProveHeader(store.Tree(), header, treeHeight)
}

type provenState struct {
	claim.StateProof
	summaries []proof.TableSummary
}

func (proven provenState) getSummary(id table.ID) proof.TableSummary {
	for _, summary := range proven.summaries {
		if summary.Table == id {
			return summary
		}
	}
	return proof.TableSummary{Table: id, VersionRoot: merkle.EmptyRoot(), BitmapRoot: merkle.EmptyRoot()}
}

func (proven provenState) getVersionCount(id table.ID) uint64 {
	return proven.getSummary(id).VersionCount
}

func (builder *builder) proveState(height proof.Height) provenState {
	summaries, tablesErr := builder.State.ReadTables(height)
	result, resultErr := proveResult(builder.State, height, builder.statement.LastHeight)
	builder.recordError(cmp.Or(tablesErr, resultErr))
	return provenState{claim.StateProof{
		Height: height, OutcomesRoot: result.OutcomesRoot, ResultPath: result.ResultPath,
		TableCount: uint64(len(summaries)), TableRoot: merkle.ComputeRoot(merkle.HashLeaves(summaries)),
	}, summaries}
}

func proveResult(store *state.Store, height, treeHeight proof.Height) (proof.ResultProof, error) {
	leaf, err := store.ReadResultLeaf(height)
	if err != nil {
		return proof.ResultProof{}, err
	}
	return proof.ProveResult(store.ResultTree(), leaf, treeHeight)
}

func (builder *builder) proveTable(proven provenState, id table.ID) claim.TableProof {
	lookup, err := merkle.ProveLookup(proven.summaries, func(summary proof.TableSummary) int { return cmp.Compare(summary.Table, id) })
	builder.recordError(err)
	return lookup
}

// findVersion returns the newest version of key at the query's height.
func (builder *builder) findVersion(id table.ID, key []byte) (state.Version, bool) {
	version, found, err := builder.snapshot.GetVersion(id, key)
	builder.recordError(err)
	return version, found
}

// getVersion is findVersion for a key that must have a version.
func (builder *builder) getVersion(id table.ID, key []byte) state.Version {
	version, found := builder.findVersion(id, key)
	builder.requireVersion(found, id, key)
	return version
}

// requireVersion returns found, and records an error unless that is set.
func (builder *builder) requireVersion(found bool, id table.ID, key []byte) bool {
	if !found {
		builder.recordError(fmt.Errorf("%w: table=%d lacks key=%x at height=%d", state.ErrCorrupt, id, key, builder.snapshot.Height()))
	}
	return found
}

func (builder *builder) readVersion(id table.ID, index proof.VersionIndex) state.Version {
	version, err := builder.State.ReadVersion(id, index)
	builder.recordError(err)
	return version
}

func (builder *builder) proveVersion(id table.ID, version state.Version) claim.VersionProof {
	path, err := merkle.ProveInclusion(builder.State.VersionTree(id), uint64(version.Index), builder.newest.getVersionCount(id))
	builder.recordError(cmp.Or(err, builder.disclosure.checkVersion(id, version, 0)))
	builder.chargeBytes(len(version.Encoded), len(path))
	return claim.VersionProof{Index: version.Index, Encoded: version.Encoded, Path: path}
}

// proveRow proves a result of findVersion.
func (builder *builder) proveRow(id table.ID, version state.Version) claim.RowProof {
	row := claim.RowProof{VersionProof: builder.proveVersion(id, version)}
	successor, found, err := builder.State.FindSuccessor(id, version)
	switch {
	case builder.recordError(err):
	case found && successor.Height <= builder.statement.LastHeight:
		row.Successor = new(builder.proveVersion(id, successor))
	default:
		row.Live = builder.proveLiveBit(id, version.Index)
	}
	return row
}

func (builder *builder) proveLiveBit(id table.ID, index proof.VersionIndex) *claim.LiveProof {
	if builder.bitmaps[id] == nil {
		bitmap, err := builder.bitmapPool.acquire(id, builder.statement.LastHeight)
		if err != nil {
			builder.recordError(err)
			return nil
		}
		builder.bitmaps[id] = bitmap
	}
	bitmap, leafIndex := builder.bitmaps[id], uint64(index/proof.BitmapLeafBits)
	leaf, leafErr := bitmap.ReadLeaf(leafIndex)
	path, pathErr := merkle.ProveInclusion(bitmap, leafIndex, proof.CountBitmapLeaves(builder.newest.getVersionCount(id)))
	builder.recordError(cmp.Or(leafErr, pathErr))
	builder.chargeBytes(len(leaf), len(path))
	return &claim.LiveProof{Leaf: leaf[:], Path: path}
}
