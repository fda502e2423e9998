package partynode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

// A verifier without data gets an inventory, adopts its sealed ledger, and joins the state at its boundary.

const (
	// inventoryDirectoryName has a trusted inventory from the download until the joined state is open.
	inventoryDirectoryName  = "inventory"
	unverifiedInventoryName = inventoryDirectoryName + ".unverified"
	// joinedMarkerName says that the inventory has produced the state, which could otherwise have outlived an earlier ledger.
	joinedMarkerName = "joined"
)

func (partyNode *Node) getInventoryPath(name string) string {
	return partyNode.runtime.FS.PathJoin(partyNode.runtime.GetDataPath(inventoryDirectoryName), name)
}

func (partyNode *Node) hasPath(path string) bool {
	_, err := partyNode.runtime.FS.Stat(path)
	return err == nil
}

// fetchInventory fills unverifiedInventoryName with a trusted inventory, or else removes it.
func (partyNode *Node) fetchInventory(ctx context.Context) error {
	runtime := partyNode.runtime
	directory := runtime.GetDataPath(unverifiedInventoryName)
	ownErr := runtime.Archive.LoadPending(ctx)
	if !errors.Is(ownErr, archive.ErrUnavailable) {
		ownErr = partyNode.downloadOwnInventory(ctx, directory)
	}
	if ownErr == nil {
		runtime.Logger.Info("fetched the party's inventory")
		return nil
	}
	hadPendingObjects := runtime.Archive.CountPending() > 0
	if err := partyNode.downloadPeerInventory(ctx, directory); err != nil {
		if !hadPendingObjects && runtime.Archive.CountPending() > 0 {
			err = errors.Join(err, runtime.Archive.SetPending(ctx, 0, nil))
		}
		return errors.Join(ownErr, err, runtime.RemoveDataPath(unverifiedInventoryName))
	}
	runtime.Logger.Info("verified the inventory of another party", "own_inventory", ownErr)
	return nil
}

// downloadInventory leaves no inventory if the node must copy all history instead.
func (partyNode *Node) downloadInventory(ctx context.Context) error {
	runtime := partyNode.runtime
	if err := partyNode.abandonJoin(); err != nil {
		return err
	}
	if err := partyNode.fetchInventory(ctx); err != nil {
		runtime.Logger.Info("no base to join from", "error", err)
		return ctx.Err()
	}
	return durable.RenameDirectory(runtime.FS, runtime.GetDataPath(unverifiedInventoryName), runtime.GetDataPath(inventoryDirectoryName))
}

// joinIfInventoryAppears is joinIfFarBehind for a verifier.
func (partyNode *Node) joinIfInventoryAppears(ctx context.Context) error {
	const maxDelay = time.Minute
	runtime := partyNode.runtime
	for delay := joinRetryDelay; ; delay = min(2*delay, maxDelay) {
		if err := notify.Sleep(ctx, delay); err != nil || partyNode.Subscriber.IsFresh(partyNode.State.Height()) {
			return err
		}
		if partyNode.ForkDetector.IsForked() || partyNode.fetchInventory(ctx) != nil {
			continue
		}
		stored, err := state.ReadInventory(runtime.FS, runtime.FS.PathJoin(runtime.GetDataPath(unverifiedInventoryName), StateDirectoryName))
		if err := errors.Join(err, runtime.RemoveDataPath(unverifiedInventoryName)); err != nil {
			return err
		} else if stored.Height() <= 2*partyNode.State.Height() {
			return nil // Most of the copy is done.
		}
		partyNode.joinsLate.Store(true)
		return errJoinsLate
	}
}

// adoptLedger returns the sealed ledger of an inventory in place of empty, if there is one.
func (partyNode *Node) adoptLedger(ctx context.Context, empty *ledger.Store) (*ledger.Store, error) {
	options, path := partyNode.getLedgerOptions(), partyNode.getInventoryPath(LedgerDirectoryName)
	if err := partyNode.downloadInventory(ctx); err != nil {
		return nil, errors.Join(err, empty.Close())
	} else if !partyNode.hasPath(path) {
		return empty, nil
	} else if err := empty.Close(); err != nil {
		return nil, err
	} else if err := durable.ReplaceDirectory(options.FS, options.Directory, path); err != nil {
		return nil, err
	}
	store, err := ledger.Open(options)
	if err == nil || ctx.Err() != nil {
		return store, err
	}
	partyNode.runtime.Logger.Warn("cannot use the sealed ledger in the archive, so copying all batches", "error", err)
	if err := durable.RemoveDirectory(options.FS, options.Directory); err != nil {
		return nil, err
	}
	return ledger.Open(options)
}

