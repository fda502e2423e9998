package partynode

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/inventory"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A verifier with a local limit keeps an inventory in its archive, from which its replacement joins. docs/internals/joining.md has the steps.

// An inventory has a directory for the ledger, the state and the role, and an inventoryHead.
const (
	roleDirectoryName = "role"
	headFileName      = "head"
)

var (
	inventoryHeadFormat = durable.Format{Name: "vinterdb inventory head", Version: 1}
	errOtherBranch      = errors.New("the inventory belongs to another branch")
)

// ExportFunc adds the role's files to an inventory.
type ExportFunc func(inventory.AddFileFunc) error

// inventoryHead names a ledger that covers everything in an inventory.
type inventoryHead struct {
	proof.LogHead
	branchID proof.Hash
	// attesterCount is the number of other parties that must confirm the results. It is 0 for the party's own inventory.
	attesterCount int
}

func (head inventoryHead) encode() []byte {
	encoded := canon.AppendUvarint(canon.AppendUvarint(append(head.branchID[:], head.Root[:]...), head.Epoch), head.Height)
	return inventoryHeadFormat.AppendRecord(nil, canon.AppendCount(encoded, head.attesterCount))
}

func (partyNode *Node) readInventoryHead(directory string) (head inventoryHead, _ error) {
	fileSystem := partyNode.runtime.FS
	encoded, err := inventoryHeadFormat.ReadFile(fileSystem, fileSystem.PathJoin(directory, headFileName))
	reader := canon.NewReader(encoded)
	head.branchID, head.Root = proof.ReadHash(&reader), proof.ReadHash(&reader)
	head.Epoch, head.Height, head.attesterCount = proof.Epoch(reader.ReadUvarint()), proof.Height(reader.ReadUvarint()), int(reader.ReadUvarint32())
	return head, cmp.Or(err, reader.Finish())
}

func (partyNode *Node) usesInventory() bool {
	return partyNode.runtime.Self.Role == proof.RoleVerifier && partyNode.getMaxLocalBytes() > 0
}

func (partyNode *Node) getInventoryLocation() *inventory.Location {
	runtime := partyNode.runtime
	location := &inventory.Location{Archive: runtime.Archive, NetworkID: runtime.Endpoint.Membership().NetworkID, Party: runtime.Self.Party, Secret: runtime.PartySecret}
	if location.Secret == nil {
		location.Secret = runtime.PrivateKey.Seed()
	}
	return location
}

// downloadOwnInventory fills directory.
func (partyNode *Node) downloadOwnInventory(ctx context.Context, directory string) error {
	if err := partyNode.getInventoryLocation().Download(ctx, partyNode.runtime.FS, directory); err != nil {
		return err
	}
	head, err := partyNode.readInventoryHead(directory)
	if branch := partyNode.runtime.Endpoint.Membership(); err == nil && (head.branchID != branch.GetBranchID() || head.Epoch != branch.Epoch) {
		return errOtherBranch
	}
	stored, stateErr := state.ReadInventory(partyNode.runtime.FS, partyNode.runtime.FS.PathJoin(directory, StateDirectoryName))
	if err := errors.Join(err, stateErr); err != nil {
		return err
	}
	return stored.CheckRuns(ctx, partyNode.runtime.Archive)
}

func (partyNode *Node) exportOwnInventory(addFile inventory.AddFileFunc, exportRole ExportFunc) (proof.Height, error) {
	if _, err := partyNode.Ledger.ExportSealed(addFile.InDirectory(LedgerDirectoryName), math.MaxUint64); err != nil {
		return 0, err
	}
	boundary, err := partyNode.State.ExportInventory(addFile.InDirectory(StateDirectoryName), nil)
	if err == nil {
		err = exportRole(addFile.InDirectory(roleDirectoryName))
	}
	if err != nil {
		return 0, err
	}
	height, branch := partyNode.Ledger.Height(), partyNode.runtime.Endpoint.Membership()
	root, err := partyNode.Ledger.RootAt(height)
	head := inventoryHead{LogHead: proof.LogHead{Epoch: branch.Epoch, Height: height, Root: root}, branchID: branch.GetBranchID()}
	return boundary, errors.Join(err, addFile.AddBytes(headFileName, head.encode()))
}

// PublishInventories is for a verifier, and runs until ctx ends. prepareRole returns nil while the role has nothing to export.
func (partyNode *Node) PublishInventories(ctx context.Context, prepareRole func() ExportFunc) error {
	const (
		// Between two boundaries, only the sealed history and the role's files grow.
		refreshInterval = time.Minute
		// The pause after an inventory is pauseFactor times the duration of its export, up to maxPause, for which replaced runs stay.
		pauseFactor, maxPause = 20, 10 * time.Minute
	)
	if !partyNode.usesInventory() {
		return nil
	}
	var publisher *inventory.Publisher
	var publishedHeight proof.Height
	var refreshTime time.Time
	return partyNode.RepeatBaseRunStep(ctx, "publish the inventory", func(ctx context.Context) (_ bool, err error) {
		exportRole := prepareRole()
		if exportRole == nil || !partyNode.State.CanExportInventory() || partyNode.IsDisputed() {
			return false, nil
		}
		if publisher == nil {
			if publisher, err = inventory.NewPublisher(ctx, *partyNode.getInventoryLocation()); err != nil {
				return false, err
			}
		}
		// An inventory with a later boundary stays, unless a fork recovery has abandoned that.
		runs, height := partyNode.State.BaseRuns(), partyNode.State.Height()
		if boundary := runs.GetLastHeight(); boundary < publisher.Height() && (runs.HasDueBase() || !partyNode.Subscriber.IsFresh(height)) ||
			boundary == publisher.Height() && (height == publishedHeight || time.Now().Before(refreshTime)) {
			return false, nil
		}
		var duration time.Duration
		err = publisher.Publish(ctx, func(addFile inventory.AddFileFunc) (proof.Height, error) {
			defer func(start time.Time) { duration = time.Since(start) }(time.Now())
			return partyNode.exportOwnInventory(addFile, exportRole)
		})
		if err != nil {
			return false, err
		}
		publishedHeight, refreshTime = height, time.Now().Add(refreshInterval)
		partyNode.inventoryHeight.Store(uint64(publisher.Height()))
		return false, notify.Sleep(ctx, min(pauseFactor*duration, maxPause))
	})
}
