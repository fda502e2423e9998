package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

var errLostEverywhere = errors.New("every other verifier has lost the data too")

// RepairDamage restores damaged versions. It tries each peer once. If the error wraps
// state.ErrCorrupt, no peer can help and the state must be rebuilt.
func (client Client) RepairDamage(ctx context.Context, store *state.Store, damage *state.DamageError) error {
	isContradicted, lostCount, verifierCount := false, 0, 0
	err := client.TryPeers(ctx, func(peer proof.Node) error {
		err := store.Repair(damage, remotePeer{ctx, client, peer})
		isContradicted = isContradicted || peer.Party == client.Party && errors.Is(err, state.ErrUnauthentic)
		if refusal, isRefusal := errors.AsType[*state.Refusal](err); peer.Role == proof.RoleVerifier {
			if verifierCount++; isRefusal && refusal.Reason == state.RefusedLost {
				lostCount++
			}
		}
		return err
	})
	// A node that has replayed an edited row has a wrong version root, which no honest patch matches. Only the
	// node's own party counts, so that another cannot cause a rebuild.
	if err != nil && ctx.Err() == nil && isContradicted {
		return fmt.Errorf("%w: the version root of table=%d differs from that of another node of the party: %w", state.ErrCorrupt, damage.Table, err)
	} else if err != nil && lostCount > 0 && lostCount == verifierCount {
		return fmt.Errorf("%w: %w", errLostEverywhere, err)
	}
	return err
}

// RepairWhenPossible repeats RepairDamage until a peer is reachable and has caught up, or none can help.
// It also ends when a missing or altered archive object has been restored.
func (client Client) RepairWhenPossible(ctx context.Context, store *state.Store, damage *state.DamageError) error {
	for lossTime := (time.Time{}); ; {
		if archive.IsObjectRestored(damage) {
			client.Logger.Info("the archive object is readable again", "table", damage.Table, "version", damage.Index)
			return nil
		}
		start := time.Now()
		err := client.RepairDamage(ctx, store, damage)
		if err == nil {
			client.Logger.Info("repaired damaged versions", "table", damage.Table, "version", damage.Index)
			return nil
		}
		if errors.Is(err, state.ErrCorrupt) || store.Err() != nil {
			return err
		}
		if !errors.Is(err, errLostEverywhere) || client.RebuildDelay == 0 {
			lossTime = time.Time{}
		} else if lossTime = cmp.Or(lossTime, start); time.Since(lossTime) >= client.RebuildDelay {
			return fmt.Errorf("%w: only replay can restore table=%d version=%d: %w", state.ErrCorrupt, damage.Table, damage.Index, err)
		}
		client.Logger.Warn("repair failed, retrying", "table", damage.Table, "version", damage.Index, "error", err)
		client.gracePeriod = min(2*time.Since(start), maxGracePeriod)
		if err := notify.Sleep(ctx, repairRetryDelay); err != nil {
			return err
		}
	}
}
