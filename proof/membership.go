package proof

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/vinterhall/vinterdb/proof/format"
)

// Membership is the configuration in force for a range of heights. It is immutable and safe for
// concurrent use: callers must not modify its fields or the slices in them.
type Membership struct {
	NetworkID     Hash
	Epoch         Epoch
	FormatVersion uint32
	Limits        Limits
	// Parties are in ascending order of ID.
	Parties  []Party
	LogNodes []Node
	// Sequence is the number of ConfigChanges applied since genesis.
	Sequence uint64
	// Hash commits to the genesis file and to every ConfigChange applied since, in order.
	Hash Hash

	// quorumSequence and quorumChain identify the newest change that a quorum approved.
	quorumSequence uint64
	quorumChain    *quorumLink
	branch         *branchLink
	// partySequences holds the Sequence of each party's newest SetPartyNodes change.
	partySequences map[PartyID]uint64
	highestPartyID PartyID
	retiredNodeIDs []NodeID // Sorted.
	nodesByID      map[NodeID]*Node

	signatureVerifier SignatureVerifier
}

// NewMembership validates genesis and returns the membership at height 1.
func NewMembership(genesis *Genesis) (*Membership, error) {
	if err := CheckVersion("genesis", genesis.Version); err != nil {
		return nil, err
	}
	networkID := genesis.NetworkID()
	membership := &Membership{
		NetworkID: networkID, Epoch: 1, FormatVersion: genesis.Version, Limits: genesis.Limits,
		LogNodes: slices.Clone(genesis.LogNodes), Hash: networkID,
		quorumChain: &quorumLink{hash: networkID}, partySequences: map[PartyID]uint64{},
		branch:            &branchLink{id: networkID, epoch: 1, signingID: networkID},
		signatureVerifier: cmp.Or[SignatureVerifier](genesis.SignatureVerifier, standardSignatureVerifier{}),
	}
	for _, party := range genesis.Parties {
		if err := membership.addParty(party); err != nil {
			return nil, fmt.Errorf("genesis: %w", err)
		}
	}
	if err := genesis.validateNames(); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if err := membership.buildIndex(); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if err := cmp.Or(membership.checkUniqueness(nil), membership.checkAddedKeys(nil), new(Membership).checkNodeIdentities(new(ConfigAction), membership)); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	return membership, nil
}

func (membership *Membership) addParty(party Party) error {
	if party.ID <= membership.highestPartyID {
		return NewInvalidError("party %q: id=%d must exceed %d", party.Name, party.ID, membership.highestPartyID)
	}
	party.Nodes = slices.Clone(party.Nodes)
	membership.highestPartyID = party.ID
	membership.Parties = append(membership.Parties, party)
	return nil
}

// buildIndex validates the limits, parties and nodes, and fills nodesByID.
func (membership *Membership) buildIndex() error {
	membership.nodesByID = map[NodeID]*Node{}
	if count := len(membership.Parties); count < 1 || count > MaxParties {
		return NewInvalidError("party count=%d is outside [1, %d]", count, MaxParties)
	}
	if count := len(membership.LogNodes); count < 1 || count > MaxLogNodes {
		return NewInvalidError("log node count=%d is outside [1, %d]", count, MaxLogNodes)
	}
	for _, party := range membership.Parties {
		if err := party.validate(); err != nil {
			return err
		}
		if err := membership.indexNodes(party.ID, party.Nodes); err != nil {
			return err
		}
	}
	return cmp.Or(membership.indexNodes(0, membership.LogNodes), membership.Limits.Validate(membership.FormatVersion))
}

func (membership *Membership) indexNodes(partyID PartyID, nodes []Node) error {
	for index := range nodes {
		node := &nodes[index]
		if err := node.validate(partyID); err != nil {
			return err
		}
		if membership.isNodeIDUsed(node.ID) {
			return NewInvalidError("node %q: id=%d is or was in use", node.Name, node.ID)
		}
		membership.nodesByID[node.ID] = node
	}
	return nil
}

func (membership *Membership) isNodeIDUsed(id NodeID) bool {
	_, isRetired := slices.BinarySearch(membership.retiredNodeIDs, id)
	return isRetired || membership.nodesByID[id] != nil
}

