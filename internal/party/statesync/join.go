package statesync

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state"
)

// planTimeout replaces receiveTimeout for a join plan, whose sender first rewinds each table's bitmap, and for other services.
const planTimeout = time.Minute

// Join builds a pruned store at target in options.Directory, and closes it. After an error, another call continues.
func (client Client) Join(ctx context.Context, options state.Options, target Target) error {
	store, err := client.joinBase(ctx, options, state.JoinOptions{RootHeight: target.RootHeight, ResultRoot: target.ResultRoot})
	if err != nil {
		return err
	}
	if err = client.transferWithinLimit(ctx, store, target); err == nil {
		err = checkJoinedState(store)
	}
	if err = errors.Join(err, store.Close()); errors.Is(err, errUselessJoin) {
		return errors.Join(err, durable.RemoveDirectory(options.FS, options.Directory))
	}
	return err
}

// JoinFromInventory is Join for a complete store. confirm checks the store at the inventory's height. The store may end before
// the target that it returns, because replay can continue from any height.
func (client Client) JoinFromInventory(ctx context.Context, options state.Options, stored *state.Inventory, confirm func(context.Context, *state.Store) (Target, error)) error {
	store, err := client.joinBase(ctx, options, state.JoinOptions{Inventory: stored})
	if err != nil {
		return err
	}
	target, err := confirm(ctx, store)
	if err == nil {
		if transferErr := client.transferWithinLimit(ctx, store, target); transferErr != nil && ctx.Err() == nil {
			client.Logger.Warn("no complete snapshot is available; replaying instead", "height", store.Height(), "error", transferErr)
		}
	}
	return errors.Join(err, ctx.Err(), store.Close())
}

func (client Client) joinBase(ctx context.Context, options state.Options, join state.JoinOptions) (*state.Store, error) {
	for _, peer := range client.ListPeers() {
		join.Peers = append(join.Peers, remotePeer{ctx, client, peer})
		if peer.Party == client.Party {
			join.NearPeerCount++
		}
	}
	store, err := state.Join(ctx, options, join)
	if err == nil {
		_, rowCount := store.Snapshot().CountVersionsAndRows()
		client.Logger.Info("fetched the live versions", "height", store.Height(), "row_count", rowCount, "base_run_count", len(store.BaseRuns().ListActive()))
	}
	return store, err
}

// transferWithinLimit is TransferState for a store that no node maintains yet.
func (client Client) transferWithinLimit(ctx context.Context, store *state.Store, target Target) error {
	defer store.SuspendPacing()()
	shrinker, waitForSpace := state.Shrinker{Store: store}, client.WaitForSpace
	client.WaitForSpace = func(ctx context.Context) error {
		if err := shrinker.AddBytes(ctx, streamBufferBytes); err != nil || waitForSpace == nil {
			return err
		}
		return waitForSpace(ctx)
	}
	return client.TransferState(ctx, store, target)
}

var errUselessJoin = errors.New("the joined state is unusable")

// checkJoinedState checks the base runs and the base height, which the sender of the join plan chose. Replay must need no pruned version.
func checkJoinedState(store *state.Store) error {
	if err := store.CheckJoinedRuns(); errors.Is(err, state.ErrUnauthentic) {
		return fmt.Errorf("%w: %w", errUselessJoin, err)
	} else if err != nil {
		return err
	}
	windowBase, err := store.FindWindowBase(store.Height())
	if err == nil && windowBase < store.BaseHeight() {
		return fmt.Errorf("%w: it lacks part of the conflict window: base height=%d, expected at most %d", errUselessJoin, store.BaseHeight(), windowBase)
	}
	return err
}
