package lease

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestConnectionOutlastsAShortLossOfTheLeader(t *testing.T) {
	membership, err := proof.NewMembership(prooftest.NewGenesis(1, 1, 1))
	require.NoError(t, err)
	newEndpoint := func(name string) *transport.Endpoint {
		endpoint, err := transport.NewEndpoint(transport.Options{PrivateKey: prooftest.DeriveKey(name), Membership: membership})
		require.NoError(t, err)
		return endpoint
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	leader, server := membership.LogNodes[0], newEndpoint("log1")
	leader.Address = listener.Addr().String()

	var isLeaderLost atomic.Bool
	durations := make(chan time.Duration, 1)
	server.Handle(serviceName, func(ctx context.Context, conn *transport.Conn) error {
		if lossTime := time.Now(); !isLeaderLost.Swap(true) {
			defer func() { durations <- time.Since(lossTime) }()
		}
		return newLink(conn).run(ctx, func(*message) {})
	})
	client := NewClient(newEndpoint("party1-replica1"), func() (proof.Node, bool) {
		if isLeaderLost.Load() {
			return proof.Node{}, false
		}
		return leader, true
	})
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	workers.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })
	workers.Go(func() { assert.NoError(t, client.Run(t.Context())) })
	select {
	case duration := <-durations:
		require.Greater(t, duration, leaderLossTimeout)
	case <-time.After(time.Minute):
		t.Fatal("the connection is still open after 1 minute without a leader")
	}
}
