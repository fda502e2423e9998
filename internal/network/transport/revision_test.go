package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
)

func TestBothSidesUseTheLowerRevision(t *testing.T) {
	membership := newMembership(t, 1)
	newEndpointAt := func(name string, revision transport.Revision) *transport.Endpoint {
		endpoint := newEndpoint(t, membership, name)
		endpoint.LimitRevision(revision)
		return endpoint
	}
	revisions := []transport.Revision{transport.RevisionFormat3, transport.RevisionFormat4}
	for _, listenerRevision := range revisions {
		endpoint := newEndpointAt("log1", listenerRevision)
		endpoint.Handle("revision", func(_ context.Context, conn *transport.Conn) error { return conn.Send(byte(conn.Revision())) })
		server := serveAsLogNode(t, membership, endpoint)

		for _, dialerRevision := range revisions {
			conn, err := newEndpointAt("party1-replica1", dialerRevision).Dial(t.Context(), server, "revision")
			require.NoError(t, err)
			reported, _, err := conn.Receive(time.Minute)
			require.NoError(t, err)
			expected := min(listenerRevision, dialerRevision)
			require.Equal(t, []transport.Revision{expected, expected}, []transport.Revision{conn.Revision(), transport.Revision(reported)})
			require.NoError(t, conn.Close())
		}
	}
}
