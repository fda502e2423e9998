package integrity

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// BranchDirectoryName is the subdirectory of the data directory that keeps abandoned branches.
	BranchDirectoryName = diskspace.BranchDirectoryName
	branchFileSuffix    = ".branch"
)

// A branch file is a header record that holds a Branch as JSON, and then one record per batch. The record of
// a damaged batch is empty.
var branchFormat = durable.Format{Name: "vinterdb abandoned branch", Version: 1}

// Branch describes batches that a fork recovery removed from this node's ledger.
type Branch struct {
	ID          string       `json:"id"`
	FirstHeight proof.Height `json:"first_height"`
	LastHeight  proof.Height `json:"last_height"`
	// Checkpoint is the newest one that the node had for the branch.
	Checkpoint *proof.CheckpointProof `json:"checkpoint,omitempty"`
}

// BranchTransaction is one transaction of an abandoned branch.
type BranchTransaction struct {
	Position        proof.Position `json:"position"`
	Height          proof.Height   `json:"height"`
	Time            time.Time      `json:"time"`
	PartyID         proof.PartyID  `json:"party_id"`
	Party           string         `json:"party"`
	User            string         `json:"user"`
	IdempotencyKey  string         `json:"idempotency_key,omitempty"`
	TransactionHash proof.Hash     `json:"transaction_hash"`
}

// FormatBranchID returns the ID of the branch that ends with lastHeader.
func FormatBranchID(lastHeader proof.Header) string {
	return fmt.Sprintf("epoch%d-height%d-%.8s", lastHeader.Epoch, lastHeader.Height, lastHeader.Hash().String())
}

func (detector *ForkDetector) getBranchPath(id string) string {
	return detector.runtime.FS.PathJoin(detector.runtime.GetDataPath(BranchDirectoryName), id+branchFileSuffix)
}

// saveBranch durably copies the batches from firstHeight to the end of the ledger. It omits damaged ones, but a missing
// archive object may return, so it repeats such reads every second, up to retryCount times in total.
func (detector *ForkDetector) saveBranch(ctx context.Context, firstHeight proof.Height, retryCount int) error {
	branch := Branch{ID: FormatBranchID(detector.store.LastHeader()), FirstHeight: firstHeight, LastHeight: detector.store.Height()}
	if checkpoint := detector.store.Checkpoint(); checkpoint != nil {
		branch.Checkpoint = new(detector.store.Membership().ProveCheckpoint(*checkpoint))
	}
	description, err := json.Marshal(branch)
	if err != nil {
		return err
	}
	if err := durable.MakeDirectory(detector.runtime.FS, detector.runtime.GetDataPath(BranchDirectoryName)); err != nil {
		return err
	}
	var damagedHeights []proof.Height
	err = durable.StreamFile(detector.runtime.FS, detector.getBranchPath(branch.ID), func(writer io.Writer) error {
		record := branchFormat.AppendRecord(nil, description)
		for height := firstHeight; ; height++ {
			if _, err := writer.Write(record); err != nil || height > branch.LastHeight {
				return err
			}
			encoded, err := detector.store.ReadEncodedBatch(height)
			for ; archive.IsObjectDamage(err) && retryCount > 0; retryCount-- {
				detector.runtime.Logger.Warn("waiting for an archive object of the abandoned branch", "remaining_retries", retryCount, "error", err)
				if err := notify.Sleep(ctx, time.Second); err != nil {
					return err
				}
				encoded, err = detector.store.ReadEncodedBatch(height)
			}
			if errors.Is(err, durable.ErrCorrupt) { // Peers serve no abandoned batches, so a repair could wait forever.
				damagedHeights = append(damagedHeights, height)
			} else if err != nil {
				return err
			}
			record = durable.AppendRecord(record[:0], encoded)
		}
	})
	if err != nil || len(damagedHeights) == 0 {
		return err
	}
	name := detector.runtime.Self.Name
	return detector.runtime.Alarms.Raise(alarmstore.Alarm{
		Kind: alarmstore.KindCorruptLedger, Subject: name + " branch " + branch.ID, Height: branch.LastHeight,
		Message: fmt.Sprintf("The abandoned branch %s on %s lacks %d damaged batches between heights %d and %d. "+
			"List their transactions on another node that was on that branch.",
			branch.ID, name, len(damagedHeights), damagedHeights[0], slices.Max(damagedHeights)),
	}, nil)
}

// ListBranches returns the branches that this node has abandoned. The result is never nil.
func (detector *ForkDetector) ListBranches() ([]Branch, error) {
	names, err := detector.runtime.FS.List(detector.runtime.GetDataPath(BranchDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	branches := []Branch{}
	for _, name := range names {
		id, isBranch := strings.CutSuffix(name, branchFileSuffix)
		if !isBranch {
			continue
		}
		err := detector.readBranch(id, func(branch Branch, _ io.Reader) error {
			branches = append(branches, branch)
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("read branch %s: %w", id, err)
		}
	}
	return branches, nil
}

func (detector *ForkDetector) readBranch(id string, use func(branch Branch, batchRecords io.Reader) error) error {
	file, err := detector.runtime.FS.Open(detector.getBranchPath(id))
	if err != nil {
		return err
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	header, err := durable.ReadRecord(reader, maxDocumentBytes)
	if err != nil {
		return err
	}
	description, _, err := branchFormat.DecodeRecord(durable.AppendRecord(nil, header))
	if err != nil {
		return err
	}
	var branch Branch
	if err := json.Unmarshal(description, &branch); err != nil {
		return err
	}
	return use(branch, reader)
}

// visitBranchTransactions calls visit for each transaction of a branch, in order and in bounded memory.
// It skips damaged batches, and then returns an error that names the first.
func (detector *ForkDetector) visitBranchTransactions(id string, visit func(BranchTransaction) error) error {
	return detector.readBranch(id, func(branch Branch, batchRecords io.Reader) error {
		membership := detector.store.Membership().At(branch.FirstHeight)
		var damageErr error
		for height := branch.FirstHeight; height <= branch.LastHeight; height++ {
			var batch *proof.Batch
			encoded, err := durable.ReadRecord(batchRecords, transport.MaxPayloadSize)
			if err == nil && len(encoded) == 0 {
				damageErr = cmp.Or(damageErr, fmt.Errorf("branch %s at height=%d: %w", id, height, durable.ErrCorrupt))
				continue
			}
			if err == nil {
				batch, err = proof.DecodeBatch(encoded)
			}
			if err == nil {
				err = visitBatchTransactions(batch, membership, visit)
			}
			if err != nil {
				return fmt.Errorf("branch %s at height=%d: %w", id, height, err)
			}
		}
		return damageErr
	})
}

func visitBatchTransactions(batch *proof.Batch, membership *proof.Membership, visit func(BranchTransaction) error) error {
	header, position := &batch.Header, batch.Header.FirstPosition
	for _, submission := range batch.Submissions {
		for _, transaction := range submission.Transactions {
			party, _ := membership.FindParty(transaction.Party)
			err := visit(BranchTransaction{
				Position: position, Height: header.Height, Time: header.Timestamp.Time(), PartyID: transaction.Party, Party: party.Name,
				User: transaction.User, IdempotencyKey: string(transaction.IdempotencyKey),
				TransactionHash: batch.TransactionHashes[position-header.FirstPosition],
			})
			if err != nil {
				return err
			}
			position++
		}
	}
	return nil
}
