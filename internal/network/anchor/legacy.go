package anchor

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
)

// LegacyBranch is a branch to which an earlier release moved a party, which therefore has no anchor for it. A node
// shows it to its siblings, so that one which has lost all its files needs no operator.
type LegacyBranch struct {
	Changes []*proof.ConfigChange `json:"changes"`
	// Statement shows that the recovery took effect.
	Statement *proof.StatementProof `json:"statement"`
}

// GetLegacyBranch returns the node's branch if it follows a countersigned recover_fork without an anchor, or else nil.
func (machine *Machine) GetLegacyBranch() *LegacyBranch {
	if machine.anchor != nil || machine.record.Statement == nil || !machine.chain.hasLegacyBranch() {
		return nil
	}
	return &LegacyBranch{machine.chain.Changes, machine.record.Statement}
}

func (chain Chain) hasLegacyBranch() bool {
	change := chain.FindBranchChange()
	return change != nil && change.Action.RecoverFork != nil
}

// AcceptLegacyBranch takes the unverified branch of a sibling, and reports whether the node must store its record and
// restart. It moves only a node without an anchor and without a batch, so it rolls nothing back.
func (machine *Machine) AcceptLegacyBranch(branch LegacyBranch) (isAdopted bool, _ error) {
	if machine.anchor != nil || machine.ledger.Height() > 0 || machine.needsRollback {
		return false, nil
	}
	if branch.Statement == nil {
		return false, errors.New(`the branch lacks the member "statement"`)
	}
	chain, chainErr := VerifyChain(machine.genesis, branch.Changes)
	signing, statementErr := machine.trust.VerifyStatement(branch.Statement)
	if err := errors.Join(chainErr, statementErr); err != nil {
		return false, err
	}
	known, branchID := machine.chain.Membership, chain.Membership.GetBranchID()
	member, _ := chain.Membership.FindNode(machine.self.ID)
	switch {
	case known.DescendsFrom(branchID):
		return false, nil
	case !chain.hasLegacyBranch() || signing.GetBranchID() != branchID:
		return false, fmt.Errorf("expected a recover_fork and a statement of its branch %s", branchID)
	case !chain.Membership.HasQuorumHash(known.GetQuorumHash()) || member.PublicKey != machine.self.PublicKey:
		return false, fmt.Errorf("the branch %s lacks this node's key or the proposal %s; choose it with `vinterdb anchor`", branchID, known.GetQuorumHash())
	}
	machine.record.Changes, machine.record.Statement, machine.needsRollback = chain.Changes, branch.Statement, true
	return true, nil
}
