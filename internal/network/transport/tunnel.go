package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A party node whose link to a log node is down or slow connects through another log node. That intermediary
// copies the bytes of an ordinary TLS connection, so it can neither read nor forge them.
const (
	// On tunnelService the dialer sends one frame with the ID of the target. The target's byte stream follows.
	tunnelService      = "tunnel/1"
	tunnelFrame   byte = 1
	// slowDialTime is the duration of a direct dial after which a tunnel competes with it.
	slowDialTime = time.Second
	// tunnelRetryDelay limits the handshakes that a stopped log node causes at the others.
	tunnelRetryDelay = 2 * time.Second
	// directProbeInterval is how often a tunneled connection checks whether the direct link works again.
	directProbeInterval = 10 * time.Second
)

// ServeTunnels makes a log node forward the party nodes' connections to the other log nodes.
func (endpoint *Endpoint) ServeTunnels() { endpoint.Handle(tunnelService, endpoint.serveTunnel) }

func (endpoint *Endpoint) serveTunnel(ctx context.Context, conn *Conn) error {
	_, payload, err := conn.Receive(handshakeTimeout)
	if err != nil {
		return err
	}
	reader := canon.NewReader(payload)
	id := proof.NodeID(reader.ReadUvarint32())
	target, _ := endpoint.Membership().FindNode(id)
	if reader.Finish() != nil || target.Role != proof.RoleLog {
		return fmt.Errorf("tunnel target node=%d is not a log node", id)
	}
	outbound, err := endpoint.connectSocket(ctx, target)
	if err != nil {
		return err
	}
	inbound := newTunnelSocket(conn)
	// The two ends see any error as the end of their connection.
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
		source.Close()
	}
	defer context.AfterFunc(ctx, func() { outbound.Close() })()
	var copying sync.WaitGroup
	copying.Go(func() { copyStream(outbound, inbound) })
	copyStream(inbound, outbound)
	copying.Wait()
	return nil
}

// tunnelSocket uses a Conn as a byte stream without frames.
type tunnelSocket struct {
	net.Conn
	outer *Conn
}

func newTunnelSocket(outer *Conn) net.Conn {
	_ = outer.socket.SetDeadline(time.Time{}) // It fails only on a closed socket, as the next Read or Write does.
	return tunnelSocket{outer.socket, outer}
}

func (socket tunnelSocket) Read(buffer []byte) (int, error) { return socket.outer.reader.Read(buffer) }

func (socket tunnelSocket) Write(buffer []byte) (int, error) {
	byteCount, _ := socket.outer.writer.Write(buffer) // Flush returns the same error.
	return byteCount, socket.outer.writer.Flush()
}

func (socket tunnelSocket) Close() error { return socket.outer.Close() }

// tunnelState exists for a log node from a failed dial until the next direct one succeeds.
type tunnelState struct{ nextAttemptTime time.Time }

// dialLogNode returns the first connection that completes, directly or through a tunnel. Its error is that of the direct dial.
func (endpoint *Endpoint) dialLogNode(ctx context.Context, target proof.Node, service string) (*Conn, error) {
	directContext, stopDirect := context.WithCancel(ctx)
	defer stopDirect()
	tunnelContext, stopTunnel := context.WithCancel(ctx)
	defer stopTunnel()
	tunneled := make(chan *Conn, 1)
	tunnelTimer := time.AfterFunc(slowDialTime, func() {
		conn := endpoint.tryTunnel(tunnelContext, target, service)
		if conn != nil {
			stopDirect()
		}
		tunneled <- conn
	})
	direct, err := endpoint.dialDirectly(directContext, target, service, dialMember)
	_, isAnswered := errors.AsType[refusalError](err)
	isAnswered = isAnswered || err == nil
	if isAnswered {
		stopTunnel()
	}
	var conn *Conn
	switch {
	case !tunnelTimer.Stop():
		conn = <-tunneled
	case !isAnswered:
		// The first failure starts no tunnel: a log node has probably crashed, and the others are holding an election.
		if _, hasFailedBefore := endpoint.tunnelStates.LoadOrStore(target.ID, tunnelState{nextAttemptTime: time.Now().Add(tunnelRetryDelay)}); hasFailedBefore {
			// The timeout keeps a paused intermediary from delaying the next direct dial.
			defer time.AfterFunc(slowDialTime, stopTunnel).Stop()
			conn = endpoint.tryTunnel(tunnelContext, target, service)
		}
	}
	if isAnswered {
		endpoint.tunnelStates.Delete(target.ID)
		if conn != nil {
			conn.Close()
		}
	} else if conn != nil {
		if _, isTunneled := conn.socket.(tunnelSocket); !isTunneled {
			endpoint.tunnelStates.Delete(target.ID)
			return conn, nil
		}
		endpoint.logger.Info("connected to a log node through another one", "peer", target.Name, "service", service)
		go endpoint.closeWhenReachable(conn, service)
		return conn, nil
	}
	return direct, err
}

// tryTunnel returns nil if no attempt is due or the attempt fails. It dials through all intermediaries at once, because
// each one behind a silent link takes a whole timeout. A new direct dial competes with them: after an outage of all links,
// the earlier one waits for a retransmission.
func (endpoint *Endpoint) tryTunnel(ctx context.Context, target proof.Node, service string) *Conn {
	stored, _ := endpoint.tunnelStates.Load(target.ID)
	state, _ := stored.(tunnelState)
	intermediaries := slices.DeleteFunc(slices.Clone(endpoint.Membership().LogNodes), func(node proof.Node) bool { return node.ID == target.ID })
	if len(intermediaries) == 0 || time.Now().Before(state.nextAttemptTime) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first atomic.Pointer[Conn]
	var dials sync.WaitGroup
	for _, intermediary := range append(intermediaries, target) {
		dials.Go(func() {
			switch conn, err := endpoint.dialThrough(ctx, intermediary, target, service); {
			case err != nil:
				endpoint.logger.Debug("connect through a tunnel", "peer", target.Name, "intermediary", intermediary.Name, "error", err)
			case first.CompareAndSwap(nil, conn):
				cancel()
			default:
				conn.Close()
			}
		})
	}
	dials.Wait()
	if first.Load() == nil {
		endpoint.tunnelStates.Store(target.ID, tunnelState{time.Now().Add(tunnelRetryDelay)})
	}
	return first.Load()
}

func (endpoint *Endpoint) dialThrough(ctx context.Context, intermediary, target proof.Node, service string) (*Conn, error) {
	if intermediary == target {
		return endpoint.dialDirectly(ctx, target, service, dialMember)
	}
	outer, err := endpoint.dialDirectly(ctx, intermediary, tunnelService, dialMember)
	if err == nil {
		err = outer.Send(tunnelFrame, canon.AppendUvarint(nil, target.ID))
	}
	if err != nil {
		return nil, err
	}
	return endpoint.requestService(ctx, newTunnelSocket(outer), target, service, dialMember)
}

// closeWhenReachable closes a tunneled connection once a direct dial is fast, so that its owner redials.
func (endpoint *Endpoint) closeWhenReachable(conn *Conn, service string) {
	for notify.Sleep(conn.lifetime, directProbeInterval) == nil {
		ctx, cancel := context.WithTimeout(conn.lifetime, slowDialTime)
		probe, err := endpoint.dialDirectly(ctx, conn.peer, service, dialMember)
		cancel()
		if err == nil {
			probe.Close()
			conn.Close()
		}
	}
}
