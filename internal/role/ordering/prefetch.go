package ordering

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/recent"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// prefetchBytes is below the capacity of a recent.Cache, even for the smallest batches.
	prefetchBytes = 8 << 20
	// refillBytes is the amount that is read between two requests to prefetch more.
	refillBytes         = 1 << 20
	prefetchIdleTimeout = time.Minute
	// fallbackRetryDelay limits the rate of connections while no peer has a batch either.
	fallbackRetryDelay = time.Second
)

// sealedLedger is the part of payloadLog that a batchPrefetcher uses.
type sealedLedger interface {
	consensus.BatchReader
	AttachContents(encoded []byte) []byte
	IsSealed(height proof.Height) bool
	ReadBatch(height proof.Height) (*proof.Batch, error)
}

// batchPrefetcher is a consensus.BatchReader that never waits for the archive, because commits would wait too.
// The first read of a sealed batch fails, and loads that batch and its successors in the background.
type batchPrefetcher struct {
	store    sealedLedger
	batches  recent.Cache[proof.Height]
	requests chan proof.Height
	// consumedBytes counts the cached bytes that were read since the last request.
	consumedBytes atomic.Int64
	// fetchFallbackRecords is integrity.FetchFallbackRecords for store.
	fetchFallbackRecords func(context.Context, proof.Height) error
}

func newBatchPrefetcher(store sealedLedger, fetchFallbackRecords func(context.Context, proof.Height) error) *batchPrefetcher {
	return &batchPrefetcher{store: store, requests: make(chan proof.Height, 1), fetchFallbackRecords: fetchFallbackRecords}
}

func (prefetcher *batchPrefetcher) ReadEncodedBatch(height proof.Height) ([]byte, error) {
	if !prefetcher.store.IsSealed(height) {
		return prefetcher.store.ReadEncodedBatch(height)
	}
	return prefetcher.getCachedBatch(height)
}

func (prefetcher *batchPrefetcher) ReadHeader(height proof.Height) (proof.Header, error) {
	if !prefetcher.store.IsSealed(height) {
		return prefetcher.store.ReadHeader(height)
	}
	encoded, err := prefetcher.getCachedBatch(height)
	if err != nil {
		return proof.Header{}, err
	}
	return proof.DecodeHeader(encoded)
}

func (prefetcher *batchPrefetcher) getCachedBatch(height proof.Height) ([]byte, error) {
	encoded, found := prefetcher.batches.Get(height)
	consumedBytes := prefetcher.consumedBytes.Add(int64(len(encoded)))
	if !found || consumedBytes >= refillBytes {
		select {
		case prefetcher.requests <- height:
			prefetcher.consumedBytes.Store(0)
		default:
		}
	}
	if !found {
		return nil, fmt.Errorf("the batch at height=%d has not been fetched from the archive yet", height)
	}
	return encoded, nil
}

func (prefetcher *batchPrefetcher) run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(prefetchIdleTimeout):
			prefetcher.batches.Clear()
		case height := <-prefetcher.requests:
			prefetcher.loadBatches(ctx, height)
		}
	}
}

// loadBatches stops at an unreadable batch. The ledger reports damage to its scrub, and an outage has its own metric.
func (prefetcher *batchPrefetcher) loadBatches(ctx context.Context, height proof.Height) {
	for byteCount := 0; byteCount < prefetchBytes; height++ {
		encoded, found := prefetcher.batches.Get(height)
		if !found {
			batch, err := prefetcher.readBatch(ctx, height)
			if err != nil {
				return
			}
			encoded = prefetcher.store.AttachContents(batch.Encoded)
			prefetcher.batches.Put(height, encoded)
		}
		byteCount += len(encoded)
	}
}

// readBatch asks peers during an outage of the archive. One read can need the headers of several sealed batches.
func (prefetcher *batchPrefetcher) readBatch(ctx context.Context, height proof.Height) (*proof.Batch, error) {
	for {
		batch, err := prefetcher.store.ReadBatch(height)
		unavailable, isUnavailable := errors.AsType[*ledger.UnavailableError](err)
		if !isUnavailable {
			return batch, err
		}
		if err := prefetcher.fetchFallbackRecords(ctx, unavailable.Height); err != nil {
			return nil, errors.Join(err, notify.Sleep(ctx, fallbackRetryDelay))
		}
	}
}
