package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// A step derives up to stepRequestCount requests, of which concurrentRequestCount can wait for pruned history at once.
	stepRequestCount, concurrentRequestCount = 256, 8
)

// Tracker derives the erasures of a state in the order of their requests. It holds them until Apply has passed them to the payload
// store. It is safe for concurrent use, and must not outlive a rollback of the state.
type Tracker struct {
	// Abandoned may be set before the first use.
	Abandoned AbandonedIndex

	store      *state.Store
	payloads   *payload.Store
	getHistory func() *proof.MembershipHistory
	rules      *ruleIndex

	// stepMutex serializes the steps, and the writes of derivedCount and branchID.
	stepMutex    notify.Mutex
	derivedCount atomic.Uint64
	branchID     atomic.Pointer[proof.Hash]

	mutex sync.RWMutex
	// requests are derived and not applied, in ascending order. pendingHeights has their erasures.
	requests       []derivedRequest
	pendingHeights map[payload.Reference]proof.Height
	pendingCount   atomic.Int64
}

type derivedRequest struct {
	// number counts the requests up to this one.
	number            uint64
	height            proof.Height
	erased, abandoned []payload.Reference
}

// NewTracker continues from the cursor of payloads, which is nil for a state whose erasures are never applied.
func NewTracker(store *state.Store, payloads *payload.Store, getHistory func() *proof.MembershipHistory) *Tracker {
	tracker := &Tracker{store: store, payloads: payloads, getHistory: getHistory, pendingHeights: map[payload.Reference]proof.Height{}, rules: newRuleIndex()}
	var cursor payload.ErasureCursor
	if payloads != nil {
		cursor = payloads.GetErasureCursor()
	}
	tracker.derivedCount.Store(cursor.RequestCount)
	tracker.branchID.Store(&cursor.BranchID)
	return tracker
}

// FindErasure returns the height at which a payload was erased, if the tracker has derived that. tracker may be nil.
func (tracker *Tracker) FindErasure(reference payload.Reference) (height proof.Height, isErased bool) {
	if tracker == nil {
		return 0, false
	}
	if tracker.pendingCount.Load() > 0 {
		tracker.mutex.RLock()
		height, isErased = tracker.pendingHeights[reference]
		tracker.mutex.RUnlock()
	}
	if isErased || tracker.payloads == nil {
		return height, isErased
	}
	return tracker.payloads.FindErasure(reference)
}

// countDerived returns 0 after a change of branch, which can have replaced the requests that the cursor counts.
func (tracker *Tracker) countDerived(branchID proof.Hash) uint64 {
	if *tracker.branchID.Load() != branchID {
		return 0
	}
	return tracker.derivedCount.Load()
}

func (tracker *Tracker) getBranchID() proof.Hash { return tracker.getHistory().Latest().GetBranchID() }

// CountUnderived returns the number of requests in the newest state that the tracker has not derived. tracker may be nil.
func (tracker *Tracker) CountUnderived() uint64 {
	if tracker == nil {
		return 0
	}
	requestCount := tracker.store.Snapshot().VersionCount(catalog.ErasureRequestsID)
	if requestCount == 0 {
		return 0
	}
	return requestCount - min(requestCount, tracker.countDerived(tracker.getBranchID()))
}

// HasRequestAfter reports whether the newest state has a request that snapshot lacks. tracker may be nil.
func (tracker *Tracker) HasRequestAfter(snapshot *state.Snapshot) bool {
	if tracker == nil {
		return false
	}
	newest := tracker.store.Snapshot()
	return newest.Height() > snapshot.Height() && newest.VersionCount(catalog.ErasureRequestsID) > snapshot.VersionCount(catalog.ErasureRequestsID)
}

// Derive returns once FindErasure knows the effect of all requests up to the returned height, which is at least that of the state at the call.
func (tracker *Tracker) Derive(ctx context.Context) (proof.Height, error) {
	snapshot := tracker.store.Snapshot()
	for tracker.countDerived(tracker.getBranchID()) < snapshot.VersionCount(catalog.ErasureRequestsID) {
		if err := tracker.stepMutex.LockContext(ctx); err != nil {
			return 0, err
		}
		err := tracker.deriveStep(ctx, snapshot)
		tracker.stepMutex.Unlock()
		if err != nil {
			return 0, fmt.Errorf("derive the erasures up to height=%d: %w", snapshot.Height(), err)
		}
	}
	return snapshot.Height(), nil
}

