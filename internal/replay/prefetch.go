package replay

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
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
	// store is nil if the absences of unique keys are of no use.
	store   *state.Store
	catalog *catalog.Catalog
	sink    interface {
		Request(id table.ID, key []byte, hint state.Hint)
	}
	plans     *insertPlans
	keyBuffer []byte
}

// prefetchRows also prestages bulk inserts. It continues in the background if it must wait for the disk.
func (replayer *Replayer) prefetchRows(prepared *Prepared, workerCount int) {
	prepared.prefetcher = replayer.store.NewPrefetcher()
	requester := rowRequester{store: replayer.store, catalog: prepared.assumedCatalog, sink: prepared.prefetcher, plans: &replayer.insertPlans}
	rules, oldestSnapshot := prepared.Batch.Header.Rules(), proof.Height(replayer.oldestSnapshot.Load())
	prepared.bodies = make([]*preparedBody, 0, len(prepared.Batch.TransactionHashes))
	for i := range prepared.submissions {
		submission := &prepared.submissions[i]
		for j := range submission.bodies {
			body := &submission.bodies[j]
			if canPrestage(body, prepared.assumedCatalog, replayer.options.MinPrestagedWrites) {
				body.isPrestageable, prepared.hasPrestageableBody = true, true
			}
			requester.requestBody(body, submission.party.ID, rules, oldestSnapshot)
			body.index, body.requestCount = len(prepared.bodies), prepared.prefetcher.CountRequests()
			prepared.bodies = append(prepared.bodies, body)
		}
		submission.requestCount = prepared.prefetcher.CountRequests()
	}
	uncached := prepared.prefetcher.LoadCachedRows()
	if len(uncached) == 0 {
		replayer.speculator.addBatch(prepared)
		replayer.prestageBodies(prepared, workerCount)
		return
	}
	prepared.countUncachedRows(uncached)
	loadRows := func() {
		prepared.prefetcher.LoadRows()
		replayer.speculator.addBatch(prepared)
	}
	if !replayer.store.IsDiskSlow() {
		loadRows()
		replayer.prestageBodies(prepared, workerCount)
		return
	}
	prepared.rowsLoaded = make(chan struct{})
	replayer.loadingCount.Add(1)
	go func() {
		defer close(prepared.rowsLoaded)
		defer replayer.loadingCount.Add(-1)
		startTime := time.Now()
		if loadRows(); replayer.store.HasSpareReads() {
			prepared.readLatency = time.Since(startTime)
		}
		replayer.prestageBodies(prepared, workerCount)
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

func (requester *rowRequester) requestBody(body *preparedBody, party proof.PartyID, rules format.Rules, oldestSnapshot proof.Height) {
	requester.requestIdempotencyKey(&body.idempotencyKey)
	requester.requestRows(body, body.SnapshotHeight < oldestSnapshot)
	for _, command := range body.Commands {
		if fence, isFence := command.(txbody.FenceIdempotencyKey); isFence && len(fence.Key) <= proof.MaxIdempotencyKeyBytes {
			requester.requestIdempotencyKey(new(catalog.NewIdempotencyKey(party, fence.Key, rules.ExpiresIdempotencyKeys())))
		}
	}
}

func (requester *rowRequester) requestIdempotencyKey(key *catalog.IdempotencyKey) {
	requester.requestRow(catalog.IdempotencyKeysID, key.PermanentRowKey, 0)
	requester.requestRow(catalog.GetKeyBucketID(key.Day), key.BucketRowKey, 0)
}

// requestRows requests keys in the order in which the executor uses them. It takes all reads if they are older than the
// conflict window, and otherwise only the hints for parents.
func (requester *rowRequester) requestRows(body *preparedBody, isOld bool) {
	for i := range body.Tables {
		access := &body.Tables[i]
		if accessed := requester.catalog.GetTable(access.ID); accessed == nil || accessed.Schema.Version != access.SchemaVersion {
			continue
		}
		for j := range access.Writes {
			requester.requestRow(access.ID, access.Writes[j].Key, access.Writes[j].Hint)
		}
	}
	derivedRows := body.derivedRows
	for i := range body.Tables {
		for j := range body.Tables[i].Writes {
			if derived := &derivedRows[j]; derived.schema != nil {
				requester.requestParents(derived, body.Tables[i].Writes[j].Key)
				if requester.store != nil && !body.isPrestageable && len(body.derivedRows) < 2*minRowsPerWorker { // precheckUniqueKeys uses several cores.
					derived.findAbsences(requester.store, body.Tables[i].Writes[j].Key)
				}
			}
		}
		derivedRows = derivedRows[len(body.Tables[i].Writes):]
		requester.requestRuleLookups(&body.Tables[i])
	}
	for i := range body.Tables {
		access := &body.Tables[i]
		for _, lookup := range access.Reads {
			if isOld && requester.catalog.GetTable(access.ID) != nil || lookup.Hint != 0 && len(requester.catalog.ListReferences(access.ID)) > 0 {
				requester.requestRow(access.ID, lookup.Key, lookup.Hint)
			}
		}
	}
}

// requestParents takes the parents that a new row names by their primary key. This is not metered, so it takes at most one per index.
func (requester *rowRequester) requestParents(derived *derivedRow, primaryKey []byte) {
	child := derived.schema
	for i := range min(len(child.ForeignKeys), 1+len(child.Indexes)) {
		key := &child.ForeignKeys[i]
		if parent := requester.catalog.GetSchema(key.ParentTable); parent != nil && slices.Equal(key.ParentColumns, parent.PrimaryKey) {
			prefix := findIndexPrefix(child, key.Columns, false)
			value, _ := derived.findPrefix(prefix, primaryKey)
			if prefix.index != nil && prefix.index.ID == table.PrimaryIndex {
				value, _, _ = table.SplitKey(primaryKey, prefix.columnCount) // The key is valid.
			}
			requester.requestRow(key.ParentTable, value, 0)
		}
	}
}

// requestRuleLookups takes the rows that the insert check looks up by a primary key in the new row.
func (requester *rowRequester) requestRuleLookups(access *txbody.TableAccess) {
	plan := requester.plans.getPlan(access.ID)
	if plan == nil {
		return
	}
	schema := requester.catalog.GetSchema(access.ID)
	for i := range access.Writes {
		if write := &access.Writes[i]; schema != nil && !write.Kind.HasKey() && write.Key != nil { // Prepare has validated the row.
			plan.PredictLookups(schema, write.Row, &requester.keyBuffer, func(id table.ID, key []byte) { requester.requestRow(id, key, 0) })
		}
	}
}

func (requester *rowRequester) requestRow(id table.ID, key []byte, hint txbody.Hint) {
	if !isValidKeyLength(key) {
		return
	}
	var stateHint state.Hint
	if index, hasHint := hint.GetIndex(); hasHint {
		stateHint = state.HintVersion(index)
	}
	requester.sink.Request(id, key, stateHint)
}

func isValidKeyLength(key []byte) bool { return len(key) > 0 && len(key) <= table.MaxKeyLength }
