package replay

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A body with more than twice partLength reads and writes is staged in parts of that length, of which maxConcurrentParts read at once.
	partLength, maxConcurrentParts = 8, 32
	// Staging costs about as much as replay, so a body of more than maxUnsampledParts is staged only if one part in
	// samplingInterval needs a witness.
	maxUnsampledParts, samplingInterval = 12, 32
)

// addWitnesses passes the witnesses of a batch to the store, where they only fill caches. It returns the time that this took for each party.
func (replayer *Replayer) addWitnesses(batch *proof.Batch, membership *proof.Membership) (waits []PartyWait) {
	var witnesses [][]byte
	for index := 0; index < len(batch.Submissions) && batch.AttachedBytes > 0; index++ {
		submission := &batch.Submissions[index]
		for attachment := range submission.AllAttachments() {
			if origin, isMember := membership.FindNode(submission.Node); isMember && attachment.Kind == proof.AttachmentWitness && attachment.Content != nil {
				witnesses, waits = append(witnesses, attachment.Content), append(waits, PartyWait{Party: origin.Party})
			}
		}
	}
	if len(witnesses) > 0 {
		for index, duration := range replayer.store.AddWitnesses(witnesses) {
			waits[index].Duration = duration
		}
	}
	return waits
}

// witnessTurn orders the witnesses of batches that are prepared at once, because an origin omits what an earlier one has supplied.
type witnessTurn struct {
	// previous, unless nil, is closed once the earlier witnesses are added. own is nil for a batch without attachments.
	previous, own chan struct{}
}

// takeWitnessTurn requires the pipeline's mutex.
func (stages *pipeline) takeWitnessTurn(batch *proof.Batch) (turn witnessTurn) {
	if turn.previous = stages.witnessesAdded; batch.AttachedBytes > 0 {
		turn.own = make(chan struct{})
		stages.witnessesAdded = turn.own
	}
	return turn
}

func (turn witnessTurn) addWitnesses(replayer *Replayer, batch *proof.Batch, membership *proof.Membership) []PartyWait {
	if turn.previous != nil {
		<-turn.previous
	}
	if turn.own == nil {
		return nil
	}
	defer close(turn.own)
	return replayer.addWitnesses(batch, membership)
}

// witnessRun is one call of BuildWitness.
type witnessRun struct {
	replayer    *Replayer
	builder     *state.WitnessBuilder
	transaction *proof.Transaction
	party       proof.Party
	batch       proof.Batch
	prepared    Prepared
	body        preparedBody
}

// BuildWitness returns the cold data that other nodes will read when they replay transaction soon after now, in at most
// maxBytes. It prefetches and stages the transaction on the newest snapshot with replay's own code, and records the reads.
// An error means that this node cannot read that data either. It changes nothing and is safe for concurrent use.
func (replayer *Replayer) BuildWitness(
	ctx context.Context, membership *proof.Membership, now proof.Timestamp, transaction *proof.Transaction, maxBytes int,
) ([]byte, error) {
	builder, err := replayer.store.NewWitnessBuilder(ctx, maxBytes)
	if err != nil {
		return nil, err
	}
	snapshot, run := builder.GetSnapshot(), &witnessRun{replayer: replayer, builder: builder, transaction: transaction}
	run.party, _ = membership.FindParty(transaction.Party)
	run.batch.Header = proof.Header{FormatVersion: membership.FormatVersion, Height: snapshot.Height() + 1, Timestamp: now}
	run.prepared = Prepared{Batch: &run.batch, membership: membership, assumedCatalog: snapshot.Catalog()}

	decoder := replayer.decoderPool.Get().(*bodyDecoder)
	defer replayer.releaseDecoder(decoder)
	decoder.Rules = membership.Rules()
	if run.body = prepareBody(transaction, &membership.Limits, &decoder.Decoder); run.body.rejection != nil || len(transaction.IdempotencyKey) > proof.MaxIdempotencyKeyBytes {
		return nil, nil
	} else if len(transaction.IdempotencyKey) > 0 {
		run.body.idempotencyKey = decoder.buildIdempotencyKey(transaction.Party, transaction.IdempotencyKey)
	}
	if readCount, writeCount := run.body.CountOperations(); readCount+writeCount <= 2*partLength {
		run.stagePart(&run.body, decoder)
		return builder.Finish()
	}
	sampled, others := divideBody(&run.body)
	if run.stageParts(sampled); len(sampled)+len(others) <= maxUnsampledParts || !builder.IsEmpty() {
		run.stageParts(others)
	}
	return builder.Finish()
}

