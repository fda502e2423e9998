package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangesFromTheStartMustHavePositions(t *testing.T) {
	history := buildValidHistory()
	for index := range history.FeedChanges {
		history.FeedChanges[index].Position = 0
	}
	requireViolation(t, history, CompleteFeed, "has the append of")
}

func TestSnapshotMustMeetTheLaterChanges(t *testing.T) {
	first, second, change := FeedChange{Key: 1, New: []int64{10}}, FeedChange{Key: 2, New: []int64{11}}, FeedChange{2, 1, []int64{10}, []int64{10, 20}}
	history := buildValidHistory()
	history.SnapshotFeeds = [][]FeedChange{{first, second, change}}
	require.Empty(t, Check(history))
	for name, changes := range map[string][]FeedChange{
		"missing row": {first, change}, "repeated row": {first, first, second, change}, "missing change": {first, second},
		"change that the snapshot has": {{Key: 1, New: []int64{10, 20}}, second, change}, "row after a change": {first, change, second},
	} {
		t.Run(name, func(t *testing.T) {
			history.SnapshotFeeds = [][]FeedChange{changes}
			requireViolation(t, history, CompleteFeed, "list")
		})
	}
}
