// Package autoincrement hands out AUTO_INCREMENT values from blocks that a node reserves through the
// ledger. Blocks live in memory only, so no restart or restore can hand out a value twice.
package autoincrement

import (
	"context"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// The block size doubles while blocks last less than targetBlockLifetime. It trades the gap that a
	// restart leaves against the share of inserts that wait for a reservation.
	minimumBlockSize    = 1 << 7
	maximumBlockSize    = 1 << 20
	targetBlockLifetime = 10 * time.Second
	// minimumBlockCount keeps the blocks of a narrow column small enough for all nodes.
	minimumBlockCount = 1 << 11
)

// Counters are the tables' counters in the ledger.
type Counters interface {
	// ReadCounter returns the lowest value that no node has reserved, as of the applied height.
	ReadCounter(tableID table.ID) (uint64, error)
	// ReadMinimum returns the value below which no node may allocate. It changes only together with GetSchemaVersion.
	ReadMinimum(tableID table.ID) (uint64, error)
	// GetSchemaVersion returns the version of the table's schema.
	GetSchemaVersion(tableID table.ID) uint64
	// GetRange returns the values that the table can generate.
	GetRange(tableID table.ID) policy.AutoIncrementRange
	// CountVersions returns the table's version count, which changes with every write.
	CountVersions(tableID table.ID) uint64
	// FindLargestValue returns the largest value in [first, end) that a row has, or 0.
	FindLargestValue(tableID table.ID, first, end uint64) (uint64, error)
	// ReserveValues takes count consecutive values, none below minimum, and returns the first.
	ReserveValues(ctx context.Context, tableID table.ID, count, minimum uint64) (uint64, error)
}

// Allocator is safe for concurrent use.
type Allocator struct {
	counters Counters
	mutex    sync.RWMutex
	blocks   map[table.ID]*block
}

// block holds the unused values [next, end) of one table.
type block struct {
	// semaphore guards the other fields. It is held during a reservation, so a wait for it must be cancelable.
	semaphore       chan struct{}
	next, end       uint64
	size            uint64
	reservationTime time.Time
	// checkedVersionCount is the version count at which no row had a value in [next, end).
	checkedVersionCount uint64
	// checkedSchemaVersion is the schema version at which no value in [next, end) was below the table's minimum.
	checkedSchemaVersion uint64
}

// NewAllocator returns an Allocator that holds no blocks.
func NewAllocator(counters Counters) *Allocator {
	return &Allocator{counters: counters, blocks: map[table.ID]*block{}}
}

