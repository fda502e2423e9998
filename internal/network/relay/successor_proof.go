package relay

import (
	"context"
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// The request of successorServiceName is the quorum hash of the caller's membership. The reply is empty unless the server's
// ledger replaced a log node after that. It then has a checkpoint and the quorum's changes up to the last replacement.
// The previous release adds a header, which this one ignores.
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
	return conn.Send(frameSuccessor, server.encodeSuccessor(quorumHash))
}

func (server *Server) encodeSuccessor(quorumHash proof.Hash) []byte {
	checkpoint := server.store.Checkpoint()
	if checkpoint == nil {
		return nil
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
		return nil
	}
	buffer := canon.AppendCount(checkpoint.Append(nil), len(missing))
	for _, applied := range missing {
		buffer = applied.Change.Append(buffer)
	}
	return buffer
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

// verifySuccessor requires the checkpoint, because a quorum can approve a change that is never recorded. The result only
// says whom to dial.
func verifySuccessor(encoded []byte, known *proof.Membership) (*proof.Membership, error) {
	reader := canon.NewReader(encoded)
	checkpoint := proof.ReadCheckpoint(&reader)
	var changes proof.KeyChanges
	for count := reader.ReadCount(len(proof.Signature{})); len(changes) < count && reader.Err() == nil; {
		changes = append(changes, *proof.ReadConfigChange(&reader))
	}
	if err := reader.Err(); err != nil {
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
	if err := checkpoint.Verify(membership); err != nil {
		return nil, err
	}
	return membership, nil
}
