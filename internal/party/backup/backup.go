// Package backup copies a running node's ledger, state and payloads to a directory, and from there to a new node.
//
// Both directions are one operation: a copy that checks every batch against a checkpoint and every row
// version against a quorum statement. So a backup needs no trust beyond the genesis file, and copying
// into an existing backup transfers only the new heights.
package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

// Summary describes a verified copy.
type Summary struct {
	NetworkID    proof.Hash   `json:"network_id"`
	LedgerHeight proof.Height `json:"ledger_height"`
	StateHeight  proof.Height `json:"state_height"`
	// Time is the timestamp of the last batch.
	Time string `json:"time"`
}

// Copier makes verified copies for one network.
type Copier struct {
	Genesis        *proof.Genesis
	ReportProgress func(format string, arguments ...any)
	// MaxLocalBytes is the local limit of the node that is restored, or 0. That node needs segments that fit the limit, and
	// the payload segments of its siblings, because they erase only in their own archive objects.
	MaxLocalBytes int64
}

// CreateBackup creates or extends the backup in directory from a running replica node. If it fails, the
// earlier backup in directory remains valid.
func (copier Copier) CreateBackup(ctx context.Context, client *apiclient.Client, directory string) (Summary, error) {
	var manifest Manifest
	if err := client.CallJSON(ctx, "GET", httpPath, nil, &manifest); err != nil {
		return Summary{}, err
	}
	lock, err := node.LockDirectory(vfs.Default, directory)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	previous, err := readManifest(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return Summary{}, err
	}
	stateName := previous.findStateName(directory)
	if _, err := copier.copyStores(ctx, manifest, openRemoteStreams(client), newRemotePayloadSource(client, manifest), directory, stateName); err != nil {
		return Summary{}, err
	}
	manifest.keepLaterHeights(previous)
	summary, err := copier.scrubStores(ctx, manifest, directory, stateName)
	if err != nil {
		return Summary{}, fmt.Errorf("read back the backup in %s: %w", directory, err)
	}
	return summary, writeManifest(directory, stateName, manifest)
}

// scrubStores reads everything that a restore needs, because an earlier run may have copied it long ago.
func (copier Copier) scrubStores(ctx context.Context, manifest Manifest, directory, stateName string) (_ Summary, err error) {
	if err := verifyManifest(copier.Genesis, manifest); err != nil {
		return Summary{}, err
	}
	copied, err := copier.openStores(vfs.Default, directory, stateName)
	if err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, copied.close()) }()
	if err := copier.scrubOpenStores(ctx, manifest, copied); err != nil {
		return Summary{}, err
	}
	return copied.createSummary(manifest)
}

