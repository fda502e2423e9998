package audit

import (
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// An open bitmap keeps compacted files on disk and grows with each move, so both its lifetime and
// the number of idle ones are bounded.
const (
	bitmapLifetime = 10 * time.Second
	maxIdleBitmaps = 2 * maxConcurrentDocuments
)

// bitmapPool reuses live bitmaps between proofs. Opening one reads all of the table's versions since
// the last sync point, which costs far more than the rest of a row proof.
type bitmapPool struct {
	store *state.Store
	mutex sync.Mutex
	idle  []*pooledBitmap
}

type pooledBitmap struct {
	*state.Bitmap
	id        table.ID
	isExpired bool // Guarded by bitmapPool.mutex.
}

// acquire returns the bitmap of a table at height, for the caller alone until release.
func (pool *bitmapPool) acquire(id table.ID, height proof.Height) (*pooledBitmap, error) {
	if reused := pool.takeIdle(id); reused != nil {
		if err := reused.MoveToHeight(height); err != nil {
			reused.Close()
			return nil, err
		}
		return reused, nil
	}
	bitmap, err := pool.store.OpenBitmap(id, height)
	if err != nil {
		return nil, err
	}
	opened := &pooledBitmap{Bitmap: bitmap, id: id}
	time.AfterFunc(bitmapLifetime, func() { pool.expire(opened) })
	return opened, nil
}

func (pool *bitmapPool) takeIdle(id table.ID) *pooledBitmap {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for index, bitmap := range slices.Backward(pool.idle) {
		if bitmap.id == id {
			pool.idle = slices.Delete(pool.idle, index, index+1)
			return bitmap
		}
	}
	return nil
}

func (pool *bitmapPool) release(bitmap *pooledBitmap) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if bitmap.isExpired || len(pool.idle) == maxIdleBitmaps {
		bitmap.Close()
	} else {
		pool.idle = append(pool.idle, bitmap)
	}
}

func (pool *bitmapPool) expire(bitmap *pooledBitmap) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	bitmap.isExpired = true
	if index := slices.Index(pool.idle, bitmap); index >= 0 {
		pool.idle = slices.Delete(pool.idle, index, index+1)
		bitmap.Close()
	}
}

// closeIdle closes every bitmap that is not acquired.
func (pool *bitmapPool) closeIdle() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for _, bitmap := range pool.idle {
		bitmap.Close()
	}
	pool.idle = nil
}
