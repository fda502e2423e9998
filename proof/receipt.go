package proof

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Status is an outcome without its details.
type Status string

// The statuses.
const (
	StatusCommitted Status = "committed"
	StatusAborted   Status = "aborted"
)

// Status returns StatusCommitted or StatusAborted.
func (outcome *Outcome) Status() Status {
	if outcome.IsCommitted() {
		return StatusCommitted
	}
	return StatusAborted
}

// Receipt proves that a transaction is saved at a position, and authenticates its outcome.
// The members from HeaderProof on are the same for all transactions of a batch.
type Receipt struct {
	Envelope
	TransactionHash Hash     `json:"transaction_hash"`
	Position        Position `json:"position"`
	Height          Height   `json:"height"`
	Outcome         Status   `json:"outcome"`
	AffectedRows    uint64   `json:"affected_rows"`
	Abort           *Abort   `json:"abort,omitempty"`
	TransactionPath []Hash   `json:"transaction_path,omitempty"`
	OutcomePath     []Hash   `json:"outcome_path,omitempty"`
	ReceiptBatch
}

// Abort holds the details of an aborted Outcome.
type Abort struct {
	Reason          OutcomeCode `json:"reason"`
	Table           TableID     `json:"table,omitempty"`
	Key             Bytes       `json:"key,omitempty"`
	WinningPosition Position    `json:"winning_position,omitempty"`
	Detail          string      `json:"detail,omitempty"`
}

// ReceiptBatch is the part of a Receipt that depends only on the batch.
type ReceiptBatch struct {
	HeaderProof
	Checkpoint  CheckpointProof `json:"checkpoint"`
	StateDigest Hash            `json:"state_digest"`
	// Exactly one of Attestation and Countersigned authenticates the batch's ResultLeaf.
	Attestation   *Attestation         `json:"attestation,omitempty"`
	Countersigned *CountersignedResult `json:"countersigned,omitempty"`
}

// Attestation is one replica's signature over a header hash and its ResultLeaf. The log orders
// transactions without executing them, so until verifiers countersign, only a replica can vouch for
// an outcome. A false attestation is evidence against its signer.
type Attestation struct {
	NodeSignature
	KeyChangesAfter Hash       `json:"key_changes_after,omitzero"`
	KeyChanges      KeyChanges `json:"key_changes,omitempty"`
}

// CountersignedResult links a header and its ResultLeaf to a quorum statement.
type CountersignedResult struct {
	Statement  StatementProof `json:"statement"`
	LogPath    []Hash         `json:"log_path,omitempty"`
	ResultPath []Hash         `json:"result_path,omitempty"`
}

// VerifiedReceipt is what an authentic receipt establishes.
type VerifiedReceipt struct {
	TransactionHash Hash
	Position        Position
	Height          Height
	Outcome         Outcome
	*VerifiedBatch
}

// VerifiedBatch is the part of a VerifiedReceipt that the receipts of a batch share. It is immutable.
type VerifiedBatch struct {
	Header     Header
	Result     ResultLeaf
	Checkpoint Checkpoint
	// Statement is nil unless the outcome is countersigned.
	Statement *QuorumStatement
	// Attester and AttesterParty name the replica that vouches for the outcome while Statement is nil.
	Attester      Node
	AttesterParty string
}

// buildAttestationMessage takes a membership of the header's epoch or of a later one.
func buildAttestationMessage(covering *Membership, header *Header, result ResultLeaf) []byte {
	headerHash := header.Hash()
	return result.Append(append(beginMessage(contextResult, covering.findBranchAt(header.Epoch).signingID, header.Epoch), headerHash[:]...))
}

func (receipt *Receipt) getOutcome() (Outcome, error) {
	outcome := Outcome{Code: OutcomeCommitted, AffectedRows: receipt.AffectedRows}
	if abort := receipt.Abort; abort != nil {
		outcome = Outcome{abort.Reason, abort.Table, receipt.AffectedRows, abort.Key, abort.WinningPosition, abort.Detail}
	}
	if receipt.Outcome != outcome.Status() || outcome.IsCommitted() != (receipt.Abort == nil) {
		return Outcome{}, NewInvalidError(`outcome=%q contradicts the member "abort"`, receipt.Outcome)
	}
	return outcome, nil
}