// checkUniqueness rejects a key that appears twice, and two parties or two nodes of the same name, which from
// format version 4 must be of one party or of the log.
// A key of shareableKeys may belong to both one party and one node.
func (membership *Membership) checkUniqueness(shareableKeys []PublicKey) error {
	keyOwners := map[PublicKey]string{}
	owners := map[string]bool{}
	register := func(kind, name string, key PublicKey) error {
		owner := fmt.Sprintf("%s %q", kind, name)
		if owners[owner] {
			return NewInvalidError("%s appears twice", owner)
		}
		if other, exists := keyOwners[key]; exists {
			return NewInvalidError("%s and %s have the same key=%s", other, owner, key)
		}
		owners[owner], keyOwners[key] = true, owner
		return nil
	}
	for _, party := range membership.Parties {
		if err := register("party", party.Name, party.AdminKey); err != nil {
			return err
		}
	}
	for _, key := range shareableKeys {
		delete(keyOwners, key)
	}
	for node := range membership.Nodes() {
		kind := "node"
		if node.Party != 0 && membership.Rules().HasPartyNodeIdentities() {
			kind = fmt.Sprintf("party=%d node", node.Party)
		}
		if err := register(kind, node.Name, node.PublicKey); err != nil {
			return err
		}
	}
	return nil
}

// Rules returns the rules of the active format version.
func (membership *Membership) Rules() format.Rules { return format.NewRules(membership.FormatVersion) }

// Quorum returns the number of parties that countersign a statement or approve a change.
func (membership *Membership) Quorum() int {
	limits := &membership.Limits
	return (len(membership.Parties)*limits.QuorumNumerator + limits.QuorumDenominator - 1) / limits.QuorumDenominator
}

// Majority returns the number of log nodes that sign a checkpoint.
func (membership *Membership) Majority() int { return len(membership.LogNodes)/2 + 1 }

// Nodes yields the log nodes and then each party's nodes.
func (membership *Membership) Nodes() iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for _, node := range membership.LogNodes {
			if !yield(node) {
				return
			}
		}
		for index := range membership.Parties {
			for _, node := range membership.Parties[index].Nodes {
				if !yield(node) {
					return
				}
			}
		}
	}
}

// ListNodes returns the nodes that have role, in the order of Nodes.
func (membership *Membership) ListNodes(role Role) (nodes []Node) {
	for node := range membership.Nodes() {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// FindNode looks a node up by ID, in constant time.
func (membership *Membership) FindNode(id NodeID) (Node, bool) {
	if node := membership.nodesByID[id]; node != nil {
		return *node, true
	}
	return Node{}, false
}

// FindNodeByKey looks a node up by public key, in linear time.
func (membership *Membership) FindNodeByKey(key PublicKey) (Node, bool) {
	return findFirst(membership.Nodes(), func(node Node) bool { return node.PublicKey == key })
}

// FindNodeByName returns the first node with that name in the order of Nodes, in linear time. Nodes of different
// parties can share a name.
func (membership *Membership) FindNodeByName(name string) (Node, bool) {
	return findFirst(membership.Nodes(), func(node Node) bool { return node.Name == name })
}

// FindParty looks a party up by ID.
func (membership *Membership) FindParty(id PartyID) (Party, bool) {
	if index, found := membership.findPartyIndex(id); found {
		return membership.Parties[index], true
	}
	return Party{}, false
}

func (membership *Membership) findPartyIndex(id PartyID) (int, bool) {
	return slices.BinarySearchFunc(membership.Parties, id, func(party Party, id PartyID) int { return cmp.Compare(party.ID, id) })
}

// FindPartyByName looks a party up by name, in linear time.
func (membership *Membership) FindPartyByName(name string) (Party, bool) {
	return findFirst(slices.Values(membership.Parties), func(party Party) bool { return party.Name == name })
}

func findFirst[T any](elements iter.Seq[T], matches func(T) bool) (zero T, found bool) {
	for element := range elements {
		if matches(element) {
			return element, true
		}
	}
	return zero, false
}

// NextPartyID returns the lowest ID that an admitted party may have.
func (membership *Membership) NextPartyID() PartyID { return membership.highestPartyID + 1 }

// ListUnusedNodeIDs returns the count lowest IDs that new nodes may have.
func (membership *Membership) ListUnusedNodeIDs(count int) (ids []NodeID) {
	for id := NodeID(1); len(ids) < count; id++ {
		if !membership.isNodeIDUsed(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
