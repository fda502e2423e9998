package integrity

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A notice is one of these bytes and then JSON.
const (
	noticeEvidence byte = 1 // a proof.Evidence
	// The previous release offers its fork recoveries in these two kinds. The first repeats a part of the second.
	noticeRecovery, noticeAuthorizedRecovery byte = 2, 3
	noticeStatement                          byte = 4 // a proof.StatementProof of a later branch than the first
	noticeAnchor                             byte = 5 // an anchor.Anchor, for the nodes of its party only
	noticeLegacyBranch                       byte = 6 // an anchor.LegacyBranch, likewise

	maxNoticesPerReport = 4
	maxDocumentBytes    = 16 << 20
	// These bound the parsing and logging that one party can cause. Honest notices are a few KiB, once per connection.
	noticeBytesPerSecond = 256 << 10
	noticeOverheadBytes  = 32 << 10
)

// isSiblingNotice reports whether notices of kind pass only between the nodes of one party.
func isSiblingNotice(kind byte) bool { return kind == noticeAnchor || kind == noticeLegacyBranch }

// Report is what a party node tells a peer about its view of the log.
type Report struct {
	// Checkpoint is the sender's newest one, or nil. The sender may still be fetching its batches, so
	// peers can expose a fork before a long catch-up ends.
	Checkpoint *proof.Checkpoint
	notices    [][]byte
}

// Append appends the encoding of the report.
func (report Report) Append(buffer []byte) []byte {
	buffer = canon.AppendCount(ledger.AppendOptionalCheckpoint(buffer, report.Checkpoint), len(report.notices))
	for _, notice := range report.notices {
		buffer = canon.AppendBytes(buffer, notice)
	}
	return buffer
}

// ReadReport is the inverse of Report.Append.
func ReadReport(reader *canon.Reader) Report {
	report := Report{Checkpoint: ledger.ReadOptionalCheckpoint(reader)}
	for index := range reader.ReadCount(2) {
		notice := reader.ReadBytes()
		if index == maxNoticesPerReport || len(notice) == 0 || len(notice) > maxDocumentBytes {
			reader.Failf("notice %d has %d bytes, expected at most %d notices of 1 to %d bytes", index, len(notice), maxNoticesPerReport, maxDocumentBytes)
			break
		}
		report.notices = append(report.notices, notice)
	}
	return report
}

// Reporter builds the reports for one connection, and sends each notice on it once. It is not safe
// for concurrent use.
type Reporter struct {
	detector        *ForkDetector
	isSibling       bool
	sentCheckpoint  *proof.Checkpoint
	sentNoticeCount int
}

// NewReporter returns the Reporter of a new connection to peer.
func (detector *ForkDetector) NewReporter(peer proof.Node) *Reporter {
	return &Reporter{detector: detector, isSibling: peer.Party == detector.runtime.Self.Party}
}

func (reporter *Reporter) listUnsentNotices() [][]byte {
	reporter.detector.mutex.Lock()
	defer reporter.detector.mutex.Unlock()
	return reporter.detector.notices[reporter.sentNoticeCount:]
}

// HasChanges reports whether the next report would tell the peer something new.
func (reporter *Reporter) HasChanges() bool {
	return reporter.detector.store.NewestCheckpoint() != reporter.sentCheckpoint || len(reporter.listUnsentNotices()) > 0
}

// BuildReport returns the next report, which the caller must send.
func (reporter *Reporter) BuildReport() Report {
	notices := reporter.listUnsentNotices()
	notices = notices[:min(len(notices), maxNoticesPerReport)]
	reporter.sentNoticeCount += len(notices)
	reporter.sentCheckpoint = reporter.detector.store.NewestCheckpoint()
	return Report{reporter.sentCheckpoint, slices.DeleteFunc(slices.Clone(notices), func(notice []byte) bool { return isSiblingNotice(notice[0]) && !reporter.isSibling })}
}

