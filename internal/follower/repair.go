package follower

import (
	"context"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/statesync"
)

func (follower *Follower) scrubState(ctx context.Context) error {
	return statesync.Scrubber{
		Store: follower.State, Client: follower.getStateClient(), Logger: follower.runtime.Logger,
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
	if err := follower.runtime.Alarms.Raise(alarm, nil); err != nil {
		follower.runtime.Logger.Error("store an alarm", "error", err)
	}
}

// recoverState handles corruption that stopped the now closed state store. It repairs the damage from a
// peer or, failing that, deletes the state, which the ledger reproduces. It returns node.ErrRestart.
func (follower *Follower) recoverState(ctx context.Context, cause error) error {
	follower.raiseStateAlarm(cause)
	err := cause
	if damage, isDamage := errors.AsType[*state.DamageError](cause); isDamage {
		var store *state.Store
		if store, err = state.Open(follower.getStateOptions()); err == nil {
			err = errors.Join(follower.getStateClient().RepairDamage(ctx, store, damage), store.Close())
		}
	}
	if err != nil && ctx.Err() == nil {
		follower.runtime.Logger.Error("deleting the state, to rebuild it from the ledger", "error", err)
		if err := follower.runtime.RemoveDataPath(StateDirectoryName); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: %w", node.ErrRestart, cause)
}
