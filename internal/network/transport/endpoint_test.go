package transport_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

const receiveTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newMembership(t *testing.T, partyCount int) *proof.Membership {
	membership, err := proof.NewMembership(prooftest.NewGenesis(partyCount, 1, 1))
	require.NoError(t, err)
	return membership
}

func newEndpoint(t *testing.T, membership *proof.Membership, name string) *transport.Endpoint {
	endpoint, err := transport.NewEndpoint(transport.Options{PrivateKey: prooftest.DeriveKey(name), Membership: membership})
	require.NoError(t, err)
	return endpoint
}

// startEchoServer runs log1 with a service that returns each frame behind the sender's name.
func startEchoServer(t *testing.T, membership *proof.Membership) (*transport.Endpoint, proof.Node) {
	endpoint := newEndpoint(t, membership, "log1")
	endpoint.Handle("echo", func(_ context.Context, conn *transport.Conn) error {
		for {
			kind, payload, err := conn.Receive(0)
			if err == nil {
				err = conn.Send(kind, []byte(conn.Peer().Name), payload)
			}
			if err != nil {
				return err
			}
		}
	})
	return endpoint, serveAsLogNode(t, membership, endpoint)
}

// serveAsLogNode serves endpoint until the test ends, and returns log1 with its address.
func serveAsLogNode(t *testing.T, membership *proof.Membership, endpoint *transport.Endpoint) proof.Node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- endpoint.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	server := membership.LogNodes[0]
	server.Address = listener.Addr().String()
	return server
}

// slowClosingListener acts as if the goroutine in Close were descheduled after Accept has begun to fail.
type slowClosingListener struct {
	net.Listener
	isReleased atomic.Bool
}

func (listener *slowClosingListener) Close() error {
	err := listener.Listener.Close()
	if err == nil {
		time.Sleep(100 * time.Millisecond)
		listener.isReleased.Store(true)
	}
	return err
}

func TestServeReturnsOnlyAfterItsAddressIsReleased(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	slowListener := &slowClosingListener{Listener: listener}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, newEndpoint(t, newMembership(t, 1), "log1").Serve(ctx, slowListener))
	require.True(t, slowListener.isReleased.Load())
}

func TestFramesOfAnySizeReachTheAuthenticatedPeer(t *testing.T) {
	membership := newMembership(t, 1)
	_, server := startEchoServer(t, membership)
	client := newEndpoint(t, membership, "party1-replica1")
	conn, err := client.Dial(t.Context(), server, "echo")
	require.NoError(t, err)
	for _, size := range []int{0, 1, 16 << 10, 5<<20 + 3} {
		payload := bytes.Repeat([]byte("0123456"), size)[:size]
		require.NoError(t, conn.Buffer(7, payload[:size/2], payload[size/2:]))
		require.NoError(t, conn.Flush())
		kind, actual, err := conn.Receive(receiveTimeout)
		require.NoError(t, err)
		require.Equal(t, byte(7), kind)
		require.True(t, bytes.Equal(append([]byte("party1-replica1"), payload...), actual), "size=%d", size)
	}
	sent, received := client.ByteCounts()
	require.Greater(t, min(sent, received), uint64(5<<20))
	_, _, err = conn.Receive(time.Millisecond)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestDialFailsForWrongKeyNetworkOrService(t *testing.T) {
	membership := newMembership(t, 1)
	_, server := startEchoServer(t, membership)
	member := newEndpoint(t, membership, "party1-replica1")

	_, err := newEndpoint(t, membership, "unknown-node").Dial(t.Context(), server, "echo")
	require.Error(t, err)
	_, err = newEndpoint(t, newMembership(t, 2), "party1-replica1").Dial(t.Context(), server, "echo")
	require.ErrorContains(t, err, "network ID")
	_, err = member.Dial(t.Context(), server, "missing")
	require.ErrorContains(t, err, "is not available")
	verifier, _ := membership.FindNodeByName("party1-verifier")
	verifier.Address = server.Address
	_, err = member.Dial(t.Context(), verifier, "echo")
	require.ErrorContains(t, err, "log1 answered instead")
}

func TestRemovedPartyLosesItsConnections(t *testing.T) {
	membership := newMembership(t, 3)
	endpoint, server := startEchoServer(t, membership)
	client := newEndpoint(t, membership, "party3-replica1")
	conn, err := client.Dial(t.Context(), server, "echo")
	require.NoError(t, err)

	change, err := prooftest.ApproveAction(membership, proof.ConfigAction{RemoveParty: new(proof.PartyID(3))})
	require.NoError(t, err)
	reduced, err := membership.Apply(change)
	require.NoError(t, err)
	endpoint.SetMembership(reduced)
	endpoint.SetMembership(membership) // older, so ignored

	_, _, err = conn.Receive(receiveTimeout)
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = client.Dial(t.Context(), server, "echo")
	require.Error(t, err)
}