// lockBlock returns the table's block for the caller to unlock.
func (allocator *Allocator) lockBlock(ctx context.Context, tableID table.ID) (*block, error) {
	allocator.mutex.RLock()
	current := allocator.blocks[tableID]
	allocator.mutex.RUnlock()
	if current == nil {
		allocator.mutex.Lock()
		current = allocator.blocks[tableID]
		if current == nil {
			current = &block{semaphore: make(chan struct{}, 1)}
			allocator.blocks[tableID] = current
		}
		allocator.mutex.Unlock()
	}
	select {
	case current.semaphore <- struct{}{}:
		return current, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (current *block) unlock() { <-current.semaphore }

// AllocateAutoIncrement returns the first of count consecutive values.
func (allocator *Allocator) AllocateAutoIncrement(ctx context.Context, tableID table.ID, count uint64) (uint64, error) {
	current, err := allocator.lockBlock(ctx, tableID)
	if err != nil {
		return 0, err
	}
	defer current.unlock()
	for {
		if err := allocator.skipToMinimum(tableID, current); err != nil {
			return 0, err
		}
		if err := allocator.skipUsedValues(tableID, current, count); err != nil {
			return 0, err
		}
		if current.end-current.next >= count {
			current.next += count
			return current.next - count, nil
		}
		if err := allocator.reserveBlock(ctx, tableID, current, count, 0); err != nil {
			return 0, err
		}
	}
}

// ObserveAutoIncrement makes this node's later values, and every later block, exceed an explicit value.
func (allocator *Allocator) ObserveAutoIncrement(ctx context.Context, tableID table.ID, value uint64) error {
	current, err := allocator.lockBlock(ctx, tableID)
	if err != nil {
		return err
	}
	defer current.unlock()
	// No generated value can collide with one above the maximum, so that must not exhaust the counter.
	if value < current.next || value >= catalog.MaxAutoIncrement-maximumBlockSize {
		return nil
	}
	if value < current.end {
		current.next = value + 1
		return nil
	}
	if counter, err := allocator.counters.ReadCounter(tableID); err != nil {
		return err
	} else if value < counter {
		// The value is in another node's block. Naming an existing row is no reason to give up this node's.
		existing, err := allocator.counters.FindLargestValue(tableID, value, value+1)
		if existing == 0 {
			current.next, current.size, current.reservationTime = current.end, 0, time.Time{}
		}
		return err
	}
	current.next = current.end
	// Reserving a block, rather than only raising the counter, makes ascending explicit values cheap.
	return allocator.reserveBlock(ctx, tableID, current, 0, value+1)
}

// PeekAutoIncrement returns the value that this node would probably allocate next.
func (allocator *Allocator) PeekAutoIncrement(tableID table.ID) (uint64, error) {
	current, err := allocator.lockBlock(context.Background(), tableID)
	if err != nil {
		return 0, err
	}
	defer current.unlock()
	if err := allocator.skipToMinimum(tableID, current); err != nil || current.next < current.end {
		return current.next, err
	}
	return allocator.counters.ReadCounter(tableID)
}

// skipToMinimum discards the values below the table's minimum. Later reservations begin at or above it.
func (allocator *Allocator) skipToMinimum(tableID table.ID, current *block) error {
	schemaVersion := allocator.counters.GetSchemaVersion(tableID)
	if schemaVersion == current.checkedSchemaVersion {
		return nil
	}
	minimum, err := allocator.counters.ReadMinimum(tableID)
	if err == nil {
		current.next, current.checkedSchemaVersion = max(current.next, min(minimum, current.end)), schemaVersion
	}
	return err
}

// skipUsedValues moves past explicit values in this node's block, so that the next count values are unused.
// Up to the common limit, that costs one index seek per batch that changed the table.
func (allocator *Allocator) skipUsedValues(tableID table.ID, current *block, count uint64) error {
	versionCount := allocator.counters.CountVersions(tableID)
	if versionCount == current.checkedVersionCount || current.next == current.end {
		return nil
	}
	largest, err := allocator.counters.FindLargestValue(tableID, current.next, current.end)
	if err == nil && (largest == 0 || largest <= allocator.counters.GetRange(tableID).CommonLimit) {
		current.next, current.checkedVersionCount = max(current.next, largest+1), versionCount
		return nil
	}
	// The block comes from the party's share, which a few rows of another party must not use up.
	for err == nil && largest != 0 && current.next < current.end {
		largest, err = allocator.counters.FindLargestValue(tableID, current.next, min(current.next+count, current.end))
		current.next = max(current.next, largest+1)
	}
	return err
}

func (allocator *Allocator) reserveBlock(ctx context.Context, tableID table.ID, current *block, count, minimum uint64) error {
	if time.Since(current.reservationTime) < targetBlockLifetime {
		current.size = min(2*current.size, maximumBlockSize)
	} else {
		current.size = max(current.size/2, minimumBlockSize)
	}
	valueRange := allocator.counters.GetRange(tableID)
	count = max(count, min(current.size, valueRange.Maximum/minimumBlockCount), 1)
	// The counter does not cover the values that a column had before it became AUTO_INCREMENT.
	largest, err := allocator.counters.FindLargestValue(tableID, max(current.end, 1), valueRange.CommonLimit+1)
	if err != nil {
		return err
	} else if largest > 0 {
		minimum = max(minimum, largest+1)
	}
	first, err := allocator.counters.ReserveValues(ctx, tableID, count, minimum)
	if err != nil {
		return err
	}
	// An adjacent block extends the current one, so a single inserting node leaves no gaps.
	if first != current.end {
		current.next = first
	}
	current.end, current.reservationTime, current.checkedVersionCount = first+count, time.Now(), 0
	return nil
}
