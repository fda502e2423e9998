package partynode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A pruning node without data joins in two steps: its ledger starts after a recent countersigned height, and then it
// builds its state from the live rows, beside the empty one that is open.
const (
	joiningStateDirectoryName = StateDirectoryName + ".joining"
	joinedStateDirectoryName  = StateDirectoryName + ".joined"
	joinRetryDelay            = time.Second
	minOmittedVersionCount    = 10_000
)

func (partyNode *Node) countVersions() uint64 {
	versionCount, _ := partyNode.State.Snapshot().CountVersionsAndRows()
	return versionCount
}

// lacksManyVersions reports whether a join would omit much of what the party's verifier has beyond localCount versions.
// A join copies the conflict window in any case. It returns false if the verifier cannot tell.
func (partyNode *Node) lacksManyVersions(point *ledger.JoinPoint, localCount uint64) bool {
	reply, err := partyNode.history.GetSource(verifierclient.HistoryVersionCount)(nil)
	reader := canon.NewReader(reply)
	windowCount := uint64(point.GetMembership().Limits.ConflictWindowWrites)
	return err == nil && reader.ReadUvarint() >= localCount+windowCount+minOmittedVersionCount
}

// openLedger starts an empty ledger at a join point, if the network is old enough and a verifier offers one.
func (partyNode *Node) openLedger(ctx context.Context) (*ledger.Store, error) {
	options := partyNode.getLedgerOptions()
	store, err := ledger.Open(options)
	if err == nil && store.Height() == 0 && partyNode.usesInventory() {
		return partyNode.adoptLedger(ctx, store)
	} else if err != nil || store.Height() > 0 || !partyNode.prunesHistory() {
		return store, err
	}
	point, err := verifierclient.FetchJoinPoint(ctx, partyNode.runtime)
	if err != nil || point.Statement.LastHeight < transferLedgerGap && !partyNode.lacksManyVersions(point, 0) {
		return store, nil //nolint:nilerr // Without a join point the node copies the ledger, until joinIfFarBehind gets one.
	}
	partyNode.runtime.Logger.Info("joining the ledger", "height", point.Statement.LastHeight)
	if err := store.Close(); err != nil {
		return nil, err
	}
	if err := point.CreateLedger(options); err != nil {
		return nil, err
	}
	return ledger.Open(options)
}

var errJoinsLate = fmt.Errorf("%w: a verifier now offers a join point far beyond the copied history", node.ErrRestart)

// joinIfFarBehind is for a node that started with an empty ledger and without a join point. It asks for one until the node
// is current. If it returns errJoinsLate, Close deletes what the node has copied.
func (partyNode *Node) joinIfFarBehind(ctx context.Context) error {
	for {
		if err := notify.Sleep(ctx, joinRetryDelay); err != nil || partyNode.Subscriber.IsFresh(partyNode.State.Height()) {
			return err
		}
		point, err := verifierclient.FetchJoinPoint(ctx, partyNode.runtime)
		if err != nil {
			continue
		}
		height := point.Statement.LastHeight
		isFarBehind := height >= partyNode.Ledger.Height()+transferLedgerGap ||
			!partyNode.isCopyingState.Load() && (height >= partyNode.State.Height()+transferStateGap ||
				height > partyNode.State.Height() && partyNode.lacksManyVersions(point, partyNode.countVersions()))
		// A verifier that is catching up offers a later point each time.
		if isFarBehind && !partyNode.ForkDetector.IsForked() && partyNode.CheckRoots() == nil {
			partyNode.joinsLate.Store(true)
			return errJoinsLate
		}
	}
}

// discardCopiedHistory removes the closed stores, the ledger last, so that a crash leaves none ahead of it.
func (partyNode *Node) discardCopiedHistory() error {
	for _, name := range []string{StateDirectoryName, hashIndexDirectoryName, LedgerDirectoryName} {
		if err := partyNode.runtime.RemoveDataPath(name); err != nil {
			return err
		}
	}
	return nil
}

// joinStateWhenPossible is for a state whose next batches are pruned. It returns node.ErrRestart.
func (partyNode *Node) joinStateWhenPossible(ctx context.Context) error {
	for {
		err := partyNode.joinState(ctx)
		if errors.Is(err, node.ErrRestart) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		partyNode.runtime.Logger.Warn("joining failed, retrying", "error", err)
		if err := notify.Sleep(ctx, joinRetryDelay); err != nil {
			return err
		}
	}
}

// joinState is finishJoin for a pruned state.
func (partyNode *Node) joinState(ctx context.Context) error {
	runtime, start := partyNode.runtime, time.Now()
	statement, err := verifierclient.FetchQuorumStatement(ctx, runtime, partyNode.Ledger)
	if err != nil {
		return err
	}
	if prunedHeight := partyNode.Ledger.PrunedHeight(); statement.LastHeight < prunedHeight {
		return fmt.Errorf("the newest quorum statement has height=%d, expected at least %d", statement.LastHeight, prunedHeight)
	}
	options := partyNode.getStateOptions()
	options.Directory = runtime.GetDataPath(joiningStateDirectoryName)
	if err := partyNode.getCopyingClient().Join(ctx, options, statesync.NewTarget(statement.Statement)); err != nil {
		return errors.New(err.Error()) // No cause concerns the open state.
	}
	return partyNode.finishJoin(fmt.Sprintf("installed a verified snapshot of the live rows at height %d", statement.LastHeight), start)
}

// finishJoin returns node.ErrRestart once installJoinedState can replace the open state.
func (partyNode *Node) finishJoin(summary string, start time.Time) error {
	runtime := partyNode.runtime
	if err := durable.RenameDirectory(runtime.FS, runtime.GetDataPath(joiningStateDirectoryName), runtime.GetDataPath(joinedStateDirectoryName)); err != nil {
		return err
	}
	return fmt.Errorf("%w: %s in %.1f s", node.ErrRestart, summary, time.Since(start).Seconds())
}

func (partyNode *Node) installJoinedState() error {
	runtime := partyNode.runtime
	joinedPath := runtime.GetDataPath(joinedStateDirectoryName)
	if _, err := runtime.FS.Stat(joinedPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.ReplaceDirectory(runtime.FS, runtime.GetDataPath(StateDirectoryName), joinedPath)
}
