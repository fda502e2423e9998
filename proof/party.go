package proof

import (
	"regexp"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// Role is the function of a node.
type Role string

// The roles.
const (
	RoleLog      Role = "log"
	RoleReplica  Role = "replica"
	RoleVerifier Role = "verifier"
)

// Bounds on the membership.
const (
	MaxNodeID     = 1 << 20
	MaxParties    = 1024
	MaxPartyNodes = 16
	MaxLogNodes   = 9
)

var (
	// Names appear in file names, logs and metrics, so they are restricted to safe characters.
	namePattern    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	addressPattern = regexp.MustCompile(`^[A-Za-z0-9._:%\[\]-]*$`)
)

const (
	maxNameBytes    = 64
	maxAddressBytes = 260
)

// Node is one process of the network.
type Node struct {
	ID   NodeID `json:"id"`
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Party is 0 for a log node.
	Party     PartyID   `json:"party"`
	PublicKey PublicKey `json:"public_key"`
	// Address is the host and port at which other nodes connect.
	Address string `json:"address"`
}

// Party is one member organization.
type Party struct {
	ID   PartyID `json:"id"`
	Name string  `json:"name"`
	// AdminKey is the offline key that approves ConfigChanges.
	AdminKey PublicKey `json:"admin_key"`
	Nodes    []Node    `json:"nodes,omitempty"`
}

func validateName(kind, name string) error {
	if len(name) > maxNameBytes || !namePattern.MatchString(name) {
		return NewInvalidError("%s name=%q must match %s and have at most %d bytes", kind, name, namePattern, maxNameBytes)
	}
	return nil
}

// validate checks a node that is listed under partyID, or among the log nodes if partyID is 0.
func (node *Node) validate(partyID PartyID) error {
	isRoleValid := node.Role == RoleReplica || node.Role == RoleVerifier
	if partyID == 0 {
		isRoleValid = node.Role == RoleLog
	}
	switch {
	case node.ID < 1 || node.ID > MaxNodeID && !node.hasOwnPartysID():
		return NewInvalidError("node %q: id=%d is outside [1, %d]", node.Name, node.ID, MaxNodeID)
	case node.Party != partyID:
		return NewInvalidError("node %q: expected party=%d, actual %d", node.Name, partyID, node.Party)
	case !isRoleValid:
		return NewInvalidError("node %q: role=%q is not allowed for party=%d", node.Name, node.Role, partyID)
	case node.PublicKey == PublicKey{}:
		return NewInvalidError("node %q has no public key", node.Name)
	case len(node.Address) > maxAddressBytes || !addressPattern.MatchString(node.Address):
		return NewInvalidError("node %q: address=%q is not a host and port", node.Name, node.Address)
	}
	return validateName("node", node.Name)
}

func (party *Party) validate() error {
	switch {
	case party.AdminKey == PublicKey{}:
		return NewInvalidError("party %q has no administration key", party.Name)
	case len(party.Nodes) > MaxPartyNodes:
		return NewInvalidError("party %q has %d nodes, the maximum is %d", party.Name, len(party.Nodes), MaxPartyNodes)
	}
	return validateName("party", party.Name)
}

func (node *Node) append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, node.ID)
	buffer = canon.AppendString(buffer, node.Name)
	buffer = canon.AppendString(buffer, node.Role)
	buffer = canon.AppendUvarint(buffer, node.Party)
	buffer = append(buffer, node.PublicKey[:]...)
	return canon.AppendString(buffer, node.Address)
}

func readNode(reader *canon.Reader) Node {
	return Node{
		ID:        NodeID(reader.ReadUvarint32()),
		Name:      reader.ReadString(),
		Role:      Role(reader.ReadString()),
		Party:     PartyID(reader.ReadUvarint32()),
		PublicKey: PublicKey(ReadHash(reader)),
		Address:   reader.ReadString(),
	}
}

// AppendNodes appends the canonical encoding of a node list.
func AppendNodes(buffer []byte, nodes []Node) []byte {
	return appendList(buffer, nodes, (*Node).append)
}

// ReadNodes is the inverse of AppendNodes. It does not validate the nodes.
func ReadNodes(reader *canon.Reader) []Node { return readList(reader, len(PublicKey{}), readNode) }

func (party *Party) append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, party.ID)
	buffer = canon.AppendString(buffer, party.Name)
	buffer = append(buffer, party.AdminKey[:]...)
	return AppendNodes(buffer, party.Nodes)
}

func readParty(reader *canon.Reader) Party {
	return Party{
		ID:       PartyID(reader.ReadUvarint32()),
		Name:     reader.ReadString(),
		AdminKey: PublicKey(ReadHash(reader)),
		Nodes:    ReadNodes(reader),
	}
}
