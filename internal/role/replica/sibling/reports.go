package sibling

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// reportRequestInterval leaves time for a report to arrive and be applied before the previous one expires.
const reportRequestInterval = ReportLifetime / 3

// report says that a sibling had acknowledged no batch above height at requestTime, by this node's clock.
type report struct {
	height                   proof.Height
	requestTime, receiveTime time.Time
}

// reportList is immutable.
type reportList []report

// withReport drops the reports that no read needs. A read that has waited for longer uses a later one.
func (reports reportList) withReport(added report, appliedHeight proof.Height) reportList {
	return append(slices.DeleteFunc(slices.Clone(reports), func(older report) bool {
		isSuperseded := added.height <= max(older.height, appliedHeight) && added.requestTime.After(older.requestTime)
		return isSuperseded || added.requestTime.Sub(older.requestTime) > 4*ReportLifetime
	}), added)
}

// allowsRead takes the instant up to which the node has applied all checkpointed batches. A sibling that restarted over MaxCommitDelay before
// its report may have lost what it acknowledged. So confirmedTime must cover that too, even if the read began earlier.
func (reports reportList) allowsRead(appliedHeight proof.Height, confirmedTime, readStart time.Time) bool {
	return slices.ContainsFunc(reports, func(candidate report) bool {
		return candidate.height <= appliedHeight && readStart.Sub(candidate.requestTime) <= ReportLifetime &&
			candidate.receiveTime.Sub(confirmedTime) <= MaxCommitDelay
	})
}

// NeedsReports reports whether a node's reads depend on HasReport, given the marks of its siblings.
func NeedsReports(siblingMarks []Mark) bool {
	siblingMarks = slices.DeleteFunc(slices.Clone(siblingMarks), func(mark Mark) bool { return mark == ReadOnly })
	return len(siblingMarks) >= 2 && slices.Max(siblingMarks) == Attached
}

// HasReport reports whether a sibling's report allows a read at appliedHeight that began at readStart. Reads are
// what requests reports, so a busy node has them in advance and an idle one sends nothing. It usually takes no lock.
func (group *Group) HasReport(appliedHeight proof.Height, confirmedTime, readStart time.Time) bool {
	offset, requestOffset := int64(readStart.Sub(group.startTime)), group.reportRequestOffset.Load()
	if offset-requestOffset > int64(reportRequestInterval) {
		isFirstRequester := group.reportRequestOffset.CompareAndSwap(requestOffset, offset)
		if isFirstRequester {
			group.mutex.Lock()
			for _, sibling := range group.links {
				sendSignal(sibling.requestDue)
			}
			group.mutex.Unlock()
		}
	}
	return group.reports.Load().allowsRead(appliedHeight, confirmedTime, readStart)
}

// ReportAdded returns a channel that is closed when a result of HasReport or HasReadHeight may have changed.
func (group *Group) ReportAdded() <-chan struct{} { return group.reportAdded.Changed() }

// addReport ignores a sender that is no longer among the nodes of case 5.
func (group *Group) addReport(sender *link, added report) {
	group.mutex.Lock()
	if group.links[sender.peer.ID] == sender {
		group.reports.Store(new(group.reports.Load().withReport(added, group.appliedHeight)))
	}
	group.mutex.Unlock()
	group.reportAdded.Broadcast()
}
