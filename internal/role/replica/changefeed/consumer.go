package changefeed

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/apiclient"
)

const (
	silenceTimeout = 5 * progressInterval
	reconnectDelay = 250 * time.Millisecond
)

var (
	errStaleNode     = errors.New("the node is stale")
	errIgnoredFormat = errors.New("the node runs a release that has only the native format")
)

// Consumer reads a feed from whichever of a party's replica nodes is current.
type Consumer struct {
	Nodes  []*apiclient.Client
	Tables []string
	Format Format
	// Cursor advances with each handled event.
	Cursor string
	// IsFollowing makes Run wait for new changes instead of returning at the current height.
	IsFollowing bool
	// HandleEvent receives each change once, and progress events, as a line of JSON. Its error ends Run.
	HandleEvent func(operation Operation, line []byte) error
	// ReportFailure receives the reason for each move to another node.
	ReportFailure func(error)
}

// Run consumes the feed. Unless IsFollowing, it gives up after each node has failed once.
func (consumer *Consumer) Run(ctx context.Context) error {
	for attempt := 1; ; attempt++ {
		isRetryable, err := consumer.readStream(ctx, consumer.Nodes[(attempt-1)%len(consumer.Nodes)])
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !isRetryable || !consumer.IsFollowing && attempt == len(consumer.Nodes) {
			return err
		}
		consumer.ReportFailure(err)
		time.Sleep(reconnectDelay)
	}
}

func (consumer *Consumer) readStream(ctx context.Context, node *apiclient.Client) (isRetryable bool, err error) {
	client := *node
	client.StallTimeout = silenceTimeout
	query := url.Values{"table": consumer.Tables, "cursor": {consumer.Cursor}}
	if consumer.Format != "" {
		query.Set("format", string(consumer.Format))
	}
	stream, err := client.OpenStream(ctx, http.MethodGet, Path+"?"+query.Encode(), nil)
	if err != nil {
		refusal, isRefusal := errors.AsType[*apiclient.StatusError](err)
		return !isRefusal || refusal.StatusCode >= http.StatusInternalServerError, err
	}
	defer stream.Close()
	for lines := bufio.NewReaderSize(stream, 64<<10); ; {
		var event Event
		line, err := lines.ReadBytes('\n')
		if err == nil {
			event, err = decodeEventHeader(line)
		}
		if err != nil {
			return true, err
		} else if consumer.Format.isDebezium() && event.Operation != operationDebezium && event.Operation != OperationProgress {
			return true, errIgnoredFormat
		}
		if err := consumer.HandleEvent(event.Operation, line); err != nil {
			return false, err
		}
		consumer.Cursor = event.Cursor
		if event.Stale {
			return true, errStaleNode
		}
		if event.Operation == OperationProgress && !event.More && !consumer.IsFollowing {
			return false, nil
		}
	}
}
