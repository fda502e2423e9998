package node

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestActivationNeedsLogMajorityAndPartyQuorum(t *testing.T) {
	genesis := prooftest.NewGenesis(3, 3, 3)
	prooftest.SetFormatVersion(genesis, 1)
	membership, err := proof.NewMembership(genesis)
	require.NoError(t, err)
	require.Contains(t, getFormatWarning(membership), "dishonest party")
	checkSupport := func(version uint32, oldNodeNames ...string) error {
		return checkFormatSupport(membership, version, func(peer proof.Node) (PeerStatus, error) {
			switch {
			case peer.Name == "log3", peer.Party == 3:
				return PeerStatus{}, context.DeadlineExceeded
			case slices.Contains(oldNodeNames, peer.Name):
				return PeerStatus{}, nil
			}
			return PeerStatus{SupportedFormatVersion: version, Ready: true}, nil
		})
	}
	require.NoError(t, checkSupport(2, "party1-replica1"))
	require.ErrorContains(t, checkSupport(2, "log2"), "log2 needs an upgrade, log3 is unreachable")
	require.ErrorContains(t, checkSupport(2, "party2-verifier"), "has that of 1 parties")
	require.ErrorContains(t, checkSupport(2, "party1-replica1", "party1-replica3"), "has that of 1 parties")
	require.ErrorIs(t, checkSupport(proof.FormatVersion+1), proof.ErrUnsupportedVersion)
}

func TestActivationWaitsForAVersionDependentJob(t *testing.T) {
	checkSupport := func(activeVersion uint32, status PeerStatus) error {
		genesis := prooftest.NewGenesis(3, 3, 3)
		prooftest.SetFormatVersion(genesis, activeVersion)
		membership, err := proof.NewMembership(genesis)
		require.NoError(t, err)
		status.SupportedFormatVersion = 3
		return checkFormatSupport(membership, 3, func(proof.Node) (PeerStatus, error) { return status, nil })
	}
	require.ErrorContains(t, checkSupport(1, PeerStatus{Ready: true, BlockingJob: 7}), "schema change at position 7")
	require.ErrorContains(t, checkSupport(1, PeerStatus{}), "is not ready", "a node that lags may not have the job yet")
	require.NoError(t, checkSupport(2, PeerStatus{BlockingJob: 7}), "versions 2 and 3 convert alike")
}
