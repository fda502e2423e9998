package verifierclient

import (
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// The services that a verifier offers to the nodes of its own party.
const (
	// On SummaryService the replica sends an integrity.Report periodically. The verifier sends a
	// Summary after each report and whenever a countersigned height changes.
	SummaryService = "verifier-summary/1"
	// On SignatureService the request holds a height and a limit, as uvarints, and the reply a count
	// and that many countersignatures.
	SignatureService = "verifier-signatures/1"

	// FrameKind is the kind of every frame of both services.
	FrameKind byte = 1
	// ReceiveTimeout is how long either side waits for a frame.
	ReceiveTimeout = 4 * time.Second
	// MaxSignaturesPerReply bounds one reply of SignatureService.
	MaxSignaturesPerReply = 4096
)

// Summary is a verifier's view of the network.
type Summary struct {
	integrity.Report
	// CountersignedHeights has an entry for each party that is known to have countersigned.
	CountersignedHeights map[proof.PartyID]proof.Height
	// Statement is the newest quorum statement that equals the verifier's own, or nil.
	Statement *proof.QuorumStatement
	// Alarms are the verifier's active alarms that have no evidence. Evidence travels in Report.
	Alarms []alarmstore.Alarm
}

// Encode returns the payload of a frame.
func (summary Summary) Encode() []byte {
	buffer := canon.AppendCount(summary.Append(make([]byte, 0, 1024)), len(summary.CountersignedHeights))
	for party, height := range summary.CountersignedHeights {
		buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, party), height)
	}
	buffer = canon.AppendBool(buffer, summary.Statement != nil)
	if summary.Statement != nil {
		buffer = summary.Statement.Append(buffer)
	}
	buffer = canon.AppendCount(buffer, len(summary.Alarms))
	for _, alarm := range summary.Alarms {
		buffer = canon.AppendString(canon.AppendString(buffer, alarm.Kind), alarm.Subject)
		buffer = canon.AppendUvarint(canon.AppendString(buffer, alarm.Message), alarm.Height)
	}
	return buffer
}

func decodeSummary(payload []byte) (Summary, error) {
	reader := canon.NewReader(payload)
	summary := Summary{Report: integrity.ReadReport(&reader), CountersignedHeights: map[proof.PartyID]proof.Height{}}
	for range reader.ReadCount(2) {
		party := proof.PartyID(reader.ReadUvarint32())
		summary.CountersignedHeights[party] = proof.Height(reader.ReadUvarint())
	}
	if reader.ReadBool() {
		summary.Statement = new(proof.ReadQuorumStatement(&reader))
	}
	for range reader.ReadCount(4) {
		kind := reader.ReadString()
		// The kind becomes part of a file name.
		if kind == "" || strings.Trim(kind, "abcdefghijklmnopqrstuvwxyz_") != "" {
			reader.Failf("alarm kind=%.64q, expected lowercase letters and underscores", kind)
			break
		}
		summary.Alarms = append(summary.Alarms, alarmstore.Alarm{
			Kind: alarmstore.Kind(kind), Subject: reader.ReadString(), Message: reader.ReadString(), Height: proof.Height(reader.ReadUvarint()),
		})
	}
	return summary, reader.Finish()
}
