package proof

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// ConfigChange is a self-authenticating change of the Membership. A batch carries at most one, and
// it takes effect at the next height.
//
// Changes that need a quorum form one hash chain. SetPartyNodes changes, which one party approves
// alone, are numbered per party instead. Otherwise a party could invalidate every pending proposal,
// including its own removal, by rotating a key, and each receipt would carry every party's rotations.
type ConfigChange struct {
	// Epoch is the epoch before the change.
	Epoch Epoch `json:"epoch"`
	// Sequence counts from 1, in the quorum's chain or among the party's own changes.
	Sequence uint64 `json:"sequence"`
	// PreviousHash is the ProposalHash of the previous change in the quorum's chain. It is the
	// network ID for the first one, and for every SetPartyNodes change.
	PreviousHash Hash         `json:"previous_hash"`
	Action       ConfigAction `json:"action"`
	// Approvals are in strictly ascending order of party.
	Approvals []Approval `json:"approvals,omitempty"`
}

// Approval is the signature of a party's administration key over a ConfigChange.
type Approval struct {
	Party     PartyID   `json:"party"`
	Signature Signature `json:"signature"`
}

// ConfigAction is a union: exactly one field is set.
type ConfigAction struct {
	AdmitParty     *Party              `json:"admit_party,omitempty"`
	RemoveParty    *PartyID            `json:"remove_party,omitempty"`
	SetAdminKey    *PartyAdminKey      `json:"set_admin_key,omitempty"`
	SetPartyNodes  *PartyNodes         `json:"set_party_nodes,omitempty"`
	ReplaceLogNode *LogNodeReplacement `json:"replace_log_node,omitempty"`
	SetLimits      *Limits             `json:"set_limits,omitempty"`
	ActivateFormat *uint32             `json:"activate_format,omitempty"`
	// ChangeBranch replaces RecoverFork from format version 4.
	RecoverFork  *ForkRecovery `json:"recover_fork,omitempty"`
	ChangeBranch *ForkRecovery `json:"change_branch,omitempty"`
}

// PartyAdminKey replaces a party's lost or compromised administration key.
type PartyAdminKey struct {
	Party    PartyID   `json:"party"`
	AdminKey PublicKey `json:"admin_key"`
}

// PartyNodes replaces a party's whole node list. A node that keeps its ID must keep its role, and
// may change its key, name and address.
type PartyNodes struct {
	Party PartyID `json:"party"`
	Nodes []Node  `json:"nodes,omitempty"`
	// PossessionProofs holds a result of ProvePossession for each of Membership.ListUnprovenNodes.
	PossessionProofs []Signature `json:"possession_proofs,omitempty"`
}

// LogNodeReplacement replaces one log node with a node that has an unused ID.
type LogNodeReplacement struct {
	Removed NodeID `json:"removed"`
	Added   Node   `json:"added"`
}

// ForkRecovery names the branch that continues and its log nodes, and increments the epoch.
// The batch at SurvivingHeight+1 carries it.
type ForkRecovery struct {
	SurvivingHeight Height `json:"surviving_height"`
	SurvivingRoot   Hash   `json:"surviving_root"`
	LogNodes        []Node `json:"log_nodes"`
}

func (change *ForkRecovery) append(buffer []byte) []byte {
	return AppendNodes(append(canon.AppendUvarint(buffer, change.SurvivingHeight), change.SurvivingRoot[:]...), change.LogNodes)
}

func readForkRecovery(reader *canon.Reader) *ForkRecovery {
	return &ForkRecovery{Height(reader.ReadUvarint()), ReadHash(reader), ReadNodes(reader)}
}

const (
	tagAdmitParty = iota + 1
	tagRemoveParty
	tagSetAdminKey
	tagSetPartyNodes
	tagReplaceLogNode
	tagSetLimits
	tagActivateFormat
	tagRecoverFork
	tagSetVersionedLimits
	tagChangeBranch
	tagSetProvenPartyNodes
)

func (action *ConfigAction) countFields() (count int) {
	for _, isSet := range []bool{
		action.AdmitParty != nil, action.RemoveParty != nil, action.SetAdminKey != nil, action.SetPartyNodes != nil,
		action.ReplaceLogNode != nil, action.SetLimits != nil, action.ActivateFormat != nil, action.RecoverFork != nil,
		action.ChangeBranch != nil,
	} {
		if isSet {
			count++
		}
	}
	return count
}

// GetFormatVersion returns the lowest format version that can express the action.
func (action *ConfigAction) GetFormatVersion() uint32 {
	if action.SetLimits != nil {
		return action.SetLimits.getFormatVersion()
	}
	if action.ChangeBranch != nil || action.SetPartyNodes != nil && len(action.SetPartyNodes.PossessionProofs) > 0 {
		return 4
	}
	return 1
}

