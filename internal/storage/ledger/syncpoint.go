package ledger

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	syncPointFileName = "syncpoint"
	syncMarkFileName  = "syncmark"
	indexFileName     = "index"
	treeFileName      = "tree"

	packedIndexFileName, packedOffsetsFileName, packedTreeFileName = "packed-index", "packed-offsets", "packed-tree"
)

var (
	syncPointFormat = durable.Format{Name: "vinterdb ledger sync point", Version: 1}
	// prunableSyncPointFormat may add the packed height. It keeps a release without pruning and sealing from opening the ledger.
	prunableSyncPointFormat = durable.Format{Name: syncPointFormat.Name, Version: 2}
	syncMarkFormat          = durable.Format{Name: "vinterdb ledger sync mark", Version: 1}
)

// syncPoint says that the index and the tree are durable up to height, and that the records from
// scanStart onward rebuild the rest. height is committed, so no truncation overwrites those entries.
type syncPoint struct {
	height     proof.Height
	scanStart  location
	history    *proof.MembershipHistory
	checkpoint *proof.Checkpoint
	// packedHeight is not stored if it is 0.
	packedHeight proof.Height
}

func (point syncPoint) encode() []byte {
	networkID := point.history.Latest().NetworkID
	buffer := canon.AppendUint64(networkID[:], point.height)
	buffer = canon.AppendUint64(buffer, point.scanStart)
	buffer = AppendChanges(buffer, point.history, 0, point.height)
	buffer = AppendOptionalCheckpoint(buffer, point.checkpoint)
	if point.packedHeight > 0 {
		buffer = canon.AppendUint64(buffer, point.packedHeight)
	}
	return buffer
}

func decodeSyncPoint(encoded []byte, genesisHistory *proof.MembershipHistory) (syncPoint, error) {
	reader := canon.NewReader(encoded)
	if expected, actual := genesisHistory.Latest().NetworkID, proof.ReadHash(&reader); expected != actual {
		return syncPoint{}, fmt.Errorf("the ledger belongs to network %s, and the genesis file to network %s", actual, expected)
	}
	point := syncPoint{
		proof.Height(reader.ReadUint64()), location(reader.ReadUint64()), ReadChanges(&reader, genesisHistory), ReadOptionalCheckpoint(&reader), 0,
	}
	if reader.Remaining() > 0 {
		point.packedHeight = proof.Height(reader.ReadUint64())
	}
	return point, markCorrupt(reader.Finish())
}

// readSyncPoint returns the start of the ledger if there is no sync point.
func (appender *appender) readSyncPoint() (syncPoint, error) {
	history, err := proof.NewMembershipHistory(appender.options.Genesis)
	if err != nil {
		return syncPoint{}, err
	}
	encoded, err := syncPointFormat.ReadFile(appender.options.FS, appender.getPath(syncPointFileName))
	if errors.Is(err, durable.ErrUnsupportedVersion) {
		appender.needsNewReader.Store(true)
		encoded, err = prunableSyncPointFormat.ReadFile(appender.options.FS, appender.getPath(syncPointFileName))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return syncPoint{history: history}, nil
	}
	if err != nil {
		return syncPoint{}, err
	}
	return decodeSyncPoint(encoded, history)
}

func (appender *appender) serveSyncPointRequests() {
	for {
		select {
		case <-appender.lifetime.Done():
			return
		case <-appender.syncPointRequests:
			_ = appender.writeSyncPoint() // An error fails the store.
		}
	}
}

func (appender *appender) writeSyncPoint() error {
	appender.syncPointMutex.Lock()
	defer appender.syncPointMutex.Unlock()
	if err := appender.Err(); err != nil {
		return err
	}
	point, err := appender.captureSyncPoint()
	if err == nil {
		err = errors.Join(appender.Sync(), appender.index.Sync(), appender.tree.Sync())
	}
	if files := appender.packed.Load(); files != nil && err == nil {
		err = errors.Join(files.index.sync(), files.tree.Sync())
	}
	format := syncPointFormat
	if appender.options.IsPrunable || appender.needsNewReader.Load() {
		format = prunableSyncPointFormat
	}
	if err == nil {
		err = format.WriteFile(appender.options.FS, appender.getPath(syncPointFileName), point.encode())
	}
	return appender.recordFailure(err)
}

func (appender *appender) captureSyncPoint() (syncPoint, error) {
	appender.writeMutex.Lock()
	defer appender.writeMutex.Unlock()
	if err := appender.flushBuffer(); err != nil {
		return syncPoint{}, err
	}
	point := syncPoint{appender.staged.committedHeight, appender.end, appender.staged.history, appender.staged.checkpoint, appender.PackedHeight()}
	if point.height == appender.staged.header.Height {
		return point, nil
	}
	entry, err := appender.readIndexEntry(point.height + 1)
	point.scanStart = entry.start
	return point, err
}

// writeSyncMark records that the records before end are durable. The mark is not synced itself: it
// is a lower bound, by which recovery tells damage from a torn tail without a second fdatasync.
func (appender *appender) writeSyncMark(end location) error {
	_, err := appender.syncMark.WriteAt(durable.AppendChecksum(canon.AppendUint64(nil, end), 0), durable.FileHeaderSize)
	return err
}

// readSyncMark returns 0 if a power loss has taken the mark.
func (appender *appender) readSyncMark() (location, error) {
	entry := make([]byte, 8+durable.ChecksumSize)
	err := durable.ReadAt(appender.syncMark, entry, durable.FileHeaderSize)
	if err == nil {
		_, err = durable.VerifyChecksum(entry)
	}
	if errors.Is(err, durable.ErrCorrupt) {
		return 0, nil
	}
	reader := canon.NewReader(entry)
	return location(reader.ReadUint64()), err
}
