// Package admission shares the network's replay time among the parties. Each party node measures its replay with a
// Meter, and the log leader's Controller decides from those reports when a party's submissions must wait.
// docs/internals/admission.md explains the rules.
//
// Both are deterministic state machines. Their times are readings of any one monotonic clock.
package admission

import (
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	// minTransactionWeight counts a tiny transaction as an ordinary one, because it takes as long to replay.
	minTransactionWeight = 192
	// weightPerCost is the weight that a PartyCost refers to.
	weightPerCost = 1 << 10
	// maxReportedDuration keeps the arithmetic on any report finite.
	maxReportedDuration = time.Hour
)

// GetWeight returns the size of submission in the unit of all rates and costs, which is about one byte.
func GetWeight(submission *proof.Submission) int {
	return max(submission.CountBytes(), minTransactionWeight*len(submission.Transactions))
}

// Report is a party node's measurement of its own replay.
type Report struct {
	// Delay is the time since the arrival of the oldest batch that the node has not replayed.
	Delay time.Duration
	// Costs ascends by party, and covers those with recent submissions.
	Costs []PartyCost
}

// PartyCost is the time for which 1 KiB of a party's weight has recently occupied replay.
type PartyCost struct {
	Party proof.PartyID
	Cost  time.Duration
}

// Encode returns the input of DecodeReport.
func (report Report) Encode() []byte {
	buffer := canon.AppendCount(appendDuration(nil, report.Delay), len(report.Costs))
	for _, entry := range report.Costs {
		buffer = appendDuration(canon.AppendUvarint(buffer, entry.Party), entry.Cost)
	}
	return buffer
}

// DecodeReport checks the form of a report. Its values are the claims of one node.
func DecodeReport(encoded []byte) (Report, error) {
	reader := canon.NewReader(encoded)
	delay, count := readDuration(&reader), reader.ReadCount(2)
	if count > proof.MaxParties {
		return Report{}, fmt.Errorf("the replay report has costs for %d parties, expected at most %d", count, proof.MaxParties)
	}
	report := Report{delay, make([]PartyCost, count)}
	for index := range report.Costs {
		report.Costs[index] = PartyCost{proof.PartyID(reader.ReadUvarint()), readDuration(&reader)}
		if index > 0 && report.Costs[index].Party <= report.Costs[index-1].Party {
			reader.Failf("the costs do not ascend at party=%d", report.Costs[index].Party)
			break
		}
	}
	return report, reader.Finish()
}

func appendDuration(buffer []byte, duration time.Duration) []byte {
	return canon.AppendUvarint(buffer, uint64(max(0, duration)))
}

func readDuration(reader *canon.Reader) time.Duration {
	return time.Duration(min(reader.ReadUvarint(), uint64(maxReportedDuration)))
}

// Throttle says that the leader limits the rate of a party.
type Throttle struct {
	Party proof.PartyID
	// TransactionsPerSecond is the limit, at the recent size of the party's transactions.
	TransactionsPerSecond uint64
	// IsForVerifiers says that the verifiers need the limit, rather than the replica nodes.
	IsForVerifiers bool
	// When the throttle began, those nodes were late by Delay, and the party's rate needed LoadPercent of their replay time.
	Delay       time.Duration
	LoadPercent uint64
}

// GetMaxPendingCount returns how many transactions a node of the party may keep pending. It refuses further ones,
// which would wait for longer than maxQueueTime. A few sessions always wait instead of failing.
func (throttle Throttle) GetMaxPendingCount() int {
	const maxQueueTime, minPendingCount = 300 * time.Millisecond, 16
	return max(minPendingCount, int(float64(throttle.TransactionsPerSecond)*maxQueueTime.Seconds()))
}

// GetMaxSubmissionCount returns how many transactions a node of the party may put into one submission. The leader
// cannot split one, and all other parties wait for its replay.
func (throttle Throttle) GetMaxSubmissionCount() int {
	const maxSubmissionTime = 20 * time.Millisecond
	return 1 + int(float64(throttle.TransactionsPerSecond)*maxSubmissionTime.Seconds())
}

// DescribeReason returns the cause of throttle as a clause.
func (throttle Throttle) DescribeReason() string {
	nodes := "replica nodes"
	if throttle.IsForVerifiers {
		nodes = "verifiers"
	}
	return fmt.Sprintf("the %s of over a third of the parties were %s behind, and the party's transactions needed %d%% of their replay time",
		nodes, throttle.Delay.Round(time.Millisecond), throttle.LoadPercent)
}

// AppendThrottles appends the input of ReadThrottles.
func AppendThrottles(buffer []byte, throttles []Throttle) []byte {
	buffer = canon.AppendCount(buffer, len(throttles))
	for _, throttle := range throttles {
		buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, throttle.Party), throttle.TransactionsPerSecond)
		buffer = canon.AppendUvarint(appendDuration(canon.AppendBool(buffer, throttle.IsForVerifiers), throttle.Delay), throttle.LoadPercent)
	}
	return buffer
}

// ReadThrottles returns nil for an empty list.
func ReadThrottles(reader *canon.Reader) (throttles []Throttle) {
	const minThrottleBytes = 5
	for range reader.ReadCount(minThrottleBytes) {
		throttles = append(throttles, Throttle{
			proof.PartyID(reader.ReadUvarint()), reader.ReadUvarint(), reader.ReadBool(), readDuration(reader), reader.ReadUvarint(),
		})
	}
	return throttles
}
