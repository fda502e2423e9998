package recordlog

import (
	"math"
	"sync/atomic"
)

const offsetPageLength, offsetPageCount = 2048, 32

// recentOffsets has the exact offset of each of the newest 65,536 records of a busy log, in 256 KiB. Most reads are of those,
// and the offsets file would make each pass up to seven other records. It is a cache, with the concurrency of a Log.
type recentOffsets struct {
	// pages is nil until the log has had offsetPageLength appends, which unlistedCount counts.
	pages         atomic.Pointer[[offsetPageCount]atomic.Pointer[offsetPage]]
	unlistedCount int
	last          *offsetPage
}

// offsetPage is never reused, so a reader needs no lock.
type offsetPage struct {
	number, firstOffset uint64
	// distances are from firstOffset, up to math.MaxUint32, which means unknown.
	distances *[offsetPageLength]uint32
}

// addRecord takes consecutive indexes.
func (recent *recentOffsets) addRecord(index, offset uint64) {
	if index%offsetPageLength == 0 && recent.unlistedCount >= offsetPageLength {
		if recent.pages.Load() == nil {
			recent.pages.Store(new([offsetPageCount]atomic.Pointer[offsetPage]))
		}
		recent.last = &offsetPage{index / offsetPageLength, offset, new([offsetPageLength]uint32)}
		recent.pages.Load()[recent.last.number%offsetPageCount].Store(recent.last)
	}
	if recent.last == nil {
		recent.unlistedCount++
		return
	}
	recent.last.distances[index%offsetPageLength] = uint32(min(offset-recent.last.firstOffset, math.MaxUint32))
}

// findPage returns nil unless the offset of the record at index, which must exist, is listed.
func (recent *recentOffsets) findPage(index uint64) *offsetPage {
	if pages := recent.pages.Load(); pages != nil {
		if page := pages[index/offsetPageLength%offsetPageCount].Load(); page != nil && page.number == index/offsetPageLength {
			return page
		}
	}
	return nil
}

func (page *offsetPage) getOffset(index uint64) (offset uint64, isKnown bool) {
	if page == nil {
		return 0, false
	}
	distance := page.distances[index%offsetPageLength]
	return page.firstOffset + uint64(distance), distance < math.MaxUint32
}
