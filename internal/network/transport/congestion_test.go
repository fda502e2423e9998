package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type fakeSender struct {
	lostSegmentCount uint32
	selections       []bool
}

func (sender *fakeSender) countLostSegments() uint32 { return sender.lostSegmentCount }

func (sender *fakeSender) selectBBR(usesBBR bool) {
	sender.selections = append(sender.selections, usesBBR)
}

func TestConnectionUsesBBROnlyAfterARecentLoss(t *testing.T) {
	sender, now := &fakeSender{}, time.Unix(1000, 0)
	policy := congestionPolicy{sender: sender}
	writeFor := func(duration time.Duration) {
		for end := now.Add(duration); now.Before(end); now = now.Add(lossCheckInterval / 4) {
			policy.observeWrite(now)
		}
	}
	writeFor(2 * lossMemory)
	require.Empty(t, sender.selections)
	for range 3 {
		sender.lostSegmentCount++
		writeFor(lossMemory)
		require.Equal(t, []bool{true}, sender.selections)
	}
	writeFor(2 * lossCheckInterval)
	require.Equal(t, []bool{true, false}, sender.selections)
}