// addNotice requires detector.mutex.
func (detector *ForkDetector) addNotice(kind byte, content []byte) {
	if len(content) < maxDocumentBytes {
		detector.notices = append(detector.notices, append([]byte{kind}, content...))
	}
	detector.changes.Broadcast()
}

// AcceptReport verifies and acts on the notices of a peer's report, and compares its checkpoint with
// the ledger. It reports whether that checkpoint is too high to compare; an honest peer then makes
// the comparison when it gets this node's report.
func (detector *ForkDetector) AcceptReport(peer proof.Node, report Report) (isAhead bool) {
	for _, notice := range report.notices {
		if !detector.allowNotice(noticeSource{party: peer.Party}, notice) {
			continue
		}
		if err := detector.acceptNotice(peer.Party, notice[0], notice[1:]); err != nil {
			detector.runtime.Logger.Warn("refused a notice", "peer", peer.Name, "error", err)
		}
	}
	return report.Checkpoint != nil && detector.CheckPeerCheckpoint(peer.ID, report.Checkpoint)
}

// noticeSource has its own rate limit. Comparisons repeat notices, so they must not use up that of the reports, which do not.
type noticeSource struct {
	party        proof.PartyID
	isComparison bool
}

func (detector *ForkDetector) allowNotice(source noticeSource, notice []byte) bool {
	limiter, _ := detector.noticeLimiters.LoadOrStore(source, rate.NewLimiter(noticeBytesPerSecond, 2*maxDocumentBytes))
	return limiter.(*rate.Limiter).AllowN(time.Now(), len(notice)+noticeOverheadBytes)
}

// CheckPeerCheckpoint is CheckCheckpoint that also starts a comparison with the sender if only that can decide.
func (detector *ForkDetector) CheckPeerCheckpoint(senderID proof.NodeID, checkpoint *proof.Checkpoint) (isAhead bool) {
	isAhead, isUnverifiable := detector.CheckCheckpoint(checkpoint)
	if sender, found := detector.runtime.Endpoint.Membership().FindNode(senderID); found && isUnverifiable {
		detector.runtime.Endpoint.ReportKeyMismatch(sender)
	}
	return isAhead
}

// CheckCheckpoint raises an alarm if an unverified checkpoint proves a fork. It reports whether the
// checkpoint is above the ledger's and so cannot be compared yet, or differs from it under keys that the ledger lacks.
func (detector *ForkDetector) CheckCheckpoint(checkpoint *proof.Checkpoint) (isAhead, isUnverifiable bool) {
	evidence, err := detector.store.CompareCheckpoint(checkpoint)
	if evidence != nil {
		detector.ReportEvidence(evidence)
	}
	return checkpoint.Height > 0 && errors.Is(err, ledger.ErrNotFound), errors.Is(err, proof.ErrInvalid)
}

func (detector *ForkDetector) acceptNotice(sender proof.PartyID, kind byte, content []byte) error {
	if isSiblingNotice(kind) && sender != detector.runtime.Self.Party {
		return fmt.Errorf("a notice of kind=%d is from party=%d, expected %d", kind, sender, detector.runtime.Self.Party)
	}
	switch kind {
	case noticeEvidence:
		evidence, err := proof.ParseDocument[proof.Evidence](content)
		if err == nil {
			_, err = detector.AcceptEvidence(evidence)
		}
		return err
	case noticeRecovery:
		return nil
	case noticeAuthorizedRecovery:
		return detector.Follower.acceptLegacyRecovery(content)
	case noticeLegacyBranch:
		return detector.Follower.acceptLegacyBranch(content)
	case noticeStatement:
		statement, err := proof.ParseDocument[proof.StatementProof](content)
		if err != nil {
			return err
		}
		return detector.Follower.acceptStatement(statement)
	case noticeAnchor:
		return detector.Follower.acceptAnchor(content)
	}
	return fmt.Errorf("unknown notice kind=%d", kind)
}