func (copier Copier) scrubOpenStores(ctx context.Context, manifest Manifest, copied stores) error {
	checkpoint := &manifest.Checkpoint.Checkpoint
	for height := proof.Height(1); height <= checkpoint.Height; height++ {
		copier.ReportProgress("checking the ledger: height %d of %d", height, checkpoint.Height)
		if _, err := copied.ledger.VerifyBatch(height, checkpoint); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	copier.ReportProgress("checking the payloads")
	if err := scrubPayloads(ctx, copied.payloads, manifest); err != nil {
		return err
	}
	copier.ReportProgress("checking the state")
	return copied.state.Scrub(state.ScrubHooks{
		Throttle: func(func() error) error { return ctx.Err() }, Repair: func(damage *state.DamageError) error { return damage },
	})
}

// createSummary describes what manifest authenticates. An interrupted copy can leave the stores with more.
func (source stores) createSummary(manifest Manifest) (Summary, error) {
	header, err := source.ledger.ReadHeader(manifest.Checkpoint.Height)
	summary := Summary{NetworkID: manifest.NetworkID, LedgerHeight: header.Height, Time: header.Timestamp.String()}
	if err != nil || manifest.Statement == nil {
		return summary, err
	}
	summary.StateHeight = manifest.Statement.LastHeight
	actual, err := source.state.ResultRootAt(summary.StateHeight)
	if expected := manifest.Statement.ResultRoot; err == nil && actual != expected {
		err = proof.NewInvalidError("result root at height=%d: expected %s, actual %s", summary.StateHeight, expected, actual)
	}
	return summary, err
}

// VerifyBackup restores the backup into a temporary directory, which it then deletes. It also runs the scrub of
// CreateBackup, because a restore recomputes most tree nodes instead of reading them.
func (copier Copier) VerifyBackup(ctx context.Context, directory string) (Summary, error) {
	scratchDirectory, err := os.MkdirTemp("", "vinterdb-backup-")
	if err != nil {
		return Summary{}, err
	}
	summary, err := copier.restoreStores(ctx, directory, scratchDirectory, proof.RoleReplica, func(manifest Manifest, source stores) error {
		err := copier.scrubOpenStores(ctx, manifest, source)
		if errors.Is(err, durable.ErrCorrupt) {
			return fmt.Errorf("the backup in %s can be restored, but it is damaged and cannot be extended; back up to a new directory: %w", directory, err)
		}
		return err
	})
	return summary, errors.Join(err, os.RemoveAll(scratchDirectory))
}

// RestoreBackup fills the empty data directory of a stopped node. The copy becomes visible to
// the node only once it is verified. A verifier gets no state, because it may sign only what it has
// replayed itself.
func (copier Copier) RestoreBackup(ctx context.Context, directory, dataDirectory string, role proof.Role) (Summary, error) {
	return copier.restoreStores(ctx, directory, dataDirectory, role, func(Manifest, stores) error { return nil })
}

// restoreStores implements RestoreBackup. It calls checkSource after the copy, while the backup is still locked.
func (copier Copier) restoreStores(
	ctx context.Context, directory, dataDirectory string, role proof.Role, checkSource func(Manifest, stores) error,
) (summary Summary, err error) {
	if role == proof.RoleLog {
		return Summary{}, errors.New("a log node is not restored from a backup: with an empty data_dir it copies the ledger from the other log nodes")
	}
	manifest, err := readManifest(directory)
	if _, historyErr := os.Stat(filepath.Join(directory, historyDirectoryName)); errors.Is(err, os.ErrNotExist) && historyErr == nil {
		return Summary{}, fmt.Errorf("%w: the backup is unfinished or has lost its manifest: %w", durable.ErrCorrupt, err)
	} else if err != nil {
		return Summary{}, err
	}
	complete := manifest
	if role == proof.RoleVerifier {
		manifest.Statement = nil
	}
	unlockSource, err := lockForReading(directory)
	if err != nil {
		return Summary{}, err
	}
	defer unlockSource()
	lock, err := node.LockDirectory(vfs.Default, dataDirectory)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	stagingDirectory := filepath.Join(dataDirectory, partynode.RestoreDirectoryName)
	if err := revertRenames(stagingDirectory, dataDirectory); err != nil {
		return Summary{}, err
	}
	if err := checkEmptyDirectory(dataDirectory); err != nil {
		return Summary{}, err
	}
	if err := os.RemoveAll(stagingDirectory); err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(stagingDirectory)) }()
	source, err := copier.openWithoutWriting(directory, manifest.findStateName(directory), filepath.Join(stagingDirectory, "source"))
	if err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, source.close()) }()
	if err := source.checkHeights(manifest); err != nil {
		return Summary{}, err
	}
	if summary, err = copier.copyStores(ctx, manifest, source.openStream, source.newPayloadSource(complete), stagingDirectory, partynode.StateDirectoryName); err != nil {
		return Summary{}, err
	}
	if err := checkSource(manifest, source); err != nil {
		return Summary{}, err
	}
	if err := node.MarkNewDirectory(vfs.Default, dataDirectory); err != nil {
		return Summary{}, err
	}
	for _, name := range storeNames {
		if err := os.Rename(filepath.Join(stagingDirectory, name), filepath.Join(dataDirectory, name)); err != nil {
			return Summary{}, err
		}
		// A node starts from the ledger alone, but not from the state alone.
		if err := durable.SyncDirectory(vfs.Default, dataDirectory); err != nil {
			return Summary{}, err
		}
	}
	return summary, nil
}

