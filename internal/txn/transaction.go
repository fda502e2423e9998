package txn

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Options configure a transaction that may write.
type Options struct {
	// Limits are the network's current limits. Nil selects proof.DefaultLimits.
	Limits *proof.Limits
	// Rules are those of the network's active format version.
	Rules format.Rules
	// Scheduler may be nil.
	Scheduler Scheduler
	// MemoryPool limits the rows of all transactions that share it. It may be nil.
	MemoryPool *memorybudget.Pool
	// CountsMatchedRows is MySQL's CLIENT_FOUND_ROWS.
	CountsMatchedRows bool
	// IsAutocommit says that the transaction is one statement whose result is reported only after the
	// commit. Its deferred operations then carry no assertion, and must not be followed by reads.
	IsAutocommit bool
	// PartyName is CURRENT_PARTY() in policy checks. If it is empty, only replay checks deferred writes.
	PartyName string
}

// MaxRowMemoryBytes limits the rows that a transaction holds. The limit on its body does not bound them,
// because a short operation can update a long row.
const MaxRowMemoryBytes = 256 << 20

var defaultLimits = proof.DefaultLimits()

// Transaction is not safe for concurrent use. Its methods do not retain their key and value arguments.
// Returned rows and keys are immutable and stay valid. A write that fails buffers nothing.
type Transaction struct {
	// store is nil for a read-only transaction.
	store    *state.Store
	snapshot *state.Snapshot
	options  Options

	tables   []*tableState
	writes   []*bufferedWrite
	commands []txbody.Command
	// needsValidation is set by RequireValidation.
	needsValidation bool
	// txnLocks is created by the first read that the Scheduler sees.
	txnLocks TransactionLocks
	// log is nil for a read-only transaction, and after Close.
	log       *readLog
	statement statementStart

	readCount, readBytes, writeBytes int
	// rowBytes is the length of the committed and the computed rows that the transaction holds.
	rowBytes          int
	memory            memorybudget.Reservation
	idempotencyHeight proof.Height
	requestRecord     []byte
	reservedBytes     int
	// isPinned is set once the snapshot can no longer be refreshed.
	isPinned bool
	// hasFailedRefresh stops further attempts before the commit.
	hasFailedRefresh  bool
	openIteratorCount int

	keyring      *keyring.Keyring
	payloads     []ownPayload
	keptPayloads []keptPayload
	// sharesKeys says that a write has wrapped a key for another party.
	sharesKeys bool
	// readsHistory is set by MarkHistoryRead.
	readsHistory atomic.Bool

	// workspace is nil for a read-only transaction, and after ReleaseMemory.
	*workspace
}

// tableState holds the reads and writes of one table.
type tableState struct {
	schema *table.Schema
	// rows is in order of first access. rowsByKey indexes it once it is long and not in key order.
	rows       []*rowState
	rowsByKey  map[string]*rowState
	isUnsorted bool
	// lastScan is the newest iterator that records its read, or nil.
	lastScan *Iterator
	ranges   []*rangeRead
	// uniqueChecks are the unique keys that buffered writes found free. See recordUniqueChecks.
	uniqueChecks []*rangeRead
	// isFullyRead replaces the individual reads by a scan of fullyReadColumns of all rows.
	isFullyRead      bool
	fullyReadColumns table.ColumnSet

	writes  []*bufferedWrite
	indexes []*writeIndex
	// insertedKeys is nil until a write follows another.
	insertedKeys *insertedKeys

	// firstRows and firstWrites are the initial storage of rows and writes.
	firstRows   [2]*rowState
	firstWrites [2]*bufferedWrite
}

// rowState describes one primary key that the transaction has looked up or written.
type rowState struct {
	key []byte
	// base is the row in the snapshot, or nil, and baseIndex its version.
	base      []byte
	baseIndex proof.VersionIndex
	// isRead says that the caller has observed whether base exists, and its readColumns.
	isRead      bool
	readColumns table.ColumnSet
	lastWrite   *bufferedWrite
}

// Begin starts a transaction on the store's newest snapshot.
func Begin(store *state.Store, options Options) *Transaction {
	if options.Limits == nil {
		options.Limits = &defaultLimits
	}
	pooled := workspacePool.Get().(*workspace)
	pooled.evaluator.Rules = options.Rules
	return &Transaction{
		store: store, snapshot: store.Snapshot(), options: options, memory: memorybudget.Reservation{Pool: options.MemoryPool},
		log: readLogPool.Get().(*readLog), workspace: pooled, tables: pooled.firstTables[:0], writes: pooled.firstWrites[:0],
	}
}

// BeginReadOnly starts a transaction that stays on snapshot, records nothing and refuses writes.
func BeginReadOnly(snapshot *state.Snapshot) *Transaction {
	return &Transaction{snapshot: snapshot, isPinned: true}
}

