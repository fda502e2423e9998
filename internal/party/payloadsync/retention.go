package payloadsync

import (
	"context"
	"math"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// LogRetention is how long a log node keeps payloads after it has verified a quorum statement that covers them.
	LogRetention   = time.Hour
	expiryInterval = time.Minute
	// lowDiskInterval replaces expiryInterval from diskspace.Low on.
	lowDiskInterval = 5 * time.Second

	maxArchiveInterval = 5 * time.Second
	// With an archive_url, maxVerifierLocalBytes bounds a verifier's local finished segments.
	maxVerifierLocalBytes = 256 << 20
)

type releasedHeight struct {
	height proof.Height
	time   time.Time
}

// expirePeriodically deletes a log node's payloads after LogRetention or, while its disk is low, as soon as they are released.
func (keeper *Keeper) expirePeriodically(ctx context.Context) error {
	var releases []releasedHeight
	for {
		levelChanged, interval, retention := keeper.runtime.Disk.Changed(), expiryInterval, LogRetention
		if keeper.runtime.Disk.GetLevel() >= diskspace.Low {
			interval, retention = lowDiskInterval, 0
		}
		if keeper.HasSegments() {
			releases = append(releases, releasedHeight{keeper.findCountersignedHeight(ctx), time.Now()})
		}
		for ; len(releases) > 0 && time.Since(releases[0].time) >= retention; releases = releases[1:] {
			if err := keeper.DeleteUpTo(releases[0].height); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-levelChanged:
		case <-time.After(interval):
		}
	}
}

// archivePeriodically only logs a failure: the segments stay local, and the node keeps working.
func (keeper *Keeper) archivePeriodically(ctx context.Context) error {
	for isFailing := false; keeper.runtime.Archive != nil && keeper.runtime.Archive.IsRemote(); {
		if err := notify.Sleep(ctx, min(keeper.runtime.ChoosePassInterval(), maxArchiveInterval)); err != nil {
			return err
		}
		err := keeper.moveToArchive(ctx, keeper.runtime.GetExcessHeight())
		if err != nil && !isFailing && ctx.Err() == nil {
			keeper.runtime.Logger.Warn("payloads stay local", "error", err)
		}
		isFailing = err != nil
	}
	return nil
}

func (keeper *Keeper) moveToArchive(ctx context.Context, maxHeight proof.Height) error {
	return keeper.MoveToArchive(ctx, maxHeight, keeper.chooseMaxLocalBytes(), func() bool { return keeper.knowsAllErasures(ctx) })
}

// chooseMaxLocalBytes keeps the payloads of a replica node local while there is room, because it scans them.
func (keeper *Keeper) chooseMaxLocalBytes() int64 {
	switch {
	case keeper.runtime.Disk.GetLevel() >= diskspace.Low:
		return 0
	case keeper.runtime.Self.Role == proof.RoleVerifier:
		return maxVerifierLocalBytes
	}
	return math.MaxInt64
}
