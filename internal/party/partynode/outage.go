package partynode

import (
	"context"
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	maxFallbackRecordCount = 4096
	// maxReplayFetches stays below the requests that one peer accepts from a node.
	maxReplayFetches = 8
)

// fetchForReplay gets the group of a version from a peer. The party's own nodes come last, because they share its archive.
func (partyNode *Node) fetchForReplay(ctx context.Context, record state.SealedRecord) (canRetry bool) {
	partyNode.replayFetchSlots <- struct{}{}
	defer func() { <-partyNode.replayFetchSlots }()
	client := partyNode.getStateClient()
	client.ListPeers = func() []proof.Node {
		peers := slices.DeleteFunc(partyNode.listStatePeers(), func(peer proof.Node) bool { return peer.Role != proof.RoleVerifier && peer.Party != client.Party })
		slices.Reverse(peers)
		return peers
	}
	return client.NewSealedReader(ctx, partyNode.State).FetchFallbackRecords(record, recordlog.GroupLength) == nil
}

// NewSealedReader returns a reader of State that asks the other verifiers during an outage of the archive.
func (partyNode *Node) NewSealedReader(ctx context.Context) *statesync.SealedReader {
	return partyNode.getVerifierClient().NewSealedReader(ctx, partyNode.State)
}

// FetchFallbackRecords takes the error of a read of Ledger or State. If that needed sealed data during an outage of the
// archive and a peer supplies the data, the read can be repeated at once.
func (partyNode *Node) FetchFallbackRecords(ctx context.Context, readErr error) (canRetry bool) {
	var err error
	if batch, isBatch := errors.AsType[*ledger.UnavailableError](readErr); isBatch {
		err = integrity.FetchFallbackRecords(ctx, partyNode.runtime, partyNode.Ledger, batch.Height)
	} else if record, isRecord := errors.AsType[*state.UnavailableError](readErr); isRecord {
		err = partyNode.NewSealedReader(ctx).FetchFallbackRecords(record.SealedRecord, maxFallbackRecordCount)
	} else {
		return false
	}
	if err != nil && ctx.Err() == nil {
		partyNode.runtime.Logger.Warn("neither the archive nor a peer supplies sealed history", "read_error", readErr, "peer_error", err)
	}
	return err == nil
}
