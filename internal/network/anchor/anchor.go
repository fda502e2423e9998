// Package anchor decides which branch of the ledger a party node follows, and whether the node may rely on the log keys
// that it knows. It performs no I/O. docs/internals/verification.md has the states and their invariants.
package anchor

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	documentType     proof.DocumentType = "anchor"
	signatureContext string             = "vinterdb/4/anchor"
)

// Chain is a list of configuration changes in ledger order, and the membership after them.
type Chain struct {
	Changes    []*proof.ConfigChange
	Membership *proof.Membership
}

// VerifyChain checks changes and their approvals.
func VerifyChain(genesis *proof.Genesis, changes []*proof.ConfigChange) (Chain, error) {
	return buildChain(genesis, changes, (*proof.Membership).Apply)
}

func buildChain(genesis *proof.Genesis, changes []*proof.ConfigChange, apply func(*proof.Membership, *proof.ConfigChange) (*proof.Membership, error)) (Chain, error) {
	membership, err := proof.NewMembership(genesis)
	if err != nil {
		return Chain{}, err
	}
	for index, change := range changes {
		if change == nil {
			return Chain{}, fmt.Errorf("change %d is null", index)
		}
		if membership, err = apply(membership, change); err != nil {
			return Chain{}, fmt.Errorf("change %d: %w", index, err)
		}
	}
	return Chain{changes, membership}, nil
}

// GetChain returns every change of history.
func GetChain(history *proof.MembershipHistory) Chain {
	chain := Chain{Membership: history.Latest()}
	for _, applied := range history.Changes() {
		chain.Changes = append(chain.Changes, applied.Change)
	}
	return chain
}

// FindBranchChange returns the change that started the chain's branch, or nil on the first branch.
func (chain Chain) FindBranchChange() *proof.ConfigChange {
	for _, change := range slices.Backward(chain.Changes) {
		if change.Action.GetBranchChange() != nil {
			return change
		}
	}
	return nil
}

// findLastParty returns the party as the chain last had it, which is before its removal if there is one.
func (chain Chain) findLastParty(genesis *proof.Genesis, id proof.PartyID) (_ proof.Party, err error) {
	for index, change := range chain.Changes {
		if removed := change.Action.RemoveParty; removed != nil && *removed == id {
			if chain, err = buildChain(genesis, chain.Changes[:index], (*proof.Membership).Preview); err != nil {
				return proof.Party{}, err
			}
			break
		}
	}
	party, _ := chain.Membership.FindParty(id)
	return party, nil
}

// isSuccessor reports whether candidate is a later membership of the branch of current.
func isSuccessor(candidate, current *proof.Membership) bool {
	return candidate.GetBranchID() == current.GetBranchID() && candidate.Sequence > current.Sequence
}

// Position is a height of a ledger and the root of its log tree at that height.
type Position struct {
	Height  proof.Height `json:"height"`
	LogRoot proof.Hash   `json:"log_root"`
}

// Decision is what a party's operator signs.
type Decision struct {
	Party proof.PartyID `json:"party"`
	// IssuedAt orders the anchors of one party.
	IssuedAt proof.Timestamp `json:"issued_at"`
	// CurrentAt is a time at which the membership was current, or 0 if the operator knows none.
	CurrentAt proof.Timestamp `json:"current_at,omitzero"`
	// Position is one that the party's ledgers must have.
	Position
	// Abandoned lists the IDs of competing branches, whose statements stop no node of the party.
	Abandoned []proof.Hash `json:"abandoned,omitempty"`
}

// Anchor is a party's signed choice of a branch. It is not in the ledger, and is immutable once Sign or Verify has returned it.
type Anchor struct {
	proof.Envelope
	Decision
	MembershipHash proof.Hash            `json:"membership_hash"`
	AdminKey       proof.PublicKey       `json:"admin_key"`
	Signature      proof.Signature       `json:"signature"`
	Changes        []*proof.ConfigChange `json:"changes"`

	membership *proof.Membership
}

// Sign returns the anchor for the branch of chain.
func Sign(decision Decision, chain Chain, adminKey ed25519.PrivateKey) *Anchor {
	anchor := &Anchor{
		Envelope: proof.NewEnvelope(documentType, chain.Membership.NetworkID), Decision: decision, MembershipHash: chain.Membership.Hash,
		AdminKey: proof.GetPublicKey(adminKey), Changes: chain.Changes, membership: chain.Membership,
	}
	anchor.Signature = proof.Signature(ed25519.Sign(adminKey, anchor.buildMessage()))
	return anchor
}

func (anchor *Anchor) buildMessage() []byte {
	message := canon.AppendUvarint(append(canon.AppendString(nil, signatureContext), anchor.NetworkID[:]...), anchor.Party)
	message = canon.AppendUvarint(canon.AppendVarint(canon.AppendVarint(message, anchor.IssuedAt), anchor.CurrentAt), anchor.Height)
	return proof.AppendHashes(slices.Concat(message, anchor.LogRoot[:], anchor.MembershipHash[:]), anchor.Abandoned)
}

// Verify checks a decoded anchor against its own AdminKey. The caller decides whether to trust that key.
func (anchor *Anchor) Verify(genesis *proof.Genesis) error {
	if expected := proof.NewEnvelope(documentType, genesis.NetworkID()); anchor.Envelope != expected {
		return proof.NewInvalidError("expected the envelope %+v, actual %+v", expected, anchor.Envelope)
	}
	if !ed25519.Verify(anchor.AdminKey[:], anchor.buildMessage(), anchor.Signature[:]) {
		return proof.NewInvalidError("the anchor's signature does not match admin_key=%s", anchor.AdminKey)
	}
	chain, err := VerifyChain(genesis, anchor.Changes)
	if err != nil {
		return err
	}
	if chain.Membership.Hash != anchor.MembershipHash {
		return proof.NewInvalidError("expected membership_hash=%s, actual %s", anchor.MembershipHash, chain.Membership.Hash)
	}
	anchor.membership = chain.Membership
	return nil
}

// GetChain returns the changes that lead to the anchor's branch.
func (anchor *Anchor) GetChain() Chain { return Chain{anchor.Changes, anchor.membership} }

// startsBranch reports whether the anchor's position is the surviving one of its branch, which every ledger of that branch has.
func (anchor *Anchor) startsBranch() bool {
	change := anchor.GetChain().FindBranchChange()
	return change != nil && change.Action.GetBranchChange().SurvivingHeight == anchor.Height
}
