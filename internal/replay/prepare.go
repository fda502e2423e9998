package replay

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/base/signature"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

// Prepared is a batch after the checks that need no state.
type Prepared struct {
	Batch       *proof.Batch
	membership  *proof.Membership
	submissions []preparedSubmission
	// bodies has those of all submissions, in order.
	bodies []*preparedBody
	// assumedCatalog is the one under which the inserts were resolved.
	assumedCatalog *catalog.Catalog
	prefetcher     *state.Prefetcher
	// rowsLoaded, unless nil, is closed once prefetcher has read its uncached rows. uncachedCounts has their number by party.
	rowsLoaded     chan struct{}
	uncachedCounts map[proof.PartyID]int
	readLatency    time.Duration
	witnessWaits   []PartyWait
	// hasPrestageableBody says that some preparedBody isPrestageable.
	hasPrestageableBody bool
	// runningTaskCount is guarded by the speculator's mutex.
	runningTaskCount int
	// decoders own the lists in the bodies.
	decoders []*bodyDecoder
	duration time.Duration
}

// bodyDecoder holds the reusable memory of one goroutine that prepares submissions.
type bodyDecoder struct {
	txbody.Decoder
	rowResolver
	signatureChecks []proof.SignatureCheck
	submissions     txbody.Slab[preparedSubmission]
	bodies          txbody.Slab[preparedBody]
	keyBytes        []byte
	hasCommands     bool
}

type preparedSubmission struct {
	*proof.Submission
	// status is Accepted if only the sequence remains to be checked.
	status SubmissionStatus
	party  proof.Party
	bodies []preparedBody
	// requestCount is the number of keys that the batch has requested up to the end of this submission.
	requestCount int
}

type preparedBody struct {
	txbody.Body
	transaction *proof.Transaction
	// index is that in Prepared.bodies, and requestCount the number of keys that the batch has requested up to the end of this body.
	index, requestCount int
	// rejection is set if the body is malformed or exceeds a limit. Body is then empty.
	rejection      error
	idempotencyKey catalog.IdempotencyKey
	// derivedRows has an element for each write.
	derivedRows []derivedRow
	// ledgerBytes is the size of the transaction's encoding and payloads.
	ledgerBytes int
	// firstTask is the index of the first write in the batch's taskList, if there is one.
	firstTask int
	// prestaged may be set if isPrestageable.
	isPrestageable bool
	prestaged      *prestager
}

// Each of these is about half a millisecond of work. That keeps a usual batch on
// the calling goroutine, because waking a thread and moving the results to the executor's core cost more than they save.
const minSubmissionsPerWorker, minTransactionsPerWorker = 64, 256

// Prepare verifies the signatures of a batch, decodes its bodies and starts to prefetch its rows. membership is the one in force at
// the batch's height. No result depends on the state that Prepare reads: it may run
// for several batches at once, and during Apply.
func (replayer *Replayer) Prepare(batch *proof.Batch, membership *proof.Membership) *Prepared {
	witnessWaits := replayer.addWitnesses(batch, membership)
	prepared := replayer.prepareBatch(batch, membership, replayer.options.WorkerCount)
	prepared.witnessWaits = witnessWaits
	return prepared
}

func (replayer *Replayer) prepareBatch(batch *proof.Batch, membership *proof.Membership, workerCount int) *Prepared {
	startTime := time.Now()
	prepared := &Prepared{Batch: batch, membership: membership}
	prepared.assumedCatalog = replayer.store.Snapshot().Catalog()
	var claimedCount atomic.Int64
	// This counts submissions, not workers: on a busy node a worker may not start before all are done.
	var pendingSubmissions sync.WaitGroup
	pendingSubmissions.Add(len(batch.Submissions))
	decoderCount := max(1, min(workerCount, len(batch.Submissions), max(len(batch.Submissions)/minSubmissionsPerWorker, len(batch.TransactionHashes)/minTransactionsPerWorker)))
	groupLength := min(signature.GroupLength, 1+len(batch.Submissions)/decoderCount)
	prepareSubmissions := func(decoder *bodyDecoder) {
		for {
			start := int(claimedCount.Add(int64(groupLength))) - groupLength
			end := min(start+groupLength, len(batch.Submissions))
			if start >= end {
				return
			}
			prepared.prepareGroup(start, end, decoder, workerCount)
			pendingSubmissions.Add(start - end)
		}
	}
	prepared.decoders = make([]*bodyDecoder, decoderCount)
	for i := range prepared.decoders {
		prepared.decoders[i] = replayer.decoderPool.Get().(*bodyDecoder)
		prepared.decoders[i].Rules = batch.Header.Rules()
	}
	prepared.submissions = prepared.decoders[0].submissions.Allocate(len(batch.Submissions))
	for _, decoder := range prepared.decoders[1:] {
		go prepareSubmissions(decoder)
	}
	prepareSubmissions(prepared.decoders[0])
	pendingSubmissions.Wait()
	replayer.prefetchRows(prepared, workerCount)
	prepared.duration = time.Since(startTime)
	return prepared
}

