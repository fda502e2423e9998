// Package audit builds the proofs of package claim from a verifier's stores, and serves them over
// HTTP. Package auditor is the other side.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/vinterhall/vinterdb/internal/audit/keyindex"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	pollInterval         = 10 * time.Millisecond
	batchRequestInterval = 100 * time.Millisecond

	// DefaultMaxDocumentBytes is the default of Source.MaxDocumentBytes.
	DefaultMaxDocumentBytes = 64 << 20
)

// Source is what a Prover reads.
type Source struct {
	Ledger *ledger.Store
	State  *state.Store
	// KeyIndex is nil for a backup, which then proves no absence or range.
	KeyIndex *keyindex.Index
	// Keyring serves disclosures. If it is nil, the party is a reader of nothing.
	Keyring *keyring.Keyring
	// GetStatement returns the newest quorum statement that matches Ledger and State.
	GetStatement func() (proof.QuorumStatement, bool)
	// RequestBatch makes an idle ledger grow by one batch, without blocking. The proof of a time needs
	// a later batch, and the key index backfills a new index only as intervals pass.
	RequestBatch func()

	// WaitTimeout bounds how long a request waits for countersignatures. The default is 5 s.
	WaitTimeout time.Duration
	// MaxDocumentBytes approximately bounds a JSON proof, which both sides hold in memory.
	MaxDocumentBytes int
}

// Prover answers queries. It is safe for concurrent use.
type Prover struct {
	source        Source
	trust         atomic.Pointer[cachedTrust]
	batchRequests *rate.Limiter
	bitmapPool    *bitmapPool
	exportPlans   exportPlanCache

	// Each HTTP request holds requestMutex shared, and one slot of these channels.
	requestMutex                                          sync.RWMutex
	documentSlots, streamSlots, segmentSlots, statusSlots chan struct{}
	lifetime                                              context.Context
	endLifetime                                           context.CancelFunc
}

// NewProver returns a prover, which must be closed before the stores are.
func NewProver(source Source) *Prover {
	source.WaitTimeout = cmp.Or(source.WaitTimeout, 5*time.Second)
	source.MaxDocumentBytes = cmp.Or(source.MaxDocumentBytes, DefaultMaxDocumentBytes)
	prover := &Prover{
		source: source, bitmapPool: &bitmapPool{store: source.State},
		batchRequests: rate.NewLimiter(rate.Every(batchRequestInterval), 1),
		documentSlots: make(chan struct{}, maxConcurrentDocuments), streamSlots: make(chan struct{}, maxConcurrentStreams), segmentSlots: make(chan struct{}, countExportWorkers()),
		statusSlots: make(chan struct{}, maxConcurrentStatuses),
	}
	prover.lifetime, prover.endLifetime = context.WithCancel(context.Background())
	return prover
}

// Close ends all HTTP requests, waits for them, and refuses later ones. Direct calls of the
// other methods must have returned.
func (prover *Prover) Close() {
	prover.endLifetime()
	prover.requestMutex.Lock()
	defer prover.requestMutex.Unlock()
	prover.bitmapPool.closeIdle()
}

// waitUntil polls condition and returns false if WaitTimeout passes or ctx ends first.
func (prover *Prover) waitUntil(ctx context.Context, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, prover.source.WaitTimeout)
	defer cancel()
	for !condition() {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pollInterval):
		}
	}
	return true
}

func (prover *Prover) requestBatch() {
	if prover.source.RequestBatch == nil {
		return
	}
	if prover.batchRequests.Allow() {
		prover.source.RequestBatch()
	}
}

// anchor is a quorum statement with, if it is available, the key index that it commits to.
type anchor struct {
	statement proof.QuorumStatement
	keyIndex  *keyindex.Anchor
}

func (anchor anchor) release() {
	if anchor.keyIndex != nil {
		anchor.keyIndex.Release()
	}
}

// acquireAnchor prefers a statement with a key index, if that reaches height. The result may be
// below height, and is zero before the first quorum.
func (prover *Prover) acquireAnchor(height proof.Height) anchor {
	statement, _ := prover.source.GetStatement()
	if prover.source.KeyIndex == nil {
		return anchor{statement: statement}
	}
	if indexed, found := prover.source.KeyIndex.AcquireAnchor(); found {
		if indexed.Statement.LastHeight >= min(height, statement.LastHeight) {
			return anchor{indexed.Statement, indexed}
		}
		indexed.Release()
	}
	return anchor{statement: statement}
}

// waitForAnchor returns the height that query selects and an anchor at or above it.
func (prover *Prover) waitForAnchor(ctx context.Context, query *Query) (proof.Height, anchor, error) {
	height, err := prover.resolveHeight(ctx, query)
	if err != nil {
		return 0, anchor{}, err
	}
	requiredHeight := height
	if query.Time != nil {
		requiredHeight++ // The proof of a time includes the next header.
	}
	requiredHeight = max(requiredHeight, query.ChangesTo)
	var acquired anchor
	isCountersigned := prover.waitUntil(ctx, func() bool {
		acquired.release()
		acquired = prover.acquireAnchor(requiredHeight)
		return acquired.statement.LastHeight >= requiredHeight
	})
	quorumHeight := acquired.statement.LastHeight
	if isNewest := query.Height == 0 && query.Time == nil; isCountersigned || isNewest && quorumHeight > 0 {
		return min(height, quorumHeight), acquired, nil
	}
	acquired.release()
	return 0, anchor{}, fmt.Errorf("%w: height=%d is not countersigned; a quorum has reached height=%d", ErrUnavailable, requiredHeight, quorumHeight)
}

// CheckTime refuses a time that is further in the future than a request waits.
func (prover *Prover) CheckTime(timestamp proof.Timestamp) error {
	now := max(proof.NewTimestamp(time.Now()), prover.source.Ledger.LastHeader().Timestamp)
	if timestamp > now.Add(prover.source.WaitTimeout) {
		return fmt.Errorf("%w: time=%s is in the future; it is now %s", ErrInvalidQuery, timestamp, now)
	}
	return nil
}

func (prover *Prover) resolveHeight(ctx context.Context, query *Query) (proof.Height, error) {
	store := prover.source.Ledger
	switch {
	case query.Time == nil:
		return cmp.Or(query.Height, store.Height(), 1), nil
	case query.Height != 0:
		return 0, fmt.Errorf("%w: height excludes time", ErrInvalidQuery)
	}
	if err := prover.CheckTime(*query.Time); err != nil {
		return 0, err
	}
	hasLaterBatch := prover.waitUntil(ctx, func() bool {
		if store.LastHeader().Timestamp > *query.Time {
			return true
		}
		if !query.Time.Time().After(time.Now()) {
			prover.requestBatch()
		}
		return false
	})
	if last := store.LastHeader(); !hasLaterBatch {
		return 0, fmt.Errorf("%w: no batch is later than time=%s, so the state at that time is not final; the newest is height=%d at %s",
			ErrUnavailable, *query.Time, last.Height, last.Timestamp)
	}
	height, err := store.FindHeightByTime(*query.Time)
	if err == nil && height == 0 {
		err = fmt.Errorf("%w: the ledger starts after time=%s", ErrNotFound, *query.Time)
	}
	return height, err
}

// ProveStatement returns the newest quorum statement as a document that an auditor can pin.
func (prover *Prover) ProveStatement(ctx context.Context, query Query) (*proof.StatementDocument, error) {
	_, acquired, err := prover.waitForAnchor(ctx, &query)
	if err != nil {
		return nil, err
	}
	defer acquired.release()
	return proof.NewStatementDocument(prover.source.Ledger.Membership(), acquired.statement), nil
}
