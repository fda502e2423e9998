package node

import (
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

// MaintainArchive uploads sealed files until ctx ends. A failure only delays that, so it is logged and exported as a metric.
// No directory with sealed files may be renamed meanwhile.
func (runtime *Runtime) MaintainArchive(ctx context.Context) error {
	const cleanupInterval = 24 * time.Hour
	runtime.RegisterGauge("archive_failing", "1 while sealed history cannot be moved to the archive or read from it.", func() float64 { return convertBool(runtime.Archive.IsFailing()) })
	runtime.RegisterCounter("archive_reads_total", "Read requests to the archive at storage.archive_url.", runtime.Archive.CountReads)
	for cleanupTime, clearTime := (time.Time{}), (time.Time{}); ; {
		if err := notify.Sleep(ctx, runtime.ChoosePassInterval()); err != nil {
			return err
		}
		if time.Since(cleanupTime) > cleanupInterval {
			cleanupTime = time.Now()
			if err := runtime.Archive.RemoveUnusedObjects(runtime.Config.DataDirectory); err != nil {
				runtime.Logger.Warn("remove unused archive objects", "error", err)
			}
		}
		if time.Since(clearTime) >= runtime.Retention.ChoosePassInterval() {
			clearTime = time.Now()
			runtime.Archive.ClearSealedCache() // Otherwise the scrub of a small archive would never read it.
		}
		wasFailing := runtime.Archive.IsFailing()
		if err := runtime.Archive.Upload(ctx); err != nil && !wasFailing && ctx.Err() == nil {
			runtime.Logger.Error("the archive is failing; history that it has not accepted stays on the local disk", "error", explainReadOnlyPath(err))
		}
	}
}
