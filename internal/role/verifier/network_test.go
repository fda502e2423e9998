package verifier

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/party/partynode/partynodetest"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/proof"
)

type testNetwork struct {
	*partynodetest.Network
	t       *testing.T
	replica partynodetest.Node // of party1; it only dials
}

func newTestNetwork(t *testing.T, partyCount int) *testNetwork {
	network := partynodetest.NewNetwork(t, partyCount)
	return &testNetwork{network, t, network.StartNode("party1-replica1", proof.RoleReplica, vfs.NewMem(), partynodetest.WaitForCancellation)}
}

func (network *testNetwork) startVerifier(party int, fileSystem vfs.FS) partynodetest.Node {
	return network.StartNode(fmt.Sprintf("party%d-verifier", party), proof.RoleVerifier, fileSystem, Run)
}

// requireContiguousSignatures returns the signatures of party1's verifier once it has signed the whole log.
func (network *testNetwork) requireContiguousSignatures(verifier partynodetest.Node) []proof.Countersignature {
	t := network.t
	status := network.WaitForStatus(verifier, func(status httpapi.Status) bool { return status.CountersignedHeight == network.Log.Height() })
	require.Empty(t, status.Alarms)
	network.replica.Endpoint.SetMembership(network.Log.Membership().Latest())
	client := verifierclient.New(verifierclient.Config{Runtime: network.replica.Runtime, Ledger: network.Log})
	signatures, err := client.ReadCountersignatures(t.Context(), 1, 1<<20)
	require.NoError(t, err)
	var lastHeight proof.Height
	for _, signature := range signatures {
		require.Equal(t, lastHeight+1, signature.FirstHeight)
		lastHeight = signature.LastHeight
		_, err := signature.Verify(network.Log.Membership().At(lastHeight))
		require.NoError(t, err)
	}
	require.Equal(t, network.Log.Height(), lastHeight)
	return signatures
}
