package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestReplayWindowFollowsTheFasterHalfOfTheParties(t *testing.T) {
	for name, testCase := range map[string]struct {
		reportedHeights []proof.Height
		isOpen          bool
	}{
		"no reports":     {nil, true},
		"all behind":     {[]proof.Height{9, 9, 9}, false},
		"one lies":       {[]proof.Height{9, 1000, 9}, false},
		"one is slow":    {[]proof.Height{10, 1, 10}, true},
		"one of two":     {[]proof.Height{1, 10}, true},
		"single, behind": {[]proof.Height{9}, false},
	} {
		var window replayWindow
		window.addBatch(0, 10, maxUnreplayedBytes)
		for index, height := range testCase.reportedHeights {
			window.addReport(0, proof.PartyID(index+1), height)
			window.addReport(0, proof.PartyID(index+1), 0) // a sibling that is catching up
		}
		freeBytes, retryTime := window.getFreeBytes(0)
		require.Equal(t, testCase.isOpen, freeBytes > 0, name)
		freeBytes, _ = window.getFreeBytes(retryTime)
		require.Equal(t, maxUnreplayedBytes, freeBytes, name)
	}
}
