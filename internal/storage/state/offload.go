package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
)

const (
	// An object has up to 1/objectsPerLimit of Options.MaxLocalBytes of records, within these bounds.
	objectsPerLimit                      = 256
	minObjectBytes, maxObjectRecordBytes = 256 << 10, 64 << 20
	// maxOffloadTasks bounds the objects that are written or checked at once.
	maxOffloadTasks = 4
	// A node that has taken over writes without a delay for takeoverFactor times that delay.
	takeoverFactor = 6
	// defaultRecordBytes is the size of records that cannot be measured.
	defaultRecordBytes = 256
)

// OffloadOptions configures one call of Offload.
type OffloadOptions struct {
	// WriteDelay is how long the store waits for another node to write an object. The nodes of a party use different ones.
	WriteDelay time.Duration
	// IsUrgent also offloads versions that do not fill an object yet.
	IsUrgent bool
}

// OffloadCounts counts objects since Open.
type OffloadCounts struct{ Written, Adopted uint64 }

type offloader struct {
	mutex      notify.Mutex // Serializes Offload.
	hasObjects atomic.Bool
	// takeoverEnd is in Unix nanoseconds.
	takeoverEnd                atomic.Int64
	writtenCount, adoptedCount atomic.Uint64
}

type tableOffload struct {
	// missingTime is when the table's next object was first due and missing, or zero.
	missingTime time.Time
	// oversized is the last subtree that exceeded the size of an object.
	oversized coldlog.Subtree
}

// offloadTask writes or checks one object.
type offloadTask struct {
	coldlog.Description
	exists bool
	err    error
}

// GetOffloadCounts returns the objects that this store has written, and those of other nodes that it has checked.
func (store *Store) GetOffloadCounts() OffloadCounts {
	return OffloadCounts{store.offloader.writtenCount.Load(), store.offloader.adoptedCount.Load()}
}

// Offload makes synced versions durable in Options.Archive, which allows Evict to delete them. It uses the objects that
// other nodes have written there, after it has read and verified them. It returns after a bounded amount of work per
// table; isDone is false if another call may have more to do at once.
func (store *Store) Offload(ctx context.Context, options OffloadOptions) (isDone bool, err error) {
	store.offloader.mutex.Lock()
	defer store.offloader.mutex.Unlock()
	manifests, err := store.readManifests()
	if err != nil {
		return false, err
	}
	var tables errgroup.Group
	var hasProgress atomic.Bool
	tables.SetLimit(maxOffloadTasks)
	slots, snapshot := make(chan struct{}, maxOffloadTasks), store.Snapshot()
	for _, manifest := range manifests.tables {
		target := snapshot.getCounts(manifest.id).table
		if keepsAllVersions(manifest.id) || target.isDiscarded() || alignToPrefix(manifest.extent.RecordCount()) <= target.cold.End() {
			continue
		}
		tables.Go(func() error {
			tasks, planErr := target.planOffload(ctx, &manifest, options)
			isAdvanced, err := target.runOffloadTasks(ctx, tasks, slots)
			if isAdvanced {
				hasProgress.Store(true)
			}
			if err = cmp.Or(err, planErr); err != nil {
				return fmt.Errorf("offload table=%d: %w", target.id, err)
			}
			return nil
		})
	}
	err = tables.Wait()
	return !hasProgress.Load(), err
}

func (store *Store) getObjectBytes() uint64 {
	return min(max(cmp.Or(store.options.MaxLocalBytes/objectsPerLimit, maxObjectRecordBytes), minObjectBytes), maxObjectRecordBytes)
}

// chooseMaxObjectBytes returns coldlog.WriterOptions.MaxBytes for a subtree that may be split instead.
func chooseMaxObjectBytes(subtree coldlog.Subtree) int {
	if subtree.Level == coldlog.MinLevel {
		return 0
	}
	return 2 * maxObjectRecordBytes
}

// findMaxObjectLevel returns the level of the largest object from first that ends at or before end. Both are aligned prefix ends.
func findMaxObjectLevel(first, end uint64) uint8 {
	return uint8(min(coldlog.MaxLevel, bits.TrailingZeros64(first), bits.Len64(end-first)-1))
}

// estimateRecordBytes returns the mean size of the synced records after the prefix.
func (target *tableStore) estimateRecordBytes(manifest *tableManifest) uint64 {
	prefix := target.log.GetPrefix()
	if prefix.End() >= manifest.extent.RecordCount() {
		return defaultRecordBytes
	}
	return max(1, (manifest.extent.RecordBytes-prefix.RecordBytes)/(manifest.extent.RecordCount()-prefix.End()))
}

