package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/descriptors"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// Serve accepts connections until ctx ends, closes listener, and waits for the handlers to return.
func (endpoint *Endpoint) Serve(ctx context.Context, listener net.Listener) error {
	// Accept fails, and a second Close returns, before the first Close has released the address. A restart
	// binds that address at once, so the deferred call waits for the first.
	closeListener := sync.OnceFunc(func() { listener.Close() })
	defer closeListener()
	defer context.AfterFunc(ctx, closeListener)()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	pendingHandshakes := make(chan struct{}, descriptors.SharePeerHandshakes.LimitCount(maxPendingHandshakes))
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			endpoint.logger.Warn("accept peer connection", "error", err)
			time.Sleep(maximumRedialDelay)
			continue
		}
		select {
		case pendingHandshakes <- struct{}{}:
		default:
			socket.Close()
			continue
		}
		handlers.Go(func() {
			var handler Handler
			var releaseSession func()
			conn, err := endpoint.establish(ctx, endpoint.startTLSServer(endpoint.wrapSocket(socket)), false, func(conn *Conn) (err error) {
				if conn.isOpen {
					if releaseSession, err = endpoint.openSessions.admitSession(conn); err != nil {
						return errors.Join(err, conn.Send(handshakeKind, []byte(err.Error())))
					}
				}
				handler, err = endpoint.answerServiceRequest(conn)
				return err
			})
			<-pendingHandshakes
			if err == nil {
				err = conn.runHandler(ctx, handler)
			}
			if releaseSession != nil {
				releaseSession()
			}
			endpoint.logger.Debug("inbound peer connection ended", "address", socket.RemoteAddr(), "error", err)
		})
	}
}

func (endpoint *Endpoint) answerServiceRequest(conn *Conn) (Handler, error) {
	_, request, err := conn.Receive(handshakeTimeout)
	if err != nil {
		return nil, err
	}
	handler, err := endpoint.findHandler(request, conn)
	if err != nil {
		return nil, errors.Join(err, conn.Send(handshakeKind, []byte(err.Error())))
	}
	return handler, conn.Send(handshakeKind)
}

func (endpoint *Endpoint) findHandler(request []byte, conn *Conn) (Handler, error) {
	reader := canon.NewReader(request)
	if version := reader.ReadUvarint32(); version != protocolVersion {
		return nil, fmt.Errorf("protocol version=%d, expected %d", version, protocolVersion)
	}
	ledgerID, service := proof.ReadHash(&reader), reader.ReadString()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if expected := endpoint.getLedgerID(conn); ledgerID != expected {
		return nil, fmt.Errorf("%s=%s, expected %s", otherLedgerPrefix, ledgerID, expected)
	}
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	if handler := endpoint.handlers[serviceKey{service, conn.isOpen}]; handler != nil {
		return handler, nil
	}
	return nil, newUnknownServiceError(service)
}
