package sibling

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// maxPendingReadHeights bounds the memory of a node that has stopped replaying. It becomes stale before it needs more.
const maxPendingReadHeights = 1 << 14

// readHeight says that a sibling could have served an unlabeled read at height, at some instant after requestTime.
// So height covers every commit that the party had answered by requestTime.
type readHeight struct {
	height      proof.Height
	requestTime time.Time
}

// readHeights lets a detached node read without waiting for a heartbeat. The zero value has none.
type readHeights struct {
	// pending has heights above the applied one.
	pending []readHeight
	// confirmedTime is the latest requestTime of an applied height. Reads that began by then may be served.
	confirmedTime time.Time
}

func (heights *readHeights) addHeight(added readHeight) {
	if len(heights.pending) < maxPendingReadHeights {
		heights.pending = append(heights.pending, added)
	}
}

// observeApplied reports whether confirmedTime has advanced.
func (heights *readHeights) observeApplied(appliedHeight proof.Height) (hasAdvanced bool) {
	heights.pending = slices.DeleteFunc(heights.pending, func(next readHeight) bool {
		if next.height <= appliedHeight && next.requestTime.After(heights.confirmedTime) {
			heights.confirmedTime, hasAdvanced = next.requestTime, true
		}
		return next.height <= appliedHeight
	})
	return hasAdvanced
}

// HasReadHeight reports whether this node has applied a height that a sibling gave it after readStart, and otherwise requests one.
func (group *Group) HasReadHeight(readStart time.Time) bool {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if group.readHeights.confirmedTime.After(readStart) {
		return true
	}
	if !group.readHeightRequestTime.After(readStart) {
		group.readHeightRequestTime = time.Now()
		for id, sibling := range group.links {
			if group.barrier.siblings[id].mark == Attached {
				sendSignal(sibling.readHeightDue)
			}
		}
	}
	return false
}

func (group *Group) addReadHeight(added readHeight) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	group.readHeights.addHeight(added)
	group.confirmReadHeights()
}

// confirmReadHeights requires the mutex.
func (group *Group) confirmReadHeights() {
	if group.readHeights.observeApplied(group.appliedHeight) {
		group.reportAdded.Broadcast()
	}
}
