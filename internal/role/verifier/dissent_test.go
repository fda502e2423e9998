package verifier

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/party/contention"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/party/partynode/partynodetest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestFalseStatementInsideASealedIntervalRaisesAnAlarm(t *testing.T) {
	const height = 3 // The first interval ends at height 5.
	network := newTestNetwork(t, 2)
	network.CommitBatches(1500)
	var opened atomic.Pointer[partynode.Node]
	runVerifier := func(ctx context.Context, runtime *node.Runtime) error {
		runtime.Retention = nodeconfig.Retention(time.Second) // This selects small segments.
		source, err := partynode.Open(ctx, runtime, partynode.Options{})
		if err != nil {
			return err
		}
		defer source.Close(ctx)
		runtime.Retention = nodeconfig.RetainAll // Only the test seals.
		opened.Store(source)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return source.Run(ctx, nil) })
		group.Go(func() error { return verifySource(ctx, runtime, source, new(contention.Tracker)) })
		return group.Wait()
	}
	disk := vfs.NewMem()
	honest := network.StartNode("party1-verifier", proof.RoleVerifier, disk, runVerifier)
	statement := network.requireContiguousSignatures(honest)[0].Statement
	// The restart empties the ledger's cache and stores the sync point that sealing needs.
	honest.Stop()
	honest = network.StartNode("party1-verifier", proof.RoleVerifier, disk, runVerifier)
	network.requireContiguousSignatures(honest)
	require.NoError(t, opened.Load().Ledger.SealBefore(t.Context(), proof.NewTimestamp(time.Now()), network.Log.Height()))
	require.True(t, opened.Load().Ledger.IsSealed(height))

	peer := network.StartNode("party2-verifier", proof.RoleVerifier, vfs.NewMem(), partynodetest.WaitForCancellation)
	var err error
	statement.LastHeight = height
	statement.LogRoot, err = network.Log.RootAt(height)
	require.NoError(t, err)
	signature := statement.Sign(peer.InitialMembership.GetSigningID(), peer.Self.ID, peer.PrivateKey)
	sendGossip(t, peer, honest, gossipMessage{offer: signatureOffer{signatures: []proof.Countersignature{signature}}})
	status := network.WaitForStatus(honest, func(status httpapi.Status) bool { return len(status.Alarms) > 0 })
	require.Equal(t, alarmstore.KindWrongState, status.Alarms[0].Kind)
	require.EqualValues(t, height, status.Alarms[0].Height)
}
