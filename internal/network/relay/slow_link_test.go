package relay

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// A backlog on a slow link delivers batches, but no timely heartbeats.
func TestGrowingLedgerStartsNoSecondStream(t *testing.T) {
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(1, 1, 1))
	logNode, verifier := network.startServer("log1"), network.startServer("party1-verifier")
	ctx, reportViolation := context.WithCancelCause(t.Context())
	defer reportViolation(nil)
	verifier.endpoint.Handle(ServiceName, func(context.Context, *transport.Conn) error {
		reportViolation(errors.New("the node connected to a fallback source while its ledger was growing"))
		return nil
	})
	replica := network.startServer("party1-replica1")
	replica.running.Go(func() { _ = replica.maintainSources(replica.ctx) })
	ledgertest.CommitBatch(t, logNode.store, nil)
	waitUntil(t, "the first batch arrives", func() bool { return replica.store.Height() == 1 })
	require.NoError(t, context.Cause(ctx))

	replica.running.Go(func() { _ = replica.followFallbackSources(replica.ctx) })
	for start := time.Now(); time.Since(start) < 30*time.Second && notify.Sleep(ctx, 50*time.Millisecond) == nil; {
		ledgertest.CommitBatch(t, logNode.store, nil)
	}
	bugtest.ExpectFailure(t, "journal/bugs/slow-link-duplicates-streams.md", context.Cause(ctx))
}
