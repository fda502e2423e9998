package proof_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestNetworkIDCoversEveryMemberOfGenesis(t *testing.T) {
	expected := prooftest.NewGenesis(2, 1, 3)
	requireEveryEditFails(t, encodeJSON(t, expected), func(content []byte) error {
		actual, err := proof.ParseGenesis(content)
		if err == nil && actual.NetworkID() != expected.NetworkID() {
			return proof.ErrInvalid
		}
		return err
	})
}

func TestInvalidGenesisIsRefused(t *testing.T) {
	for expectedError, edit := range map[string]func(*proof.Genesis){
		"have the same key":   func(genesis *proof.Genesis) { genesis.LogNodes[1].PublicKey = genesis.LogNodes[0].PublicKey },
		"appears twice":       func(genesis *proof.Genesis) { genesis.Parties[1].Name = "party1" },
		"is or was in use":    func(genesis *proof.Genesis) { genesis.Parties[0].Nodes[0].ID = 1 },
		"is not allowed":      func(genesis *proof.Genesis) { genesis.Parties[0].Nodes[0].Role = proof.RoleLog },
		"must match":          func(genesis *proof.Genesis) { genesis.LogNodes[0].Name = "../log" },
		"must be above 1/2":   func(genesis *proof.Genesis) { genesis.Limits.QuorumDenominator = 4 },
		"interval_batches=0":  func(genesis *proof.Genesis) { genesis.Limits.IntervalBatches = 0 },
		"log node count=0":    func(genesis *proof.Genesis) { genesis.LogNodes = nil },
		"max_batch_bytes=100": func(genesis *proof.Genesis) { genesis.Limits.MaxBatchBytes = 100 },
	} {
		genesis := prooftest.NewGenesis(2, 1, 3)
		edit(genesis)
		require.ErrorContains(t, genesis.Validate(), expectedError)
	}
}

func TestQuorumIsTwoThirdsRoundedUp(t *testing.T) {
	for partyCount, expected := range map[int]int{1: 1, 2: 2, 3: 2, 4: 3, 40: 27, 41: 28} {
		membership, err := proof.NewMembership(prooftest.NewGenesis(partyCount, 1, 1))
		require.NoError(t, err)
		require.Equal(t, expected, membership.Quorum())
	}
}

func TestEveryEditOfConfigChangeFails(t *testing.T) {
	log := newTestLog(t, 1)
	for _, action := range []proof.ConfigAction{log.newAdmission(), log.newRotation(1), log.newLogReplacement(2), log.newRecovery()} {
		requireEveryEditFails(t, encodeJSON(t, log.approveAction(action)), func(content []byte) error {
			var change proof.ConfigChange
			err := proof.UnmarshalStrict(content, &change)
			if err == nil {
				_, err = log.history.Apply(2, &change)
			}
			return err
		})
	}
}

func TestChangeTakesEffectOnceAtNextHeight(t *testing.T) {
	log := newTestLog(t, 1)
	for _, action := range []proof.ConfigAction{log.newAdmission(), log.newRotation(0)} {
		before, change := log.history.Latest(), log.approveAction(action)
		height := log.appendBatch(change).Header.Height
		require.Same(t, before, log.history.At(height))
		require.Same(t, before, log.history.TruncateAfter(height-1).Latest())
		require.Equal(t, before.Sequence+1, log.history.At(height+1).Sequence)
		_, err := log.history.Apply(height+1, change)
		require.ErrorContains(t, err, "expected sequence=2")
	}
}

func TestPartyCannotBlockItsRemovalByRotatingKeys(t *testing.T) {
	log := newTestLog(t, 1)
	removal := log.approveAction(proof.ConfigAction{RemoveParty: new(proof.PartyID(3))})
	log.applyAction(log.newRotation(2))
	log.appendBatch(removal)
	_, found := log.history.Latest().FindParty(3)
	require.False(t, found)
}

