package archive

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"
)

const (
	// maxDirectBytes is the size up to which a request costs more than its bytes.
	maxDirectBytes = 128 << 10
	// A URL is used for a third of its validity, which allows for clock skew. 2 billion rows have about 20,000 objects.
	urlValidity, urlLifetime, maxURLCount = 30 * time.Minute, 10 * time.Minute, 1 << 16
	// Amazon S3 closes a connection after about 20 idle seconds.
	maxIdleTime = 15 * time.Second
	// refusalPause follows a response that suggests that the store accepts no presigned URLs.
	refusalPause = time.Minute
)

var errDirectReadsPaused = errors.New("the store has refused a presigned URL")

// directReader reads short ranges on the caller's goroutine, with one presigned URL per object and its own connections. It
// handles only success: the client library repeats any other read, and interprets the error. journal/witnesses.md has the gain.
type directReader struct {
	presign func(ctx context.Context, name string) (*url.URL, error)
	// tlsConfig is nil for plain HTTP.
	tlsConfig *tls.Config

	mutex sync.Mutex
	urls  map[string]signedURL
	// idle has the most recently used connection last.
	idle       []*directConnection
	resumeTime time.Time
	isClosed   bool
}

type signedURL struct {
	// requestStart is the request up to the numbers of its Range header.
	address, requestStart string
	expiry                time.Time
}

type directConnection struct {
	net.Conn
	address  string
	input    *bufio.Reader
	request  []byte
	idleTime time.Time
}

// readRange is as in objectStore, but ends by deadline, and its errors have no meaning.
func (reader *directReader) readRange(ctx context.Context, name string, offset int64, length int, deadline time.Time) ([]byte, error) {
	target, connection, err := reader.prepareRequest(ctx, name, deadline)
	if err != nil {
		return nil, err
	}
	data, status, err := connection.requestRange(target.requestStart, offset, length, deadline)
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	if err == nil && !connection.idleTime.IsZero() && !reader.isClosed {
		reader.idle = append(reader.idle, connection)
		return data, nil
	}
	if status/100 == 3 || status == http.StatusBadRequest || status == http.StatusForbidden {
		reader.urls, reader.resumeTime = nil, time.Now().Add(refusalPause)
	}
	_ = connection.Close() // Nothing is left to send.
	return data, err
}

func (reader *directReader) prepareRequest(ctx context.Context, name string, deadline time.Time) (target signedURL, _ *directConnection, err error) {
	now := time.Now()
	reader.mutex.Lock()
	target, isPaused := reader.urls[name], now.Before(reader.resumeTime)
	connection := reader.takeConnection(now)
	reader.mutex.Unlock()
	if connection != nil && now.Before(target.expiry) && connection.address == target.address {
		return target, connection, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if isPaused {
		err = errDirectReadsPaused
	} else if !now.Before(target.expiry) {
		target, err = reader.signURL(ctx, name)
	}
	if connection != nil && (err != nil || connection.address != target.address) {
		_, connection = connection.Close(), nil // Nothing is left to send.
	}
	if connection == nil && err == nil {
		connection, err = reader.dial(ctx, target.address)
	}
	return target, connection, err
}

// takeConnection requires the mutex. It returns nil if no connection is idle.
func (reader *directReader) takeConnection(now time.Time) (connection *directConnection) {
	for ; len(reader.idle) > 0 && now.Sub(reader.idle[0].idleTime) > maxIdleTime; reader.idle = reader.idle[1:] {
		_ = reader.idle[0].Close() // Nothing is left to send.
	}
	if last := len(reader.idle) - 1; last >= 0 {
		connection, reader.idle = reader.idle[last], reader.idle[:last]
	}
	return connection
}

func (reader *directReader) signURL(ctx context.Context, name string) (signedURL, error) {
	location, err := reader.presign(ctx, name)
	if err != nil {
		return signedURL{}, err
	}
	signed := signedURL{
		address:      net.JoinHostPort(location.Hostname(), cmp.Or(location.Port(), location.Scheme)),
		requestStart: fmt.Sprintf("GET %s HTTP/1.1\r\nHost: %s\r\nRange: bytes=", location.RequestURI(), location.Host), expiry: time.Now().Add(urlLifetime),
	}
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	if len(reader.urls)%maxURLCount == 0 {
		reader.urls = map[string]signedURL{}
	}
	reader.urls[name] = signed
	return signed, nil
}

func (reader *directReader) dial(ctx context.Context, address string) (*directConnection, error) {
	dial := new(net.Dialer).DialContext
	if reader.tlsConfig != nil {
		dial = (&tls.Dialer{Config: reader.tlsConfig}).DialContext
	}
	connection, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	const bufferBytes = 16 << 10
	return &directConnection{Conn: connection, address: address, input: bufio.NewReaderSize(connection, bufferBytes)}, nil
}

// requestRange leaves idleTime zero unless the connection is reusable.
func (connection *directConnection) requestRange(requestStart string, offset int64, length int, deadline time.Time) (data []byte, status int, err error) {
	request := append(strconv.AppendInt(append(connection.request[:0], requestStart...), offset, 10), '-')
	connection.request, connection.idleTime = append(strconv.AppendInt(request, offset+int64(length)-1, 10), "\r\n\r\n"...), time.Time{}
	if err = connection.SetDeadline(deadline); err == nil {
		_, err = connection.Write(connection.request)
	}
	if err != nil {
		return nil, 0, err
	}
	response, err := http.ReadResponse(connection.input, nil) //nolint:bodyclose // The body is read to its end, or the connection is closed.
	if err != nil {
		return nil, 0, err
	}
	// Some servers answer a range with status 200.
	if response.StatusCode/100 != 2 || response.Header.Get("Content-Range") == "" || response.ContentLength <= 0 || response.ContentLength > int64(length) {
		return nil, response.StatusCode, fmt.Errorf("expected a range of up to %d bytes, actual status=%d with %d", length, response.StatusCode, response.ContentLength)
	}
	data = make([]byte, response.ContentLength)
	if _, err = io.ReadFull(response.Body, data); err == nil && !response.Close {
		connection.idleTime = time.Now()
	}
	return data, response.StatusCode, err
}

func (reader *directReader) close() {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	for _, connection := range reader.idle {
		_ = connection.Close() // Nothing is left to send.
	}
	reader.idle, reader.isClosed = nil, true
}
