package replay

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// PartyWait is time that replay has waited on behalf of a party.
type PartyWait struct {
	Party    proof.PartyID
	Duration time.Duration
}

// rowRequester lists the keys that a batch names. Looking them up in groups, before the serial stage, saves that stage
// time even in memory. The speculator covers all other reads. It affects no result, so it skips whatever is invalid.
type rowRequester struct {
	catalog    *catalog.Catalog
	prefetcher *state.Prefetcher
	keyBuffer  []byte
}

// prefetchRows continues in the background if it must wait for the disk.
func (replayer *Replayer) prefetchRows(prepared *Prepared) {
	prepared.prefetcher = replayer.store.NewPrefetcher()
	requester := rowRequester{catalog: prepared.assumedCatalog, prefetcher: prepared.prefetcher}
	oldestSnapshot := proof.Height(replayer.oldestSnapshot.Load())
	for i := range prepared.submissions {
		submission := &prepared.submissions[i]
		for j := range submission.bodies {
			body := &submission.bodies[j]
			requester.requestIdempotencyKey(&body.idempotencyKey)
			for k := range body.Tables {
				requester.requestAccess(&body.Tables[k], body.SnapshotHeight < oldestSnapshot)
			}
			for _, command := range body.Commands {
				if fence, isFence := command.(txbody.FenceIdempotencyKey); isFence && len(fence.Key) <= proof.MaxIdempotencyKeyBytes {
					requester.requestIdempotencyKey(new(catalog.NewIdempotencyKey(submission.party.ID, fence.Key, prepared.Batch.Header.Rules().ExpiresIdempotencyKeys())))
				}
			}
		}
		submission.requestCount = prepared.prefetcher.CountRequests()
	}
	uncached := prepared.prefetcher.LoadCachedRows()
	if len(uncached) == 0 {
		replayer.speculator.addBatch(prepared)
		return
	}
	prepared.countUncachedRows(uncached)
	loadRows := func() {
		prepared.prefetcher.LoadRows()
		replayer.speculator.addBatch(prepared)
	}
	if !replayer.store.IsDiskSlow() {
		loadRows()
		return
	}
	prepared.rowsLoaded = make(chan struct{})
	replayer.loadingCount.Add(1)
	go func() {
		defer close(prepared.rowsLoaded)
		defer replayer.loadingCount.Add(-1)
		loadRows()
	}()
}

func (prepared *Prepared) countUncachedRows(requestIndexes []int) {
	prepared.uncachedCounts = map[proof.PartyID]int{}
	submissions := prepared.submissions
	for _, index := range requestIndexes {
		for index >= submissions[0].requestCount {
			submissions = submissions[1:]
		}
		prepared.uncachedCounts[submissions[0].party.ID]++
	}
}

// divideWait divides duration among the parties, in proportion to their uncached rows.
func (prepared *Prepared) divideWait(duration time.Duration) (waits []PartyWait) {
	if duration == 0 {
		return nil
	}
	totalCount := 0
	for _, count := range prepared.uncachedCounts {
		totalCount += count
	}
	for party, count := range prepared.uncachedCounts {
		waits = append(waits, PartyWait{party, duration * time.Duration(count) / time.Duration(totalCount)})
	}
	return waits
}

func (requester *rowRequester) requestIdempotencyKey(key *catalog.IdempotencyKey) {
	requester.requestRow(catalog.IdempotencyKeysID, key.PermanentRowKey, 0)
	requester.requestRow(catalog.GetKeyBucketID(key.Day), key.BucketRowKey, 0)
}

// requestAccess also requests the reads if they are older than the conflict window, and otherwise the hinted parents.
func (requester *rowRequester) requestAccess(access *txbody.TableAccess, isOld bool) {
	accessed := requester.catalog.GetTable(access.ID)
	if accessed == nil || accessed.Schema.Version != access.SchemaVersion {
		return
	}
	schema := accessed.Schema
	for _, lookup := range access.Reads {
		if isOld || lookup.Hint != 0 && len(requester.catalog.ListReferences(access.ID)) > 0 {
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

// requestParents requests the parents of a new row. It is not metered, so it limits its passes over the row, and its lookups by the row's length.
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
