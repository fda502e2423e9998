package follower

import (
	"context"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/hashindex"
	"github.com/vinterhall/vinterdb/internal/integrity"
	"github.com/vinterhall/vinterdb/internal/ledger"
	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/readthrough"
	"github.com/vinterhall/vinterdb/internal/relay"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/statesync"
	"github.com/vinterhall/vinterdb/internal/transport"
	"github.com/vinterhall/vinterdb/internal/verifierclient"
	"github.com/vinterhall/vinterdb/proof"
)

const hashIndexDirectoryName = "transaction-hashes"

// openStores sets Ledger, ForkDetector, State and Hashes. The ledger is served first, because a fork recovery at another node may need it.
func (follower *Follower) openStores(ctx context.Context) (_ *relay.Server, err error) {
	runtime := follower.runtime
	_, err = runtime.FS.Stat(runtime.GetDataPath(damagedStateDirectoryName))
	follower.isRebuilding.Store(err == nil)
	follower.Ledger, err = follower.openLedger(ctx)
	if err != nil {
		return nil, fmt.Errorf("open the ledger: %w", err)
	}
	runtime.Endpoint.SetMembership(follower.Ledger.Membership().Latest())
	server := relay.NewServer(relay.ServerConfig{Endpoint: runtime.Endpoint, Store: follower.Ledger, Logger: runtime.Logger})
	err = follower.openDerivedStores(ctx)
	if err == nil {
		return server, nil
	}
	if closeErr := follower.Ledger.Close(); closeErr != nil || !errors.Is(err, integrity.ErrForkPruned) {
		return nil, errors.Join(err, closeErr)
	}
	if err := runtime.RemoveDataPath(LedgerDirectoryName); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %w", node.ErrRestart, err)
}

func (follower *Follower) openDerivedStores(ctx context.Context) error {
	runtime := follower.runtime
	err := follower.installJoinedState()
	if err == nil {
		follower.ForkDetector, err = integrity.OpenForkDetector(ctx, runtime, follower.Ledger, func(height proof.Height) error { return follower.discardAbove(ctx, height) })
	}
	if err != nil {
		return err
	}
	if err := follower.openState(); errors.Is(err, state.ErrCorrupt) {
		return follower.recoverState(ctx, err)
	} else if err != nil {
		return err
	}
	follower.Hashes, err = hashindex.OpenIndexer(hashindex.IndexerConfig{
		FS: runtime.FS, Directory: runtime.GetDataPath(hashIndexDirectoryName), Ledger: follower.Ledger, Party: runtime.Self.Party,
		IsPrunable: follower.prunesHistory(), History: follower.history.GetSource(verifierclient.HistoryTransactionHashes),
	})
	if err != nil {
		return errors.Join(err, follower.State.Close())
	}
	return nil
}

func (follower *Follower) getLedgerOptions() ledger.Options {
	runtime := follower.runtime
	return ledger.Options{
		FS: runtime.FS, Directory: runtime.GetDataPath(LedgerDirectoryName),
		ArchiveDirectory: runtime.Config.Storage.ArchiveDirectory, Genesis: runtime.Genesis, DefersSmallWrites: true,
		IsPrunable: follower.prunesHistory(), SegmentBytes: runtime.Retention.ChooseLedgerSegmentBytes(), Archive: runtime.Archive,
		History: follower.history.GetSource(verifierclient.HistoryLedger),
	}
}

func (follower *Follower) getStateOptions() state.Options {
	runtime := follower.runtime
	return state.Options{
		Directory: runtime.GetDataPath(StateDirectoryName), FS: runtime.FS, Logger: runtime.Logger,
		CacheBytes: int64(runtime.Config.Storage.CacheMiB) << 20,
		BeforeSync: func(proof.Height) error { return follower.Ledger.Sync() },
		ChunkBytes: runtime.Retention.ChooseChunkBytes(), Archive: runtime.Archive, History: follower.history.GetSource(verifierclient.HistoryState),
	}
}

func (follower *Follower) openState() (err error) {
	follower.State, err = state.Open(follower.getStateOptions())
	if err != nil {
		return fmt.Errorf("open the state: %w", err)
	}
	if stateHeight, ledgerHeight := follower.State.Height(), follower.Ledger.Height(); stateHeight > ledgerHeight {
		return errors.Join(follower.State.Close(), fmt.Errorf(
			"%w: the state is at height=%d but the ledger ends at height=%d", state.ErrCorrupt, stateHeight, ledgerHeight))
	}
	return nil
}

// discardAbove removes what the closed stores have derived from the batches that a fork recovery abandons.
func (follower *Follower) discardAbove(ctx context.Context, height proof.Height) error {
	err := statesync.RollBackState(ctx, follower.getStateOptions(), height)
	if errors.Is(err, statesync.ErrRollbackPruned) {
		err = follower.startRebuild(err)
	}
	err = errors.Join(err, follower.runtime.RemoveDataPath(hashIndexDirectoryName), follower.runtime.RemoveDataPath(joiningStateDirectoryName))
	if err != nil || follower.options.DiscardAbove == nil {
		return err
	}
	return follower.options.DiscardAbove(height)
}

// NewHistoryHandler returns a verifier's handler of verifierclient.HistoryService.
func (follower *Follower) NewHistoryHandler() transport.Handler {
	return verifierclient.NewHistoryHandler(map[verifierclient.HistoryStore]readthrough.Source{
		verifierclient.HistoryLedger:            follower.Ledger.ServeHistory,
		verifierclient.HistoryState:             follower.State.ServeHistory,
		verifierclient.HistoryTransactionHashes: follower.Hashes.ServeHistory,
	})
}