// Snapshot returns the committed state that the transaction reads. Reading it directly records nothing.
func (transaction *Transaction) Snapshot() *state.Snapshot { return transaction.snapshot }

// SetContext applies state.Snapshot.WithContext to the snapshot, also after a refresh.
func (transaction *Transaction) SetContext(ctx context.Context) {
	transaction.snapshot = transaction.snapshot.WithContext(ctx)
}

// Height returns the height of the snapshot. Only Refresh, LockRow and EncodeBody change it.
func (transaction *Transaction) Height() proof.Height { return transaction.snapshot.Height() }

// Catalog returns the catalog of the snapshot.
func (transaction *Transaction) Catalog() *catalog.Catalog { return transaction.snapshot.Catalog() }

// Rules returns the rules of the format version that was active when a read-write transaction began.
func (transaction *Transaction) Rules() format.Rules { return transaction.options.Rules }

// IsReadOnly reports whether the transaction came from BeginReadOnly.
func (transaction *Transaction) IsReadOnly() bool { return transaction.store == nil }

// HasWrites reports whether the transaction needs a commit.
func (transaction *Transaction) HasWrites() bool {
	for _, write := range transaction.writes {
		if write.Allowed != txbody.EffectNotMatched {
			return true
		}
	}
	return len(transaction.commands) > 0 || transaction.needsValidation
}

// countRowBytes returns the size of the old and new rows of the writes, which replay copies however short the body is.
func (transaction *Transaction) countRowBytes() (byteCount int) {
	for _, write := range transaction.writes {
		byteCount += len(write.row.base) + len(write.data)
	}
	return byteCount
}

// SetIdempotencyHeight sets txbody.Body.IdempotencyHeight.
func (transaction *Transaction) SetIdempotencyHeight(height proof.Height) {
	transaction.idempotencyHeight = height
}

// SetRequestRecord sets txbody.Body.RequestRecord.
func (transaction *Transaction) SetRequestRecord(record []byte) { transaction.requestRecord = record }

// Close releases the row locks. Call it after the commit has returned, or to roll back. It is idempotent.
// The transaction must not read, write or be encoded afterwards.
func (transaction *Transaction) Close() {
	if transaction.txnLocks != nil {
		transaction.txnLocks.Release()
		transaction.txnLocks = nil
	}
	transaction.releaseLog()
	transaction.memory.Release()
	transaction.ReleaseMemory()
}

// EncodeBody returns the encoded transaction body. All iterators must be closed.
func (transaction *Transaction) EncodeBody() ([]byte, error) {
	switch {
	case transaction.IsReadOnly():
		return nil, ErrReadOnly
	case transaction.openIteratorCount > 0:
		return nil, fmt.Errorf("encode transaction: %d iterators are open, so their reads are not recorded", transaction.openIteratorCount)
	case len(transaction.commands) > 0 && len(transaction.writes) > 0:
		return nil, errors.New("encode transaction: schema commands cannot be combined with row writes")
	}
	if err := transaction.refreshOldSnapshot(); err != nil {
		return nil, err
	}
	limit := transaction.options.Limits.MaxTransactionBytes - transaction.countAttachmentBytes()
	body := transaction.buildBody()
	if err := transaction.Rules().RequireVersion(body.GetFormatVersion(), "the transaction"); err != nil {
		return nil, err
	}
	encoded := body.AppendEncoding(make([]byte, 0, operationOverhead*(2+len(body.Tables))+len(body.RequestRecord)+transaction.readBytes+transaction.writeBytes))
	if len(encoded) > limit {
		for _, accessed := range transaction.tables {
			transaction.coalesceReads(accessed)
		}
		body = transaction.buildBody()
		encoded = body.AppendEncoding(encoded[:0])
		if len(encoded) > limit {
			return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrTransactionTooLarge, len(encoded), limit)
		}
	}
	return encoded, nil
}

func (transaction *Transaction) buildBody() txbody.Body {
	body := txbody.Body{
		SnapshotHeight:    transaction.Height(),
		IdempotencyHeight: transaction.idempotencyHeight,
		CountsMatchedRows: transaction.options.CountsMatchedRows,
		Tables:            transaction.getScratchTables(len(transaction.tables)),
		Commands:          transaction.commands,
		RequestRecord:     transaction.requestRecord,
	}
	for position, accessed := range transaction.tables {
		access := &body.Tables[position]
		access.ID, access.SchemaVersion = accessed.schema.ID, accessed.schema.Version
		access.Reads, access.Ranges = accessed.appendReads(access.Reads[:0], access.Ranges[:0], len(transaction.Catalog().ListReferences(access.ID)) > 0)
		access.Writes = slices.Grow(access.Writes[:0], len(accessed.writes))
		for index, write := range accessed.writes {
			access.Writes = append(access.Writes, write.Write)
			access.Writes[index].Hint = write.row.getHint()
		}
	}
	return body
}

