package statesync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
)

// A connection carries one request, whose frame kind is frameTransferRequest or a state.ExportKind. The response is any number of data
// frames and an end frame, which is empty or has a state.RefusalReason and a message. An empty data frame is a keep-alive.
const serviceName = "statesync"

const frameTransferRequest, frameData, frameEnd byte = 1, 3, 4

const (
	receiveTimeout   = 5 * time.Second
	repairRetryDelay = time.Second
	// maxGracePeriod bounds the time by which another party's node can delay one request.
	maxGracePeriod = 10 * time.Minute
	// maxRequestsPerPeer bounds the memory and CPU that one node can occupy at another.
	// A request counts until its connection has closed, which is after the next may have begun.
	maxRequestsPerPeer = state.MaxJoinRequests + 4
)

// ResponseFunc writes the response to a request of Client.Call.
type ResponseFunc func(ctx context.Context, peer proof.Node, output io.Writer, kind byte, request []byte) error

// server answers the requests of one service.
type server struct {
	writeResponse ResponseFunc

	mutex         sync.Mutex
	requestCounts map[proof.NodeID]int
}

// Handle makes endpoint answer the requests that Client.Call sends to service.
func Handle(endpoint *transport.Endpoint, service string, writeResponse ResponseFunc) {
	endpoint.Handle(service, (&server{writeResponse: writeResponse, requestCounts: map[proof.NodeID]int{}}).handleConnection)
}

// Serve makes endpoint answer the requests of other nodes' Clients from store.
func Serve(endpoint *transport.Endpoint, store *state.Store) {
	Handle(endpoint, serviceName, func(ctx context.Context, _ proof.Node, output io.Writer, kind byte, request []byte) error {
		if kind != frameTransferRequest {
			return store.Export(ctx, output, state.ExportKind(kind), request)
		}
		span, err := decodeSpan(request)
		if err != nil {
			return err
		} else if baseHeight := store.BaseHeight(); span.FirstHeight <= baseHeight {
			return fmt.Errorf("the heights up to %d: %w", baseHeight, recordlog.ErrPruned)
		}
		return WriteTransfer(ctx, output, store, span)
	})
}

func (server *server) addRequests(peer proof.NodeID, delta int) (requestCount int) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.requestCounts[peer] += delta
	return server.requestCounts[peer]
}

func (server *server) handleConnection(ctx context.Context, conn *transport.Conn) error {
	defer server.addRequests(conn.Peer().ID, -1)
	if server.addRequests(conn.Peer().ID, 1) > maxRequestsPerPeer {
		return conn.Send(frameEnd, fmt.Appendf(nil, "more than %d concurrent requests", maxRequestsPerPeer))
	}
	kind, request, err := conn.Receive(receiveTimeout)
	if err != nil {
		return err
	}
	stopKeepAlives := conn.StartKeepAlives(frameData)
	err = server.writeResponse(ctx, conn.Peer(), frameWriter{conn}, kind, request)
	stopKeepAlives()
	if err != nil {
		refusal := state.NewRefusal(err)
		return conn.Send(frameEnd, []byte{byte(refusal.Reason)}, []byte(refusal.Message))
	}
	return conn.Send(frameEnd)
}

// decodeRefusal also takes the bare message of the previous release.
func decodeRefusal(payload []byte) *state.Refusal {
	if len(payload) > 0 && payload[0] <= byte(state.RefusedLost) {
		return &state.Refusal{Reason: state.RefusalReason(payload[0]), Message: string(payload[1:])}
	}
	return &state.Refusal{Message: string(payload)}
}

type frameWriter struct{ conn *transport.Conn }

func (writer frameWriter) Write(data []byte) (length int, err error) {
	for chunk := range slices.Chunk(data, streamBufferBytes) {
		if err := writer.conn.Send(frameData, chunk); err != nil {
			return length, err
		}
		length += len(chunk)
	}
	return length, nil
}

// frameReader reads a response. The peer must deliver streamBufferBytes per timeout of
// waiting, so it cannot stall a transfer with tiny frames. Any excess is deducted from gracePeriod.
type frameReader struct {
	conn          *transport.Conn
	timeout       time.Duration
	gracePeriod   time.Duration
	frame, unread []byte
	receivedBytes int
	waitDuration  time.Duration
	// waitForSpace may be nil. Its time is not the peer's.
	waitForSpace func() error
}

func (reader *frameReader) Read(destination []byte) (int, error) {
	for len(reader.unread) == 0 {
		if excess := max(0, reader.waitDuration-reader.timeout); reader.receivedBytes >= streamBufferBytes {
			reader.receivedBytes, reader.waitDuration, reader.gracePeriod = 0, 0, max(0, reader.gracePeriod-excess)
		} else if excess > reader.gracePeriod {
			return 0, fmt.Errorf("peer sent only %d bytes in %s", reader.receivedBytes, reader.waitDuration)
		}
		if reader.waitForSpace != nil {
			if err := reader.waitForSpace(); err != nil {
				return 0, err
			}
		}
		start := time.Now()
		kind, payload, err := reader.conn.ReceiveInto(reader.frame, reader.timeout)
		switch {
		case err != nil:
			return 0, fmt.Errorf("receive response: %w", err)
		case kind == frameEnd && len(payload) == 0:
			return 0, io.EOF
		case kind != frameData:
			return 0, decodeRefusal(payload)
		}
		reader.frame, reader.unread = payload, payload
		reader.receivedBytes, reader.waitDuration = reader.receivedBytes+len(payload), reader.waitDuration+time.Since(start)
	}
	length := copy(destination, reader.unread)
	reader.unread = reader.unread[length:]
	return length, nil
}

