package partynode

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/hashindex"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const hashIndexDirectoryName = "transaction-hashes"

// openStores sets Ledger, ForkDetector, State, Hashes and Payloads. The ledger is served first, because the rollback of another node may need it.
func (partyNode *Node) openStores(ctx context.Context) (_ *relay.Server, err error) {
	runtime := partyNode.runtime
	if err := runtime.RemoveDataPath(RestoreDirectoryName); err != nil {
		return nil, err
	}
	_, err = runtime.FS.Stat(runtime.GetDataPath(diskspace.DamagedStateDirectoryName))
	partyNode.isRebuilding.Store(err == nil)
	partyNode.Ledger, err = partyNode.openLedger(ctx)
	if err != nil {
		return nil, fmt.Errorf("open the ledger: %w", err)
	}
	runtime.Endpoint.SetPartyMembership(partyNode.Ledger.Membership(), runtime.Self.Party)
	server := relay.NewServer(relay.ServerConfig{Endpoint: runtime.Endpoint, Store: partyNode.Ledger, Logger: runtime.Logger, Trace: runtime.CommitTrace})
	err = partyNode.openDerivedStores(ctx)
	if err == nil {
		server.SetPayloads(partyNode.Payloads.Store)
		return server, nil
	}
	if closeErr := partyNode.Ledger.Close(); closeErr != nil || !errors.Is(err, integrity.ErrLedgerUnusable) {
		return nil, errors.Join(err, closeErr)
	}
	// The next ledger starts above the fork, so it could not expose the payloads of the abandoned branch.
	for _, name := range []string{CaughtUpFileName, payload.DirectoryName, LedgerDirectoryName} {
		if err := runtime.RemoveDataPath(name); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: %w", node.ErrRestart, err)
}

func (partyNode *Node) openDerivedStores(ctx context.Context) error {
	runtime := partyNode.runtime
	err := partyNode.installJoinedState()
	if err == nil {
		partyNode.ForkDetector, err = integrity.OpenForkDetector(ctx, runtime, partyNode.Ledger, func(height proof.Height) error { return partyNode.discardAbove(ctx, height) })
	}
	if err != nil {
		return err
	}
	if err := partyNode.openState(); errors.Is(err, state.ErrCorrupt) {
		return partyNode.recoverState(ctx, err)
	} else if err != nil {
		return err
	}
	if err := partyNode.openInventory(); err != nil {
		return errors.Join(err, partyNode.State.Close())
	}
	partyNode.Hashes, err = hashindex.OpenIndexer(hashindex.IndexerConfig{
		FS: runtime.FS, Directory: runtime.GetDataPath(hashIndexDirectoryName), Ledger: partyNode.Ledger,
		IsPrunable: partyNode.prunesHistory(), History: partyNode.history.GetSource(verifierclient.HistoryTransactionHashes),
		OnDamage: partyNode.raiseStateAlarm, FindArchived: partyNode.State.BaseRuns().FindTransactionCandidates, ArchivedHeight: partyNode.State.BaseRuns().GetLastHeight(),
	})
	if err != nil {
		return errors.Join(err, partyNode.State.Close())
	}
	if partyNode.Payloads, err = payloadsync.Open(ctx, runtime, partyNode.Ledger); err != nil {
		return errors.Join(err, partyNode.Hashes.Close(), partyNode.State.Close())
	}
	partyNode.Payloads.SetState(partyNode.State)
	return nil
}

func (partyNode *Node) getLedgerOptions() ledger.Options {
	runtime := partyNode.runtime
	return ledger.Options{
		FS: runtime.FS, Directory: runtime.GetDataPath(LedgerDirectoryName),
		ArchiveDirectory: runtime.Config.Storage.ArchiveDirectory, Genesis: runtime.Genesis, DefersSmallWrites: true,
		IsPrunable: partyNode.prunesHistory(), SegmentBytes: nodeconfig.ComputeSegmentBytes(partyNode.chooseChunkBytes()), Archive: runtime.Archive,
		History: partyNode.history.GetSource(verifierclient.HistoryLedger),
	}
}

func (partyNode *Node) getStateOptions() state.Options {
	runtime := partyNode.runtime
	return state.Options{
		Directory: runtime.GetDataPath(StateDirectoryName), FS: runtime.FS, Logger: runtime.Logger,
		CacheBytes:    int64(runtime.Config.Storage.CacheMiB) << 20,
		MaxLocalBytes: partyNode.getMaxLocalBytes(),
		BeforeSync:    func(proof.Height) error { return partyNode.Ledger.Sync() },
		ChunkBytes:    partyNode.chooseChunkBytes(), Archive: runtime.Archive, History: partyNode.history.GetSource(verifierclient.HistoryState),
		BaseRunRole: partyNode.chooseBaseRunRole(), FetchRunFrames: partyNode.getStateClient().FetchRunFrames, OnRunDamage: partyNode.raiseStateAlarm,
		GetBatchAge: partyNode.getBatchAge,
	}
}

func (partyNode *Node) openState() (err error) {
	partyNode.State, err = state.Open(partyNode.getStateOptions())
	if err != nil {
		return fmt.Errorf("open the state: %w", err)
	}
	if stateHeight, ledgerHeight := partyNode.State.Height(), partyNode.Ledger.Height(); stateHeight > ledgerHeight {
		return errors.Join(partyNode.State.Close(), fmt.Errorf(
			"%w: the state is at height=%d but the ledger ends at height=%d", state.ErrCorrupt, stateHeight, ledgerHeight))
	}
	return nil
}

// discardAbove removes what the closed stores have derived from the batches that a fork recovery abandons.
func (partyNode *Node) discardAbove(ctx context.Context, height proof.Height) error {
	err := statesync.RollBackState(ctx, partyNode.getStateOptions(), height, func(source *state.Store) error {
		return partyNode.indexAbandonedPayloads(ctx, source, height)
	})
	// A repair in place is impossible: peers that have rolled back cannot prove versions under the abandoned roots.
	isDamaged := errors.Is(err, state.ErrCorrupt)
	if isDamaged {
		partyNode.raiseStateAlarm(err)
	}
	needsRebuild := isDamaged || errors.Is(err, statesync.ErrRollbackPruned)
	if needsRebuild && partyNode.isRebuilding.Load() {
		err = partyNode.runtime.RemoveDataPath(StateDirectoryName)
	} else if needsRebuild {
		err = partyNode.startRebuild(err)
	}
	err = errors.Join(err, partyNode.runtime.RemoveDataPath(hashIndexDirectoryName), partyNode.abandonJoin())
	if err != nil || partyNode.options.DiscardAbove == nil {
		return err
	}
	return partyNode.options.DiscardAbove(height)
}

// indexAbandonedPayloads lets requests on the new branch reach the payloads above height. Without readable history the node keeps none of them.
func (partyNode *Node) indexAbandonedPayloads(ctx context.Context, source *state.Store, height proof.Height) error {
	runtime, directory := partyNode.runtime, partyNode.runtime.GetDataPath(integrity.BranchDirectoryName)
	if height == 0 { // The node starts with an empty ledger and does not know the common height, so current values would count as abandoned.
		return erasure.RemoveAbandonedIndex(runtime.FS, directory)
	}
	err := erasure.ExtendAbandonedIndex(ctx, runtime.FS, directory, source, partyNode.Ledger.Membership(), height)
	if _, isDiskError := errors.AsType[*fs.PathError](err); err == nil || ctx.Err() != nil || isDiskError && !errors.Is(err, archive.ErrUnavailable) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	runtime.Logger.Warn("this node discards the payloads of the abandoned branch, because it cannot read their versions", "height", height, "error", err)
	return nil
}

// NewHistoryHandler returns a verifier's handler of verifierclient.HistoryService.
func (partyNode *Node) NewHistoryHandler() transport.Handler {
	return verifierclient.NewHistoryHandler(map[verifierclient.HistoryStore]readthrough.Source{
		verifierclient.HistoryLedger:            partyNode.Ledger.ServeHistory,
		verifierclient.HistoryState:             partyNode.State.ServeHistory,
		verifierclient.HistoryTransactionHashes: partyNode.Hashes.ServeHistory,
		verifierclient.HistoryBaseRuns:          partyNode.serveBuiltRuns,
		verifierclient.HistoryVersionCount:      func([]byte) ([]byte, error) { return canon.AppendUvarint(nil, partyNode.countVersions()), nil },
	})
}