func TestPartyCannotVoidAnAdminKeyReplacementByGivingTheKeyToANode(t *testing.T) {
	newKey := proof.GetPublicKey(prooftest.DeriveKey("replacement"))
	action := proof.ConfigAction{SetAdminKey: &proof.PartyAdminKey{Party: 3, AdminKey: newKey}}
	assignKey := func(membership *proof.Membership, partyID proof.PartyID, key proof.PublicKey) (*proof.Membership, error) {
		party, _ := membership.FindParty(partyID)
		nodes := slices.Clone(party.Nodes)
		nodes[0].PublicKey = key
		change, err := prooftest.ApproveAction(membership, proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: partyID, Nodes: nodes}})
		if err != nil {
			return nil, err
		}
		return membership.Apply(change)
	}
	for _, version := range []uint32{2, 3} {
		// Party 3 stands for the holder of the compromised key.
		for _, collidingParty := range []proof.PartyID{2, 3} {
			genesis := prooftest.NewGenesis(3, 1, 1)
			genesis.Version, genesis.Limits = version, genesis.Limits.ConvertToVersion(version)
			membership, err := proof.NewMembership(genesis)
			require.NoError(t, err)
			replacement, err := prooftest.ApproveAction(membership, action)
			require.NoError(t, err)
			membership, err = assignKey(membership, collidingParty, newKey)
			require.NoError(t, err)
			_, err = membership.Propose(action)
			require.ErrorContains(t, err, "have the same key", "a new proposal with a node's key is a mistake")

			membership, err = membership.Apply(replacement)
			if version == 2 {
				require.ErrorContains(t, err, "have the same key")
				continue
			}
			require.NoError(t, err)
			_, err = assignKey(membership, 1, proof.GetPublicKey(prooftest.DeriveKey("unrelated")))
			require.NoError(t, err, "the duplicate must not block later changes")
			for _, usedKey := range []proof.PublicKey{newKey, membership.Parties[1].AdminKey} {
				_, err = assignKey(membership, 1, usedKey)
				require.ErrorContains(t, err, "have the same key")
			}
		}
	}
}

func TestPartyCannotTakeOverOtherIdentities(t *testing.T) {
	log := newTestLog(t, 1)
	log.applyAction(log.newLogReplacement(0))
	otherPartyNode := log.history.Latest().Parties[1].Nodes[0]
	for expectedError, edit := range map[string]func(*proof.Node){
		"id=6 is or was in use": func(node *proof.Node) { node.ID = otherPartyNode.ID },
		"id=1 is or was in use": func(node *proof.Node) { node.ID = 1 },
		"appears twice":         func(node *proof.Node) { node.Name = "node5-since-2" },
		"have the same key":     func(node *proof.Node) { node.PublicKey = otherPartyNode.PublicKey },
		"expected party=1":      func(node *proof.Node) { node.Party = otherPartyNode.Party },
		"is not allowed":        func(node *proof.Node) { node.Role = proof.RoleLog },
		"cannot change its":     func(node *proof.Node) { node.Role = proof.RoleVerifier },
	} {
		action := log.newRotation(0)
		edit(&action.SetPartyNodes.Nodes[0])
		_, err := log.history.Latest().Propose(action)
		require.ErrorContains(t, err, expectedError)
	}

	change, err := log.history.Latest().Propose(prooftest.AddPossessionProofs(log.history.Latest(), log.newRotation(1)))
	require.NoError(t, err)
	change.Approve(log.history.Latest().GetSigningID(), 1, prooftest.DeriveKey("party1"))
	_, err = log.history.Latest().Apply(change)
	require.ErrorContains(t, err, "cannot approve the nodes of party=2")
}

func TestPartyNodeChangesAreBounded(t *testing.T) {
	log, limits := newTestLog(t, 1), proof.DefaultLimits()
	limits.MaxPartyNodeChanges = 1
	log.applyAction(proof.ConfigAction{SetLimits: &limits})
	log.applyAction(log.newRotation(0))
	_, err := log.history.Latest().Propose(log.newRotation(0))
	require.ErrorContains(t, err, "max_party_node_changes=1")
}

func TestPartyWithTwoVerifiersCountsOnce(t *testing.T) {
	log := newTestLog(t, 1)
	nodes := []proof.Node{prooftest.NewNode(prooftest.GetPartyNodeID(3, 0), "first", proof.RoleVerifier, 3), prooftest.NewNode(prooftest.GetPartyNodeID(3, 1), "second", proof.RoleVerifier, 3)}
	forged := proof.StatementProof{KeyChanges: proof.KeyChanges{*log.approveAction(proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 3, Nodes: nodes}})}}
	forged.Statement = log.signStatement().Statement
	for _, node := range nodes {
		forged.Signatures = append(forged.Signatures, forged.Sign(log.history.Latest().GetSigningID(), node.ID, prooftest.DeriveKey(node.Name)).NodeSignature)
	}
	_, err := log.history.NewTrust().VerifyStatement(&forged)
	require.ErrorContains(t, err, "party=3 signed twice")
}

