package proof

import (
	"crypto/ed25519"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// LogHead is what a log node signs: the root of the log tree over the batches 1 to Height.
type LogHead struct {
	Epoch  Epoch  `json:"epoch"`
	Term   uint64 `json:"term"`
	Height Height `json:"height"`
	Root   Hash   `json:"root"`
}

// Checkpoint is a LogHead that a majority of log nodes signed, and so stored durably.
type Checkpoint struct {
	LogHead
	// Signatures are in strictly ascending order of node.
	Signatures []NodeSignature `json:"signatures"`
}

// NewCheckpoint returns a checkpoint with a sorted copy of signatures.
func NewCheckpoint(head LogHead, signatures []NodeSignature) Checkpoint {
	return Checkpoint{head, sortSignatures(signatures)}
}

func (head LogHead) appendSignedFields(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, head.Term)
	buffer = canon.AppendUvarint(buffer, head.Height)
	return append(buffer, head.Root[:]...)
}

// Append appends the canonical encoding.
func (head LogHead) Append(buffer []byte) []byte {
	return head.appendSignedFields(canon.AppendUvarint(buffer, head.Epoch))
}

// ReadLogHead is the inverse of LogHead.Append.
func ReadLogHead(reader *canon.Reader) LogHead {
	return LogHead{Epoch(reader.ReadUvarint()), reader.ReadUvarint(), Height(reader.ReadUvarint()), ReadHash(reader)}
}

// Hash returns the value for Submission.Probe.
func (head LogHead) Hash() Hash { return merkle.HashWithPrefix(prefixLogHead, head.Append(nil)) }

func (head LogHead) buildMessage(signingID Hash) []byte {
	return head.appendSignedFields(beginMessage(contextCheckpoint, signingID, head.Epoch))
}

// Sign returns the signature of one log node.
func (head LogHead) Sign(signingID Hash, node NodeID, privateKey ed25519.PrivateKey) NodeSignature {
	return NodeSignature{node, signMessage(privateKey, head.buildMessage(signingID))}
}

// VerifySignature checks the signature of one log node of membership.
func (head LogHead) VerifySignature(membership *Membership, signature NodeSignature) error {
	if err := membership.checkEpoch(head.Epoch); err != nil {
		return err
	}
	_, err := membership.verifyNodeSignature(RoleLog, head.buildMessage(membership.GetSigningID()), signature)
	return err
}

// Verify checks that every signature is valid and that they form a majority of the log nodes of
// membership, which is normally the one at the checkpoint's Height.
func (checkpoint Checkpoint) Verify(membership *Membership) error {
	if err := checkpoint.verifySignatures(membership); err != nil {
		return fmt.Errorf("checkpoint at height=%d: %w", checkpoint.Height, err)
	}
	return nil
}

func (checkpoint Checkpoint) verifySignatures(membership *Membership) error {
	if err := membership.checkEpoch(checkpoint.Epoch); err != nil {
		return err
	}
	if checkpoint.Height == 0 {
		return NewInvalidError("heights start at 1")
	}
	if len(checkpoint.Signatures) < membership.Majority() {
		return NewInvalidError("expected at least %d signatures, actual %d", membership.Majority(), len(checkpoint.Signatures))
	}
	_, err := membership.verifyNodeSignatures(RoleLog, checkpoint.buildMessage(membership.GetSigningID()), checkpoint.Signatures)
	return err
}

// Append appends the canonical encoding.
func (checkpoint Checkpoint) Append(buffer []byte) []byte {
	return appendList(checkpoint.LogHead.Append(buffer), checkpoint.Signatures, (*NodeSignature).Append)
}

// ReadCheckpoint is the inverse of Checkpoint.Append.
func ReadCheckpoint(reader *canon.Reader) Checkpoint {
	return Checkpoint{ReadLogHead(reader), readNodeSignatures(reader)}
}