// planOffload returns the table's next objects. Nodes need not agree on their sizes: each uses what the first has written.
func (target *tableStore) planOffload(ctx context.Context, manifest *tableManifest, options OffloadOptions) (tasks []offloadTask, _ error) {
	fullLevel := max(bits.Len64(target.store.getObjectBytes()/target.estimateRecordBytes(manifest))-1, coldlog.MinLevel)
	tree, end := target.store.getTree(target.getLogID()), alignToPrefix(manifest.extent.RecordCount())
	for first := target.cold.End(); first < end && len(tasks) < maxOffloadTasks; first = tasks[len(tasks)-1].End() {
		level, maxLevel := uint8(min(fullLevel, coldlog.MaxLevel, bits.TrailingZeros64(first))), findMaxObjectLevel(first, end)
		if oversized := target.offload.oversized; first < oversized.End() && oversized.Level > coldlog.MinLevel {
			level = min(level, oversized.Level-1)
		}
		// The segments of a prefix can be evicted only when objects cover all of it.
		if level > maxLevel && !options.IsUrgent && first >= target.log.GetPrefix().End() {
			break
		}
		task, err := target.findObject(ctx, first, min(level, maxLevel), maxLevel)
		if err != nil {
			return tasks, err
		}
		if !target.canOffload(task.exists, options.WriteDelay) {
			break
		}
		if err := authenticateSubtree(tree, task.Subtree, &manifest.extent); err != nil {
			return tasks, fmt.Errorf("check the tree nodes around version=%d: %w", first, err)
		}
		tasks = append(tasks, task)
	}
	return tasks, nil
}

// findObject returns a task for an existing object from first, or else for one of the preferred level.
func (target *tableStore) findObject(ctx context.Context, first uint64, preferredLevel, maxLevel uint8) (preferred offloadTask, _ error) {
	levels := []uint8{preferredLevel}
	for level := maxLevel; level >= coldlog.MinLevel; level-- {
		if level != preferredLevel {
			levels = append(levels, level)
		}
	}
	for _, level := range levels {
		root, err := target.store.readNode(target.getLogID(), target.log, level, first>>level)
		task := offloadTask{Description: coldlog.Description{Subtree: coldlog.Subtree{First: first, Level: level, Root: root}}}
		if err == nil {
			task.exists, err = target.store.options.Archive.HasObject(ctx, task.ComputeObjectName())
		}
		if err != nil || task.exists {
			return task, err
		}
		if level == preferredLevel {
			preferred = task
		}
	}
	return preferred, nil
}

// canOffload is false while a missing object is another node's to write.
func (target *tableStore) canOffload(exists bool, writeDelay time.Duration) bool {
	now, takeoverEnd, missingTime := time.Now(), &target.store.offloader.takeoverEnd, &target.offload.missingTime
	switch {
	case exists:
		takeoverEnd.Store(0)
	case now.UnixNano() < takeoverEnd.Load():
	default:
		if *missingTime = cmp.Or(*missingTime, now); now.Sub(*missingTime) < writeDelay {
			return false
		}
		takeoverEnd.Store(now.Add(takeoverFactor * writeDelay).UnixNano())
	}
	*missingTime = time.Time{}
	return true
}

// runOffloadTasks commits the objects up to the first failure.
func (target *tableStore) runOffloadTasks(ctx context.Context, tasks []offloadTask, slots chan struct{}) (isAdvanced bool, err error) {
	var workers sync.WaitGroup
	for index := range tasks {
		slots <- struct{}{}
		workers.Go(func() {
			defer func() { <-slots }()
			tasks[index].Description, tasks[index].err = target.runOffloadTask(ctx, tasks[index])
		})
	}
	workers.Wait()
	var finished []coldlog.Description
	for _, task := range tasks {
		if err = task.err; err != nil {
			if errors.Is(err, coldlog.ErrObjectTooLarge) {
				target.offload.oversized, isAdvanced, err = task.Subtree, true, nil
			}
			break
		}
		finished = append(finished, task.Description)
	}
	if len(finished) == 0 {
		return isAdvanced, err
	}
	return true, cmp.Or(target.commitObjects(finished), err)
}

func (target *tableStore) runOffloadTask(ctx context.Context, task offloadTask) (description coldlog.Description, err error) {
	store := target.store
	pacer := pacing.Pacer{CanPause: store.canPauseDiskWork, GetUrgency: store.options.Archive.GetUrgency}
	throttle := func() error {
		pacer.PauseIfDue()
		return ctx.Err()
	}
	if task.exists {
		description, err = target.cold.VisitObject(ctx, task.Subtree, func(index uint64, _ []byte) error {
			if index%recordlog.GroupLength != 0 {
				return nil
			}
			return throttle()
		})
		if err == nil {
			store.offloader.adoptedCount.Add(1)
		}
		if !errors.Is(err, durable.ErrCorrupt) {
			return description, err
		}
		store.options.Logger.Warn("replacing a damaged archive object", "table", target.id, "error", err)
	}
	options := coldlog.WriterOptions{Subtree: task.Subtree, IsRepair: task.exists}
	if !task.exists {
		options.MaxBytes = chooseMaxObjectBytes(task.Subtree)
	}
	if description, err = target.writeObject(ctx, options, throttle); err == nil {
		store.offloader.writtenCount.Add(1)
	}
	description.Subtree = task.Subtree
	return description, err
}
