package autoincrement_test

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/role/replica/autoincrement"
	"github.com/vinterhall/vinterdb/proof/table"
)

// fakeTable is one table's counter and the values of its rows.
type fakeTable struct {
	counter, maximum uint64
	values           map[uint64]bool
	reservationCount int
}

func newFakeTable() *fakeTable {
	return &fakeTable{counter: 1, maximum: policy.MaxAutoIncrement, values: map[uint64]bool{}}
}

func (fake *fakeTable) ReadCounter(table.ID) (uint64, error) { return fake.counter, nil }

func (*fakeTable) ReadMinimum(table.ID) (uint64, error) { return 0, nil }

func (*fakeTable) GetSchemaVersion(table.ID) uint64 { return 1 }

func (fake *fakeTable) GetRange(table.ID) policy.AutoIncrementRange {
	return policy.AutoIncrementRange{CommonLimit: fake.maximum / 2, Maximum: fake.maximum}
}

func (fake *fakeTable) CountVersions(table.ID) uint64 { return uint64(len(fake.values)) }

func (fake *fakeTable) FindLargestValue(_ table.ID, first, end uint64) (largest uint64, _ error) {
	for value := range fake.values {
		if value >= first && value < end {
			largest = max(largest, value)
		}
	}
	return largest, nil
}

func (fake *fakeTable) ReserveValues(_ context.Context, _ table.ID, count, minimum uint64) (uint64, error) {
	fake.reservationCount++
	fake.counter = max(fake.counter, minimum) + count
	return fake.counter - count, nil
}

func TestSingleNodeAllocatesConsecutivelyFromOne(t *testing.T) {
	fake := newFakeTable()
	allocator := autoincrement.NewAllocator(fake)
	for expected := uint64(1); expected < 100_000; {
		if expected%11 == 0 {
			require.NoError(t, allocator.ObserveAutoIncrement(t.Context(), 1, expected+500))
			expected += 501
		}
		count := 1 + expected%7
		actual, err := allocator.AllocateAutoIncrement(t.Context(), 1, count)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		expected += count
	}
	require.Less(t, fake.reservationCount, 20)
}

func TestNodesNeverAllocateAnExistingValue(t *testing.T) {
	fake, random := newFakeTable(), rand.New(rand.NewPCG(1, 0))
	allocators := make([]*autoincrement.Allocator, 3)
	var lastValue uint64
	for range 2000 {
		index := random.IntN(len(allocators))
		if isRestart := random.IntN(100) == 0; isRestart || allocators[index] == nil {
			allocators[index] = autoincrement.NewAllocator(fake)
		}
		var err error
		if isExplicit := random.IntN(4) == 0; isExplicit {
			lastValue += 1 + random.Uint64N(3)
			err = allocators[index].ObserveAutoIncrement(t.Context(), 1, lastValue)
		} else {
			lastValue, err = allocators[index].AllocateAutoIncrement(t.Context(), 1, 1)
			require.False(t, fake.values[lastValue], "value=%d", lastValue)
		}
		require.NoError(t, err)
		fake.values[lastValue] = true
	}
}

func TestExplicitValuesDoNotUseUpAShare(t *testing.T) {
	const first = policy.MaxAutoIncrement/2 + 1
	fake := newFakeTable()
	fake.counter, fake.values = first, map[uint64]bool{first: true, first + 2: true, first + 127: true}
	allocator := autoincrement.NewAllocator(fake)
	for _, expected := range []uint64{first + 3, first + 5} {
		actual, err := allocator.AllocateAutoIncrement(t.Context(), 1, 2)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.Equal(t, 1, fake.reservationCount)
}

func TestNamingAnotherNodesValuesDoesNotExhaustTheColumn(t *testing.T) {
	const rowCount = 500
	for keepsRows, maxValuesPerRow := range map[bool]uint64{true: 4, false: 130} {
		fake := newFakeTable()
		allocators, lastValue := []*autoincrement.Allocator{autoincrement.NewAllocator(fake), autoincrement.NewAllocator(fake)}, uint64(1)
		for index := range rowCount {
			err := allocators[index%2].ObserveAutoIncrement(t.Context(), 1, lastValue)
			require.NoError(t, err)
			lastValue, err = allocators[index%2].AllocateAutoIncrement(t.Context(), 1, 1)
			require.NoError(t, err)
			if keepsRows {
				fake.values[lastValue] = true
			}
		}
		require.Less(t, fake.counter, rowCount*maxValuesPerRow, "keepsRows=%t", keepsRows)
	}
}

func TestFirstBlockStartsAboveTheExistingRows(t *testing.T) {
	fake := newFakeTable()
	fake.values[2000] = true
	actual, err := autoincrement.NewAllocator(fake).AllocateAutoIncrement(t.Context(), 1, 1)
	require.NoError(t, err)
	require.EqualValues(t, 2001, actual)
}

// stalledTable never completes a reservation.
type stalledTable struct {
	*fakeTable
	reserving chan struct{}
}

func (stalled stalledTable) ReserveValues(ctx context.Context, _ table.ID, _, _ uint64) (uint64, error) {
	close(stalled.reserving)
	<-ctx.Done()
	return 0, ctx.Err()
}

func TestWaitForAnotherReservationCanBeCanceled(t *testing.T) {
	stalled := stalledTable{newFakeTable(), make(chan struct{})}
	allocator := autoincrement.NewAllocator(stalled)
	go func() { _, _ = allocator.AllocateAutoIncrement(t.Context(), 1, 1) }()
	<-stalled.reserving
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := allocator.AllocateAutoIncrement(ctx, 1, 1)
	require.ErrorIs(t, err, context.Canceled)
}
