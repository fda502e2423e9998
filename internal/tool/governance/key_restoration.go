package governance

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

// recoveryEffectTimeout lets the parties restart on the surviving branch just after a submission.
const recoveryEffectTimeout = 15 * time.Second

// findSurvivingKey returns the node's keys, the current one first, and the index of the one that recovered names.
// The index is negative if there is none, or if the node's files already follow the recovery.
func findSurvivingKey(config nodeconfig.Config, recovered *proof.Membership) (keys []ed25519.PrivateKey, index int, err error) {
	if identity, err := nodeconfig.LoadIdentity(config); err == nil && identity.InitialMembership.HasQuorumHash(recovered.GetQuorumHash()) {
		return nil, -1, nil
	}
	keys, err = nodeconfig.LoadKeyHistory(config.KeyFile)
	return keys, slices.IndexFunc(keys, func(key ed25519.PrivateKey) bool {
		_, found := recovered.FindNodeByKey(proof.GetPublicKey(key))
		return found
	}), err
}

// checkRecoveryEffect returns an error if installing the recovery would restore a retired key, or disconnect a party node
// from its log, although neither the node nor a reachable party follows that recovery. No command undoes either.
func (proposal *Proposal) checkRecoveryEffect(ctx context.Context, config nodeconfig.Config, recovered *proof.Membership) error {
	keys, index, err := findSurvivingKey(config, recovered)
	if err != nil || index < 0 {
		return err
	}
	consequence := fmt.Sprintf("restore the retired key=%s", proof.GetPublicKey(keys[index]))
	if index == 0 {
		self, _ := recovered.FindNodeByKey(proof.GetPublicKey(keys[index]))
		if self.Role == proof.RoleLog {
			return nil
		}
		consequence = "replace the log nodes of node=" + self.Name
	}
	trust, err := proof.NewTrust(proposal.genesis)
	if err != nil {
		return err
	}
	if isAccepted, err := integrity.HasAcceptedRecovery(config.Machine.GetFS(), config.DataDirectory, trust, recovered.GetQuorumHash()); err != nil || isAccepted {
		return err
	}
	identity := nodeconfig.Identity{InitialMembership: recovered, PrivateKey: keys[index]}
	endpoint, err := identity.NewEndpoint(config, nil)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryEffectTimeout)
	defer cancel()
	for !integrity.IsRecoveryFollowed(ctx, endpoint, trust) {
		if notify.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("this would %s, but neither this node nor a reachable party follows the recovery. "+
				"If it was submitted, let the node run until it has received the recovery, and repeat the command", consequence)
		}
	}
	return nil
}

// undoAbandonedRotations makes the node's key in recovered, the membership of its membership file, the current one again.
// It does nothing if the key file's rotation followed the recovery. The key file keeps every other key.
func undoAbandonedRotations(config nodeconfig.Config, recovered *proof.Membership) error {
	keys, index, err := findSurvivingKey(config, recovered)
	if err != nil || index < 0 {
		return err
	}
	restoredPath := config.KeyFile + ".restored"
	if err := os.Remove(restoredPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := secretfile.WriteKey(restoredPath, keys[index]); err != nil {
		return err
	}
	if err := nodeconfig.EmbedMembership(restoredPath, config.GetMembershipPath(), slices.Delete(keys, index, index+1)...); err != nil {
		return err
	}
	if err := os.Rename(restoredPath, config.KeyFile); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(config.KeyFile))
}
