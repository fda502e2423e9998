package lsm

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A large filter is stored, because the scan that builds it takes minutes, during which every insert
// reads the disk. Its file is named after the space and consists of durable records:
//
//	header   filterFormat with the space, the word count, the key count and, unless it is 0, the value count
//	words    wordsPerRecord each
//	journal  one per commit: its height, and the hashes of the keys that it set
//
// The file has every key of a height that its journal lists. It is ignored at any other height.
var filterFormat = durable.Format{Name: "vinterdb key filter", Version: 1}

const (
	filterDirectoryName = "filters"
	minStoredWordCount  = 1 << 16
	wordsPerRecord      = 1 << 16
	// The words are rewritten when the journal has added this fraction of their size.
	journalSizeDivisor = 8
)

func (db *DB) getFilterPath(name string) string {
	return db.options.FS.PathJoin(db.options.Directory, filterDirectoryName, name)
}

// saveFilters makes the filters' files valid for the commit of height, and keeps them valid for the previous one.
func (db *DB) saveFilters(height uint64) error {
	for space, state := range db.filters.Range {
		if err := db.saveFilter(space, state, height); err != nil {
			return fmt.Errorf("save the key filter of space=%x: %w", space, err)
		}
	}
	db.height = height
	return nil
}

func (db *DB) saveFilter(space Space, state *filterState, height uint64) (err error) {
	filter, hashes := state.complete.Load(), state.unsavedHashes
	state.unsavedHashes = hashes[:0]
	if len(hashes) < cap(hashes)/2 {
		state.unsavedHashes = nil
	}
	if filter == nil || len(filter.words) < minStoredWordCount {
		return nil
	}
	path, wordBytes := db.getFilterPath(hex.EncodeToString(space[:])), 8*int64(len(filter.words))
	if state.fileBytes == 0 || state.fileBytes > wordBytes+wordBytes/journalSizeDivisor {
		state.fileBytes, err = db.writeFilterFile(path, space, filter)
		if err != nil {
			return err
		}
	}
	file, err := db.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	length, err := file.WriteAt(durable.AppendRecord(nil, canon.AppendUint64(nil, height), hashes), state.fileBytes)
	state.fileBytes += int64(length)
	return errors.Join(err, file.SyncData(), file.Close())
}

func (db *DB) writeFilterFile(path string, space Space, filter *keyFilter) (size int64, err error) {
	fileSystem, temporaryPath := db.options.FS, db.getFilterPath("new")
	if err := durable.MakeDirectory(fileSystem, db.getFilterPath("")); err != nil {
		return 0, err
	}
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	writeRecord := func(record []byte) {
		size += int64(len(record))
		if err == nil {
			_, err = file.Write(record)
		}
	}
	header := canon.AppendUvarint(canon.AppendCount(space[:], len(filter.words)), uint64(filter.keyCount.Load()))
	if filter.valueCount > 0 {
		header = canon.AppendCount(header, filter.valueCount) // A release that does not know the field deletes the file.
	}
	record := filterFormat.AppendRecord(nil, header)
	writeRecord(record)
	for words := range slices.Chunk(filter.words, wordsPerRecord) {
		record = record[:durable.RecordHeaderSize]
		for index := range words {
			record = canon.AppendUint64(record, words[index].Load())
		}
		durable.SealRecord(record)
		writeRecord(record)
	}
	writeRecord(durable.AppendRecord(nil, canon.AppendUint64(nil, db.height)))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	return size, errors.Join(fileSystem.Rename(temporaryPath, path), durable.SyncDirectory(fileSystem, db.getFilterPath("")))
}

// dropFilter requires DB.commitMutex.
func (db *DB) dropFilter(space Space) error {
	state := db.getFilterState(space)
	if state.building != nil {
		return nil // Its build has reserved the memory.
	}
	db.releaseFilter(state.complete.Swap(nil))
	db.releaseFilter(state.covering.complete.Swap(nil))
	state.fileBytes, state.unsavedHashes = 0, nil
	return db.options.FS.RemoveAll(db.getFilterPath(hex.EncodeToString(space[:])))
}

// LoadFilters loads the stored filters, before the first commit and lookup. height must be that of the
// last commit. It deletes each file that it cannot use, whose filter a scan then builds again.
func (db *DB) LoadFilters(height uint64) error {
	db.commitMutex.Lock()
	defer db.commitMutex.Unlock()
	db.height = height
	names, err := db.options.FS.List(db.getFilterPath(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if loadErr := db.loadFilter(name); loadErr != nil {
			db.options.Logger.Warn("deleting an unusable key filter", "name", name, "error", loadErr)
			err = errors.Join(err, db.options.FS.Remove(db.getFilterPath(name)))
		}
	}
	return err
}

func (db *DB) loadFilter(name string) error {
	file, err := db.options.FS.Open(db.getFilterPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var validBytes int64
	records := bufio.NewReader(file)
	readRecord := func() ([]byte, error) {
		payload, err := durable.ReadRecord(records, int(info.Size()))
		validBytes += int64(durable.RecordHeaderSize + len(payload))
		return payload, err
	}
	space, filter, err := db.readFilterWords(readRecord)
	if err != nil {
		return err
	}
	if name != hex.EncodeToString(space[:]) {
		return fmt.Errorf("the file is not named after its space=%x", space)
	}
	for isCurrent := false; !isCurrent; {
		payload, err := readRecord()
		if err != nil {
			return fmt.Errorf("the journal lacks height=%d: %w", db.height, err)
		}
		reader := canon.NewReader(payload)
		for isCurrent = reader.ReadUint64() == db.height; reader.Remaining() > 0; {
			filter.addHash(reader.ReadUint64())
		}
	}
	state := db.getFilterState(space)
	state.complete.Store(filter)
	state.fileBytes, db.filterWordCount = validBytes, db.filterWordCount+int64(len(filter.words))
	return nil
}

func (db *DB) readFilterWords(readRecord func() ([]byte, error)) (space Space, filter *keyFilter, err error) {
	header, err := readRecord()
	if err == nil {
		header, _, err = filterFormat.DecodeRecord(durable.AppendRecord(nil, header))
	}
	reader := canon.NewReader(header)
	reader.ReadInto(space[:])
	wordCount, keyCount := reader.ReadUvarint(), reader.ReadUvarint()
	valueCount := 0
	if reader.Remaining() > 0 {
		valueCount = int(reader.ReadUvarint32())
	}
	if err = cmp.Or(err, reader.Finish()); err != nil {
		return space, nil, err
	}
	if freeCount := uint64(db.options.FilterBytes/8 - db.filterWordCount); wordCount < minStoredWordCount || wordCount > freeCount {
		return space, nil, fmt.Errorf("wordCount=%d, expected %d up to the %d that the cache size allows", wordCount, minStoredWordCount, freeCount)
	}
	filter = &keyFilter{words: make([]atomic.Uint64, wordCount), valueCount: valueCount}
	filter.keyCount.Store(int64(keyCount))
	for words := range slices.Chunk(filter.words, wordsPerRecord) {
		payload, err := readRecord()
		if len(payload) != 8*len(words) {
			return space, nil, cmp.Or(err, fmt.Errorf("a record has %d bytes, expected %d", len(payload), 8*len(words)))
		}
		for index := range words {
			words[index].Store(binary.BigEndian.Uint64(payload[8*index:]))
		}
	}
	return space, filter, nil
}
