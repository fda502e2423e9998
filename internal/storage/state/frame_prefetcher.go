package state

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
)

const (
	// A request takes up to maxRequestFrames frames, and continues over up to maxSkippedFrames that have no selected version.
	maxRequestFrames, maxSkippedFrames = 256, 4
	// The running requests have at most maxLoadingFrames frames, where each counts as at least minRequestFrames.
	maxLoadingFrames, minRequestFrames = 1024, 16
	// guessedFrameBytes applies until a request has ended.
	guessedFrameBytes = 32 << 10
)

// framePrefetcher caches the archive's frames with the selected versions of a table, with parallel requests, ahead of a reader
// that ascends. It affects only the cache, and leaves errors for the reader to find. It is safe for concurrent use.
type framePrefetcher struct {
	table   *tableStore
	getWord wordSource
	end     uint64
	// leadBytes bounds the frames that the reader has not passed.
	leadBytes int
	loading   *semaphore.Weighted

	mutex sync.Mutex
	// requests has those that the reader has not passed, in order, with frameCount frames. next follows them.
	requests               []*frameRequest
	frameCount, frameBytes int
	next                   uint64
	isRunning              bool
}

// frameRequest covers the versions [first, end).
type frameRequest struct {
	first, end          uint64
	isLoaded, hasFailed bool
}

func (request *frameRequest) countFrames() int {
	return int((request.end-1)/coldlog.GroupLength - request.first/coldlog.GroupLength + 1)
}

func (target *tableStore) newFramePrefetcher(getWord wordSource, end uint64, leadBytes int) *framePrefetcher {
	return &framePrefetcher{
		table: target, getWord: getWord, end: end, leadBytes: leadBytes, loading: semaphore.NewWeighted(maxLoadingFrames), frameBytes: guessedFrameBytes,
	}
}

// getColdEnd returns the end of the versions that may be evicted.
func (target *tableStore) getColdEnd() uint64 {
	return min(target.cold.End(), target.log.GetPrefix().End())
}

// advance moves the reader to the version at index, and repeats the requests that an outage has failed. It does not block.
func (prefetcher *framePrefetcher) advance(index uint64) {
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	if failed := slices.IndexFunc(prefetcher.requests, func(request *frameRequest) bool { return request.hasFailed }); failed >= 0 && !prefetcher.isRunning {
		prefetcher.next = prefetcher.requests[failed].first
		prefetcher.dropRequests(prefetcher.requests[failed:])
		prefetcher.requests = prefetcher.requests[:failed]
	}
	for len(prefetcher.requests) > 0 && prefetcher.requests[0].end <= index {
		prefetcher.dropRequests(prefetcher.requests[:1])
		prefetcher.requests = prefetcher.requests[1:]
	}
	if prefetcher.next = max(prefetcher.next, index); !prefetcher.isRunning && prefetcher.needsRequest() {
		prefetcher.isRunning = true
		go prefetcher.startRequests()
	}
}

func (prefetcher *framePrefetcher) dropRequests(requests []*frameRequest) {
	for _, request := range requests {
		prefetcher.frameCount -= request.countFrames()
	}
}

func (prefetcher *framePrefetcher) needsRequest() bool {
	return prefetcher.next < min(prefetcher.end, prefetcher.table.getColdEnd()) && prefetcher.frameCount*prefetcher.frameBytes < prefetcher.leadBytes
}

// isAhead reports whether the first half of the lead is cached.
func (prefetcher *framePrefetcher) isAhead() bool {
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	loadedCount := 0
	for _, request := range prefetcher.requests {
		if !request.isLoaded {
			return 2*loadedCount*prefetcher.frameBytes >= prefetcher.leadBytes
		}
		loadedCount += request.countFrames()
	}
	return !prefetcher.needsRequest() || 2*loadedCount*prefetcher.frameBytes >= prefetcher.leadBytes
}

func (prefetcher *framePrefetcher) startRequests() {
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	for prefetcher.needsRequest() {
		first := prefetcher.next
		frameCount := min(max(prefetcher.leadBytes/prefetcher.frameBytes/4, 1), maxRequestFrames)
		prefetcher.mutex.Unlock()
		request := prefetcher.findRequest(first, uint64(frameCount))
		prefetcher.mutex.Lock()
		if request.end <= prefetcher.next {
			continue
		}
		if prefetcher.next = request.end; request.first == request.end {
			continue
		}
		prefetcher.requests, prefetcher.frameCount = append(prefetcher.requests, request), prefetcher.frameCount+request.countFrames()
		prefetcher.mutex.Unlock()
		weight := int64(max(request.countFrames(), minRequestFrames))
		_ = prefetcher.loading.Acquire(context.Background(), weight) // It fails only if the context ends.
		go func() {
			defer prefetcher.loading.Release(weight)
			prefetcher.runRequest(request)
		}()
		prefetcher.mutex.Lock()
	}
	prefetcher.isRunning = false
}

// findRequest returns the next selected versions from first on that only the archive has. The result is empty if there are none before its end.
func (prefetcher *framePrefetcher) findRequest(first, maxFrameCount uint64) *frameRequest {
	const frameLength = coldlog.GroupLength
	end := min(prefetcher.end, prefetcher.table.getColdEnd())
	first, err := prefetcher.getWord.findSelected(first, end)
	if err != nil || first == end {
		return &frameRequest{first: end, end: end}
	}
	request := &frameRequest{first: first, end: min(first-first%frameLength+frameLength, end)}
	if !prefetcher.table.log.IsOnlyCold(first) {
		request.first = request.end
		return request
	}
	for end = min(end, first-first%frameLength+maxFrameCount*frameLength); ; {
		limit := min(request.end+(maxSkippedFrames+1)*frameLength, end)
		selected, err := prefetcher.getWord.findSelected(request.end, limit)
		if err != nil || selected == limit {
			return request
		}
		request.end = min(selected-selected%frameLength+frameLength, end)
	}
}

func (prefetcher *framePrefetcher) runRequest(request *frameRequest) {
	frameBytes, err := prefetcher.table.cold.LoadRecords(request.first, request.end)
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	request.hasFailed = errors.Is(err, archive.ErrUnavailable)
	if request.isLoaded = !request.hasFailed; frameBytes > 0 {
		prefetcher.frameBytes = frameBytes
	}
	if !prefetcher.isRunning && request.isLoaded && prefetcher.needsRequest() {
		prefetcher.isRunning = true
		go prefetcher.startRequests()
	}
}
