package relay

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// An earlier release cannot decode a frame that has a change of a later format version.
func TestCommitFrameOmitsChangesThatItsCheckpointDoesNotNeed(t *testing.T) {
	network := newTestNetwork(t)
	log, subscriber := network.startServer("log1"), network.startServer("party1-replica1")
	ledgertest.CommitBatch(t, log.store, nil, make([]byte, sentGroupBytes))
	membership := log.store.Membership().Latest()
	change, err := prooftest.ApproveAction(membership, proof.ConfigAction{SetLimits: new(membership.Limits)})
	require.NoError(t, err)
	ledgertest.CommitBatch(t, log.store, change)
	ledgertest.CommitBatch(t, log.store, nil)
	emptyRoot, err := log.store.RootAt(0)
	require.NoError(t, err)

	require.NoError(t, subscriber.endpoint.Call(t.Context(), membership.LogNodes[0], ServiceName, func(_ context.Context, conn *transport.Conn) error {
		require.NoError(t, conn.Send(frameSubscribe, logPrefix{root: emptyRoot}.encode()))
		for {
			if kind, payload, err := conn.Receive(receiveTimeout); err != nil || kind == frameCommit {
				require.NotContains(t, string(payload), string(change.Append(nil)))
				return err
			}
		}
	}))
}
