package sibling

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// promise is a height in a sibling's request, which arrived at receiveTime. The reads that begin at least
// ReportLifetime later wait for it.
type promise struct {
	height      proof.Height
	receiveTime time.Time
}

// promiseList is immutable. Its heights and times ascend.
type promiseList []promise

// withPromise drops the promises that are kept, or that a later one which is already in force includes.
func (promises promiseList) withPromise(added promise, appliedHeight proof.Height) promiseList {
	for len(promises) > 0 && promises[0].height <= appliedHeight ||
		len(promises) > 1 && added.receiveTime.Sub(promises[1].receiveTime) >= ReportLifetime {
		promises = promises[1:]
	}
	if added.height <= appliedHeight || len(promises) > 0 && added.height <= promises[len(promises)-1].height {
		return promises
	}
	return append(slices.Clip(promises), added)
}

// getRequiredHeight returns the highest height that is in force at now, which must not precede the last call of withPromise.
func (promises promiseList) getRequiredHeight(now time.Time) proof.Height {
	for _, candidate := range slices.Backward(promises) {
		if now.Sub(candidate.receiveTime) >= ReportLifetime {
			return candidate.height
		}
	}
	return 0
}

// BeginRead returns the start of a read, and the height that the node has promised its siblings to apply before it
// serves that read. It takes no lock.
func (group *Group) BeginRead() (readStart time.Time, promisedHeight proof.Height) {
	promises := group.promises.Load()
	readStart = time.Now()
	return readStart, promises.getRequiredHeight(readStart)
}

func (group *Group) addPromise(height proof.Height) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if promises := *group.promises.Load(); len(promises) > 0 || height > group.appliedHeight {
		group.promises.Store(new(promises.withPromise(promise{height, time.Now()}, group.appliedHeight)))
	}
}