// divideBody returns bodies with at most partLength reads or writes of one table. The first has the idempotency key and the commands.
func divideBody(body *preparedBody) (sampled, others []preparedBody) {
	sampled = []preparedBody{{Body: txbody.Body{Commands: body.Commands}, idempotencyKey: body.idempotencyKey}}
	addPart := func(ordinal int, access txbody.TableAccess) {
		part := preparedBody{Body: txbody.Body{SnapshotHeight: body.SnapshotHeight, Tables: []txbody.TableAccess{access}}}
		if ordinal%samplingInterval == 0 {
			sampled = append(sampled, part)
		} else {
			others = append(others, part)
		}
	}
	for _, access := range body.Tables {
		for ordinal, reads := range slices.Collect(slices.Chunk(access.Reads, partLength)) {
			addPart(ordinal, txbody.TableAccess{ID: access.ID, SchemaVersion: access.SchemaVersion, Reads: reads})
		}
		for ordinal, writes := range slices.Collect(slices.Chunk(access.Writes, partLength)) {
			addPart(ordinal, txbody.TableAccess{ID: access.ID, SchemaVersion: access.SchemaVersion, Writes: writes})
		}
	}
	return sampled, others
}

func (run *witnessRun) stageParts(parts []preparedBody) {
	var workers errgroup.Group
	workers.SetLimit(maxConcurrentParts)
	for index := range parts {
		workers.Go(func() error {
			decoder := run.replayer.decoderPool.Get().(*bodyDecoder)
			defer run.replayer.releaseDecoder(decoder)
			run.stagePart(&parts[index], decoder)
			return nil
		})
	}
	_ = workers.Wait() // The builder has the errors.
}

// witnessWorker has the reusable memory of stagePart.
type witnessWorker struct {
	executor  executor
	reader    state.WitnessReader
	requester rowRequester
}

var witnessWorkerPool = sync.Pool{New: func() any { return &witnessWorker{executor: executor{workerCount: 1}} }}

func (run *witnessRun) stagePart(part *preparedBody, decoder *bodyDecoder) {
	if run.builder.IsFinished() {
		return
	}
	worker := witnessWorkerPool.Get().(*witnessWorker)
	defer witnessWorkerPool.Put(worker)
	worker.reader.Reset(run.builder)
	defer worker.reader.Flush()
	replayer, objects := run.replayer, run.prepared.assumedCatalog
	decoder.resolveBody(part, objects, 1)
	worker.requester = rowRequester{catalog: objects, sink: &worker.reader, plans: &replayer.insertPlans, keyBuffer: worker.requester.keyBuffer}
	worker.requester.requestBody(part, run.party.ID, run.batch.Header.Rules(), proof.Height(replayer.oldestSnapshot.Load()))
	if len(part.Commands) > 0 || !canStageWrites(objects, &part.Body) {
		return
	}
	executor := &worker.executor
	executor.store = replayer.store
	executor.beginReading(&worker.reader, objects, &run.prepared)
	executor.beginChanges(unusedPosition)
	maxWork := computeAllowance(len(run.transaction.Body)) + uint64(run.prepared.membership.Limits.MaxTransactionWorkBytes)/maxConcurrentParts
	executor.party, executor.meter = &run.party, workMeter{allowance: maxWork, limit: maxWork}
	executor.cells.beginTransaction(run.transaction)
	_, _ = executor.stageWrites(&part.Body, part.derivedRows) // Replay decides about an abort, and the builder has the errors of reads.
	executor.discardChanges()
}

func canStageWrites(objects *catalog.Catalog, body *txbody.Body) bool {
	for index := range body.Tables {
		if access := &body.Tables[index]; len(access.Writes) > 0 && hasSchemaChanged(objects.GetTable(access.ID), access, body.SnapshotHeight) {
			return false
		}
	}
	return true
}
