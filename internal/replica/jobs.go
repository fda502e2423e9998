package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/catalog"
)

const (
	ownJobStepInterval = 2 * time.Millisecond
	// jobTakeoverDelay is the least time without a batch after which a node advances another party's job.
	jobTakeoverDelay = time.Second
	jobPollInterval  = 20 * time.Millisecond
)

// driveSchemaJobs advances index builds and validations, each step of which needs a batch with an
// empty submission. The party that started a job drives it; the others take over if batches stop.
func (r *replica) driveSchemaJobs(ctx context.Context) error {
	takeoverDelay := jobTakeoverDelay + rand.N(jobTakeoverDelay)
	isOwnJob := func(job *catalog.Job) bool { return job.Party == r.Party() }
	for isDriving := false; ctx.Err() == nil; {
		viewChanged, pause := r.viewChanged.Changed(), jobPollInterval
		var timeout <-chan time.Time
		if jobs := r.Store().Snapshot().Catalog().ListJobs(); len(jobs) > 0 {
			isDriving = isDriving || slices.ContainsFunc(jobs, isOwnJob) || time.Since(r.view.Load().appliedTime) >= takeoverDelay
			timeout = time.After(takeoverDelay)
		} else {
			isDriving = false
		}
		if isDriving && !r.isStale(r.view.Load()) {
			r.submitter.requestProbe()
			pause = ownJobStepInterval
		}
		select {
		case <-ctx.Done():
		case <-timeout:
		case <-viewChanged:
			time.Sleep(pause)
		}
	}
	return nil
}