// checkHeights detects lost files, without which a store opens as an empty or older one.
func (source stores) checkHeights(manifest Manifest) error {
	if actual, expected := source.ledger.Height(), manifest.Checkpoint.Height; actual < expected {
		return fmt.Errorf("%w: the backup's ledger ends at height=%d, expected at least %d", durable.ErrCorrupt, actual, expected)
	}
	if actual, expected := max(source.payloads.Height(), source.payloads.FindLastHeightWithoutAttachments()), manifest.Checkpoint.Height; actual < expected {
		return fmt.Errorf("%w: the backup's payloads end at height=%d, expected at least %d", durable.ErrCorrupt, actual, expected)
	}
	if actual, statement := source.state.Height(), manifest.Statement; statement != nil && actual < statement.LastHeight {
		return fmt.Errorf("%w: the backup's state ends at height=%d, expected at least %d", durable.ErrCorrupt, actual, statement.LastHeight)
	}
	return nil
}

// storeNames is the order in which a restore moves its stores to the data directory.
var storeNames = []string{partynode.LedgerDirectoryName, payload.DirectoryName, partynode.StateDirectoryName}

// revertRenames moves the stores back to stagingDirectory if a restore was killed between its renames.
// No node has used them, because a node first deletes stagingDirectory.
func revertRenames(stagingDirectory, dataDirectory string) error {
	wasMoved := func(name, source, destination string) bool {
		_, sourceErr := os.Stat(filepath.Join(source, name))
		_, destinationErr := os.Stat(filepath.Join(destination, name))
		return errors.Is(sourceErr, os.ErrNotExist) && destinationErr == nil
	}
	if !wasMoved(partynode.StateDirectoryName, dataDirectory, stagingDirectory) {
		return nil
	}
	for _, name := range slices.Backward(storeNames) {
		if wasMoved(name, stagingDirectory, dataDirectory) {
			if err := os.Rename(filepath.Join(dataDirectory, name), filepath.Join(stagingDirectory, name)); err != nil {
				return err
			}
		}
	}
	return durable.SyncDirectory(vfs.Default, dataDirectory)
}

// checkEmptyDirectory also refuses indexes and markers, which would describe another ledger than the restored one.
// It accepts what an interrupted restore leaves.
func checkEmptyDirectory(dataDirectory string) error {
	names, err := vfs.Default.List(dataDirectory)
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == lockFileName || name == "lost+found" || name == partynode.RestoreDirectoryName || name == node.DefaultRetentionFileName ||
			name == diskspace.ReserveFileName
	})
	if len(names) > 0 {
		slices.Sort(names)
		return fmt.Errorf("data_dir=%s is not empty: it holds %s; move all of that aside first", dataDirectory, strings.Join(names, ", "))
	}
	return err
}

func (copier Copier) openStores(fileSystem vfs.FS, directory, stateName string) (opened stores, err error) {
	segmentBytes := payloadsync.ChooseSegmentBytes(copier.MaxLocalBytes)
	opened.ledger, err = ledger.Open(ledger.Options{
		FS: fileSystem, Directory: filepath.Join(directory, partynode.LedgerDirectoryName), Genesis: copier.Genesis, SegmentBytes: segmentBytes,
	})
	if err != nil {
		return stores{}, err
	}
	ledgerStore := opened.ledger
	opened.payloads, err = payload.Open(payload.Options{FS: fileSystem, Directory: filepath.Join(directory, payload.DirectoryName), Ledger: ledgerStore, MaxSegmentBytes: segmentBytes})
	if err != nil {
		return stores{}, errors.Join(err, ledgerStore.Close())
	}
	role := state.BuildsBaseRuns // A verifier needs the bases apart, and any other node can merge them.
	if stateName == historyDirectoryName {
		role = state.IgnoresBaseRuns
	}
	opened.state, err = state.Open(state.Options{
		BaseRunRole: role,
		FS:          fileSystem, Directory: filepath.Join(directory, stateName), ImportsWithoutSecondaryIndexes: stateName == historyDirectoryName,
		BeforeSync: func(proof.Height) error { return ledgerStore.Sync() },
	})
	if err != nil {
		return stores{}, errors.Join(err, opened.payloads.Close(), ledgerStore.Close())
	}
	return opened, nil
}

