package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

type feedRow struct {
	ID   int64 `json:",string"`
	A, B string
}

// subscription belongs to one goroutine at a time.
type subscription struct {
	cursor  string
	changes []history.FeedChange
}

// followFeed moves its cursor to a random replica node, of any party, at least once a second.
func (s *Session) followFeed(ctx context.Context) {
	random := s.newClient(0, 0).random
	for ; ctx.Err() == nil; time.Sleep(errorBackoff) {
		requestContext, cancel := context.WithTimeout(ctx, time.Second)
		_ = s.readFeed(requestContext, &s.feed, DrawElement(random, s.Network.ListNodes(proof.RoleReplica)), true, 1+random.IntN(200)) // Faults break streams.
		cancel()
	}
}

// readFeed records up to maxChangeCount changes after the cursor of feed, so it may stop inside a transaction.
func (s *Session) readFeed(ctx context.Context, feed *subscription, replica cluster.Node, isFollowing bool, maxChangeCount int) error {
	response, err := sendRequest(ctx, replica, http.MethodGet, fmt.Sprintf("/v1/feed?table=trade.lists&follow=%t&cursor=%s", isFollowing, feed.cursor))
	if refusal, isRefusal := errors.AsType[*apiclient.StatusError](err); isRefusal && refusal.StatusCode == http.StatusBadRequest && s.errorCount.Add(1) <= maximumReportedErrors {
		s.t.Errorf("%s refused the feed's cursor=%s: %v", replica.Name, feed.cursor, err)
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); maxChangeCount > 0; {
		var event struct {
			Cursor, Operation string
			Position          uint64
			Old, New          feedRow
		}
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		feed.cursor = event.Cursor
		if !slices.Contains([]string{"progress", "create_table", "alter_table"}, event.Operation) {
			key := history.Key(2 * event.New.ID)
			feed.changes = append(feed.changes,
				history.FeedChange{Position: event.Position, Key: key, Old: parseList(event.Old.A), New: parseList(event.New.A)},
				history.FeedChange{Position: event.Position, Key: key + 1, Old: parseList(event.Old.B), New: parseList(event.New.B)})
			maxChangeCount--
		}
	}
	return nil
}

func sendRequest(ctx context.Context, member cluster.Node, method, path string) (*http.Response, error) {
	api, err := apiclient.New(member.GetAPIOptions())
	if err != nil {
		return nil, err
	}
	return api.SendRequest(ctx, method, path, nil)
}
