package verifierclient

import (
	"context"
	"errors"
	"fmt"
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
)

// The frames of a reply: any number of frameKeepAlive, then one of the others.
const (
	frameReply byte = iota + 1
	frameError
	frameKeepAlive
)

const (
	maxIdleConnections = 8
	idleTimeout        = time.Minute
)

// HistoryClient reaches the party's verifier. It is safe for concurrent use.
type HistoryClient struct {
	runtime *node.Runtime
	ctx     context.Context
	cancel  context.CancelFunc
	idle    chan historyConnection
}

type historyConnection struct {
	*transport.Conn
	// unregister keeps the client's Close from closing the connection.
	unregister func() bool
}

// NewHistoryClient returns a client that connects on demand.
func NewHistoryClient(runtime *node.Runtime) *HistoryClient {
	ctx, cancel := context.WithCancel(context.Background())
	return &HistoryClient{runtime, ctx, cancel, make(chan historyConnection, maxIdleConnections)}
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

func (client *HistoryClient) callVerifier(store HistoryStore, request []byte) (kind byte, reply []byte, err error) {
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