func TestDocumentsVerifyAfterRandomGovernance(t *testing.T) {
	for seed := range uint64(8) {
		random, log := rand.New(rand.NewPCG(seed, 0)), newTestLog(t, 1)
		trust := log.history.NewTrust()
		for range 16 {
			parties := log.history.Latest().Parties
			actions := []proof.ConfigAction{
				log.newRotation(0), log.newRotation(random.IntN(len(parties))), log.newLogReplacement(random.IntN(3)), log.newAdmission(), log.newRecovery(),
			}
			if len(parties) > 1 {
				actions = append(actions, proof.ConfigAction{RemoveParty: &parties[random.IntN(len(parties))].ID})
			}
			log.applyAction(actions[random.IntN(len(actions))])
			batch := log.appendBatch(nil, log.newSubmission("after", 1))

			pinned, err := trust.Pin(proof.NewStatementDocument(log.history, log.signStatement()))
			require.NoError(t, err, "seed=%d", seed)
			encoded := encodeReceipt(t, log.newReceiptSource([]proof.Height{1, log.getHeight()}[random.IntN(2)], random.IntN(2) == 0), 0)
			_, err = pinned.VerifyReceipt(encoded)
			require.NoError(t, err, "seed=%d", seed)
			summary := batch.Submissions[0].Summarize()
			_, party, err := trust.VerifySubmission(&summary, batch.Header.Epoch, log.history.ProveNodeKey(log.getHeight(), summary.Node), log.history.Latest())
			require.NoError(t, err, "seed=%d", seed)
			require.Equal(t, log.getReplica().Party, party.ID)
		}
	}
}

func TestRotationVerifiesAfterAdminKeyReplacement(t *testing.T) {
	log, adminKey := newTestLog(t, 1), prooftest.DeriveKey("replacement")
	log.applyAction(proof.ConfigAction{SetAdminKey: &proof.PartyAdminKey{Party: 1, AdminKey: proof.GetPublicKey(adminKey)}})
	change := log.approveAction(log.newRotation(0))
	_, err := log.history.Latest().Apply(change)
	require.ErrorContains(t, err, "signature does not match")
	change.Approve(log.history.Latest().GetSigningID(), 1, adminKey)
	log.appendBatch(change)
	_, err = log.history.NewTrust().VerifyReceipt(encodeReceipt(t, log.newReceiptSource(1, false), 0))
	require.NoError(t, err)
}

func TestReceiptOmitsUnrelatedKeyChanges(t *testing.T) {
	log := newTestLog(t, 1)
	log.applyAction(log.newRotation(1))
	log.applyAction(log.newAdmission())
	log.appendBatch(nil, log.newSubmission("after", 1))
	require.False(t, bytes.Contains(encodeReceipt(t, log.newReceiptSource(log.getHeight(), false), 0), []byte("key_changes")))
}

func TestPinRejectsRetiredKeysAndOutgrownQuorums(t *testing.T) {
	for name, test := range map[string]struct {
		newAction       func(*testLog) proof.ConfigAction
		isCountersigned bool
	}{
		"log key":      {func(log *testLog) proof.ConfigAction { return log.newLogReplacement(0) }, false},
		"replica key":  {func(log *testLog) proof.ConfigAction { return log.newRotation(0) }, false},
		"verifier key": {func(log *testLog) proof.ConfigAction { return log.newRotation(1) }, true},
		"quorum":       {(*testLog).newAdmission, true},
		"epoch":        {(*testLog).newRecovery, true},
	} {
		t.Run(name, func(t *testing.T) {
			log := newTestLog(t, 1)
			trust := log.history.NewTrust()
			oldPin, err := trust.Pin(proof.NewStatementDocument(log.history, log.signStatement()))
			require.NoError(t, err)
			oldReceipt := encodeReceipt(t, log.newReceiptSource(1, test.isCountersigned), 0)
			log.applyAction(test.newAction(log))
			log.appendBatch(nil)
			newPin, err := trust.Pin(proof.NewStatementDocument(log.history, log.signStatement()))
			require.NoError(t, err)

			_, err = trust.VerifyReceipt(oldReceipt)
			require.NoError(t, err)
			_, err = newPin.VerifyReceipt(oldReceipt)
			require.ErrorContains(t, err, "trusted statement at height=3")
			for _, pin := range []*proof.Trust{oldPin, newPin} {
				_, err = pin.VerifyReceipt(encodeReceipt(t, log.newReceiptSource(1, test.isCountersigned), 0))
				require.NoError(t, err)
			}
		})
	}
}
