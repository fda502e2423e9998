package partynode

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// A party's verifier builds and merges its base runs. The replica nodes report them, and read those in effect if they
// share the verifier's archive.

const (
	// BaseRunPollInterval is the time between two steps of the work on base runs. A network without boundaries is polled less often.
	BaseRunPollInterval = 200 * time.Millisecond
	idlePollInterval    = 2 * time.Second
	baseRunRetryDelay   = 5 * time.Second
)

func (partyNode *Node) chooseBaseRunRole() state.BaseRunRole {
	switch runtime := partyNode.runtime; {
	case runtime.Self.Role == proof.RoleVerifier:
		return state.BuildsBaseRuns
	case runtime.Archive != nil && runtime.Archive.IsRemote():
		return state.AdoptsBaseRuns
	}
	return state.IgnoresBaseRuns
}

func (partyNode *Node) getBatchAge(height proof.Height) time.Duration {
	header, err := partyNode.Ledger.ReadHeader(height)
	if err != nil {
		return 0
	}
	return partyNode.runtime.Now().Sub(header.Timestamp.Time())
}

func (partyNode *Node) registerBaseRunMetrics() {
	runtime, store := partyNode.runtime, partyNode.State
	runtime.RegisterGauge("boundaries", "Bases that have ended.", func() float64 { return float64(store.Snapshot().VersionCount(catalog.BasesID)) })
	runtime.RegisterGauge("base_runs", "Base runs that this node's indexes read.", func() float64 { return float64(len(store.BaseRuns().ListActive())) })
	runtime.RegisterGauge("inventory_height", "Boundary from which a replacement of this verifier would join.", func() float64 { return float64(partyNode.inventoryHeight.Load()) })
	runtime.RegisterGauge("bases_in_runs", "Bases whose index entries this node reads from base runs.", func() float64 {
		return float64(keyrun.CountBases(store.BaseRuns().ListActive()))
	})
}

