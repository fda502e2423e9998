package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// reportBaseRuns sends the party's reports of the runs that its verifier has built.
func (r *replica) reportBaseRuns(ctx context.Context) error {
	return r.partyNode.RepeatBaseRunStep(ctx, "report a base run", func(ctx context.Context) (hasMoreWork bool, _ error) {
		snapshot := r.Store().Snapshot()
		effective, err := catalog.ReadRuns(snapshot.GetData)
		isScheduled := func(run keyrun.BaseRun, span keyrun.Span) bool { return run.Span == span }
		if err != nil || r.isStale(r.applied.Load()) || slices.EqualFunc(effective, keyrun.ListSpans(snapshot.VersionCount(catalog.BasesID)), isScheduled) {
			return false, err
		}
		built, err := r.partyNode.FetchBuiltRuns()
		if err != nil {
			return false, err
		}
		if _, isDue, err := r.selectReport(built); !isDue {
			return false, err
		}
		// The siblings find the same run, and one report suffices.
		if err := notify.Sleep(ctx, rand.N(partynode.BaseRunPollInterval*time.Duration(len(r.applied.Load().replicas))/2+1)); err != nil {
			return false, err
		}
		run, isDue, err := r.selectReport(built)
		if !isDue {
			return false, err
		}
		_, err = r.commitCommand(ctx, txbody.ReportRun{Run: run})
		if r.isObsolete(run) {
			return true, nil // Another party's report may have come first.
		}
		return err == nil, err
	})
}

func (r *replica) isObsolete(run keyrun.BaseRun) bool {
	effective, err := catalog.ReadRuns(r.Store().Snapshot().GetData)
	_, _, canTakeEffect := keyrun.FindReplacedRuns(effective, run.Span)
	return err == nil && !canTakeEffect
}

// selectReport returns a run that can take effect, and that the party has not reported or whose reports have become a quorum since.
func (r *replica) selectReport(built []keyrun.BaseRun) (_ keyrun.BaseRun, isDue bool, _ error) {
	snapshot, membership := r.Store().Snapshot(), r.applied.Load().membership
	effective, err := catalog.ReadRuns(snapshot.GetData)
	if err != nil {
		return keyrun.BaseRun{}, false, err
	}
	for _, run := range built {
		if _, _, canTakeEffect := keyrun.FindReplacedRuns(effective, run.Span); !canTakeEffect || run.LastHeight > snapshot.Height() {
			continue
		}
		isReported, reportCount := false, 0
		for _, party := range membership.Parties {
			reports, err := catalog.ReadRunReports(snapshot.GetData, party.ID)
			if err != nil {
				return keyrun.BaseRun{}, false, err
			} else if slices.Contains(reports, run) {
				isReported, reportCount = isReported || party.ID == r.Party(), reportCount+1
			}
		}
		if !isReported || reportCount >= membership.Quorum() {
			return run, true, nil
		}
	}
	return keyrun.BaseRun{}, false, nil
}
