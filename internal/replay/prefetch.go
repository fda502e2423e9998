package replay

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rowRequester lists the rows that a batch will probably look up. It affects no result, so it skips whatever is invalid.
type rowRequester struct {
	catalog    *catalog.Catalog
	prefetcher *state.Prefetcher
	keyBuffer  []byte
}

func (prepared *Prepared) prefetchRows(store *state.Store) {
	prepared.prefetcher = store.NewPrefetcher()
	requester := rowRequester{catalog: prepared.assumedCatalog, prefetcher: prepared.prefetcher}
	for i := range prepared.submissions {
		for j := range prepared.submissions[i].bodies {
			body := &prepared.submissions[i].bodies[j]
			requester.requestRow(catalog.IdempotencyKeysID, body.idempotencyKey.PermanentRowKey, 0)
			requester.requestRow(catalog.GetKeyBucketID(body.idempotencyKey.Day), body.idempotencyKey.BucketRowKey, 0)
			for k := range body.Tables {
				requester.requestAccess(&body.Tables[k])
			}
		}
	}
	prepared.prefetcher.LoadRows()
}

func (requester *rowRequester) requestAccess(access *txbody.TableAccess) {
	accessed := requester.catalog.GetTable(access.ID)
	if accessed == nil || accessed.Schema.Version != access.SchemaVersion {
		return
	}
	schema := accessed.Schema
	for _, lookup := range access.Reads {
		if lookup.Hint != 0 && len(requester.catalog.ListReferences(access.ID)) > 0 {
			requester.requestRow(access.ID, lookup.Key, lookup.Hint)
		}
	}
	for i := range access.Writes {
		write := &access.Writes[i]
		if write.Key == nil {
			continue
		}
		requester.requestRow(access.ID, write.Key, write.Hint)
		if !write.Kind.HasKey() {
			requester.requestKeys(schema, write.Row)
		}
	}
}

// requestKeys requests the parents and unique keys of a new row. It is not metered, so it limits its passes over the row, and its lookups by the row's length.
func (requester *rowRequester) requestKeys(child *table.Schema, validRow []byte) {
	const maxColumnCount, rowBytesPerColumn = 16, 4
	remainingCount := min(maxColumnCount, len(validRow)/rowBytesPerColumn)
	for i := range child.ForeignKeys {
		remainingCount -= len(child.ForeignKeys[i].Columns)
		if remainingCount < 0 {
			return
		}
		requester.requestParent(child, &child.ForeignKeys[i], validRow)
	}
	for i := range child.Indexes {
		if index := &child.Indexes[i]; index.Unique {
			remainingCount -= len(index.Columns)
			if remainingCount < 0 {
				return
			}
			requester.requestUniqueKey(child, index, validRow)
		}
	}
}

func (requester *rowRequester) requestUniqueKey(schema *table.Schema, index *table.Index, row []byte) {
	requester.keyBuffer = requester.keyBuffer[:0]
	for position, ordinal := range index.Ordinals() {
		value, isShort := decodeShortValue(schema, row, ordinal)
		if !isShort {
			return
		}
		requester.keyBuffer = schema.AppendIndexKeyValue(requester.keyBuffer, index, position, value)
	}
	requester.prefetcher.RequestUniqueKey(schema.ID, index, requester.keyBuffer)
}

// decodeShortValue refuses NULL, which exempts a row from its keys, and a value that is expensive to encode.
func decodeShortValue(schema *table.Schema, row []byte, ordinal int) (_ table.Value, isShort bool) {
	const maxTextLength = 256
	value, err := schema.DecodeValue(row, ordinal)
	return value, err == nil && !value.IsNull() && len(value.Text()) <= maxTextLength
}

func (requester *rowRequester) requestParent(child *table.Schema, key *table.ForeignKey, row []byte) {
	if parent := requester.catalog.GetSchema(key.ParentTable); parent == nil || !slices.Equal(key.ParentColumns, parent.PrimaryKey) {
		return
	}
	requester.keyBuffer = requester.keyBuffer[:0]
	for _, id := range key.Columns {
		value, isShort := decodeShortValue(child, row, child.GetOrdinal(id))
		if !isShort {
			return
		}
		requester.keyBuffer = child.GetColumn(id).Type.AppendKeyValue(requester.keyBuffer, value)
	}
	requester.requestRow(key.ParentTable, requester.keyBuffer, 0)
}

func (requester *rowRequester) requestRow(id table.ID, key []byte, hint txbody.Hint) {
	if !isValidKeyLength(key) {
		return
	}
	var stateHint state.Hint
	if index, hasHint := hint.GetIndex(); hasHint {
		stateHint = state.HintVersion(index)
	}
	requester.prefetcher.Request(id, key, stateHint)
}

func isValidKeyLength(key []byte) bool { return len(key) > 0 && len(key) <= table.MaxKeyLength }

// prefetchSubmission starts loading a submission, which another core may have prepared, into the CPU cache.
func prefetchSubmission(submission *preparedSubmission) {
	const maxBodyCount, maxEncodedBytes = 8, 2048
	cpucache.PrefetchBytes(submission.Encoded[:min(len(submission.Encoded), maxEncodedBytes)])
	for i := range min(len(submission.bodies), maxBodyCount) {
		cpucache.PrefetchValue(&submission.bodies[i])
	}
}
