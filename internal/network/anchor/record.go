package anchor

import "github.com/vinterhall/vinterdb/proof"

// Record is what a party node has learned about its branch. The node stores it outside its data directory too, so
// that it survives the loss of that disk.
type Record struct {
	NetworkID proof.Hash `json:"network_id"`
	// Revision increases with each stored version.
	Revision uint64 `json:"revision"`
	// AnchorIssuedAt identifies the anchor under which the node recorded Changes and Statement.
	AnchorIssuedAt proof.Timestamp `json:"anchor_issued_at,omitzero"`
	// TrustedUntil ends the trust period.
	TrustedUntil proof.Timestamp `json:"trusted_until"`
	// Changes lead to the newest membership that the node knew within its trust period.
	Changes []*proof.ConfigChange `json:"changes,omitempty"`
	// Statement is a quorum statement of the branch of Changes, or nil.
	Statement *proof.StatementProof `json:"statement,omitempty"`
	Conflicts []Conflict            `json:"conflicts,omitempty"`
}

// Knowledge is what a node's files say about its branch.
type Knowledge struct {
	// Anchor may be nil.
	Anchor *Anchor
	Record Record
	// Chain leads to the newest known membership of the node's branch.
	Chain Chain
}

// NewKnowledge combines a node's files. initial is the chain that names the node's key, and is on the branch of
// anchor unless that is nil.
func NewKnowledge(genesis *proof.Genesis, initial Chain, anchor *Anchor, record Record) (Knowledge, error) {
	knowledge := Knowledge{anchor, record, initial}
	// The node has verified the approvals before it stored them.
	recorded, err := buildChain(genesis, record.Changes, (*proof.Membership).Preview)
	if err != nil {
		return Knowledge{}, err
	}
	if anchor != nil && !isSuccessor(initial.Membership, anchor.membership) {
		knowledge.Chain = anchor.GetChain()
	}
	switch current := knowledge.Chain.Membership; {
	case anchor != nil && anchor.IssuedAt != record.AnchorIssuedAt:
	case isSuccessor(recorded.Membership, current), anchor == nil && !current.DescendsFrom(recorded.Membership.GetBranchID()):
		knowledge.Chain = recorded
	}
	if recorded.Membership.GetBranchID() != knowledge.Chain.Membership.GetBranchID() {
		knowledge.Record.Statement = nil
	}
	return knowledge, nil
}