// RepeatBaseRunStep calls step from the first boundary on, until ctx ends. It repeats it at once if that says so. A
// failure costs only disk space, so it is logged; a failed store stops the node itself.
func (partyNode *Node) RepeatBaseRunStep(ctx context.Context, action string, step func(context.Context) (hasMoreWork bool, _ error)) error {
	for isFailing := false; ; {
		delay := idlePollInterval
		if partyNode.State.Snapshot().VersionCount(catalog.BasesID) > 0 {
			hasMoreWork, err := step(ctx)
			if err != nil && !isFailing && ctx.Err() == nil {
				partyNode.runtime.Logger.Warn("cannot "+action, "error", err)
			}
			switch delay, isFailing = BaseRunPollInterval, err != nil; {
			case isFailing:
				delay = baseRunRetryDelay
			case hasMoreWork:
				delay = 0
			}
		}
		if err := notify.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// maintainBaseRuns builds and merges them at a verifier, and adopts them at a replica node.
func (partyNode *Node) maintainBaseRuns(ctx context.Context) error {
	runs := partyNode.State.BaseRuns()
	var workers sync.WaitGroup // They end with ctx.
	defer workers.Wait()
	workers.Go(func() {
		_ = partyNode.RepeatBaseRunStep(ctx, "evict filters of base runs", func(context.Context) (bool, error) { return false, runs.EvictFiltersIfDue() })
	})
	if partyNode.runtime.Self.Role != proof.RoleVerifier {
		return partyNode.adoptBaseRuns(ctx)
	}
	workers.Go(func() { _ = partyNode.mergeBaseRuns(ctx) })
	return partyNode.RepeatBaseRunStep(ctx, "build a base run", func(ctx context.Context) (bool, error) {
		isBuilt, err := runs.BuildNext(ctx, partyNode.Hashes.ListTransactions)
		return isBuilt, errors.Join(err, partyNode.Hashes.DiscardArchived(runs.GetLastHeight()))
	})
}

// adoptBaseRuns lets the party's verifier trail the quorum for a while before it counts that as a failure.
func (partyNode *Node) adoptBaseRuns(ctx context.Context) error {
	const maxVerifierLag = time.Minute
	runs, currentTime := partyNode.State.BaseRuns(), time.Now()
	return partyNode.RepeatBaseRunStep(ctx, "adopt base runs", func(ctx context.Context) (bool, error) {
		err := runs.Adopt(ctx)
		if !errors.Is(err, state.ErrRunNotBuilt) {
			currentTime = time.Now()
		} else if time.Since(currentTime) < maxVerifierLag {
			err = nil
		}
		return false, errors.Join(err, partyNode.Hashes.DiscardArchived(runs.GetLastHeight()))
	})
}

// mergeBaseRuns runs each due merge beside the others, so that the largest delays no later one.
func (partyNode *Node) mergeBaseRuns(ctx context.Context) error {
	const maxMergeCount = 4
	type mergeResult struct {
		base uint64
		err  error
	}
	runs, isRunning, results := partyNode.State.BaseRuns(), map[uint64]bool{}, make(chan mergeResult, maxMergeCount)
	var merges sync.WaitGroup
	defer merges.Wait()
	return partyNode.RepeatBaseRunStep(ctx, "merge base runs", func(ctx context.Context) (hasMoreWork bool, _ error) {
		for _, base := range runs.ListDueMerges() {
			if !isRunning[base] && len(isRunning) < maxMergeCount {
				isRunning[base] = true
				merges.Go(func() { results <- mergeResult{base, runs.Merge(ctx, base)} })
			}
		}
		if len(isRunning) == 0 {
			return false, nil
		}
		select {
		case result := <-results: // It may be an input of another merge.
			delete(isRunning, result.base)
			return true, result.err
		case <-time.After(BaseRunPollInterval):
			return true, nil
		}
	})
}

// RetireBaseRuns is for a verifier. It compares its base runs with those that getCountersigned returns, and deletes the
// ones that they have replaced. A shared archive keeps them for the trust period, for replica nodes that are behind.
func (partyNode *Node) RetireBaseRuns(ctx context.Context, getCountersigned func() []keyrun.BaseRun) error {
	runtime, runs, isReported := partyNode.runtime, partyNode.State.BaseRuns(), map[keyrun.Span]bool{}
	return partyNode.RepeatBaseRunStep(ctx, "delete replaced base runs", func(ctx context.Context) (bool, error) {
		countersigned := getCountersigned()
		for _, own := range runs.ListBuilt() {
			if index := slices.IndexFunc(countersigned, func(run keyrun.BaseRun) bool { return run.Span == own.Span && run != own }); index >= 0 && !isReported[own.Span] {
				isReported[own.Span] = true
				partyNode.raiseAlarm(alarmstore.Alarm{
					Kind: alarmstore.KindWrongState, Subject: "base runs of " + runtime.Self.Name, Height: own.LastHeight,
					Message: fmt.Sprintf("%s has built the run of the bases %s with root %s, and a quorum has reported %s. It keeps its own, and proves no key range from that one",
						runtime.Self.Name, own.Span, own.Root(), countersigned[index].Root()),
				})
			}
		}
		var retention time.Duration
		if runtime.Archive.IsRemote() {
			retention = partyNode.Ledger.Membership().Latest().Limits.TrustPeriod()
		}
		return false, runs.RemoveObsolete(ctx, countersigned, runtime.Now(), retention)
	})
}

func (partyNode *Node) serveBuiltRuns([]byte) ([]byte, error) {
	return keyrun.AppendBaseRuns(nil, partyNode.State.BaseRuns().ListBuilt()), nil
}

// FetchBuiltRuns asks a replica node's verifier which base runs it has built and stored.
func (partyNode *Node) FetchBuiltRuns() ([]keyrun.BaseRun, error) {
	reply, err := partyNode.history.GetSource(verifierclient.HistoryBaseRuns)(nil)
	if err != nil {
		return nil, fmt.Errorf("ask the party's verifier for its base runs: %w", err)
	}
	reader := canon.NewReader(reply)
	runs := keyrun.ReadBaseRuns(&reader)
	return runs, reader.Finish()
}