// Client fetches state from other nodes, none of which it trusts.
type Client struct {
	Endpoint *transport.Endpoint
	// ListPeers returns the other replicas and verifiers, those of Party first.
	ListPeers func() []proof.Node
	// Party is the node's own.
	Party  proof.PartyID
	Logger *slog.Logger
	// WaitForSpace, if not nil, precedes the receipt of each frame.
	WaitForSpace func(context.Context) error
	// RebuildDelay, unless 0, is how long RepairWhenPossible waits for data that every other verifier has lost too.
	RebuildDelay time.Duration

	// gracePeriod is that of frameReader, for a peer of another party.
	gracePeriod time.Duration
}

// remotePeer implements state.Peer.
type remotePeer struct {
	ctx    context.Context
	client Client
	node   proof.Node
}

func (peer remotePeer) String() string { return peer.node.Name }

func (peer remotePeer) Fetch(kind state.ExportKind, request []byte, readResponse func(io.Reader) error) error {
	if kind == state.ExportBasePlan { // A verifier's boundary recedes with each attempt.
		peer.client.gracePeriod = maxGracePeriod
	}
	return peer.client.Call(peer.ctx, peer.node, serviceName, byte(kind), request, readResponse)
}

// Call sends one request to a service of Handle. A peer of another party must keep sending.
func (client Client) Call(ctx context.Context, peer proof.Node, service string, kind byte, request []byte, readResponse func(io.Reader) error) error {
	return client.Endpoint.Call(ctx, peer, service, func(_ context.Context, conn *transport.Conn) error {
		if err := conn.Send(kind, request); err != nil {
			return err
		}
		response := &frameReader{conn: conn, timeout: receiveTimeout, gracePeriod: client.gracePeriod}
		if peer.Party == client.Party { // It may be reading a slow archive, and gains nothing from a delay.
			response.gracePeriod = math.MaxInt64
		}
		if service != serviceName || kind == byte(state.ExportPlan) || kind == byte(state.ExportBasePlan) {
			response.timeout = planTimeout
		}
		if client.WaitForSpace != nil {
			response.waitForSpace = func() error { return client.WaitForSpace(ctx) }
		}
		return readResponse(response)
	})
}

// TryPeers calls attempt with each peer until one succeeds or the problem turns out to be local.
func (client Client) TryPeers(ctx context.Context, attempt func(peer proof.Node) error) error {
	failures := []error{errors.New("no peer supplied the data")}
	for _, peer := range client.ListPeers() {
		err := attempt(peer)
		if err == nil || errors.Is(err, state.ErrCorrupt) || ctx.Err() != nil {
			return err
		}
		failures = append(failures, fmt.Errorf("peer %s: %w", peer.Name, err))
	}
	return errors.Join(failures...)
}

// Filter returns a client for the peers that satisfy isAsked.
func (client Client) Filter(isAsked func(proof.Node) bool) Client {
	listAll := client.ListPeers
	client.ListPeers = func() []proof.Node {
		return slices.DeleteFunc(slices.Clone(listAll()), func(peer proof.Node) bool { return !isAsked(peer) })
	}
	return client
}

// FetchRunFrames is a baserun.FetchFunc. It asks the other parties' verifiers, because the party's own nodes share its archive.
func (client Client) FetchRunFrames(ctx context.Context, request []byte, readResponse func(io.Reader) error) error {
	client = client.Filter(func(peer proof.Node) bool { return peer.Party != client.Party && peer.Role == proof.RoleVerifier })
	if len(client.ListPeers()) == 0 {
		return baserun.ErrNoPeers
	}
	return client.TryPeers(ctx, func(peer proof.Node) error {
		return remotePeer{ctx, client, peer}.Fetch(state.ExportRunFrames, request, readResponse)
	})
}

// TransferState brings store to target.Height. It tries each peer once, continuing where the last
// one stopped. Nothing else may write to store meanwhile.
func (client Client) TransferState(ctx context.Context, store *state.Store, target Target) error {
	if store.Height() >= target.Height {
		return nil
	}
	return client.TryPeers(ctx, func(peer proof.Node) error {
		span := Span{FirstHeight: store.Height() + 1, LastHeight: target.Height, RootHeight: target.RootHeight}
		return client.Call(ctx, peer, serviceName, frameTransferRequest, span.encode(), func(response io.Reader) error {
			return ReadTransfer(ctx, response, store, target)
		})
	})
}