func (source stores) close() error {
	return errors.Join(source.state.Close(), source.payloads.Close(), source.ledger.Sync(), source.ledger.Close())
}

func (copier Copier) copyStores(
	ctx context.Context, manifest Manifest, openStream openStreamFunc, payloads payloadSource, directory, stateName string,
) (summary Summary, err error) {
	if err := verifyManifest(copier.Genesis, manifest); err != nil {
		return Summary{}, err
	}
	destination, err := copier.openStores(vfs.Default, directory, stateName)
	if err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, destination.close()) }()
	requestStream := func(name streamName, getHeight func() proof.Height, last proof.Height, consume func(io.Reader) error) error {
		if getHeight() >= last {
			return nil
		}
		stream, err := openStream(ctx, name, getHeight()+1, last)
		if err != nil {
			return err
		}
		defer stream.Close()
		return consume(bufio.NewReaderSize(readerFunc(func(buffer []byte) (int, error) {
			copier.ReportProgress("%s: height %d of %d", name, getHeight(), last)
			if err := ctx.Err(); err != nil {
				return 0, err
			}
			return stream.Read(buffer)
		}), 1<<16))
	}
	// A node closes the connection at a height that it cannot read, and names the cause if a request starts there.
	readStream := func(name streamName, getHeight func() proof.Height, last proof.Height, consume func(io.Reader) error) error {
		for {
			startHeight := getHeight()
			if err := requestStream(name, getHeight, last, consume); !errors.Is(err, apiclient.ErrConnectionClosed) || getHeight() == startHeight {
				return err
			}
		}
	}

	checkpoint := &manifest.Checkpoint.Checkpoint
	err = readStream(ledgerStream, destination.ledger.Height, checkpoint.Height, func(stream io.Reader) error {
		return appendBatches(stream, destination.ledger, checkpoint.Height)
	})
	if err == nil {
		err = checkLogRoot(destination.ledger, checkpoint.Height, checkpoint.Root)
	}
	if err == nil {
		err = destination.ledger.SetCheckpoint(checkpoint)
	}
	if statement := manifest.Statement; err == nil && statement != nil {
		if err = checkLogRoot(destination.ledger, statement.LastHeight, statement.LogRoot); err == nil {
			err = readStream(stateStream, destination.state.Height, statement.LastHeight, func(stream io.Reader) error {
				return statesync.ReadTransfer(ctx, stream, destination.state, statesync.NewTarget(statement.Statement))
			})
		}
	}
	if err == nil {
		err = copier.copyPayloads(ctx, destination, payloads, checkpoint.Height)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("copy to %s: %w", directory, err)
	}
	return destination.createSummary(manifest)
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func appendBatches(stream io.Reader, store *ledger.Store, lastHeight proof.Height) error {
	for store.Height() < lastHeight {
		encoded, err := durable.ReadRecord(stream, store.Membership().Latest().Limits.MaxBatchBytes)
		var batch *proof.Batch
		if err == nil {
			batch, err = proof.DecodeBatch(encoded)
		}
		if err == nil {
			err = store.AppendCommitted([]*proof.Batch{batch}, nil)
		}
		if err != nil {
			return fmt.Errorf("batch at height=%d: %w", store.Height()+1, err)
		}
	}
	return nil
}

func checkLogRoot(store *ledger.Store, height proof.Height, expected proof.Hash) error {
	actual, err := store.RootAt(height)
	if err == nil && actual != expected {
		return proof.NewInvalidError("log root at height=%d: expected %s, actual %s", height, expected, actual)
	}
	return err
}
