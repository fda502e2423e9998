package governance

import (
	"fmt"
	"net"
	"strconv"

	"github.com/vinterhall/vinterdb/proof"
)

const descriptorType = "descriptor"

// Descriptor is the public half of an organization's keys: a party with its nodes, or one log node.
type Descriptor struct {
	DocumentHeader
	Name string `json:"name"`
	// AdminKey is zero for a log node.
	AdminKey proof.PublicKey  `json:"admin_key,omitzero"`
	Nodes    []NodeDescriptor `json:"nodes"`
}

// NodeDescriptor is a proof.Node without the IDs, which the genesis file or a proposal assigns.
type NodeDescriptor struct {
	Name      string          `json:"name"`
	Role      proof.Role      `json:"role"`
	Address   string          `json:"address"`
	PublicKey proof.PublicKey `json:"public_key"`
}

// LoadDescriptors reads descriptor files. Names, roles and keys are validated where they are used.
func LoadDescriptors(paths ...string) ([]Descriptor, error) {
	descriptors := make([]Descriptor, len(paths))
	for index, path := range paths {
		if err := loadDocument(path, descriptorType, &descriptors[index]); err != nil {
			return nil, err
		}
		if err := descriptors[index].validate(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return descriptors, nil
}

func (descriptor *Descriptor) validate() error {
	countByRole := map[proof.Role]int{}
	for _, described := range descriptor.Nodes {
		if _, err := parsePort(described.Address); err != nil {
			return err
		}
		countByRole[described.Role]++
	}
	if descriptor.isLogNode() || countByRole[proof.RoleLog] == 0 && countByRole[proof.RoleVerifier] == 1 {
		return nil
	}
	return fmt.Errorf("%q has %d log nodes and %d verifiers, expected one log node alone or a party with one verifier",
		descriptor.Name, countByRole[proof.RoleLog], countByRole[proof.RoleVerifier])
}

func parsePort(address string) (int, error) {
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	if host == "" || err != nil || port == 0 {
		return 0, fmt.Errorf("address=%q, expected HOST:PORT", address)
	}
	return int(port), nil
}

func (descriptor *Descriptor) isLogNode() bool {
	return len(descriptor.Nodes) == 1 && descriptor.Nodes[0].Role == proof.RoleLog
}

func (described NodeDescriptor) buildNode(id proof.NodeID, party proof.PartyID) proof.Node {
	return proof.Node{ID: id, Name: described.Name, Role: described.Role, Party: party, PublicKey: described.PublicKey, Address: described.Address}
}

// buildParty takes one of nodeIDs for each node.
func (descriptor *Descriptor) buildParty(id proof.PartyID, nodeIDs []proof.NodeID) proof.Party {
	party := proof.Party{ID: id, Name: descriptor.Name, AdminKey: descriptor.AdminKey}
	for index, described := range descriptor.Nodes {
		party.Nodes = append(party.Nodes, described.buildNode(nodeIDs[index], id))
	}
	return party
}

// VerifyEntries checks that genesis lists each organization exactly as its descriptor does.
func VerifyEntries(genesis *proof.Genesis, descriptors []Descriptor) error {
	membership, err := proof.NewMembership(genesis)
	for index := 0; index < len(descriptors) && err == nil; index++ {
		err = descriptors[index].verifyEntry(membership)
	}
	return err
}

func (descriptor *Descriptor) verifyEntry(membership *proof.Membership) error {
	var party proof.Party
	if !descriptor.isLogNode() {
		party, _ = membership.FindPartyByName(descriptor.Name)
		if party.AdminKey != descriptor.AdminKey || len(party.Nodes) != len(descriptor.Nodes) {
			return fmt.Errorf("party %q: expected administration key %s and %d nodes, actual %s and %d",
				descriptor.Name, descriptor.AdminKey, len(descriptor.Nodes), party.AdminKey, len(party.Nodes))
		}
	}
	for _, described := range descriptor.Nodes {
		actual, _ := membership.FindNodeByKey(described.PublicKey)
		if expected := described.buildNode(actual.ID, party.ID); actual != expected {
			return fmt.Errorf("node %q: expected %+v, actual %+v", described.Name, expected, actual)
		}
	}
	return nil
}
