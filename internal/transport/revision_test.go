package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestBothSidesUseTheLowerRevision(t *testing.T) {
	membership, err := proof.NewMembership(prooftest.NewGenesis(1, 1, 1))
	require.NoError(t, err)
	newEndpoint := func(name string, revision Revision) *Endpoint {
		endpoint, err := NewEndpoint(Options{PrivateKey: prooftest.DeriveKey(name), Membership: membership})
		require.NoError(t, err)
		if revision == RevisionInitial {
			endpoint.tlsConfig.NextProtos = nil
		}
		return endpoint
	}
	revisions := []Revision{RevisionInitial, RevisionCompression}
	for _, listenerRevision := range revisions {
		endpoint := newEndpoint("log1", listenerRevision)
		endpoint.Handle("revision", func(_ context.Context, conn *Conn) error { return conn.Send(byte(conn.Revision())) })
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		served := make(chan error)
		go func() { served <- endpoint.Serve(t.Context(), listener) }()
		t.Cleanup(func() { require.NoError(t, <-served) })
		server := membership.LogNodes[0]
		server.Address = listener.Addr().String()

		for _, dialerRevision := range revisions {
			conn, err := newEndpoint("party1-replica1", dialerRevision).Dial(t.Context(), server, "revision")
			require.NoError(t, err)
			reported, _, err := conn.Receive(time.Minute)
			require.NoError(t, err)
			expected := min(listenerRevision, dialerRevision)
			require.Equal(t, []Revision{expected, expected}, []Revision{conn.Revision(), Revision(reported)})
			require.NoError(t, conn.Close())
		}
	}
}
