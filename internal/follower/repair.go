package follower

import (
	"context"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/durable"
	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/notify"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/statesync"
	"github.com/vinterhall/vinterdb/proof"
)

// damagedStateDirectoryName holds a state that could not be repaired, until its replacement is complete.
const damagedStateDirectoryName = StateDirectoryName + ".damaged"

func (follower *Follower) scrubState(ctx context.Context) error {
	return statesync.Scrubber{
		Store: follower.State, Client: follower.getStateClient(),
		OnDamage: func(damage *state.DamageError) { follower.raiseStateAlarm(damage) },
	}.Run(ctx)
}

func (follower *Follower) raiseStateAlarm(cause error) {
	alarm := node.Alarm{Kind: node.AlarmCorruptState, Subject: follower.runtime.Self.Name, Height: follower.Ledger.Height()}
	if damage, isDamage := errors.AsType[*state.DamageError](cause); isDamage && follower.State != nil {
		if schema := follower.State.Snapshot().Catalog().GetSchema(damage.Table); schema != nil {
			alarm.Subject += " table " + schema.QualifiedName()
		}
	}
	alarm.Message = fmt.Sprintf("the stored state of %s was edited or damaged: %v", alarm.Subject, cause)
	follower.raiseAlarm(alarm)
}

func (follower *Follower) raiseAlarm(alarm node.Alarm) {
	if err := follower.runtime.Alarms.Raise(alarm, nil); err != nil {
		follower.runtime.Logger.Error("store an alarm", "error", err)
	}
}

// recoverState handles corruption that stopped the now closed state store. It repairs damaged versions from a
// peer, and replaces a state that no peer can repair. Unless that fails, it returns node.ErrRestart.
func (follower *Follower) recoverState(ctx context.Context, cause error) error {
	follower.raiseStateAlarm(cause)
	err := cause
	if damage, isDamage := errors.AsType[*state.DamageError](cause); isDamage {
		err = follower.repairClosedState(ctx, damage)
	}
	if errors.Is(err, state.ErrCorrupt) {
		err = follower.startRebuild(err)
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	return fmt.Errorf("%w: %w", node.ErrRestart, cause)
}

func (follower *Follower) repairClosedState(ctx context.Context, damage *state.DamageError) error {
	store, err := state.Open(follower.getStateOptions())
	if err != nil {
		return err
	}
	statesync.Serve(follower.runtime.Endpoint, store) // Two damaged nodes can repair each other.
	return errors.Join(follower.getStateClient().RepairWhenPossible(ctx, store, damage), store.Close())
}

// startRebuild renames the closed state, so that the next start builds a new one. A defect in this program
// would corrupt the state of every node at once, so nothing is deleted before a replacement exists.
func (follower *Follower) startRebuild(cause error) error {
	runtime := follower.runtime
	damagedPath := runtime.GetDataPath(damagedStateDirectoryName)
	if follower.isRebuilding.Load() {
		return errors.Join(fmt.Errorf("the rebuild of the state failed, and the earlier state remains in %s: %w", damagedPath, cause),
			runtime.RemoveDataPath(StateDirectoryName))
	}
	runtime.Logger.Error("rebuilding the state", "damaged_state_directory", damagedPath, "error", cause)
	follower.isRebuilding.Store(true)
	return durable.RenameDirectory(runtime.FS, runtime.GetDataPath(StateDirectoryName), damagedPath)
}

// removeDamagedState ends a rebuild once the new state is durable at height and, on a replica node, has the
// roots that a quorum signed.
func (follower *Follower) removeDamagedState(ctx context.Context, height proof.Height) error {
	if !follower.isRebuilding.Load() {
		return nil
	}
	if err := follower.State.WaitForHeight(ctx, height); err != nil {
		return err
	}
	for follower.roots != nil && follower.roots.getConfirmedHeight() < height {
		if err := notify.Sleep(ctx, repairPollInterval); err != nil {
			return err
		}
	}
	if err := follower.State.Sync(); err != nil {
		return err
	}
	if err := follower.runtime.RemoveDataPath(damagedStateDirectoryName); err != nil {
		return err
	}
	follower.isRebuilding.Store(false)
	follower.runtime.Logger.Info("rebuilt the state and deleted the damaged one", "height", height)
	return nil
}