func (tracker *Tracker) deriveStep(ctx context.Context, snapshot *state.Snapshot) error {
	branchID := tracker.getBranchID()
	begin := tracker.countDerived(branchID)
	end := min(begin+stepRequestCount, snapshot.VersionCount(catalog.ErasureRequestsID))
	if begin >= end {
		return nil
	} else if err := tracker.rules.advance(ctx, tracker.store, snapshot); err != nil {
		return err
	}
	derived := make([]derivedRequest, end-begin)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequestCount)
	for index := range derived {
		derived[index].number = begin + uint64(index) + 1
		group.Go(func() error { return tracker.deriveRequest(ctx, &derived[index]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if begin == 0 {
		tracker.requests = nil
	}
	for _, request := range derived {
		for _, reference := range request.erased {
			tracker.pendingHeights[reference] = request.height
		}
	}
	tracker.requests = append(tracker.requests, derived...)
	tracker.pendingCount.Store(int64(len(tracker.pendingHeights)))
	tracker.derivedCount.Store(end)
	tracker.branchID.Store(&branchID)
	return nil
}

func (tracker *Tracker) deriveRequest(ctx context.Context, derived *derivedRequest) error {
	version, err := tracker.store.ReadVersion(catalog.ErasureRequestsID, proof.VersionIndex(derived.number-1))
	if err != nil {
		return err
	}
	request, err := catalog.DecodeErasureRequest(version.Row)
	if derived.height = version.Height; err != nil || len(tracker.rules.listTenures(request.Rule)) == 0 {
		return err
	}
	snapshot, err := tracker.store.SnapshotAt(version.Height)
	if err != nil {
		return err
	}
	run := tracker.newDerivation(snapshot.WithContext(ctx), request, getInstant(&version))
	previous, _, err := run.readPrevious(catalog.ErasureRequestsID, &version)
	if err != nil {
		return err
	}
	run.earlierRequests[request.Party] = getInstant(&previous)
	effect, err := tracker.deriveEffect(run, getInstant(&previous))
	derived.erased, derived.abandoned = effect.Erased, effect.Abandoned
	return err
}

func (tracker *Tracker) deriveEffect(run *derivation, since instant) (Effect, error) {
	if err := run.addAbandonedEffect(tracker.Abandoned, tracker.rules); err != nil {
		return Effect{}, err
	}
	return run.deriveEffect(tracker.rules.listTenures(run.request.Rule), since)
}

func (tracker *Tracker) newDerivation(snapshot *state.Snapshot, request catalog.ErasureRequest, time instant) *derivation {
	return &derivation{
		store: tracker.store, history: tracker.getHistory(), snapshot: snapshot, request: request, time: time,
		earlierRequests: map[proof.PartyID]instant{}, sets: map[uint64][]proof.PartyID{},
	}
}

// PredictEffect returns the effect that request would have directly after snapshot. It ignores request.Position.
func (tracker *Tracker) PredictEffect(snapshot *state.Snapshot, request catalog.ErasureRequest) (Effect, error) {
	if err := tracker.rules.advance(snapshot.GetContext(), tracker.store, snapshot); err != nil {
		return Effect{}, err
	}
	return tracker.deriveEffect(tracker.newDerivation(snapshot, request, instant{height: snapshot.Height() + 1}), instant{})
}

// FindRules returns the rules that have had a column, in the table that has the given name and in dropped tables whose last name it was.
func (tracker *Tracker) FindRules(snapshot *state.Snapshot, database, name, column string) ([]Rule, error) {
	err := tracker.rules.advance(snapshot.GetContext(), tracker.store, snapshot)
	return tracker.rules.findRules(foldName(database, name), column), err
}

// FindSchema returns the last schema that has had a rule up to snapshot or later, or nil if there is none.
func (tracker *Tracker) FindSchema(snapshot *state.Snapshot, id table.RuleID) (*table.Schema, error) {
	err := tracker.rules.advance(snapshot.GetContext(), tracker.store, snapshot)
	if tenures := tracker.rules.listTenures(id); len(tenures) > 0 {
		return tenures[len(tenures)-1].findDefinition(never).schema, err
	}
	return nil, err
}

// FindUnappliedHeight returns the height of the first request that is derived and not applied, or 0.
func (tracker *Tracker) FindUnappliedHeight() proof.Height {
	tracker.mutex.RLock()
	defer tracker.mutex.RUnlock()
	if len(tracker.requests) == 0 {
		return 0
	}
	return tracker.requests[0].height
}

// Apply records the derived erasures up to a countersigned height in the payload store, and returns them. The caller then calls
// payload.Store.DeleteErased. Calls must not overlap.
func (tracker *Tracker) Apply(ctx context.Context, countersignedHeight proof.Height) (erasures []payload.Erasure, _ error) {
	if tracker.payloads == nil {
		return nil, errors.New("the tracker has no payload store")
	}
	lastNumber, err := tracker.eraseAbandoned(ctx, countersignedHeight)
	if err == nil {
		err = tracker.stepMutex.LockContext(ctx)
	}
	if err != nil {
		return nil, err
	}
	defer tracker.stepMutex.Unlock()
	count := 0
	for ; count < len(tracker.requests) && tracker.requests[count].number <= lastNumber; count++ {
		for _, reference := range tracker.requests[count].erased {
			erasures = append(erasures, payload.Erasure{Reference: reference, Height: tracker.requests[count].height})
		}
	}
	if count == 0 {
		return nil, nil
	}
	cursor := payload.ErasureCursor{BranchID: *tracker.branchID.Load(), RequestCount: tracker.requests[count-1].number}
	if err := tracker.payloads.RecordErasures(erasures, cursor); err != nil {
		return nil, err
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, erased := range erasures {
		delete(tracker.pendingHeights, erased.Reference)
	}
	tracker.requests = slices.Delete(tracker.requests, 0, count)
	tracker.pendingCount.Store(int64(len(tracker.pendingHeights)))
	return erasures, nil
}

// eraseAbandoned deletes the abandoned payloads of the derived requests up to maxHeight, and returns the number of the last such request.
// They stay out of the journal, because a dishonest log can have ordered the same payload at the same position on this branch.
func (tracker *Tracker) eraseAbandoned(ctx context.Context, maxHeight proof.Height) (lastNumber uint64, _ error) {
	var references []payload.Reference
	tracker.mutex.RLock()
	for _, request := range tracker.requests {
		if request.height > maxHeight {
			break
		}
		lastNumber, references = request.number, append(references, request.abandoned...)
	}
	tracker.mutex.RUnlock()
	if len(references) == 0 {
		return lastNumber, nil
	}
	return lastNumber, tracker.payloads.EraseAbandoned(ctx, references)
}
