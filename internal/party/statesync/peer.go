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

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A connection carries one request. The response is any number of data frames and an end frame,
// whose payload is empty or an error message. An empty data frame is a keep-alive.
const serviceName = "statesync"

const (
	frameTransferRequest byte = iota + 1
	framePatchRequest
	frameData
	frameEnd
	frameSegmentRequest
	framePlanRequest
	framePatchRangeRequest
	frameRunRequest
	frameBasePlanRequest
)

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

// stateServer answers other nodes' requests for snapshots and patches.
type stateServer struct {
	store     *state.Store
	planMutex sync.Mutex
}

// Serve makes endpoint answer the requests of other nodes' Clients from store.
func Serve(endpoint *transport.Endpoint, store *state.Store) {
	Handle(endpoint, serviceName, (&stateServer{store: store}).writeResponse)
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
		return conn.Send(frameEnd, []byte(err.Error()))
	}
	return conn.Send(frameEnd)
}

func (server *stateServer) writeResponse(ctx context.Context, _ proof.Node, writer io.Writer, kind byte, request []byte) error {
	switch kind {
	case frameTransferRequest:
		span, err := decodeSpan(request)
		if err != nil {
			return err
		}
		if baseHeight := server.store.BaseHeight(); span.FirstHeight <= baseHeight {
			return fmt.Errorf("the heights up to %d are pruned", baseHeight)
		}
		return WriteTransfer(ctx, writer, server.store, span)
	case frameSegmentRequest:
		return server.store.ExportSegment(writer, request)
	case framePlanRequest, frameBasePlanRequest:
		// A plan can take as much memory as a table's bitmap.
		if !server.planMutex.TryLock() {
			return errors.New("another node is fetching a join plan")
		}
		defer server.planMutex.Unlock()
		reader := canon.NewReader(request)
		plan := state.PlanRequest{RootHeight: proof.Height(reader.ReadUvarint())}
		if kind == frameBasePlanRequest {
			plan.Kind = state.PlanKind(reader.ReadUint8())
		} else if reader.Remaining() > 0 {
			plan.MaxRowCount = reader.ReadUvarint()
		}
		if err := reader.Finish(); err != nil || plan.Kind > state.PlanComplete {
			return fmt.Errorf("invalid request for a join plan of kind=%d", plan.Kind)
		}
		return server.store.ExportJoinPlan(writer, plan)
	case frameRunRequest:
		return server.store.BaseRuns().ExportFrames(ctx, writer, request)
	case framePatchRangeRequest:
		return writePatchRange(writer, server.store, request)
	case framePatchRequest:
		reader := canon.NewReader(request)
		patch, err := server.store.ExportPatch(readPatchRequest(&reader))
		if err = errors.Join(reader.Finish(), err); err == nil {
			_, err = writer.Write(patch)
		}
		return err
	}
	return fmt.Errorf("unknown request kind=%d", kind)
}

func encodePatchRequest(request state.PatchRequest) []byte {
	return canon.AppendUvarint(canon.AppendUvarint(canon.AppendUvarint(nil, request.Table), request.FirstIndex), request.VersionCount)
}

func readPatchRequest(reader *canon.Reader) state.PatchRequest {
	return state.PatchRequest{Table: table.ID(reader.ReadUvarint()), FirstIndex: reader.ReadUvarint(), VersionCount: reader.ReadUvarint()}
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
			return 0, fmt.Errorf("peer refused the request: %.500q", payload)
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

	// gracePeriod is that of frameReader, for a peer of another party.
	gracePeriod time.Duration
}

func (client Client) callPeer(ctx context.Context, peer proof.Node, kind byte, request []byte, readResponse func(io.Reader) error) error {
	return client.Call(ctx, peer, serviceName, kind, request, readResponse)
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
		if service != serviceName || kind == framePlanRequest || kind == frameBasePlanRequest {
			response.timeout = planTimeout
		}
		if client.WaitForSpace != nil {
			response.waitForSpace = func() error { return client.WaitForSpace(ctx) }
		}
		return readResponse(response)
	})
}

// tryPeers calls attempt with each peer until one succeeds or the problem turns out to be local.
func (client Client) tryPeers(ctx context.Context, store *state.Store, attempt func(peer proof.Node) error) error {
	failures := []error{errors.New("no peer supplied the data")}
	for _, peer := range client.ListPeers() {
		err := attempt(peer)
		if err == nil || errors.Is(err, state.ErrCorrupt) || ctx.Err() != nil || store.Err() != nil {
			return err
		}
		failures = append(failures, fmt.Errorf("peer %s: %w", peer.Name, err))
	}
	return errors.Join(failures...)
}

// TransferState brings store to target.Height. It tries each peer once, continuing where the last
// one stopped. Nothing else may write to store meanwhile.
func (client Client) TransferState(ctx context.Context, store *state.Store, target Target) error {
	if store.Height() >= target.Height {
		return nil
	}
	return client.tryPeers(ctx, store, func(peer proof.Node) error {
		span := Span{FirstHeight: store.Height() + 1, LastHeight: target.Height, RootHeight: target.RootHeight}
		return client.callPeer(ctx, peer, frameTransferRequest, span.encode(), func(response io.Reader) error {
			return ReadTransfer(ctx, response, store, target)
		})
	})
}

// RepairDamage restores damaged versions. It tries each peer once. If the error wraps
// state.ErrCorrupt, no peer can help and the state must be rebuilt.
func (client Client) RepairDamage(ctx context.Context, store *state.Store, damage *state.DamageError) error {
	isContradicted := false
	err := client.tryPeers(ctx, store, func(peer proof.Node) error {
		err := store.Repair(damage, remotePeer{ctx, client, peer})
		isContradicted = isContradicted || peer.Party == client.Party && errors.Is(err, state.ErrUnauthentic)
		return err
	})
	// A node that has replayed an edited row has a wrong version root, which no honest patch matches. Only the
	// node's own party counts, so that another cannot cause a rebuild.
	if err != nil && ctx.Err() == nil && isContradicted {
		return fmt.Errorf("%w: the version root of table=%d differs from that of another node of the party: %w", state.ErrCorrupt, damage.Table, err)
	}
	return err
}

// RepairWhenPossible repeats RepairDamage until a peer is reachable and has caught up, or none can help.
// It also ends when a missing or altered archive object has been restored.
func (client Client) RepairWhenPossible(ctx context.Context, store *state.Store, damage *state.DamageError) error {
	for {
		if archive.IsObjectRestored(damage) {
			client.Logger.Info("the archive object is readable again", "table", damage.Table, "version", damage.Index)
			return nil
		}
		start := time.Now()
		err := client.RepairDamage(ctx, store, damage)
		if err == nil {
			client.Logger.Info("repaired damaged versions", "table", damage.Table, "version", damage.Index)
			return nil
		}
		if errors.Is(err, state.ErrCorrupt) || store.Err() != nil {
			return err
		}
		client.Logger.Warn("repair failed, retrying", "table", damage.Table, "version", damage.Index, "error", err)
		client.gracePeriod = min(2*time.Since(start), maxGracePeriod)
		if err := notify.Sleep(ctx, repairRetryDelay); err != nil {
			return err
		}
	}
}
