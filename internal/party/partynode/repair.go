package partynode

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

func (partyNode *Node) scrubState(ctx context.Context) error {
	return statesync.Scrubber{
		Store: partyNode.State, Client: partyNode.getStateClient(), IsReplayLagging: partyNode.IsReplayLagging,
		OnDamage: func(damage *state.DamageError) { partyNode.raiseStateAlarm(damage) },
	}.Run(ctx)
}

func (partyNode *Node) raiseStateAlarm(cause error) {
	alarm := alarmstore.Alarm{Kind: alarmstore.KindCorruptState, Subject: partyNode.runtime.Self.Name, Height: partyNode.Ledger.Height()}
	if damage, isDamage := errors.AsType[*state.DamageError](cause); isDamage && partyNode.State != nil {
		if schema := partyNode.State.Snapshot().Catalog().GetSchema(damage.Table); schema != nil {
			alarm.Subject += " table " + schema.QualifiedName()
		}
	}
	alarm.Message = fmt.Sprintf("the stored state of %s was edited or damaged: %v", alarm.Subject, cause)
	partyNode.raiseAlarm(alarm)
}

func (partyNode *Node) raiseAlarm(alarm alarmstore.Alarm) {
	if err := partyNode.runtime.Alarms.Raise(alarm, nil); err != nil {
		partyNode.runtime.Logger.Error("store an alarm", "error", err)
	}
}

// recoverState handles corruption that stopped the now closed state store. It repairs damaged versions from a
// peer, and replaces a state that no peer can repair. Unless that fails, it returns node.ErrRestart.
func (partyNode *Node) recoverState(ctx context.Context, cause error) error {
	partyNode.raiseStateAlarm(cause)
	err := cause
	if damage, isDamage := errors.AsType[*state.DamageError](cause); isDamage {
		err = partyNode.repairClosedState(ctx, damage)
	}
	if errors.Is(err, state.ErrCorrupt) {
		err = partyNode.startRebuild(err)
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	return fmt.Errorf("%w: %w", node.ErrRestart, cause)
}

// repairClosedState also returns nil, without a repair, if ctx is canceled or a fork recovery is pending. Peers that have rolled
// back cannot prove versions under the abandoned roots, so the rollback at the next start handles the damage.
func (partyNode *Node) repairClosedState(ctx context.Context, damage *state.DamageError) error {
	store, err := state.Open(partyNode.getStateOptions())
	if err != nil {
		return err
	}
	statesync.Serve(partyNode.runtime.Endpoint, store) // Two damaged nodes can repair each other.
	repairContext, cancelRepair := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer cancelRepair()
		partyNode.waitForAnchor(repairContext)
	})
	err = partyNode.getStateClient().RepairWhenPossible(repairContext, store, damage)
	if repairContext.Err() != nil && errors.Is(err, context.Canceled) {
		err = nil
	}
	cancelRepair()
	watcher.Wait()
	return errors.Join(err, store.Close())
}

// waitForAnchor polls the siblings until the node has an anchor that needs a restart, or ctx ends.
func (partyNode *Node) waitForAnchor(ctx context.Context) {
	const pollInterval = time.Second
	comparer := partyNode.Comparer
	if comparer == nil { // Open found the damage.
		comparer = integrity.NewComparer(partyNode.ForkDetector)
	}
	for partyNode.ForkDetector.Follower.CheckRestart() == nil && notify.Sleep(ctx, pollInterval) == nil {
		comparer.CompareWithSiblings(ctx)
	}
}

// startRebuild renames the closed state, so that the next start builds a new one. A defect in this program
// would corrupt the state of every node at once, so nothing is deleted before a replacement exists.
func (partyNode *Node) startRebuild(cause error) error {
	runtime := partyNode.runtime
	damagedPath := runtime.GetDataPath(diskspace.DamagedStateDirectoryName)
	if partyNode.isRebuilding.Load() {
		return errors.Join(fmt.Errorf("the rebuild of the state failed, and the earlier state remains in %s: %w", damagedPath, cause),
			runtime.RemoveDataPath(StateDirectoryName))
	}
	runtime.Logger.Error("rebuilding the state", "damaged_state_directory", damagedPath, "error", cause)
	partyNode.isRebuilding.Store(true)
	return durable.RenameDirectory(runtime.FS, runtime.GetDataPath(StateDirectoryName), damagedPath)
}

// removeDamagedState ends a rebuild once the new state is durable at height and, on a replica node, has the
// roots that a quorum signed.
func (partyNode *Node) removeDamagedState(ctx context.Context, height proof.Height) error {
	if !partyNode.isRebuilding.Load() {
		return nil
	}
	if err := partyNode.State.WaitForHeight(ctx, height); err != nil {
		return err
	}
	for partyNode.roots != nil && partyNode.roots.getConfirmedHeight() < height {
		if err := notify.Sleep(ctx, repairPollInterval); err != nil {
			return err
		}
	}
	if err := partyNode.State.Sync(); err != nil {
		return err
	}
	if err := partyNode.runtime.RemoveDataPath(diskspace.DamagedStateDirectoryName); err != nil {
		return err
	}
	partyNode.isRebuilding.Store(false)
	partyNode.runtime.Logger.Info("rebuilt the state and deleted the damaged one", "height", height)
	return nil
}