// Verify checks every member of the receipt. Trust.VerifyReceipt is faster on encoded receipts.
func (receipt *Receipt) Verify(trust *Trust) (VerifiedReceipt, error) {
	if err := trust.VerifyEnvelope(receipt.Envelope, TypeReceipt); err != nil {
		return VerifiedReceipt{}, err
	}
	outcome, err := receipt.getOutcome()
	if err != nil {
		return VerifiedReceipt{}, err
	}
	header := &receipt.Header
	verified := VerifiedReceipt{TransactionHash: receipt.TransactionHash, Position: receipt.Position, Height: receipt.Height, Outcome: outcome}
	if err := verified.verifyLocation(header, receipt.TransactionPath); err != nil {
		return VerifiedReceipt{}, err
	}
	outcomesRoot, err := merkle.ComputeRootFromPath(outcome.Hash(), uint64(receipt.Position-header.FirstPosition), uint64(header.TransactionCount), receipt.OutcomePath)
	if err != nil {
		return VerifiedReceipt{}, fmt.Errorf("outcome at position=%d: %w", receipt.Position, err)
	}
	verified.VerifiedBatch, err = receipt.verifyBatch(trust, outcomesRoot)
	if err != nil {
		return VerifiedReceipt{}, err
	}
	return verified, nil
}

func (receipt *VerifiedReceipt) verifyLocation(header *Header, transactionPath []Hash) error {
	if receipt.Height != header.Height {
		return NewInvalidError("height=%d differs from the header's height=%d", receipt.Height, header.Height)
	}
	return header.VerifyTransaction(receipt.Position, receipt.TransactionHash, transactionPath)
}

func (batch *ReceiptBatch) verifyBatch(trust *Trust, outcomesRoot Hash) (*VerifiedBatch, error) {
	if err := batch.Verify(batch.Checkpoint.Height, batch.Checkpoint.Root); err != nil {
		return nil, err
	}
	covering, err := trust.VerifyCheckpoint(&batch.Checkpoint)
	if err != nil {
		return nil, err
	}
	verified := &VerifiedBatch{
		Header: batch.Header, Checkpoint: batch.Checkpoint.Checkpoint,
		Result: ResultLeaf{batch.Header.Height, outcomesRoot, batch.StateDigest},
	}
	switch {
	case (batch.Attestation == nil) == (batch.Countersigned == nil):
		err = NewInvalidError(`expected exactly one of the members "attestation" and "countersigned"`)
	case batch.Attestation != nil:
		err = batch.verifyAttestation(trust, covering, verified)
	default:
		err = batch.Countersigned.verify(trust, verified)
	}
	if err != nil {
		return nil, fmt.Errorf("outcome: %w", err)
	}
	return verified, nil
}

func (batch *ReceiptBatch) verifyAttestation(trust *Trust, covering *Membership, verified *VerifiedBatch) error {
	message := buildAttestationMessage(covering, &batch.Header, verified.Result)
	verifySignature := func(membership *Membership) (err error) {
		verified.Attester, err = membership.verifyNodeSignature(RoleReplica, message, batch.Attestation.NodeSignature)
		party, _ := membership.FindParty(verified.Attester.Party)
		verified.AttesterParty = party.Name
		return err
	}
	membership, err := trust.resolveKeysAfter(batch.Attestation.KeyChangesAfter, batch.Attestation.KeyChanges)
	if err != nil {
		return err
	}
	if err := verifySignature(membership); err != nil {
		return err
	}
	if err := trust.verifyAgainstPin(batch.Attestation.KeyChanges, verifySignature); err != nil {
		return err
	}
	return trust.verifyAgainstPin(batch.Checkpoint.KeyChanges, batch.Checkpoint.Verify)
}

func (countersigned *CountersignedResult) verify(trust *Trust, verified *VerifiedBatch) error {
	statement := &countersigned.Statement
	header := HeaderProof{verified.Header, countersigned.LogPath}
	if err := header.Verify(statement.LastHeight, statement.LogRoot); err != nil {
		return err
	}
	result := ResultProof{verified.Result, countersigned.ResultPath}
	if err := result.Verify(&statement.Statement); err != nil {
		return err
	}
	verified.Statement = &statement.QuorumStatement
	_, err := trust.VerifyStatement(statement)
	return err
}
