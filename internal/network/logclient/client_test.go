package logclient

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// startLogNodes runs handle for each connection to one of three log nodes, and returns a replica node's endpoint.
func startLogNodes(t *testing.T, handle func(ctx context.Context, index int, conn *transport.Conn) error) *transport.Endpoint {
	genesis := prooftest.NewGenesis(1, 1, 3)
	var listeners []net.Listener
	for index := range genesis.LogNodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, genesis.LogNodes[index].Address = append(listeners, listener), listener.Addr().String()
	}
	membership, err := proof.NewMembership(genesis)
	require.NoError(t, err)
	newEndpoint := func(name string) *transport.Endpoint {
		endpoint, err := transport.NewEndpoint(transport.Options{PrivateKey: prooftest.DeriveKey(name), Membership: membership})
		require.NoError(t, err)
		return endpoint
	}
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	for index, listener := range listeners {
		server := newEndpoint(genesis.LogNodes[index].Name)
		server.Handle(Service, func(ctx context.Context, conn *transport.Conn) error { return handle(ctx, index, conn) })
		goroutines.Go(func() { _ = server.Serve(t.Context(), listener) })
	}
	return newEndpoint("party1-replica1")
}

// startClient returns a client, its events, and the server side of its connection to each log node.
func startClient(t *testing.T) (*Client, <-chan Event, []*transport.Conn) {
	var goroutines, connected sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	connections, firstConnections := make([]*transport.Conn, 3), make([]sync.Once, 3)
	connected.Add(len(connections))
	endpoint := startLogNodes(t, func(ctx context.Context, index int, conn *transport.Conn) error {
		firstConnections[index].Do(func() {
			connections[index] = conn
			connected.Done()
		})
		<-ctx.Done()
		return nil
	})
	events := make(chan Event, 16)
	client := New(Config{endpoint, endpoint.Membership, slog.New(slog.DiscardHandler), func(event Event) { events <- event }, time.Now})
	goroutines.Go(func() { _ = client.Run(t.Context()) })
	connected.Wait()
	return client, events, connections
}

func TestFollowsHighestTermAndKeepsOrder(t *testing.T) {
	client, events, connections := startClient(t)
	require.ErrorIs(t, client.Submit(1, nil), ErrNoLeader)
	for index, term := range []uint64{2, 3} {
		require.NoError(t, connections[index].Send(KindStatus, Status{Term: term, IsLeader: true}.Encode(transport.RevisionFormat4)))
		require.Equal(t, Event{Kind: EventLeaderChanged}, <-events)
	}
	require.NoError(t, connections[2].Send(KindStatus, Status{Term: 1, IsLeader: true}.Encode(transport.RevisionFormat4)))
	require.NoError(t, connections[2].Send(KindReply, Reply{RequestID: 7, Code: CodeOverloaded}.Encode()))
	require.Equal(t, Event{EventRejected, 7, ErrOverloaded}, <-events)

	const submissionCount = 100
	for id := range uint64(submissionCount) {
		require.NoError(t, client.Submit(id, []byte{byte(id)}))
	}
	for expectedID := uint64(0); expectedID < submissionCount; {
		kind, payload, err := connections[1].Receive(time.Minute)
		require.NoError(t, err)
		if kind == KindSubmission {
			id, content, err := SplitRequest(payload)
			require.NoError(t, err)
			require.Equal(t, expectedID, id)
			require.Equal(t, []byte{byte(id)}, content)
			expectedID++
		}
	}
}

func TestEachNewLeaderGetsAProgressReportBeforeASubmission(t *testing.T) {
	client, events, connections := startClient(t)
	for index, conn := range connections {
		require.NoError(t, conn.Send(KindStatus, Status{Term: uint64(index + 1), IsLeader: true}.Encode(transport.RevisionFormat4)))
		require.Equal(t, Event{Kind: EventLeaderChanged}, <-events)
		if index == 0 {
			client.ReportProgress(&proof.Batch{Header: proof.Header{Height: 7}})
		}
		require.NoError(t, client.Submit(1, nil))
		var lastPayload []byte
		for {
			kind, payload, err := conn.Receive(time.Minute)
			require.NoError(t, err)
			if kind == KindSubmission {
				break
			}
			lastPayload = bytes.Clone(payload)
		}
		require.Equal(t, canon.AppendUvarint(nil, proof.Height(7)), lastPayload, "leader=%d", index)
	}
}

func TestSlowUploadBoundsQueueAndKeepsLeader(t *testing.T) {
	client, events, connections := startClient(t)
	content := make([]byte, maxQueuedBytes)
	require.NoError(t, connections[0].Send(KindStatus, Status{Term: 1, IsLeader: true}.Encode(transport.RevisionFormat4)))
	require.Equal(t, Event{Kind: EventLeaderChanged}, <-events)
	var err error
	for attempt := 0; attempt < 8 && err == nil; attempt++ {
		err = client.Submit(0, content)
	}
	require.ErrorIs(t, err, ErrOverloaded)
	require.Never(t, func() bool { return !client.HasLeader() }, 2*leaderTimeout, leaderPingInterval)
}

func TestSilentLeaderIsDropped(t *testing.T) {
	client, events, connections := startClient(t)
	require.NoError(t, connections[0].Send(KindStatus, Status{Term: 1, IsLeader: true}.Encode(transport.RevisionFormat4)))
	require.Equal(t, Event{Kind: EventLeaderChanged}, <-events)
	require.Equal(t, Event{Kind: EventLeaderLost}, <-events)
	require.False(t, client.HasLeader())
}

func FuzzDecodeFrames(f *testing.F) {
	f.Add(Status{Term: 3, IsLeader: true}.Encode(transport.RevisionFormat4))
	f.Add(Reply{1 << 40, CodeInvalid, 5, "reason"}.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if status, err := decodeStatus(payload, transport.RevisionFormat4); err == nil {
			actual, err := decodeStatus(status.Encode(transport.RevisionFormat4), transport.RevisionFormat4)
			require.NoError(t, err)
			require.Equal(t, status, actual)
		}
		if reply, err := decodeReply(payload); err == nil {
			require.Equal(t, payload, reply.Encode())
		}
		if id, content, err := SplitRequest(payload); err == nil {
			require.Equal(t, payload, append(canon.AppendUvarint(nil, id), content...))
		}
	})
}
