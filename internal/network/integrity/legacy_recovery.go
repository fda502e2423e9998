package integrity

import (
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/proof"
)

// Earlier releases stored the last recovery that a node accepted in this file.
const legacyRecoveryFileName = "fork-recovery"

// Version 1 holds only legacyRecovery.Chain, and version 2 a legacyRecovery.
var (
	legacyChainFormat    = durable.Format{Name: "vinterdb fork recovery", Version: 1}
	legacyRecoveryFormat = durable.Format{Name: legacyChainFormat.Name, Version: 2}
)

// legacyRecovery is what this release reads of a noticeAuthorizedRecovery.
type legacyRecovery struct {
	Chain     proof.KeyChanges      `json:"chain"`
	Statement *proof.StatementProof `json:"statement"`
}

// loadLegacyRecovery only logs a failure, because peers repeat what the file holds.
func (follower *Follower) loadLegacyRecovery() {
	var recovery legacyRecovery
	var target any = &recovery.Chain
	runtime, path := follower.runtime, follower.runtime.GetDataPath(legacyRecoveryFileName)
	content, err := legacyChainFormat.ReadFile(runtime.FS, path)
	if errors.Is(err, durable.ErrUnsupportedVersion) {
		target = &recovery
		content, err = legacyRecoveryFormat.ReadFile(runtime.FS, path)
	}
	if err == nil {
		err = json.Unmarshal(content, target)
	}
	if err == nil {
		err = follower.observeLegacyRecovery(recovery)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		runtime.Logger.Warn("read the recovery of an earlier release", "path", path, "error", err)
	}
}

func (follower *Follower) acceptLegacyRecovery(content []byte) error {
	var recovery legacyRecovery
	if err := json.Unmarshal(content, &recovery); err != nil {
		return err
	}
	return follower.observeLegacyRecovery(recovery)
}

// observeLegacyRecovery moves no node. The recovery's statement counts like any other, so it stops a node that stayed behind.
func (follower *Follower) observeLegacyRecovery(recovery legacyRecovery) error {
	recovered, err := follower.store.Membership().NewTrust().ResolveKeys(recovery.Chain)
	if err != nil {
		return err
	}
	follower.mutex.Lock()
	if branchID := recovered.GetBranchID(); !follower.machine.IsDecided(branchID) && branchID != follower.reportedRecovery {
		follower.reportedRecovery = branchID
		follower.runtime.Logger.Warn("this node does not follow a recovery of an earlier release until its party runs `vinterdb anchor` with that proposal", "branch_id", branchID)
	}
	follower.mutex.Unlock()
	if recovery.Statement == nil {
		return nil
	}
	return follower.acceptStatement(recovery.Statement)
}

func (follower *Follower) acceptLegacyBranch(content []byte) error {
	var branch anchor.LegacyBranch
	if err := proof.UnmarshalStrict(content, &branch); err != nil {
		return err
	}
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	isAdopted, err := follower.machine.AcceptLegacyBranch(branch)
	if isAdopted {
		follower.isStoreRequired = true
		follower.storeRecord()
		follower.publishView()
	}
	return err
}