// estimateMemory returns the bytes of the rows, reads and writes that the transaction holds.
func (transaction *Transaction) estimateMemory() int64 {
	const readOverhead, writeOverhead = 128, 384
	return int64(transaction.rowBytes + readOverhead*transaction.readCount + writeOverhead*len(transaction.writes))
}

// operationOverhead estimates the bytes that a read or write takes in a body besides its keys, row and expressions.
const operationOverhead = 12

func (transaction *Transaction) getTable(schema *table.Schema) (*tableState, error) {
	if transaction.IsReadOnly() {
		return nil, ErrReadOnly
	}
	for _, accessed := range transaction.tables {
		if accessed.schema.ID == schema.ID && accessed.schema.Version == schema.Version {
			return accessed, nil
		}
	}
	if !isCurrentSchema(transaction.snapshot, schema) {
		return nil, fmt.Errorf("%w: table %s no longer has version %d", ErrSchemaChanged, schema.QualifiedName(), schema.Version)
	}
	accessed := transaction.tableStates.allocateValue(tableState{schema: schema})
	accessed.rows, accessed.writes = accessed.firstRows[:0], accessed.firstWrites[:0]
	transaction.tables = append(transaction.tables, accessed)
	return accessed, nil
}

func isCurrentSchema(snapshot *state.Snapshot, schema *table.Schema) bool {
	current := snapshot.Catalog().GetSchema(schema.ID)
	return current != nil && current.Version == schema.Version
}

// loadRow returns the state of a key with its base row loaded. It records no read.
func (transaction *Transaction) loadRow(schema *table.Schema, key []byte) (*tableState, *rowState, error) {
	accessed, err := transaction.getTable(schema)
	if err != nil {
		return nil, nil, err
	}
	if row := accessed.findRow(key); row != nil {
		return accessed, row, nil
	}
	base, err := transaction.readBaseRow(accessed, key)
	if err != nil {
		return nil, nil, err
	}
	row := transaction.rowStates.allocateValue(rowState{key: base.Key, base: base.Data, baseIndex: base.Index})
	if base.Data == nil {
		row.key = bytes.Clone(key)
	}
	accessed.addRow(row)
	transaction.rowBytes += len(row.key) + len(row.base)
	return accessed, row, nil
}

// readBaseRow is readCommittedRow, without a lookup for the row at which a scan stands.
func (transaction *Transaction) readBaseRow(accessed *tableState, key []byte) (state.Row, error) {
	if scan := accessed.lastScan; scan != nil && scan.base != nil && scan.hasBase {
		if row := scan.base.Row(); bytes.Equal(row.Key, key) {
			return row, nil
		}
	}
	return readCommittedRow(transaction.snapshot, accessed.schema.ID, key)
}

// readCommittedRow returns the zero Row for an absent key.
func readCommittedRow(snapshot *state.Snapshot, id table.ID, key []byte) (state.Row, error) {
	row, isFound, err := snapshot.Get(id, key)
	if err != nil || !isFound {
		return state.Row{}, err
	}
	return row, nil
}

const maxLinearSearchRows = 8

func (accessed *tableState) findRow(key []byte) *rowState {
	if accessed.rowsByKey != nil {
		return accessed.rowsByKey[string(key)]
	}
	if rows := accessed.rows; len(rows) > maxLinearSearchRows {
		compareKey := func(row *rowState, key []byte) int { return bytes.Compare(row.key, key) }
		if compareKey(rows[len(rows)-1], key) >= 0 {
			if index, isFound := slices.BinarySearchFunc(rows, key, compareKey); isFound {
				return rows[index]
			}
		}
		return nil
	}
	for _, row := range accessed.rows {
		if bytes.Equal(row.key, key) {
			return row
		}
	}
	return nil
}

func (accessed *tableState) addRow(row *rowState) {
	if count := len(accessed.rows); count > 0 && bytes.Compare(accessed.rows[count-1].key, row.key) > 0 {
		accessed.isUnsorted = true
	}
	accessed.rows = append(accessed.rows, row)
	if len(accessed.rows) <= maxLinearSearchRows || !accessed.isUnsorted {
		return
	}
	if accessed.rowsByKey == nil {
		accessed.rowsByKey = map[string]*rowState{}
	}
	for _, unindexed := range accessed.rows[len(accessed.rowsByKey):] {
		accessed.rowsByKey[string(unindexed.key)] = unindexed
	}
}

// getData returns the row as the transaction sees it, or nil.
func (row *rowState) getData() []byte {
	if row.lastWrite != nil {
		return row.lastWrite.data
	}
	return row.base
}

func (row *rowState) getHint() txbody.Hint {
	if row.base == nil {
		return 0
	}
	return txbody.NewHint(row.baseIndex)
}
