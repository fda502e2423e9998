package transport_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestOneDialFindsTheOnlyReachableIntermediary(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	membership, err := proof.NewMembership(prooftest.NewGenesis(1, 1, 5))
	require.NoError(t, err)
	newEndpointWithOneLink := func(name, peerName, peerAddress string) *transport.Endpoint {
		addresses := map[string]string{}
		for _, logNode := range membership.LogNodes {
			addresses[logNode.Name] = silent.Addr().String()
		}
		addresses[peerName] = peerAddress
		endpoint, err := transport.NewEndpoint(transport.Options{PrivateKey: prooftest.DeriveKey(name), Membership: membership, PeerAddresses: addresses})
		require.NoError(t, err)
		return endpoint
	}
	_, target := startEchoServer(t, membership)
	intermediary := newEndpointWithOneLink("log5", target.Name, target.Address)
	intermediary.ServeTunnels()
	client := newEndpointWithOneLink("party1-replica1", "log5", serveAsLogNode(t, membership, intermediary).Address)

	require.NoError(t, client.Call(t.Context(), target, "echo", func(_ context.Context, conn *transport.Conn) error {
		require.NoError(t, conn.Send(1))
		_, _, err := conn.Receive(receiveTimeout)
		return err
	}))
}
