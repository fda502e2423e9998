package replay

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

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
	// assumedCatalog is the one under which the inserts were resolved.
	assumedCatalog *catalog.Catalog
	prefetcher     *state.Prefetcher
	// rowsLoaded, unless nil, is closed once prefetcher has read its uncached rows. uncachedCounts has their number by party.
	rowsLoaded     chan struct{}
	uncachedCounts map[proof.PartyID]int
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
	submissions txbody.Slab[preparedSubmission]
	bodies      txbody.Slab[preparedBody]
	keyBytes    []byte
	hasCommands bool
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
	// rejection is set if the body is malformed or exceeds a limit. Body is then empty.
	rejection      error
	idempotencyKey catalog.IdempotencyKey
	// derivedRows has an element for each write.
	derivedRows []derivedRow
	// firstTask is the index of the first write in the batch's taskList, if there is one.
	firstTask int
}

// A goroutine gets at least about 0.15 ms of signatures, or 0.3 ms of decoding. Waking a thread costs about a tenth of that.
const minSignaturesPerWorker, minTransactionsPerWorker = 32, 256

// Prepare verifies the signatures of a batch, decodes its bodies and starts to prefetch its rows. membership is the one in force at
// the batch's height. No result depends on the state that Prepare reads: it may run
// for several batches at once, and during Apply.
func (replayer *Replayer) Prepare(batch *proof.Batch, membership *proof.Membership) *Prepared {
	return replayer.prepareBatch(batch, membership, replayer.options.WorkerCount)
}

func (replayer *Replayer) prepareBatch(batch *proof.Batch, membership *proof.Membership, workerCount int) *Prepared {
	startTime := time.Now()
	prepared := &Prepared{Batch: batch, membership: membership}
	prepared.assumedCatalog = replayer.store.Snapshot().Catalog()
	decoderCount := max(1, min(workerCount, len(batch.Submissions), len(batch.TransactionHashes)/minTransactionsPerWorker))
	prepared.decoders = make([]*bodyDecoder, decoderCount)
	for i := range prepared.decoders {
		prepared.decoders[i] = replayer.decoderPool.Get().(*bodyDecoder)
		prepared.decoders[i].Rules = batch.Header.Rules()
	}
	prepared.submissions = prepared.decoders[0].submissions.Allocate(len(batch.Submissions))
	// Nothing needs a signature's verdict before the execution, so other goroutines find them meanwhile.
	isSigned := make([]bool, len(batch.Submissions))
	verifications := newSharedTasks(len(batch.Submissions), signature.GroupLength)
	verifySignatures := func() {
		verifications.run(func(start, end int) { prepared.verifySignatures(start, isSigned[start:end]) })
	}
	for range min(workerCount-1, len(batch.Submissions)/minSignaturesPerWorker) {
		go verifySignatures()
	}
	decodings := newSharedTasks(len(batch.Submissions), 1+len(batch.Submissions)/(4*decoderCount))
	decodeSubmissions := func(decoder *bodyDecoder) {
		decodings.run(func(start, end int) { prepared.decodeSubmissions(start, end, decoder, workerCount) })
	}
	for _, decoder := range prepared.decoders[1:] {
		go decodeSubmissions(decoder)
	}
	decodeSubmissions(prepared.decoders[0])
	decodings.pending.Wait()
	replayer.prefetchRows(prepared, workerCount)
	verifySignatures()
	verifications.pending.Wait()
	for i := range prepared.submissions {
		if !isSigned[i] {
			prepared.submissions[i].status = RejectedSignature
		}
	}
	prepared.duration = time.Since(startTime)
	return prepared
}

// sharedTasks divides a range of indexes among any goroutines that call run.
type sharedTasks struct {
	count, groupLength int
	claimedCount       atomic.Int64
	// pending counts indexes, not goroutines: on a busy node one may not start before all are done.
	pending sync.WaitGroup
}

func newSharedTasks(count, groupLength int) *sharedTasks {
	tasks := &sharedTasks{count: count, groupLength: groupLength}
	tasks.pending.Add(count)
	return tasks
}

func (tasks *sharedTasks) run(runGroup func(start, end int)) {
	for {
		start := int(tasks.claimedCount.Add(int64(tasks.groupLength))) - tasks.groupLength
		end := min(start+tasks.groupLength, tasks.count)
		if start >= end {
			return
		}
		runGroup(start, end)
		tasks.pending.Add(start - end)
	}
}

var signatureCheckPool = sync.Pool{New: func() any { return new([signature.GroupLength]proof.SignatureCheck) }}

// verifySignatures sets isSigned for up to signature.GroupLength submissions from start on.
func (prepared *Prepared) verifySignatures(start int, isSigned []bool) {
	buffer := signatureCheckPool.Get().(*[signature.GroupLength]proof.SignatureCheck)
	defer signatureCheckPool.Put(buffer)
	checks := proof.VerifySubmissions(buffer[:], prepared.membership, prepared.Batch.Submissions[start:][:len(isSigned)])
	for i := range checks {
		isSigned[i] = checks[i].IsValid
	}
}

// releaseBodies recycles the memory of a batch that has been executed, unless speculation still reads it.
func (replayer *Replayer) releaseBodies(prepared *Prepared) {
	if !replayer.speculator.finishBatch(prepared) {
		return
	}
	for _, decoder := range prepared.decoders {
		decoder.Reset()
		decoder.submissions.Reset()
		decoder.bodies.Reset()
		decoder.keyBytes, decoder.hasCommands = truncateScratch(decoder.keyBytes), false
		decoder.derivedRows.Reset()
		replayer.decoderPool.Put(decoder)
	}
	prepared.submissions, prepared.decoders, prepared.prefetcher = nil, nil, nil
}

// decodeSubmissions prepares the submissions [start, end), as if their signatures were valid.
func (prepared *Prepared) decodeSubmissions(start, end int, decoder *bodyDecoder, workerCount int) {
	for i := start; i < end; i++ {
		submission := &prepared.submissions[i]
		*submission = prepareSubmission(&prepared.Batch.Submissions[i], prepared.membership, decoder)
		for j := range submission.bodies {
			if key := submission.Transactions[j].IdempotencyKey; len(key) > 0 {
				submission.bodies[j].idempotencyKey = decoder.buildIdempotencyKey(submission.party.ID, key)
			}
			decoder.hasCommands = decoder.hasCommands || len(submission.bodies[j].Commands) > 0
			decoder.resolveBody(&submission.bodies[j], prepared.assumedCatalog, workerCount)
		}
	}
}

func prepareSubmission(submission *proof.Submission, membership *proof.Membership, decoder *bodyDecoder) preparedSubmission {
	prepared := preparedSubmission{Submission: submission}
	node, _ := membership.FindNode(submission.Node)
	switch {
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
