package relay

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
)

func TestBacklogOfDuplicatesEndsOnlyAnUnselectedConnection(t *testing.T) {
	const closedError, completedError = "batches that the ledger has", "unexpected relay frame"
	for name, testCase := range map[string]struct {
		state                   linkState
		isFallback, hasNewBatch bool
		expectedError           string
	}{
		"deselected source":               {expectedError: closedError},
		"deselected source that is ahead": {hasNewBatch: true, expectedError: completedError},
		"fallback source":                 {state: linkState{isSelected: true}, isFallback: true, expectedError: closedError},
		"fallback source that is ahead":   {state: linkState{isSelected: true}, isFallback: true, hasNewBatch: true, expectedError: completedError},
		"selected source":                 {state: linkState{isSelected: true}, expectedError: completedError},
		"second source":                   {state: linkState{isSecondSource: true}, expectedError: completedError},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			source, node := network.startServer("log1"), network.startServer("party1-replica1")
			body := make([]byte, maxDuplicateBytes/2)
			duplicate := ledgertest.CommitBatch(t, node.store, nil, body).Encoded
			backlog := [][]byte{duplicate, duplicate, duplicate}
			if testCase.hasNewBatch {
				backlog[1] = ledgertest.BuildBatch(node.store, nil, body).Encoded
			}
			source.endpoint.Handle(ServiceName, func(ctx context.Context, conn *transport.Conn) error {
				for _, encoded := range backlog {
					if err := conn.Send(frameBatch, encoded); err != nil {
						return err
					}
				}
				// A subscriber that reads the whole backlog fails on this frame with completedError.
				if err := conn.Send(framePoll); err != nil {
					return err
				}
				return receiveRequests(ctx, conn, make(chan logPrefix, 1), make(chan *logPrefix, 1))
			})
			link := &link{subscriber: node.Subscriber, peer: source.self, isFallback: testCase.isFallback, state: testCase.state}
			require.ErrorContains(t, node.endpoint.Call(t.Context(), source.self, ServiceName, link.runConnection), testCase.expectedError)
		})
	}
}
