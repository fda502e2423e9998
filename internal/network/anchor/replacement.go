package anchor

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// CheckReplacement returns an error if next, the membership after a replacement of a log node, has retired a majority of the
// log nodes of a membership on which some node may still rely. readTime returns the timestamp of the batch at a height.
func CheckReplacement(history *proof.MembershipHistory, next *proof.Membership, now proof.Timestamp, readTime func(proof.Height) (proof.Timestamp, error)) error {
	hasLostMajority := func(earlier *proof.Membership) bool {
		retired := slices.DeleteFunc(slices.Clone(earlier.LogNodes), func(logNode proof.Node) bool { return slices.Contains(next.LogNodes, logNode) })
		return earlier.Epoch == next.Epoch && len(retired) >= earlier.Majority()
	}
	const remedy = "`vinterdb proposal create recover-fork` replaces all log nodes at once"
	if hasLostMajority(history.Latest()) {
		return fmt.Errorf("the only log node cannot be replaced, because its key could mislead a node that missed the change; %s", remedy)
	}
	var allowedAt proof.Timestamp
	for _, applied := range history.Changes() {
		// A membership that any other change ended has the log nodes and the period of its successor.
		action, earlier := &applied.Change.Action, history.At(applied.Height)
		if action.ReplaceLogNode == nil && action.SetLimits == nil || !hasLostMajority(earlier) {
			continue
		}
		endedAt, err := readTime(applied.Height)
		if err != nil {
			return fmt.Errorf("read the time of the change at height=%d: %w", applied.Height, err)
		}
		allowedAt = max(allowedAt, endedAt.Add(GetTrustPeriod(earlier)))
	}
	if now < allowedAt {
		return fmt.Errorf("a majority of the log nodes cannot be replaced within trust_period_hours; submit the proposal again after %s, or note that %s", allowedAt, remedy)
	}
	return nil
}
