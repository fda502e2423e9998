package state

import (
	"context"
	"errors"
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
	minLeadBytes      = 2 << 20
)

// framePrefetcher caches the archive's frames with the selected versions of a table, with parallel requests, ahead of a reader
// that ascends. It affects only the cache, and leaves errors for the reader to find. It is safe for concurrent use.
type framePrefetcher struct {
	table   *tableStore
	getWord wordSource
	end     uint64
	loading *semaphore.Weighted

	mutex sync.Mutex
	// leadBytes bounds the frames that the reader has not passed. It halves when they are evicted.
	leadBytes int
	// requests has those that the reader has not passed, in order, with frameCount frames. next follows them.
	requests               []*frameRequest
	frameCount, frameBytes int
	next                   uint64
	isRunning, hasFailures bool
}

// frameRequest covers the versions [first, end), which change only while isLoaded is set.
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

// advance moves the reader to the version at index. It does not block.
func (prefetcher *framePrefetcher) advance(index uint64) {
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	for len(prefetcher.requests) > 0 && prefetcher.requests[0].end <= index {
		prefetcher.frameCount -= prefetcher.requests[0].countFrames()
		prefetcher.requests = prefetcher.requests[1:]
	}
	prefetcher.repeatRequests(index)
	if prefetcher.next = max(prefetcher.next, index); !prefetcher.isRunning && prefetcher.needsRequest() {
		prefetcher.isRunning = true
		go prefetcher.startRequests()
	}
}

// repeatRequests runs those again that an outage has failed. If other readers have evicted the frame at index, it does so with all, which
// read only what is missing. The reader would otherwise wait for one frame after another.
func (prefetcher *framePrefetcher) repeatRequests(index uint64) {
	requests := prefetcher.requests
	isEvicted := len(requests) > 0 && requests[0].isLoaded && index >= requests[0].first && !prefetcher.table.cold.IsCached(index)
	if !isEvicted && !prefetcher.hasFailures {
		return
	}
	if prefetcher.hasFailures = false; isEvicted {
		prefetcher.frameCount -= requests[0].countFrames()
		requests[0].first = index
		prefetcher.frameCount += requests[0].countFrames()
		prefetcher.leadBytes = max(prefetcher.leadBytes/2, min(prefetcher.leadBytes, minLeadBytes))
	}
	repeatedCount := 0
	for _, request := range requests {
		if request.hasFailed || isEvicted && request.isLoaded && repeatedCount*prefetcher.frameBytes < prefetcher.leadBytes {
			request.isLoaded, request.hasFailed, repeatedCount = false, false, repeatedCount+request.countFrames()
			go func() { prefetcher.runRequest(request, prefetcher.acquireLoading(request)) }()
		}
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
		go prefetcher.runRequest(request, prefetcher.acquireLoading(request))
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

// acquireLoading waits until request may run, and returns the argument of runRequest.
func (prefetcher *framePrefetcher) acquireLoading(request *frameRequest) (weight int64) {
	weight = int64(max(request.countFrames(), minRequestFrames))
	_ = prefetcher.loading.Acquire(context.Background(), weight) // It fails only if the context ends.
	return weight
}

func (prefetcher *framePrefetcher) runRequest(request *frameRequest, weight int64) {
	frameBytes, err := prefetcher.table.cold.LoadRecords(request.first, request.end)
	prefetcher.loading.Release(weight)
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	request.hasFailed = errors.Is(err, archive.ErrUnavailable)
	prefetcher.hasFailures = prefetcher.hasFailures || request.hasFailed
	if request.isLoaded = !request.hasFailed; frameBytes > 0 {
		prefetcher.frameBytes = frameBytes
	}
	if !prefetcher.isRunning && request.isLoaded && prefetcher.needsRequest() {
		prefetcher.isRunning = true
		go prefetcher.startRequests()
	}
}
