package partynode_test

import (
	"encoding/json"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestNodeIsStaleBetweenAcceptingAnAnchorAndItsRestart(t *testing.T) {
	network := newTestNetwork(t)
	replica, checkpoint := network.startReplica(vfs.NewMem()), network.Log.Checkpoint()
	change, err := prooftest.ApproveAction(network.Log.Membership().Latest(), proof.ConfigAction{ChangeBranch: &proof.ForkRecovery{
		SurvivingHeight: checkpoint.Height, SurvivingRoot: checkpoint.Root, LogNodes: []proof.Node{prooftest.NewNode(100, "log100", proof.RoleLog, 0)},
	}})
	require.NoError(t, err)
	chain, err := anchor.VerifyChain(network.Genesis, []*proof.ConfigChange{change})
	require.NoError(t, err)
	decision := anchor.Decision{Party: replica.Self.Party, IssuedAt: 1, Position: anchor.Position{Height: checkpoint.Height, LogRoot: checkpoint.Root}}
	content, err := json.Marshal(anchor.Sign(decision, chain, prooftest.DeriveKey(replica.PartyName)))
	require.NoError(t, err)
	const noticeAnchor = 5
	report := canon.AppendBytes(canon.AppendCount(ledger.AppendOptionalCheckpoint(nil, nil), 1), append([]byte{noticeAnchor}, content...))
	network.requireExpectedState(replica)

	partyNode := replica.current.Load()
	require.False(t, partyNode.IsDisputed())
	partyNode.ForkDetector.AcceptReport(replica.Self, integrity.ReadReport(new(canon.NewReader(report))))
	assert.False(t, partyNode.GetStatus().Ready)
	assert.True(t, partyNode.IsDisputed())
}
