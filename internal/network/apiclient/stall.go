package apiclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// DefaultStallTimeout is the initial value of Client.StallTimeout.
const DefaultStallTimeout = 2 * time.Minute

// ErrStalled is wrapped by the error of a request that exceeded Client.StallTimeout.
var ErrStalled = errors.New("the node is stalled")

// ErrConnectionClosed replaces io.ErrUnexpectedEOF, which a decoder would report as truncated data.
var ErrConnectionClosed = errors.New("the node closed the connection during its response")

// timedBody cancels its request when one wait exceeds timeout.
type timedBody struct {
	io.ReadCloser
	timeout time.Duration
	cancel  context.CancelFunc
}

func (body *timedBody) runWithTimeout(wait func() error) error {
	timer := time.AfterFunc(body.timeout, body.cancel)
	err := wait()
	if isInTime := timer.Stop(); !isInTime {
		return fmt.Errorf("%w: it sent no data for timeout=%s", ErrStalled, body.timeout)
	}
	return err
}

func (body *timedBody) Read(buffer []byte) (count int, err error) {
	err = body.runWithTimeout(func() (err error) {
		count, err = body.ReadCloser.Read(buffer)
		return err
	})
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return count, ErrConnectionClosed
	}
	return count, err
}

func (body *timedBody) Close() error {
	defer body.cancel()
	return body.ReadCloser.Close()
}

func (client *Client) sendWithStallTimeout(request *http.Request) (response *http.Response, _ error) {
	ctx, cancel := context.WithCancel(request.Context())
	body := &timedBody{timeout: client.StallTimeout, cancel: cancel}
	if err := body.runWithTimeout(func() (err error) {
		response, err = client.http.Do(request.WithContext(ctx)) //nolint:bodyclose // The caller or the cancellation closes it.
		return err
	}); err != nil {
		cancel()
		return nil, err
	}
	body.ReadCloser, response.Body = response.Body, body
	return response, nil
}