// releaseBodies recycles the memory of a batch that has been executed, unless speculation still reads it.
func (replayer *Replayer) releaseBodies(prepared *Prepared) {
	if !replayer.speculator.finishBatch(prepared) {
		return
	}
	for _, decoder := range prepared.decoders {
		replayer.releaseDecoder(decoder)
	}
	prepared.submissions, prepared.bodies, prepared.decoders, prepared.prefetcher = nil, nil, nil, nil
}

func (replayer *Replayer) releaseDecoder(decoder *bodyDecoder) {
	if !memorybudget.ShouldReuseBuffer() {
		return
	}
	decoder.Reset()
	decoder.submissions.Reset()
	decoder.bodies.Reset()
	decoder.keyBytes, decoder.hasCommands = truncateScratch(decoder.keyBytes), false
	decoder.derivedRows.Reset()
	replayer.decoderPool.Put(decoder)
}

// prepareGroup prepares the submissions [start, end).
func (prepared *Prepared) prepareGroup(start, end int, decoder *bodyDecoder, workerCount int) {
	decoder.signatureChecks = proof.VerifySubmissions(decoder.signatureChecks, prepared.membership, prepared.Batch.Submissions[start:end])
	for i := start; i < end; i++ {
		submission := &prepared.submissions[i]
		*submission = prepareSubmission(&prepared.Batch.Submissions[i], decoder.signatureChecks[i-start].IsValid, prepared.membership, decoder)
		for j := range submission.bodies {
			transaction := &submission.Transactions[j]
			submission.bodies[j].transaction = transaction
			submission.bodies[j].ledgerBytes = transaction.EncodedSize() + countPayloadBytes(transaction.Attachments)
			if key := transaction.IdempotencyKey; len(key) > 0 {
				submission.bodies[j].idempotencyKey = decoder.buildIdempotencyKey(submission.party.ID, key)
			}
			decoder.hasCommands = decoder.hasCommands || len(submission.bodies[j].Commands) > 0
			decoder.resolveBody(&submission.bodies[j], prepared.assumedCatalog, workerCount)
		}
	}
}

func prepareSubmission(submission *proof.Submission, hasValidSignature bool, membership *proof.Membership, decoder *bodyDecoder) preparedSubmission {
	prepared := preparedSubmission{Submission: submission}
	node, _ := membership.FindNode(submission.Node)
	switch {
	case !hasValidSignature:
		prepared.status = RejectedSignature
	case node.Role != proof.RoleReplica && len(submission.Transactions) > 0:
		prepared.status = RejectedRole
	case submission.CheckLimits(membership.Limits) != nil:
		prepared.status = RejectedSize
	default:
		prepared.status = Accepted
		prepared.party, _ = membership.FindParty(node.Party)
		prepared.bodies = decoder.bodies.Allocate(len(submission.Transactions))
		for i := range prepared.bodies {
			prepared.bodies[i] = prepareBody(&submission.Transactions[i], &membership.Limits, &decoder.Decoder)
		}
	}
	return prepared
}

func prepareBody(transaction *proof.Transaction, limits *proof.Limits, decoder *txbody.Decoder) preparedBody {
	if len(transaction.Body)+proof.CountAttachmentBytes(transaction.Attachments) > limits.MaxTransactionBytes {
		return preparedBody{rejection: newLimitAbort("max_transaction_bytes")}
	}
	if !hasValidKinds(transaction.Attachments) {
		return preparedBody{rejection: newAbort(proof.OutcomeMalformed, "kind of an attachment")}
	}
	decoder.MaxReads, decoder.MaxWrites = limits.MaxTransactionReads, limits.MaxTransactionWrites
	body, err := decoder.Decode(transaction.Body)
	_, writeCount := body.CountOperations()
	switch {
	case errors.Is(err, txbody.ErrTooManyReads):
		return preparedBody{rejection: newLimitAbort("max_transaction_reads")}
	case errors.Is(err, txbody.ErrTooManyWrites):
		return preparedBody{rejection: newLimitAbort("max_transaction_writes")}
	case err != nil:
		return preparedBody{rejection: newAbort(proof.OutcomeMalformed, "body encoding")}
	case len(body.Commands) > 0 && writeCount > len(body.Commands):
		return preparedBody{rejection: newAbort(proof.OutcomeMalformed, "commands together with row writes")}
	}
	return preparedBody{Body: body}
}

// hasEmptySubmission reports whether an accepted submission has no transactions, which requests a job step.
func (prepared *Prepared) hasEmptySubmission(statuses []SubmissionStatus) bool {
	for i, status := range statuses {
		if status == Accepted && len(prepared.submissions[i].Transactions) == 0 {
			return true
		}
	}
	return false
}