// openInventory follows the opening of the state. It sets joinInventory while that is empty, and otherwise ends the join.
func (partyNode *Node) openInventory() error {
	runtime := partyNode.runtime
	if !partyNode.hasPath(runtime.GetDataPath(inventoryDirectoryName)) {
		return nil
	}
	if partyNode.State.Height() == 0 && partyNode.usesInventory() {
		if stored, err := state.ReadInventory(runtime.FS, partyNode.getInventoryPath(StateDirectoryName)); err == nil {
			partyNode.joinInventory = stored
			partyNode.isCopyingState.Store(true)
			return nil
		}
	} else if partyNode.hasPath(partyNode.getInventoryPath(joinedMarkerName)) {
		if err := partyNode.options.Inventory.Adopt(partyNode.getInventoryPath(roleDirectoryName)); err != nil {
			return err
		}
	}
	return partyNode.abandonJoin()
}

// abandonJoin removes the unfinished state first, because it cannot continue without the inventory.
func (partyNode *Node) abandonJoin() error {
	if err := partyNode.runtime.RemoveDataPath(joiningStateDirectoryName); err != nil {
		return err
	}
	return partyNode.runtime.RemoveDataPath(inventoryDirectoryName)
}

// joinFromInventory returns node.ErrRestart. It gives up once it has failed for about as long as a copy of all history would take.
func (partyNode *Node) joinFromInventory(ctx context.Context) error {
	const minRetryDuration, copyDurationPerRow = 10 * time.Second, 10 * time.Microsecond
	runtime, stored, start := partyNode.runtime, partyNode.joinInventory, time.Now()
	options := partyNode.getStateOptions()
	options.Directory = runtime.GetDataPath(joiningStateDirectoryName)
	for deadline := (time.Time{}); ; {
		err := partyNode.getCopyingClient().JoinFromInventory(ctx, options, stored, partyNode.confirmInventory)
		if err == nil {
			err = durable.WriteFile(runtime.FS, partyNode.getInventoryPath(joinedMarkerName), nil)
		}
		if err == nil {
			return partyNode.finishJoin(fmt.Sprintf("joined from the base at height %d", stored.Height()), start)
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		deadline = cmp.Or(deadline, time.Now().Add(minRetryDuration+time.Duration(stored.CountRows())*copyDurationPerRow))
		if errors.Is(err, errOtherBranch) || time.Now().After(deadline) {
			return cmp.Or(partyNode.abandonJoin(), fmt.Errorf("%w: cannot join from the inventory, so copying all history: %s", node.ErrRestart, err.Error()))
		}
		runtime.Logger.Warn("joining failed, retrying", "error", err)
		if err := notify.Sleep(ctx, joinRetryDelay); err != nil {
			return err
		}
	}
}

// confirmInventory checks the joined results and the ledger's branch. It returns the state to copy, whose height is 0 if the node must replay.
func (partyNode *Node) confirmInventory(ctx context.Context, joined *state.Store) (statesync.Target, error) {
	head, err := partyNode.readInventoryHead(partyNode.runtime.GetDataPath(inventoryDirectoryName))
	if err == nil && head.attesterCount > 0 {
		hash, hashErr := partyNode.joinInventory.HashJoinedResults(ctx, joined)
		if err = hashErr; err == nil {
			err = partyNode.confirmHash(ctx, requestResultHash, partyNode.joinInventory.Height(), hash, head.attesterCount)
		}
	}
	progressContext, stopProgress := context.WithCancel(ctx)
	defer stopProgress()
	go partyNode.logLedgerProgress(progressContext, head.Height)
	for err == nil && partyNode.Ledger.Height() < head.Height {
		if err = notify.Sleep(ctx, repairPollInterval); err == nil && partyNode.Ledger.Membership().Latest().Epoch > head.Epoch {
			err = errOtherBranch
		}
	}
	if err != nil {
		return statesync.Target{}, err
	}
	if root, err := partyNode.Ledger.RootAt(head.Height); err != nil || root != head.Root {
		return statesync.Target{}, cmp.Or(err, errOtherBranch)
	}
	err = partyNode.waitForLedger(ctx, partyNode.waitForNetworkHeight(ctx))
	target, targetErr := partyNode.findTransferTarget(ctx)
	if targetErr != nil && ctx.Err() == nil {
		partyNode.runtime.Logger.Warn("no snapshot is available; replaying instead", "error", errors.Join(err, targetErr))
	}
	return target, ctx.Err()
}

// logLedgerProgress runs until ctx ends.
func (partyNode *Node) logLedgerProgress(ctx context.Context, inventoryHeight proof.Height) {
	const interval = 10 * time.Second
	for notify.Sleep(ctx, interval) == nil {
		partyNode.runtime.Logger.Info("copying the batches that the inventory does not have sealed", "height", partyNode.Ledger.Height(), "inventory_height", inventoryHeight)
	}
}