func (action *ConfigAction) append(buffer []byte) []byte {
	switch {
	case action.AdmitParty != nil:
		return action.AdmitParty.append(append(buffer, tagAdmitParty))
	case action.RemoveParty != nil:
		return canon.AppendUvarint(append(buffer, tagRemoveParty), *action.RemoveParty)
	case action.SetAdminKey != nil:
		buffer = canon.AppendUvarint(append(buffer, tagSetAdminKey), action.SetAdminKey.Party)
		return append(buffer, action.SetAdminKey.AdminKey[:]...)
	case action.SetPartyNodes != nil && len(action.SetPartyNodes.PossessionProofs) > 0:
		buffer = canon.AppendUvarint(append(buffer, tagSetProvenPartyNodes), action.SetPartyNodes.Party)
		return appendSignatures(AppendNodes(buffer, action.SetPartyNodes.Nodes), action.SetPartyNodes.PossessionProofs)
	case action.SetPartyNodes != nil:
		buffer = canon.AppendUvarint(append(buffer, tagSetPartyNodes), action.SetPartyNodes.Party)
		return AppendNodes(buffer, action.SetPartyNodes.Nodes)
	case action.ReplaceLogNode != nil:
		buffer = canon.AppendUvarint(append(buffer, tagReplaceLogNode), action.ReplaceLogNode.Removed)
		return action.ReplaceLogNode.Added.append(buffer)
	case action.SetLimits != nil:
		if version := action.GetFormatVersion(); version > 1 {
			return action.SetLimits.append(append(buffer, tagSetVersionedLimits, byte(version)), version)
		}
		return action.SetLimits.append(append(buffer, tagSetLimits), 1)
	case action.ActivateFormat != nil:
		return canon.AppendUvarint(append(buffer, tagActivateFormat), *action.ActivateFormat)
	case action.RecoverFork != nil:
		return action.RecoverFork.append(append(buffer, tagRecoverFork))
	case action.ChangeBranch != nil:
		return action.ChangeBranch.append(append(buffer, tagChangeBranch))
	}
	return append(buffer, 0)
}

func readConfigAction(reader *canon.Reader) (action ConfigAction) {
	switch tag := reader.ReadUint8(); tag {
	case tagAdmitParty:
		action.AdmitParty = new(readParty(reader))
	case tagRemoveParty:
		action.RemoveParty = new(PartyID(reader.ReadUvarint32()))
	case tagSetAdminKey:
		action.SetAdminKey = &PartyAdminKey{PartyID(reader.ReadUvarint32()), PublicKey(ReadHash(reader))}
	case tagSetPartyNodes:
		action.SetPartyNodes = &PartyNodes{PartyID(reader.ReadUvarint32()), ReadNodes(reader), nil}
	case tagSetProvenPartyNodes:
		action.SetPartyNodes = &PartyNodes{PartyID(reader.ReadUvarint32()), ReadNodes(reader), readPossessionProofs(reader)}
	case tagReplaceLogNode:
		action.ReplaceLogNode = &LogNodeReplacement{NodeID(reader.ReadUvarint32()), readNode(reader)}
	case tagSetLimits:
		action.SetLimits = new(readLimits(reader, 1))
	case tagSetVersionedLimits:
		action.SetLimits = new(readVersionedLimits(reader))
	case tagActivateFormat:
		action.ActivateFormat = new(reader.ReadUvarint32())
	case tagRecoverFork:
		action.RecoverFork = readForkRecovery(reader)
	case tagChangeBranch:
		action.ChangeBranch = readForkRecovery(reader)
	default:
		reader.Failf("unknown configuration action tag=%d", tag)
	}
	return action
}

func (change *ConfigChange) appendProposal(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, change.Epoch)
	buffer = canon.AppendUvarint(buffer, change.Sequence)
	buffer = append(buffer, change.PreviousHash[:]...)
	return change.Action.append(buffer)
}

// Append appends the canonical encoding.
func (change *ConfigChange) Append(buffer []byte) []byte {
	return appendList(change.appendProposal(buffer), change.Approvals, func(approval *Approval, buffer []byte) []byte {
		return append(canon.AppendUvarint(buffer, approval.Party), approval.Signature[:]...)
	})
}

// ReadConfigChange is the inverse of ConfigChange.Append.
func ReadConfigChange(reader *canon.Reader) *ConfigChange {
	return &ConfigChange{
		Epoch:        Epoch(reader.ReadUvarint()),
		Sequence:     reader.ReadUvarint(),
		PreviousHash: ReadHash(reader),
		Action:       readConfigAction(reader),
		Approvals: readList(reader, len(Signature{}), func(reader *canon.Reader) Approval {
			approval := Approval{Party: PartyID(reader.ReadUvarint32())}
			reader.ReadInto(approval.Signature[:])
			return approval
		}),
	}
}

// DecodeConfigChange decodes a change. Membership.Apply validates it.
func DecodeConfigChange(encoded []byte) (*ConfigChange, error) {
	return decodeAll(encoded, ReadConfigChange)
}

// ProposalHash identifies the change regardless of its approvals.
func (change *ConfigChange) ProposalHash() Hash {
	return merkle.HashWithPrefix(prefixProposal, change.appendProposal(nil))
}

// Hash covers the approvals too. It is the value of Header.ConfigChangeHash: zero for a nil change.
func (change *ConfigChange) Hash() Hash {
	if change == nil {
		return Hash{}
	}
	return merkle.HashWithPrefix(prefixConfigChange, change.Append(nil))
}

func (change *ConfigChange) buildMessage(signingID Hash) []byte {
	proposalHash := change.ProposalHash()
	return append(beginMessage(contextProposal, signingID, change.Epoch), proposalHash[:]...)
}

// Approve signs the change with the administration key of party and adds the approval.
func (change *ConfigChange) Approve(signingID Hash, party PartyID, adminKey ed25519.PrivateKey) {
	change.AddApproval(Approval{party, signMessage(adminKey, change.buildMessage(signingID))})
}

// AddApproval inserts approval in order, and replaces an earlier one of the same party.
func (change *ConfigChange) AddApproval(approval Approval) {
	index, found := slices.BinarySearchFunc(change.Approvals, approval, func(left, right Approval) int {
		return cmp.Compare(left.Party, right.Party)
	})
	if found {
		change.Approvals[index] = approval
		return
	}
	change.Approvals = slices.Insert(change.Approvals, index, approval)
}
