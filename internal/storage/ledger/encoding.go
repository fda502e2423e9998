package ledger

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// AppendChanges appends the configuration changes of the batches in (afterHeight, lastHeight], each
// with its height.
func AppendChanges(buffer []byte, history *proof.MembershipHistory, afterHeight, lastHeight proof.Height) []byte {
	history = history.TruncateAfter(lastHeight)
	changes := history.Changes()[len(history.TruncateAfter(afterHeight).Changes()):]
	buffer = canon.AppendCount(buffer, len(changes))
	for _, applied := range changes {
		buffer = applied.Change.Append(canon.AppendUvarint(buffer, applied.Height))
	}
	return buffer
}

// ReadChanges is the inverse of AppendChanges. It returns history with the changes applied, and
// fails reader if one is invalid. The approvals authenticate each change, but not its height.
func ReadChanges(reader *canon.Reader, history *proof.MembershipHistory) *proof.MembershipHistory {
	for range reader.ReadCount(2) {
		height, change := proof.Height(reader.ReadUvarint()), proof.ReadConfigChange(reader)
		if reader.Err() != nil {
			break
		}
		extended, err := history.Apply(height, change)
		if err != nil {
			reader.Failf("configuration change at height=%d: %v", height, err)
			break
		}
		history = extended
	}
	return history
}

// AppendOptionalCheckpoint appends a presence flag and then, unless it is nil, checkpoint.
func AppendOptionalCheckpoint(buffer []byte, checkpoint *proof.Checkpoint) []byte {
	buffer = canon.AppendBool(buffer, checkpoint != nil)
	if checkpoint == nil {
		return buffer
	}
	return checkpoint.Append(buffer)
}

// ReadOptionalCheckpoint is the inverse of AppendOptionalCheckpoint.
func ReadOptionalCheckpoint(reader *canon.Reader) *proof.Checkpoint {
	if !reader.ReadBool() {
		return nil
	}
	return new(proof.ReadCheckpoint(reader))
}
