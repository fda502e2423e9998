package state

import (
	"errors"
	"io/fs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

var scrubCursorFormat = durable.Format{Name: "vinterdb state scrub cursor", Version: 1}

// scrubPhase is a part of a pass. The numbers are stored.
type scrubPhase uint64

const (
	scrubPhaseVersions scrubPhase = iota
	scrubPhaseResults
	scrubPhaseIndexes
)

// scrubCursor is the progress of a pass. The zero value is its start.
type scrubCursor struct {
	phase scrubPhase
	table table.ID
	// checked is the verified prefix of the table's log or the result log, in whole groups.
	checked recordlog.Extent
	// At height, index has entryCount entries below nextKey.
	height     proof.Height
	index      table.IndexID
	entryCount uint64
	nextKey    []byte
	runFiles   lsm.VerifyProgress
	// objectIndex is the first version whose archive object is unchecked.
	objectIndex uint64
}

func (cursor *scrubCursor) encode() []byte {
	buffer := canon.AppendUvarint(canon.AppendUvarint(nil, cursor.phase), cursor.table)
	buffer = canon.AppendUvarint(recordlog.AppendExtent(buffer, &cursor.checked), cursor.height)
	buffer = canon.AppendBytes(canon.AppendUvarint(canon.AppendUvarint(buffer, cursor.index), cursor.entryCount), cursor.nextKey)
	buffer = canon.AppendUint32(canon.AppendUvarint(canon.AppendUvarint(buffer, cursor.runFiles.FileNumber), cursor.runFiles.Offset), cursor.runFiles.Checksum)
	return canon.AppendUvarint(buffer, cursor.objectIndex)
}

func decodeScrubCursor(encoded []byte) (scrubCursor, error) {
	reader := canon.NewReader(encoded)
	cursor := scrubCursor{
		scrubPhase(reader.ReadUvarint()), table.ID(reader.ReadUvarint()), recordlog.ReadExtent(&reader),
		proof.Height(reader.ReadUvarint()), table.IndexID(reader.ReadUvarint32()), reader.ReadUvarint(), reader.ReadBytes(), lsm.VerifyProgress{}, 0,
	}
	if reader.Remaining() > 0 { // Releases up to 2eb96b3 end here.
		cursor.runFiles = lsm.VerifyProgress{FileNumber: reader.ReadUvarint(), Offset: reader.ReadUvarint(), Checksum: reader.ReadUint32()}
		cursor.objectIndex = reader.ReadUvarint()
	}
	return cursor, reader.Finish()
}

// The cursor lies in the state directory, so that it is deleted with the state that it describes.
func (store *Store) getScrubCursorPath() string {
	return store.options.FS.PathJoin(store.options.Directory, "scrub")
}

// loadScrubCursor returns the start of a pass if no usable cursor is stored.
func (store *Store) loadScrubCursor() (cursor scrubCursor) {
	encoded, err := scrubCursorFormat.ReadFile(store.options.FS, store.getScrubCursorPath())
	if err == nil {
		cursor, err = decodeScrubCursor(encoded)
	}
	if err == nil {
		return cursor
	}
	if !errors.Is(err, fs.ErrNotExist) {
		store.options.Logger.Warn("the scrub cursor is unreadable, so a new pass starts", "error", err)
	}
	return scrubCursor{}
}

func (pass *scrubPass) saveCursor() error {
	return scrubCursorFormat.WriteFile(pass.store.options.FS, pass.store.getScrubCursorPath(), pass.cursor.encode())
}

func (store *Store) removeScrubCursor() error {
	if err := store.options.FS.Remove(store.getScrubCursorPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
