package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// jobTakeoverDelay is the least time without a batch after which a node advances another party's job.
	jobTakeoverDelay = time.Second
	jobPollInterval  = 20 * time.Millisecond
)

// driveSchemaJobs advances index builds and validations, each step of which needs a batch with an
// empty submission. The party that started a job drives it; the others take over if batches stop. A node
// requests no step whose rows it still waits for.
func (r *replica) driveSchemaJobs(ctx context.Context) error {
	takeoverDelay := jobTakeoverDelay + rand.N(jobTakeoverDelay)
	isOwnJob := func(job *catalog.Job) bool { return job.Party == r.Party() }
	var requestTime time.Time
	for isDriving := false; ctx.Err() == nil; {
		appliedChanged, pause := r.appliedChanged.Changed(), jobPollInterval
		var timeout <-chan time.Time
		jobs := r.Store().Snapshot().Catalog().ListJobs()
		if len(jobs) > 0 {
			isDriving = isDriving || slices.ContainsFunc(jobs, isOwnJob) || time.Since(r.applied.Load().appliedTime) >= takeoverDelay
			timeout = time.After(takeoverDelay)
		} else {
			isDriving = false
		}
		isWaiting := slices.ContainsFunc(jobs, func(job *catalog.Job) bool { return !r.Store().PrefetchJob(job) })
		if isWaiting {
			timeout = time.After(jobPollInterval)
		}
		if current := r.applied.Load(); isDriving && !isWaiting && !r.isStale(current) {
			if remaining := r.jobPacer.getRemainingPause(requestTime, r.isOverloaded()); remaining > 0 {
				time.Sleep(min(remaining, jobPollInterval))
				continue
			}
			// A request before the step is due has no effect. The ledger's clock has run at least since the
			// newest batch was applied, which limits the delay if the local clock is behind.
			dueTime := replay.ComputeStepTime(jobs, true).Time()
			time.Sleep(min(dueTime.Sub(r.runtime.Now()), dueTime.Sub(current.timestamp.Time())-time.Since(current.appliedTime), jobTakeoverDelay))
			time.Sleep(replay.MinStepInterval - time.Since(requestTime))
			appliedChanged, pause, requestTime = r.appliedChanged.Changed(), 0, time.Now()
			r.submitter.requestProbe()
		}
		select {
		case <-ctx.Done():
		case <-timeout:
		case <-appliedChanged:
			time.Sleep(pause)
		}
	}
	return nil
}

// isOverloaded reports whether this node's clients wait for cores, or the log throttles any party.
func (r *replica) isOverloaded() bool {
	return r.getQueueDelay() >= minOverloadQueueDelay || len(r.submitter.log.ListThrottles()) > 0
}

// observeJobs follows each replayed batch.
func (r *replica) observeJobs(header *proof.Header, result *replay.Result) {
	if objects := r.Store().Snapshot().Catalog(); objects.HasJobs() {
		stepEnd := replay.ComputeStepTime(objects.ListJobs(), true).Add(-replay.MinStepInterval)
		r.jobPacer.observeBatch(header.Timestamp, stepEnd, result.Durations.Total())
	}
}
