package cluster

import (
	"io"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParsePartyLink(t *testing.T) {
	party, actual, err := ParsePartyLink("party2,round-trip=200ms,mbit=20,loss-percent=1,dip=5s,dip-interval=30s,dip-mbit=0.8")
	require.NoError(t, err)
	require.Equal(t, "party2", party)
	require.Equal(t, Link{200 * time.Millisecond, 20, 1, 0.8, 5 * time.Second, 30 * time.Second, false}, actual)
	for text, expected := range map[string]string{
		"party2,rate=1": `setting="rate"`, "party2,mbit": "invalid syntax", "party2,mbit=-1": "mbit=-1", "party2,mbit=NaN": "mbit=NaN",
		"party2,round-trip=-1s": "round-trip=-1s", "party2,loss-percent=100": "loss-percent=100", "party2,dip=5s": "dip-interval=0s", "party2,dip-mbit=1": "dip=0s",
	} {
		_, _, err := ParsePartyLink(text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestDipsFollowTheirSchedule(t *testing.T) {
	link := Link{DipDuration: 5 * time.Second, DipInterval: 30 * time.Second, DipMbitPerSecond: 8}
	for seconds, expected := range map[time.Duration]float64{0: math.Inf(1), 30: 1e6, 34: 1e6, 35: math.Inf(1), 61: 1e6} {
		require.Equal(t, expected, link.getByteRate(seconds*time.Second), "seconds=%d", seconds)
	}
}

func TestNodesOfALinkShareItsBandwidth(t *testing.T) {
	network, now := newNetwork(), time.Now()
	defer network.close()
	network.SetLink([]string{"a", "b"}, Link{MbitPerSecond: 8})
	require.Empty(t, network.listLinkDirections(route{"a", "b"}))
	reserveMegabyte := func(r route) time.Duration {
		end, _ := network.listLinkDirections(r)[0].reserveBytes(1e6, now)
		return end.Sub(now) + linkBurstDuration
	}
	require.Equal(t, time.Second, reserveMegabyte(route{"log", "a"}))
	require.Equal(t, 2*time.Second, reserveMegabyte(route{"log", "b"}))
	require.Equal(t, time.Second, reserveMegabyte(route{"b", "log"}))
}

func TestLinkDelaysAndLimitsAConnection(t *testing.T) {
	const byteCount = 100_000
	network, a, b := connectThroughProxy(t)
	network.SetLink([]string{"a"}, Link{RoundTrip: 60 * time.Millisecond, MbitPerSecond: 8})
	start := time.Now()
	_, err := b.Write(make([]byte, byteCount))
	require.NoError(t, err)
	_, err = io.ReadFull(a, make([]byte, byteCount))
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), 130*time.Millisecond-linkBurstDuration)
	require.EqualValues(t, byteCount, network.CountInboundBytes("a"))
}

func TestCloseDiscardsDelayedBytes(t *testing.T) {
	network, _, b := connectThroughProxy(t)
	network.SetLink([]string{"a"}, Link{RoundTrip: 24 * time.Hour})
	_, err := b.Write([]byte{1})
	require.NoError(t, err)
	closed := make(chan struct{})
	go func() {
		network.close()
		close(closed)
	}()
	select {
	case <-closed:
	case <-time.After(time.Minute):
		panic("Network.close waits for the delayed bytes") // The test's cleanup would block too.
	}
}

func TestLostPacketsArriveWholeRoundTripsLate(t *testing.T) {
	network := newNetwork()
	defer network.close()
	network.SetLink([]string{"a"}, Link{RoundTrip: 40 * time.Millisecond, LossPercent: 10})
	counts := map[time.Duration]int{}
	for range 10_000 {
		counts[network.drawDelay(route{"log", "a"}, packetBytes)]++
	}
	require.InDelta(t, 9000, counts[20*time.Millisecond], 300)
	require.InDelta(t, 900, counts[60*time.Millisecond], 300)
}

func TestLinkOfAnUnknownPartyIsRefused(t *testing.T) {
	directory := t.TempDir()
	_, err := Open(Options{DataDirectory: directory, PartyLinks: map[string]Link{"party4": {}}})
	require.ErrorContains(t, err, `party="party4", expected party1 to party3`)
	require.NoFileExists(t, filepath.Join(directory, topologyFileName), "a second attempt must be able to set --parties")
}
