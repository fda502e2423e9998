package replay

import "github.com/vinterhall/vinterdb/internal/base/cpucache"

// prefetchBodies starts loading the next bodies, which another core may have prepared, into the CPU cache. Each is one pointer
// further along than the one after it.
func (executor *executor) prefetchBodies(bodies []*preparedBody) {
	const maxElementCount, maxEncodedBytes = 4, 512
	if len(bodies) > 3 {
		cpucache.PrefetchValue(bodies[3])
	}
	if len(bodies) > 2 {
		body := bodies[2]
		cpucache.PrefetchValue(body.transaction)
		cpucache.PrefetchSlice(body.Tables[:min(len(body.Tables), maxElementCount)])
		cpucache.PrefetchSlice(body.derivedRows[:min(len(body.derivedRows), maxElementCount)])
		executor.writer.PrefetchSlots(bodies[1].requestCount, body.requestCount)
	}
	if len(bodies) > 1 {
		body := bodies[1]
		cpucache.PrefetchBytes(body.transaction.Body[:min(len(body.transaction.Body), maxEncodedBytes)])
		cpucache.PrefetchBytes(body.idempotencyKey.BucketRowKey)
		for i := range min(len(body.Tables), maxElementCount) {
			access := &body.Tables[i]
			cpucache.PrefetchSlice(access.Writes[:min(len(access.Writes), maxElementCount)])
			cpucache.PrefetchSlice(access.Reads[:min(len(access.Reads), maxElementCount)])
		}
		for i := range min(len(body.derivedRows), maxElementCount) {
			if entries := body.derivedRows[i].entries; entries != nil {
				cpucache.PrefetchBytes(entries)
			}
		}
		executor.writer.PrefetchRows(bodies[0].requestCount, body.requestCount)
	}
}
