package replay

import (
	"slices"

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
			requester.requestParents(schema, write.Row)
		}
	}
}

// requestParents is not metered, so it limits its passes over the row, and its lookups by the row's length.
func (requester *rowRequester) requestParents(child *table.Schema, validRow []byte) {
	const maxColumnCount, rowBytesPerColumn = 16, 4
	remainingCount := min(maxColumnCount, len(validRow)/rowBytesPerColumn)
	for i := range child.ForeignKeys {
		remainingCount -= len(child.ForeignKeys[i].Columns)
		if remainingCount < 0 {
			return
		}
		requester.requestParent(child, &child.ForeignKeys[i], validRow)
	}
}

func (requester *rowRequester) requestParent(child *table.Schema, key *table.ForeignKey, row []byte) {
	if parent := requester.catalog.GetSchema(key.ParentTable); parent == nil || !slices.Equal(key.ParentColumns, parent.PrimaryKey) {
		return
	}
	requester.keyBuffer = requester.keyBuffer[:0]
	for _, id := range key.Columns {
		const maxTextLength = 256
		value, err := child.DecodeValue(row, child.GetOrdinal(id))
		if err != nil || value.IsNull() || len(value.Text()) > maxTextLength {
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
