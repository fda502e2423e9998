package relay

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/network/relay/fetcher"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// link is a possible source. While the machine links it, it has a status connection and a data connection, so that no
// heartbeat waits behind batches. sourceSet.mutex guards the fields after kind.
type link struct {
	sources *sourceSet
	id      fetcher.SourceID
	peer    proof.Node
	kind    fetcher.PeerKind

	// stop is nil unless the source is linked.
	stop context.CancelFunc
	// status and data are nil unless that connection is open.
	status, data   *connection
	reportedHeight proof.Height
	// hasEnded is set once the status connection of a fallback source has failed. It is not dialed again.
	hasEnded bool
}

// connection is one connection of a link.
type connection struct {
	*transport.Conn
	// actions wait to be sent. Only a peer that has stopped reading lets the channel fill.
	actions chan fetcher.Action
	// reportedBytes is the part of ReceivedByteCount that the machine knows. requests are the unanswered RequestRange actions.
	// sourceSet.mutex guards both.
	reportedBytes uint64
	requests      []fetcher.Action
}

func (conn *connection) isCurrentRelease() bool { return conn.Revision() >= transport.RevisionFormat4 }

// takeReceivedBytes returns what the data connection has received since the previous call.
func (link *link) takeReceivedBytes() uint64 {
	if link.data == nil {
		return 0
	}
	previous := link.data.reportedBytes
	link.data.reportedBytes = link.data.ReceivedByteCount()
	return link.data.reportedBytes - previous
}

// performAction does not block.
func (link *link) performAction(action fetcher.Action) {
	switch action.Kind {
	case fetcher.Link:
		link.startConnections()
	case fetcher.Unlink:
		link.stop()
		link.stop, link.status, link.data = nil, nil, nil
	case fetcher.ResetConnection:
		link.data.Close()
		link.data = nil
	case fetcher.Watch, fetcher.Unwatch, fetcher.Probe:
		link.status.enqueueAction(action)
	case fetcher.RequestRange:
		link.data.requests = append(link.data.requests, action)
		fallthrough
	default:
		link.data.enqueueAction(action)
	}
}

func (conn *connection) enqueueAction(action fetcher.Action) {
	select {
	case conn.actions <- action:
	default:
		conn.Close()
	}
}

func (link *link) startConnections() {
	sources, endpoint := link.sources, link.sources.subscriber.config.Endpoint
	ctx, stop := context.WithCancel(sources.ctx)
	link.stop = stop
	if link.kind != fetcher.Fallback {
		sources.running.Go(func() { endpoint.Maintain(ctx, link.peer, ServiceName, link.runStatusConnection) })
		sources.running.Go(func() { endpoint.Maintain(ctx, link.peer, ServiceName, link.runDataConnection) })
		return
	}
	for _, handler := range []transport.Handler{link.runStatusConnection, link.runDataConnection} {
		sources.running.Go(func() {
			err := endpoint.CallAnyKey(ctx, link.peer, ServiceName, handler)
			sources.subscriber.config.Logger.Debug("connection to a fallback source ended", "peer", link.peer.Name, "error", err)
			sources.update(func() { link.hasEnded = true })
		})
	}
}

// runConnection keeps the new connection in slot, which is link.status or link.data, while receive runs. onChange runs
// under the mutex, after the slot has been filled and after this call has cleared it.
func (link *link) runConnection(ctx context.Context, opened *transport.Conn, slot **connection, onChange func(), receive func(context.Context, *connection) error) error {
	conn := &connection{Conn: opened, actions: make(chan fetcher.Action, 2*fetcher.MaxRangeCount), reportedBytes: opened.ReceivedByteCount()}
	link.sources.update(func() {
		// Unlink ends ctx under the mutex, but the handler's context may learn that later.
		if ctx.Err() == nil && link.stop != nil && *slot == nil {
			*slot = conn
			onChange()
		} else {
			conn.Close()
		}
	})
	defer link.sources.update(func() {
		if *slot == conn {
			*slot = nil
			onChange()
		}
	})
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	group.Go(func() error { return link.sendActions(ctx, conn, slot == &link.data) })
	group.Go(func() error { return receive(ctx, conn) })
	err := group.Wait()
	link.logRefusal(err)
	return err
}

func (link *link) logRefusal(err error) {
	if errors.Is(err, proof.ErrInvalid) || errors.Is(err, canon.ErrMalformed) {
		link.sources.subscriber.config.Logger.Warn("refused data from a ledger source", "source", link.peer.Name, "error", err)
	}
}

// sendActions also keeps an idle data connection open, with polls whose replies are ignored.
func (link *link) sendActions(ctx context.Context, conn *connection, needsKeepAlives bool) (err error) {
	var keepAlives <-chan time.Time
	if needsKeepAlives {
		ticker := time.NewTicker(keepAliveInterval)
		defer ticker.Stop()
		keepAlives = ticker.C
	}
	for err == nil {
		select {
		case action := <-conn.actions:
			err = link.sendAction(conn, action)
		case <-keepAlives:
			err = conn.Send(framePoll, poll{prefix: unknownPrefix}.encode())
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (link *link) sendAction(conn *connection, action fetcher.Action) (err error) {
	switch store := link.sources.subscriber.config.Store; {
	case action.Kind == fetcher.Subscribe:
		prefix := logPrefix{height: store.Height()}
		if prefix.root, err = store.RootAt(prefix.height); err != nil {
			return err
		}
		return conn.Send(frameSubscribe, prefix.encode())
	case action.Kind == fetcher.Unsubscribe:
		return conn.Send(frameUnsubscribe)
	case !conn.isCurrentRelease():
		return nil // The machine learns a source's release only from its data connection.
	case action.Kind == fetcher.RequestRange:
		return conn.Send(frameRange, rangeRequest{action.AfterHeight, action.LastHeight, uint64(action.MaxBytes)}.encode())
	case action.Kind == fetcher.Probe:
		return conn.Send(frameProbe)
	}
	return conn.Send(frameWatch, canon.AppendBool(nil, action.Kind == fetcher.Watch))
}
