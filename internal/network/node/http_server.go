package node

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/descriptors"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

const maxHTTPConnections = 1024

var errStarting = errors.New("the node is starting")

func (runtime *Runtime) newHTTPServer() *http.Server {
	limiter := &connectionLimiter{maxCount: descriptors.ShareHTTP.LimitCount(maxHTTPConnections), elements: map[net.Conn]*list.Element{}}
	return &http.Server{
		Handler:           http.HandlerFunc(runtime.routeRequest),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       5 * time.Minute,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(runtime.Logger.Handler(), slog.LevelWarn),
		ConnState:         limiter.observeState,
		ConnContext: func(ctx context.Context, socket net.Conn) context.Context {
			return context.WithValue(ctx, httpConnectionKey{}, httpConnection{socket, limiter})
		},
	}
}

// routeRequest reports no path as unknown while the role may still register it.
func (runtime *Runtime) routeRequest(response http.ResponseWriter, request *http.Request) {
	if runtime.statusSource.Load() == nil {
		if _, pattern := runtime.mux.Handler(request); pattern == "" {
			httpapi.WriteError(response, http.StatusServiceUnavailable, errStarting)
			return
		}
	}
	runtime.mux.ServeHTTP(response, request)
}

// httpConnectionKey is the key of the httpConnection in a request's context.
type httpConnectionKey struct{}

type httpConnection struct {
	socket  net.Conn
	limiter *connectionLimiter
}

// closeSocket does not wait for the client to read a TLS alert.
func closeSocket(socket net.Conn) {
	if encrypted, isEncrypted := socket.(*tls.Conn); isEncrypted {
		socket = encrypted.NetConn()
	}
	socket.Close()
}

// connectionLimiter bounds the open connections. At the limit it closes the one that has gone longest without an
// authenticated request, so clients without a token can neither exhaust the descriptors nor hold every connection.
type connectionLimiter struct {
	maxCount int
	mutex    sync.Mutex
	// evictable has the connections without an authenticated request in progress, oldest first.
	evictable list.List
	// elements maps each open connection to its latest element of evictable.
	elements map[net.Conn]*list.Element
}

func (limiter *connectionLimiter) observeState(socket net.Conn, state http.ConnState) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if state == http.StateNew {
		limiter.elements[socket] = limiter.evictable.PushBack(socket)
	} else if element := limiter.elements[socket]; element != nil && state == http.StateClosed {
		limiter.evictable.Remove(element)
		delete(limiter.elements, socket)
	}
	if len(limiter.elements) > limiter.maxCount {
		oldest := limiter.evictable.Remove(limiter.evictable.Front()).(net.Conn)
		delete(limiter.elements, oldest)
		closeSocket(oldest)
	}
}

func (limiter *connectionLimiter) setEvictable(socket net.Conn, isEvictable bool) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if element := limiter.elements[socket]; element != nil {
		limiter.evictable.Remove(element)
		if isEvictable {
			limiter.elements[socket] = limiter.evictable.PushBack(socket)
		}
	}
}
