package statesync

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
)

const (
	defaultPassInterval = time.Minute
	// maxFirstPassDelay makes an edit of a stopped node's files show soon after its start.
	maxFirstPassDelay = 2 * time.Second
	// A pass alternates between working for workSlice and sleeping.
	workSlice          = time.Millisecond
	cursorSaveInterval = time.Minute
)

// chooseSleep returns the pause after each workSlice with which a pass over the state takes about a
// week, as long as it then works between 2% and a third of the time.
func chooseSleep(versionCount, rowCount uint64) time.Duration {
	const (
		targetPassDuration = 7 * 24 * time.Hour
		minShare, maxShare = 0.02, 1.0 / 3
		// Versions are read sequentially, but the index entries of a row mostly wait for random reads.
		workPerVersion, workPerRow = time.Microsecond, 100 * time.Microsecond
	)
	work := float64(versionCount)*float64(workPerVersion) + float64(rowCount)*float64(workPerRow)
	share := min(max(work/float64(targetPassDuration), minShare), maxShare)
	return time.Duration(float64(workSlice)/share) - workSlice
}

// Scrubber checks a store in the background, and repairs the damage that it or any read finds.
type Scrubber struct {
	Store  *state.Store
	Client Client
	// OnDamage is called before each repair.
	OnDamage func(*state.DamageError)
	// PassInterval is the pause between two passes. The default is one minute.
	PassInterval time.Duration
	// IsReplayLagging, if set, is as for pacing.ExtendPause.
	IsReplayLagging func() bool
}

// Run scrubs until ctx ends. If the error wraps state.ErrCorrupt, the damage cannot be repaired in
// place: the caller closes the store, and fetches or replays the state again.
func (scrubber Scrubber) Run(ctx context.Context) error {
	interval := cmp.Or(scrubber.PassInterval, defaultPassInterval)
	for delay := min(interval, maxFirstPassDelay); ; delay = interval {
		if err := scrubber.repairReportedDamage(ctx, delay); err != nil {
			return err
		}
		// An outage of the archive has its own metric. The next pass continues at the saved cursor.
		if err := scrubber.runPass(ctx); err != nil && !errors.Is(err, archive.ErrUnavailable) {
			return err
		}
	}
}

func (scrubber Scrubber) runPass(ctx context.Context) error {
	sleep, sliceStart, cursorSavedAt := chooseSleep(scrubber.Store.Snapshot().CountVersionsAndRows()), time.Now(), time.Now()
	return scrubber.Store.Scrub(state.ScrubHooks{
		Repair: func(damage *state.DamageError) error { return scrubber.repairDamage(ctx, damage) },
		Throttle: func(saveCursor func() error) (err error) {
			if time.Since(sliceStart) < workSlice {
				return nil
			}
			if time.Since(cursorSavedAt) >= cursorSaveInterval {
				err, cursorSavedAt = saveCursor(), time.Now()
			}
			repairErr := scrubber.repairReportedDamage(ctx, pacing.ExtendPause(sleep, scrubber.IsReplayLagging))
			sliceStart = time.Now()
			return cmp.Or(err, repairErr)
		},
	})
}

// repairReportedDamage waits for duration, and meanwhile repairs the damage that reads report.
func (scrubber Scrubber) repairReportedDamage(ctx context.Context, duration time.Duration) error {
	for timeout := time.After(duration); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			return nil
		case damage := <-scrubber.Store.Damage():
			if scrubber.Store.IsRepaired(damage) {
				continue // It was repaired after the report.
			}
			// A lost archive object holds many groups, and a read reports only one.
			for damage != nil && ctx.Err() == nil {
				if err := scrubber.repairDamage(ctx, damage); err != nil {
					return err
				}
				damage = scrubber.Store.FindSealedDamage(damage.Table, (damage.Index/recordlog.GroupLength+1)*recordlog.GroupLength)
			}
		}
	}
}

func (scrubber Scrubber) repairDamage(ctx context.Context, damage *state.DamageError) error {
	scrubber.OnDamage(damage)
	return scrubber.Client.RepairWhenPossible(ctx, scrubber.Store, damage)
}
