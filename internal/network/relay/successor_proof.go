package relay

import (
	"context"
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// The request of successorServiceName is the quorum hash of the caller's membership. The reply is empty unless the server's
// ledger replaced a log node after that. It then has a checkpoint, the quorum's changes up to the last replacement, and
// the header of that change's batch with its path under the checkpoint.
const (
	successorServiceName      = "relay-successor/1"
	frameSuccessor       byte = 1
)

func (server *Server) serveSuccessor(_ context.Context, conn *transport.Conn) error {
	_, request, err := conn.Receive(receiveTimeout)
	if err != nil {
		return err
	}
	reader := canon.NewReader(request)
	quorumHash := proof.ReadHash(&reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	reply, err := server.encodeSuccessor(quorumHash)
	if err != nil {
		return err
	}
	return conn.Send(frameSuccessor, reply)
}

func (server *Server) encodeSuccessor(quorumHash proof.Hash) ([]byte, error) {
	checkpoint := server.store.Checkpoint()
	if checkpoint == nil {
		return nil, nil
	}
	history := server.store.Membership().TruncateAfter(checkpoint.Height - 1)
	var missing []proof.AppliedChange
	for _, applied := range history.Changes() {
		if applied.Change.Action.SetPartyNodes == nil && (len(missing) > 0 || applied.Change.PreviousHash == quorumHash) {
			missing = append(missing, applied)
		}
	}
	for len(missing) > 0 && missing[len(missing)-1].Change.Action.ReplaceLogNode == nil {
		missing = missing[:len(missing)-1]
	}
	if len(missing) == 0 {
		return nil, nil
	}
	buffer := canon.AppendCount(checkpoint.Append(nil), len(missing))
	for _, applied := range missing {
		buffer = applied.Change.Append(buffer)
	}
	proven, err := server.store.ProveLogReplacement(missing[len(missing)-1].Height, checkpoint.Height)
	return proof.AppendHashes(canon.AppendBytes(buffer, proven.Header.Append(nil)), proven.LogPath), err
}

// fetchSuccessor returns the membership after the last replacement of a log node that peer proves to follow known, or nil if it has none.
func fetchSuccessor(ctx context.Context, endpoint *transport.Endpoint, peer proof.Node, known *proof.Membership) (found *proof.Membership, _ error) {
	err := endpoint.CallAnyKey(ctx, peer, successorServiceName, func(_ context.Context, conn *transport.Conn) error {
		quorumHash := known.GetQuorumHash()
		if err := conn.Send(frameSuccessor, quorumHash[:]); err != nil {
			return err
		}
		_, reply, err := conn.Receive(receiveTimeout)
		if err != nil || len(reply) == 0 {
			return err
		}
		found, err = verifySuccessor(reply, known)
		return err
	})
	return found, err
}

// verifySuccessor needs both of its checks. The changes alone prove nothing, because a forged branch can carry the genuine
// ones. Nor does the checkpoint, because an approved log node whose change was never recorded can add its signature to any.
func verifySuccessor(encoded []byte, known *proof.Membership) (*proof.Membership, error) {
	reader := canon.NewReader(encoded)
	checkpoint := proof.ReadCheckpoint(&reader)
	var changes proof.KeyChanges
	for count := reader.ReadCount(len(proof.Signature{})); len(changes) < count && reader.Err() == nil; {
		changes = append(changes, *proof.ReadConfigChange(&reader))
	}
	header, headerErr := proof.DecodeHeader(reader.ReadBytes())
	headerProof := proof.HeaderProof{Header: header, LogPath: proof.ReadHashes(&reader)}
	if err := errors.Join(headerErr, reader.Finish()); err != nil {
		return nil, err
	}
	// A node changes its epoch only for an anchor.
	if len(changes) == 0 || changes[len(changes)-1].Action.ReplaceLogNode == nil || slices.ContainsFunc(changes, func(change proof.ConfigChange) bool {
		return change.Action.SetPartyNodes != nil || change.Action.GetBranchChange() != nil || known.HasApplied(&change)
	}) {
		return nil, proof.NewInvalidError("expected new changes of the quorum in epoch=%d that end with replace_log_node", known.Epoch)
	}
	membership, err := known.Extend(changes)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(checkpoint.Verify(membership), headerProof.Verify(checkpoint.Height, checkpoint.Root)); err != nil {
		return nil, err
	}
	if last := &changes[len(changes)-1]; last.ProposalHash() != membership.GetQuorumHash() || last.Hash() != header.ConfigChangeHash {
		return nil, proof.NewInvalidError("the batch at height=%d does not have the last change", header.Height)
	}
	return membership, nil
}
