package fetcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	siblingID SourceID = iota + 1
	logID
)

// startMachine returns a node of rank 0 that is connected to a sibling, which has claim, and to a source of outsideKind.
func startMachine(now time.Time, claim uint64, outsideKind PeerKind) *Machine {
	machine := New(now, 0)
	machine.Step(now, PeersChanged{Peers: []Peer{{ID: siblingID, Kind: Sibling, Rank: 1}, {ID: logID, Kind: outsideKind}}},
		Reported{Source: siblingID, Progress: Progress{Claim: claim}})
	machine.Step(now, Connected{siblingID, true}, Connected{logID, true}, Reported{Source: siblingID, Progress: Progress{Claim: claim}}, Reported{Source: logID})
	return machine
}

// repeatEvents passes events to machine every millisecond, and returns the time after duration.
func repeatEvents(machine *Machine, now time.Time, duration time.Duration, events ...Event) time.Time {
	for end := now.Add(duration); now.Before(end); {
		now = now.Add(time.Millisecond)
		machine.Step(now, events...)
	}
	return now
}

func TestOnlyAReachableLogNodeSupportsAClaim(t *testing.T) {
	for name, test := range map[string]struct {
		kind     PeerKind
		events   []Event
		isCutOff bool
	}{
		"reports":            {LogNode, []Event{Reported{Source: logID}}, false},
		"batches only":       {LogNode, []Event{BytesReceived{logID, 1}}, false},
		"silent connections": {LogNode, nil, true},
		"fallback source":    {Fallback, []Event{Reported{Source: logID}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Unix(0, 0)
			machine := startMachine(now, 0, test.kind)
			repeatEvents(machine, now, statusTimeout, test.events...)
			require.Equal(t, test.isCutOff, machine.GetProgress().Claim == 0)
			require.Equal(t, test.isCutOff, machine.GetProgress().IsCutOff)
		})
	}
}

func TestEarlierRejectionsDoNotProlongAStall(t *testing.T) {
	now := time.Unix(0, 0)
	machine := startMachine(now, 1, LogNode)
	machine.party.rejections = backoff{machine.now + maxRejectionPeriod, maxRejectionPeriod}
	stall := []Event{Reported{Source: siblingID, Progress: Progress{Claim: 1}, IsProbeReply: true}, Reported{Source: logID, Progress: Progress{Height: 1}}}
	require.Equal(t, Following, machine.State())
	for start := now; machine.State() == Following; now = repeatEvents(machine, now, time.Millisecond, stall...) {
		require.Less(t, now.Sub(start), statusTimeout)
	}
}
