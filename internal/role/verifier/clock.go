package verifier

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/proof"
)

// skewSampleCount is the number of consecutive samples, of different batches, that raise an alarm.
const skewSampleCount = 2

// clockMonitor detects a log whose timestamps are wrong. Neither this node's own clock being wrong,
// nor a batch that arrives late, nor a party that signs false times may raise the alarm.
type clockMonitor struct {
	*environment

	mutex      sync.Mutex
	peerClocks map[proof.PartyID]clockReading

	// Only checkNewestBatch uses these.
	sampledHeight proof.Height
	wasFresh      bool
	skewedCount   int
}

type clockReading struct {
	timestamp  proof.Timestamp
	receivedAt time.Time
}

func (monitor *clockMonitor) recordPeerClock(party proof.PartyID, timestamp proof.Timestamp) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.peerClocks[party] = clockReading{timestamp, time.Now()}
}

// isConfirmedByMajority reports whether the verifiers of most parties agree that the time is now.
func (monitor *clockMonitor) isConfirmedByMajority(now time.Time, membership *proof.Membership) bool {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	agreeingCount := 1
	for party, reading := range monitor.peerClocks {
		peerNow := reading.timestamp.Time().Add(time.Since(reading.receivedAt))
		if party != monitor.runtime.Self.Party && peerNow.Sub(now).Abs() <= membership.Limits.MaxClockSkew()/2 {
			agreeingCount++
		}
	}
	return 2*agreeingCount > len(membership.Parties)
}

// checkNewestBatch samples the batch at height, the ledger's last. isFresh says whether that was the
// log's last batch a moment ago; if it was, the next sample is of a batch that has only just been saved.
func (monitor *clockMonitor) checkNewestBatch(height proof.Height, isFresh bool) error {
	isNew, isJustSaved := height > monitor.sampledHeight, monitor.wasFresh && isFresh
	monitor.sampledHeight, monitor.wasFresh = height, isFresh
	if !isNew {
		return nil
	}
	batch, err := monitor.ledger.ReadBatch(height)
	if err != nil {
		monitor.runtime.Logger.Warn("sample a batch's timestamp", "error", err)
		return nil
	}
	membership, now, batchTime := monitor.ledger.Membership().At(height), monitor.runtime.Now(), batch.Header.Timestamp.Time()
	maxSkew := membership.Limits.MaxClockSkew()
	// A batch cannot be older than a submission in it that was signed just now.
	isBackdated := isJustSaved && slices.ContainsFunc(batch.Submissions, func(submission proof.Submission) bool {
		signedTime := submission.SignedTime.Time()
		if min(signedTime.Sub(batchTime), now.Sub(batchTime)) <= maxSkew || signedTime.Sub(now).Abs() > maxSkew {
			return false
		}
		_, err := submission.Verify(membership)
		return err == nil
	})
	if isSkewed := isBackdated || batchTime.Sub(now) > maxSkew; !isSkewed || !monitor.isConfirmedByMajority(now, membership) {
		// An empty batch that looks old neither proves nor disproves backdating.
		if len(batch.Submissions) > 0 || now.Sub(batchTime) <= maxSkew {
			monitor.skewedCount = 0
		}
		return nil
	}
	monitor.skewedCount++
	if monitor.skewedCount < skewSampleCount {
		return nil
	}
	return monitor.runtime.Alarms.Raise(alarmstore.Alarm{
		Kind: alarmstore.KindClockSkew, Subject: fmt.Sprintf("ordering service in epoch %d", membership.Epoch), Height: height,
		Message: fmt.Sprintf("The batch at height %d has the timestamp %s, but was received at %s by the clocks of most parties. The limit is %s.",
			height, batch.Header.Timestamp, proof.NewTimestamp(now), maxSkew),
	}, nil)
}
