package follower

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/statesync"
	"github.com/vinterhall/vinterdb/internal/verifierclient"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A starting node copies state instead of replaying if its ledger lacks transferLedgerGap batches,
	// as on an old or empty disk, or its state lacks transferStateGap, as after an interrupted copy.
	transferLedgerGap = 1_000
	transferStateGap  = 50_000
	// minTransferAge exempts a recent state, because a busy network orders 1,000 batches in a second or two.
	minTransferAge = 2 * time.Minute
	// peerSilenceTimeout is how long a starting node waits for progress before it replays what it has.
	peerSilenceTimeout = 2 * time.Second
)

// transferStateIfFarBehind returns node.ErrRestart if it advanced the state, because the role has not
// seen the skipped batches. Replay reaches the same state, so a failed copy is not an error.
func (follower *Follower) transferStateIfFarBehind(ctx context.Context, initialLedgerHeight proof.Height) error {
	initialHeight := follower.State.Height()
	if initialHeight < follower.Ledger.PrunedHeight() {
		return follower.joinStateWhenPossible(ctx)
	}
	// After a crash the ledger is ahead of the state, whose own last batch may precede a long idle period.
	ageHeight := min(initialHeight+1, initialLedgerHeight)
	if header, err := follower.Ledger.ReadHeader(ageHeight); err == nil && follower.runtime.Now().Sub(header.Timestamp.Time()) < minTransferAge {
		return nil
	}
	networkHeight := follower.waitForNetworkHeight(ctx)
	if networkHeight < initialLedgerHeight+transferLedgerGap && networkHeight < initialHeight+transferStateGap {
		return nil
	}
	follower.isCopyingState.Store(true)
	if err := follower.transferState(ctx, networkHeight); errors.Is(err, node.ErrRestart) {
		return err
	} else if err != nil && ctx.Err() == nil {
		follower.runtime.Logger.Warn("no complete snapshot is available; replaying instead", "error", err)
	}
	if height := follower.State.Height(); height > initialHeight {
		return fmt.Errorf("%w: installed a verified snapshot of heights %d to %d", node.ErrRestart, initialHeight+1, height)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	follower.isCopyingState.Store(false)
	return follower.runtime.RemoveDataPath(joiningStateDirectoryName)
}

// waitForNetworkHeight returns the newest checkpoint height that a peer reports, or the local one.
func (follower *Follower) waitForNetworkHeight(ctx context.Context) proof.Height {
	ctx, cancel := context.WithTimeout(ctx, peerSilenceTimeout)
	defer cancel()
	for {
		freshnessChanged, ledgerChanged := follower.Subscriber.Changed(), follower.Ledger.Changed()
		localHeight, receivedHeight := follower.Ledger.Height(), follower.Subscriber.ReceivedHeight()
		if receivedHeight > localHeight || follower.Subscriber.IsFresh(localHeight) || ctx.Err() != nil {
			return max(localHeight, receivedHeight)
		}
		select {
		case <-ctx.Done():
		case <-freshnessChanged:
		case <-ledgerChanged:
		}
	}
}

func (follower *Follower) transferState(ctx context.Context, networkHeight proof.Height) error {
	for height := follower.Ledger.Height(); height < networkHeight; height = follower.Ledger.Height() {
		stepContext, cancel := context.WithTimeout(ctx, peerSilenceTimeout)
		err := follower.Ledger.WaitForHeight(stepContext, height+1)
		cancel()
		if err != nil {
			return fmt.Errorf("copy the ledger above height=%d: %w", height, err)
		}
	}
	if follower.prunesHistory() && follower.State.Height() == 0 {
		return follower.joinState(ctx)
	}
	statement, err := verifierclient.FetchQuorumStatement(ctx, follower.runtime, follower.Ledger)
	if err != nil {
		return err
	}
	target := statesync.NewTarget(statement.Statement)
	if follower.options.FindMaxTransferHeight != nil {
		maxHeight, err := follower.options.FindMaxTransferHeight(ctx, follower.runtime, follower.Ledger)
		if err != nil {
			return err
		}
		target.Height = min(target.Height, maxHeight)
	}
	if target.Height <= follower.State.Height() {
		return nil
	}
	return follower.getStateClient().TransferState(ctx, follower.State, target)
}

func (follower *Follower) getStateClient() statesync.Client {
	return statesync.Client{
		Endpoint: follower.runtime.Endpoint, ListPeers: follower.listStatePeers,
		Party: follower.runtime.Self.Party, Logger: follower.runtime.Logger,
	}
}

// NewSealedReader returns a reader of State that asks the other verifiers during an outage of the archive.
func (follower *Follower) NewSealedReader(ctx context.Context) *statesync.SealedReader {
	client := follower.getStateClient()
	client.ListPeers = func() []proof.Node {
		return slices.DeleteFunc(follower.listStatePeers(), func(peer proof.Node) bool { return peer.Role != proof.RoleVerifier })
	}
	return client.NewSealedReader(ctx, follower.State)
}

// listStatePeers returns the party's other nodes, and then the other parties' nodes in random order.
func (follower *Follower) listStatePeers() []proof.Node {
	var siblings, others []proof.Node
	for peer := range follower.runtime.Endpoint.Membership().Nodes() {
		switch self := follower.runtime.Self; {
		case peer.Role == proof.RoleLog || peer.ID == self.ID:
		case peer.Party == self.Party:
			siblings = append(siblings, peer)
		default:
			others = append(others, peer)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(siblings, others...)
}
