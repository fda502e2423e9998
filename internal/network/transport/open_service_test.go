package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

func returnImmediately(context.Context, *transport.Conn) error { return nil }

func waitForFrame(_ context.Context, conn *transport.Conn) error {
	_, _, err := conn.Receive(0)
	return err
}

func TestUnknownKeyReachesOnlyOpenServices(t *testing.T) {
	membership := newMembership(t, 1)
	endpoint, server := startEchoServer(t, membership)
	endpoint.HandleOpen("open", waitForFrame)
	client := newEndpoint(t, membership, "unknown-node")
	var mismatches []proof.Node
	client.SetKeyMismatchHandler(func(peer proof.Node) { mismatches = append(mismatches, peer) })

	require.NoError(t, client.CallOpen(t.Context(), server, "open", returnImmediately))
	require.ErrorContains(t, client.CallOpen(t.Context(), server, "echo", returnImmediately), "is not available")
	require.ErrorContains(t, client.CallOpen(t.Context(), server, "open", func(_ context.Context, conn *transport.Conn) error {
		return conn.Send(1, make([]byte, transport.MaxOpenPayloadSize+1))
	}), "exceeds the limit")
	require.Empty(t, mismatches)
	require.ErrorContains(t, client.CallAnyKey(t.Context(), server, "echo", returnImmediately), "bad certificate")
	require.Equal(t, []proof.Node{server}, mismatches)
}

func TestOpenSessionsOfUnknownKeysAreLimited(t *testing.T) {
	membership := newMembership(t, 1)
	endpoint, server := startEchoServer(t, membership)
	endpoint.HandleOpen("open", waitForFrame)
	client, sessionCount := newEndpoint(t, membership, "unknown-node"), 0
	var nestSession transport.Handler
	nestSession = func(ctx context.Context, _ *transport.Conn) error {
		sessionCount++
		require.LessOrEqual(t, sessionCount, 4)
		require.NoError(t, newEndpoint(t, membership, "party1-replica1").CallOpen(ctx, server, "open", returnImmediately))
		return client.CallOpen(ctx, server, "open", nestSession)
	}
	require.ErrorContains(t, client.CallOpen(t.Context(), server, "open", nestSession), "too many sessions")
	require.Eventually(t, func() bool { return client.CallOpen(t.Context(), server, "open", returnImmediately) == nil }, receiveTimeout, 50*time.Millisecond)
}
