package verifierclient

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
)

// HistoryService answers the reads of pruned history, one at a time per connection. The kind of a request's frame is
// a HistoryStore.
const HistoryService = "verifier-history/1"

// HistoryStore names the store that answers a request.
type HistoryStore byte

// The stores.
const (
	HistoryLedger HistoryStore = iota + 1
	HistoryState
	HistoryTransactionHashes
	// HistoryVersionCount answers with the number of all row versions. The previous release closes the connection instead.
	HistoryVersionCount
	// HistoryBaseRuns answers with the base runs that the verifier has built, from format version 4.
	HistoryBaseRuns
)

// The frames of a reply: any number of frameKeepAlive, then one of the others.
const (
	frameReply byte = iota + 1
	frameError
	frameKeepAlive
)

const (
	// maxHistoryConnections is half of what an endpoint accepts from one peer, for all services together.
	maxHistoryConnections = 64
	idleTimeout           = time.Minute
)

// HistoryClient reaches the party's verifier. It is safe for concurrent use.
type HistoryClient struct {
	runtime *node.Runtime
	ctx     context.Context
	cancel  context.CancelFunc
	idle    chan historyConnection
	// callSlots has one element per running call.
	callSlots       chan struct{}
	lastDialFailure atomic.Pointer[error]
}

type historyConnection struct {
	*transport.Conn
	// unregister keeps the client's Close from closing the connection.
	unregister func() bool
}

// NewHistoryClient returns a client that connects on demand.
func NewHistoryClient(runtime *node.Runtime) *HistoryClient {
	ctx, cancel := context.WithCancel(context.Background())
	return &HistoryClient{
		runtime: runtime, ctx: ctx, cancel: cancel,
		idle: make(chan historyConnection, maxHistoryConnections), callSlots: make(chan struct{}, maxHistoryConnections),
	}
}

// Close ends all calls.
func (client *HistoryClient) Close() { client.cancel() }

// GetSource returns the source for one store.
func (client *HistoryClient) GetSource(store HistoryStore) readthrough.Source {
	return func(request []byte) ([]byte, error) {
		kind, reply, err := client.callVerifier(store, request)
		if err == nil && kind != frameReply {
			return nil, fmt.Errorf("%.500s", reply)
		}
		return reply, err
	}
}

// acquireSlot fails if a dial fails while it waits, so that the timeouts of queued calls do not add up.
func (client *HistoryClient) acquireSlot() error {
	select {
	case client.callSlots <- struct{}{}:
		return nil
	default:
	}
	earlierFailure := client.lastDialFailure.Load()
	client.callSlots <- struct{}{}
	if failure := client.lastDialFailure.Load(); failure != earlierFailure {
		<-client.callSlots
		return *failure
	}
	return nil
}

func (client *HistoryClient) callVerifier(store HistoryStore, request []byte) (kind byte, reply []byte, err error) {
	if err := client.acquireSlot(); err != nil {
		return 0, nil, err
	}
	defer func() { <-client.callSlots }()
	select {
	case conn := <-client.idle:
		// The verifier may have closed it, so a failure does not count.
		if kind, reply, err := client.exchangeFrames(conn, store, request); err == nil {
			return kind, reply, nil
		}
	default:
	}
	err = errors.New("the party has no verifier")
	for _, verifier := range listOwnVerifiers(client.runtime) {
		var conn *transport.Conn
		if conn, err = client.runtime.Endpoint.Dial(client.ctx, verifier, HistoryService); err == nil {
			return client.exchangeFrames(historyConnection{conn, context.AfterFunc(client.ctx, func() { conn.Close() })}, store, request)
		}
	}
	client.lastDialFailure.Store(new(err))
	return 0, nil, err
}

// exchangeFrames takes ownership of conn.
func (client *HistoryClient) exchangeFrames(conn historyConnection, store HistoryStore, request []byte) (kind byte, reply []byte, err error) {
	kind, err = frameKeepAlive, conn.Send(byte(store), request)
	for err == nil && kind == frameKeepAlive {
		kind, reply, err = conn.Receive(ReceiveTimeout)
	}
	if err == nil {
		select {
		case client.idle <- conn:
			return kind, reply, nil
		default:
		}
	}
	conn.unregister()
	conn.Close()
	return kind, reply, err
}

// NewHistoryHandler returns the verifier's side of HistoryService.
func NewHistoryHandler(stores map[HistoryStore]readthrough.Source) transport.Handler {
	return func(_ context.Context, conn *transport.Conn) error {
		for {
			kind, request, err := conn.Receive(idleTimeout)
			if err != nil {
				return err
			}
			serve := stores[HistoryStore(kind)]
			if serve == nil {
				return fmt.Errorf("unknown history store=%d", kind)
			}
			stopKeepAlives := conn.StartKeepAlives(frameKeepAlive)
			reply, err := serve(request)
			stopKeepAlives()
			kind = frameReply
			if err != nil {
				kind, reply = frameError, []byte(err.Error())
			}
			if err := conn.Send(kind, reply); err != nil {
				return err
			}
		}
	}
}
