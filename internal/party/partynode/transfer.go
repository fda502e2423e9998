package partynode

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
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
func (partyNode *Node) transferStateIfFarBehind(ctx context.Context, initialLedgerHeight proof.Height) error {
	initialHeight := partyNode.State.Height()
	if partyNode.joinInventory != nil {
		return partyNode.joinFromInventory(ctx)
	} else if initialHeight < partyNode.Ledger.PrunedHeight() {
		return partyNode.joinStateWhenPossible(ctx)
	}
	// After a crash the ledger is ahead of the state, whose own last batch may precede a long idle period.
	ageHeight := min(initialHeight+1, initialLedgerHeight)
	if header, err := partyNode.Ledger.ReadHeader(ageHeight); err == nil && partyNode.runtime.Now().Sub(header.Timestamp.Time()) < minTransferAge {
		return nil
	}
	networkHeight := partyNode.waitForNetworkHeight(ctx)
	if networkHeight < initialLedgerHeight+transferLedgerGap && networkHeight < initialHeight+transferStateGap {
		return nil
	}
	partyNode.isCopyingState.Store(true)
	if err := partyNode.transferState(ctx, networkHeight); errors.Is(err, node.ErrRestart) {
		return err
	} else if err != nil && ctx.Err() == nil {
		partyNode.runtime.Logger.Warn("no complete snapshot is available; replaying instead", "error", err)
	}
	if height := partyNode.State.Height(); height > initialHeight {
		return fmt.Errorf("%w: installed a verified snapshot of heights %d to %d", node.ErrRestart, initialHeight+1, height)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	partyNode.isCopyingState.Store(false)
	return partyNode.runtime.RemoveDataPath(joiningStateDirectoryName)
}

// waitForNetworkHeight returns the newest checkpoint height that a peer reports, or the local one.
func (partyNode *Node) waitForNetworkHeight(ctx context.Context) proof.Height {
	ctx, cancel := context.WithTimeout(ctx, peerSilenceTimeout)
	defer cancel()
	for {
		freshnessChanged, ledgerChanged := partyNode.Subscriber.Changed(), partyNode.Ledger.Changed()
		localHeight, receivedHeight := partyNode.Ledger.Height(), partyNode.Subscriber.ReceivedHeight()
		if receivedHeight > localHeight || partyNode.Subscriber.IsFresh(localHeight) || ctx.Err() != nil {
			return max(localHeight, receivedHeight)
		}
		select {
		case <-ctx.Done():
		case <-freshnessChanged:
		case <-ledgerChanged:
		}
	}
}

// waitForLedger fails once the ledger stops advancing toward networkHeight.
func (partyNode *Node) waitForLedger(ctx context.Context, networkHeight proof.Height) error {
	for height := partyNode.Ledger.Height(); height < networkHeight; height = partyNode.Ledger.Height() {
		stepContext, cancel := context.WithTimeout(ctx, peerSilenceTimeout)
		err := partyNode.Ledger.WaitForHeight(stepContext, height+1)
		cancel()
		if err != nil {
			return fmt.Errorf("copy the ledger above height=%d: %w", height, err)
		}
	}
	return nil
}

// findTransferTarget returns the newest countersigned state that the role may copy instead of replaying.
func (partyNode *Node) findTransferTarget(ctx context.Context) (statesync.Target, error) {
	statement, err := verifierclient.FetchQuorumStatement(ctx, partyNode.runtime, partyNode.Ledger)
	if err != nil {
		return statesync.Target{}, err
	}
	target := statesync.NewTarget(statement.Statement)
	if partyNode.options.FindMaxTransferHeight != nil {
		maxHeight, err := partyNode.options.FindMaxTransferHeight(ctx, partyNode.runtime, partyNode.Ledger)
		if err != nil {
			return statesync.Target{}, err
		}
		target.Height = min(target.Height, maxHeight)
	}
	return target, nil
}

func (partyNode *Node) transferState(ctx context.Context, networkHeight proof.Height) error {
	if err := partyNode.waitForLedger(ctx, networkHeight); err != nil {
		return err
	}
	if partyNode.prunesHistory() && partyNode.State.Height() == 0 {
		return partyNode.joinState(ctx)
	}
	target, err := partyNode.findTransferTarget(ctx)
	if err != nil {
		return err
	}
	return partyNode.getCopyingClient().TransferState(ctx, partyNode.State, target)
}

func (partyNode *Node) getStateClient() statesync.Client {
	return statesync.Client{
		Endpoint: partyNode.runtime.Endpoint, ListPeers: partyNode.listStatePeers,
		Party: partyNode.runtime.Self.Party, Logger: partyNode.runtime.Logger, RebuildDelay: partyNode.chooseRebuildDelay(),
	}
}

// chooseRebuildDelay lets an operator restore an object that all verifiers have lost. Then the first of them replays, and the others wait for it.
func (partyNode *Node) chooseRebuildDelay() time.Duration {
	const minDelay, delayPerRank = 10 * time.Minute, time.Minute
	verifiers := partyNode.runtime.Endpoint.Membership().ListNodes(proof.RoleVerifier)
	if rank := slices.IndexFunc(verifiers, func(peer proof.Node) bool { return peer.ID == partyNode.runtime.Self.ID }); rank >= 0 {
		return minDelay + time.Duration(rank)*delayPerRank
	}
	return 0
}

// getVerifierClient returns a client of the other verifiers.
func (partyNode *Node) getVerifierClient() statesync.Client {
	return partyNode.getStateClient().Filter(func(peer proof.Node) bool { return peer.Role == proof.RoleVerifier })
}

// getCopyingClient returns a client that pauses while the disk is full.
func (partyNode *Node) getCopyingClient() statesync.Client {
	client := partyNode.getStateClient()
	client.WaitForSpace = func(ctx context.Context) error {
		return partyNode.runtime.Disk.WaitUntilBelow(ctx, diskspace.ReplayStopped)
	}
	return client
}

// listStatePeers returns the party's other nodes, and then the other parties' nodes in random order.
func (partyNode *Node) listStatePeers() []proof.Node {
	var siblings, others []proof.Node
	for peer := range partyNode.runtime.Endpoint.Membership().Nodes() {
		switch self := partyNode.runtime.Self; {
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
