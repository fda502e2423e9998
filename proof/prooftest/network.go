// Package prooftest builds networks with known private keys, for tests.
package prooftest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/vinterhall/vinterdb/proof"
)

// DeriveKey returns a deterministic private key. Every node and party that this package creates
// has the key DeriveKey(name), and its signing functions rely on that.
func DeriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	key := ed25519.NewKeyFromSeed(seed[:])
	derivedKeys.Store(proof.GetPublicKey(key), key)
	return key
}

// derivedKeys maps the public key of each result of DeriveKey to that result.
var derivedKeys sync.Map

// AddPossessionProofs returns action with the proofs that a change of a party's nodes lacks, as far as DeriveKey made their keys.
func AddPossessionProofs(membership *proof.Membership, action proof.ConfigAction) proof.ConfigAction {
	if own := action.SetPartyNodes; own != nil && own.PossessionProofs == nil {
		party, _ := membership.FindParty(own.Party)
		action.SetPartyNodes = new(*own)
		for _, node := range membership.ListUnprovenNodes(own) {
			if key, found := derivedKeys.Load(node.PublicKey); found {
				action.SetPartyNodes.PossessionProofs = append(action.SetPartyNodes.PossessionProofs, proof.ProvePossession(key.(ed25519.PrivateKey), party.Name))
			}
		}
	}
	return action
}

// GetPartyNodeID returns the ID at index in the range from which party adds nodes.
func GetPartyNodeID(party proof.PartyID, index int) proof.NodeID {
	return proof.MaxNodeID + 4096*proof.NodeID(party) + proof.NodeID(index)
}

// NewNode returns a node without an address.
func NewNode(id proof.NodeID, name string, role proof.Role, party proof.PartyID) proof.Node {
	return proof.Node{ID: id, Name: name, Role: role, Party: party, PublicKey: proof.GetPublicKey(DeriveKey(name))}
}

// NewParty returns "partyN" with the nodes "partyN-replica1" and so on, and then "partyN-verifier".
func NewParty(id proof.PartyID, firstNodeID proof.NodeID, replicaCount int) proof.Party {
	name := fmt.Sprintf("party%d", id)
	party := proof.Party{ID: id, Name: name, AdminKey: proof.GetPublicKey(DeriveKey(name))}
	for index := range proof.NodeID(replicaCount) {
		party.Nodes = append(party.Nodes, NewNode(firstNodeID+index, fmt.Sprintf("%s-replica%d", name, index+1), proof.RoleReplica, id))
	}
	party.Nodes = append(party.Nodes, NewNode(firstNodeID+proof.NodeID(replicaCount), name+"-verifier", proof.RoleVerifier, id))
	return party
}

// NewGenesis returns a network with default limits and the database "trade". The log nodes "log1"
// and so on have the IDs from 1, and the parties' nodes follow.
func NewGenesis(partyCount, replicaCount, logNodeCount int) *proof.Genesis {
	genesis := &proof.Genesis{Version: proof.FormatVersion, Name: "test", Limits: proof.DefaultLimits(), Databases: []string{"trade"}}
	for index := range proof.NodeID(logNodeCount) {
		genesis.LogNodes = append(genesis.LogNodes, NewNode(index+1, fmt.Sprintf("log%d", index+1), proof.RoleLog, 0))
	}
	for index := range partyCount {
		firstNodeID := proof.NodeID(1 + logNodeCount + index*(replicaCount+1))
		genesis.Parties = append(genesis.Parties, NewParty(proof.PartyID(index+1), firstNodeID, replicaCount))
	}
	return genesis
}

// SetFormatVersion makes the network of genesis start at version.
func SetFormatVersion(genesis *proof.Genesis, version uint32) {
	genesis.Version, genesis.Limits = version, genesis.Limits.ConvertToVersion(version)
}

// SignCheckpoint signs head with the first majority of the log nodes.
func SignCheckpoint(membership *proof.Membership, head proof.LogHead) proof.Checkpoint {
	var signatures []proof.NodeSignature
	for _, node := range membership.LogNodes[:membership.Majority()] {
		signatures = append(signatures, head.Sign(membership.GetSigningID(), node.ID, DeriveKey(node.Name)))
	}
	return proof.NewCheckpoint(head, signatures)
}

// SignStatement signs statement with the first quorum of the verifiers.
func SignStatement(membership *proof.Membership, statement proof.Statement) proof.QuorumStatement {
	var signatures []proof.NodeSignature
	for _, node := range membership.ListNodes(proof.RoleVerifier)[:membership.Quorum()] {
		signatures = append(signatures, statement.Sign(membership.GetSigningID(), node.ID, DeriveKey(node.Name)).NodeSignature)
	}
	return proof.NewQuorumStatement(statement, signatures)
}

// ApproveAction proposes action and approves it with the party concerned or the first quorum of parties.
func ApproveAction(membership *proof.Membership, action proof.ConfigAction) (*proof.ConfigChange, error) {
	change, err := membership.Propose(AddPossessionProofs(membership, action))
	if err != nil {
		return nil, err
	}
	approvers := membership.Parties[:membership.Quorum()]
	if action.SetPartyNodes != nil {
		party, _ := membership.FindParty(action.SetPartyNodes.Party)
		approvers = []proof.Party{party}
	}
	for _, party := range approvers {
		change.Approve(membership.GetSigningID(), party.ID, DeriveKey(party.Name))
	}
	return change, nil
}
