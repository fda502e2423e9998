package proof

// EvidenceKind names a provable misbehavior. It is also the name of the Evidence member that proves it.
type EvidenceKind string

// The kinds of evidence.
const (
	EvidenceFork           EvidenceKind = "fork"
	EvidenceRollback       EvidenceKind = "rollback"
	EvidenceBrokenChain    EvidenceKind = "broken_chain"
	EvidenceWrongStatement EvidenceKind = "wrong_statement"
	EvidenceWrongOutcome   EvidenceKind = "wrong_outcome"
)

// Evidence proves a misbehavior to anyone who has the genesis file. Exactly one pointer is set.
type Evidence struct {
	Envelope
	Fork           *ForkEvidence           `json:"fork,omitempty"`
	Rollback       *RollbackEvidence       `json:"rollback,omitempty"`
	BrokenChain    *BrokenChainEvidence    `json:"broken_chain,omitempty"`
	WrongStatement *WrongStatementEvidence `json:"wrong_statement,omitempty"`
	WrongOutcome   *WrongOutcomeEvidence   `json:"wrong_outcome,omitempty"`
}

// Finding is what authentic evidence establishes. Evidence contains no accusation of its own:
// every field here is derived from signatures.
type Finding struct {
	Kind EvidenceKind `json:"kind"`
	// Height is a height at which the misbehavior is visible. It may have begun earlier.
	Height Height `json:"height"`
	// Description explains the misbehavior in complete sentences.
	Description string `json:"description"`
	// Accused lists the nodes whose own signatures are contradictory or false. If it and AccusedParty are
	// empty, the ordering service as a whole is at fault.
	Accused []Node `json:"accused,omitempty"`
	// AccusedParty is the name of a party that approved a false signer outside the ledger.
	AccusedParty string `json:"accused_party,omitempty"`
	// Checkpoints are those that the evidence contains. Evidence stays authentic after their log keys
	// are retired; verify them against the current membership to tell that case apart.
	Checkpoints []Checkpoint `json:"-"`
	// CheckpointProofs are Checkpoints with their key changes.
	CheckpointProofs []*CheckpointProof `json:"-"`
}

// Verify checks the evidence against the genesis file and returns what it proves.
func (evidence *Evidence) Verify(trust *Trust) (*Finding, error) {
	if err := trust.VerifyEnvelope(evidence.Envelope, TypeEvidence); err != nil {
		return nil, err
	}
	var verifiers []func(*Trust) (*Finding, error)
	add := func(isSet bool, verify func(*Trust) (*Finding, error)) {
		if isSet {
			verifiers = append(verifiers, verify)
		}
	}
	add(evidence.Fork != nil, evidence.Fork.verify)
	add(evidence.Rollback != nil, evidence.Rollback.verify)
	add(evidence.BrokenChain != nil, evidence.BrokenChain.verify)
	add(evidence.WrongStatement != nil, evidence.WrongStatement.verify)
	add(evidence.WrongOutcome != nil, evidence.WrongOutcome.verify)
	if len(verifiers) != 1 {
		return nil, NewInvalidError("expected 1 kind of evidence, actual %d", len(verifiers))
	}
	return verifiers[0](trust)
}

// verifyCheckpoints checks checkpoints of one branch against the genesis file and the pin, adds them
// to the finding, and returns their memberships.
func (finding *Finding) verifyCheckpoints(trust *Trust, checkpoints ...*CheckpointProof) ([]*Membership, error) {
	var memberships []*Membership
	for _, checkpoint := range checkpoints {
		// A recovery abandons a branch legitimately, so checkpoints of different epochs may conflict.
		if checkpoint.Epoch != checkpoints[0].Epoch {
			return nil, NewInvalidError("checkpoints of the epochs %d and %d cannot conflict", checkpoints[0].Epoch, checkpoint.Epoch)
		}
		membership, err := trust.verifyPinnedCheckpoint(checkpoint)
		if err != nil {
			return nil, err
		}
		memberships = append(memberships, membership)
		if expected, actual := memberships[0].GetSigningID(), membership.GetSigningID(); actual != expected {
			return nil, NewInvalidError("checkpoints of the branches %s and %s cannot conflict", expected, actual)
		}
		finding.Checkpoints = append(finding.Checkpoints, checkpoint.Checkpoint)
		finding.CheckpointProofs = append(finding.CheckpointProofs, checkpoint)
	}
	return memberships, nil
}
