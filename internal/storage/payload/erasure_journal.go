package payload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	journalFileName = "erasures"
	// maxRecordErasures keeps a record of the journal below maxBatchBytes.
	maxRecordErasures = 1 << 16
)

var journalHeader = durable.Format{Name: "vinterdb payload erasures", Version: 1}.AppendRecord(nil, nil)

// Erasure is a payload, and the height of the request that erased it.
type Erasure struct {
	Reference
	Height proof.Height
}

// ErasureCursor says that a store has recorded the effect of the first RequestCount erasure requests of a branch.
type ErasureCursor struct {
	BranchID     proof.Hash
	RequestCount uint64
}

// journalRecord adds erasures. If isDeleted is set, the contents of all erasures up to it have been deleted.
type journalRecord struct {
	cursor    ErasureCursor
	isDeleted bool
	erasures  []Erasure
}

func (record *journalRecord) appendEncoding(buffer []byte) []byte {
	encoded := canon.AppendBool(canon.AppendUvarint(slices.Clone(record.cursor.BranchID[:]), record.cursor.RequestCount), record.isDeleted)
	encoded = canon.AppendCount(encoded, len(record.erasures))
	for _, erased := range record.erasures {
		encoded = canon.AppendUvarint(erased.Append(encoded), erased.Height)
	}
	return durable.AppendRecord(buffer, encoded)
}

func readJournalRecord(input io.Reader) (record journalRecord, _ error) {
	encoded, err := durable.ReadRecord(input, maxBatchBytes)
	if err != nil {
		return record, err
	}
	reader := canon.NewReader(encoded)
	record.cursor, record.isDeleted = ErasureCursor{proof.ReadHash(&reader), reader.ReadUvarint()}, reader.ReadBool()
	record.erasures = make([]Erasure, reader.ReadCount(minDeclarationBytes))
	for index := range record.erasures {
		record.erasures[index] = Erasure{ReadReference(&reader), proof.Height(reader.ReadUvarint())}
	}
	return record, reader.Finish()
}

// erasedKey has enough of the hash to tell the payloads of two branches apart.
type erasedKey struct {
	position   proof.Position
	index      uint32
	hashPrefix [12]byte
}

func (reference *Reference) getErasedKey() erasedKey {
	return erasedKey{reference.Position, reference.Index, [12]byte(reference.Hash[:])}
}

// erasureJournal lists the payloads that the store must never hold or return. Its file also outlasts a change of branch.
type erasureJournal struct {
	// fileMutex serializes the writers, and guards size.
	fileMutex sync.Mutex
	size      int64
	// attemptedCount is the number of undeleted erasures that DeleteErased has written to the local files.
	attemptedCount int

	mutex   sync.RWMutex
	heights map[erasedKey]proof.Height
	cursor  ErasureCursor
	// undeleted may still have their contents in a file or an object.
	undeleted []Erasure
	// filter is nil while heights is empty.
	filter atomic.Pointer[erasureFilter]
}

// erasureFilter has a bit set for each key of erasureJournal.heights, so that the workers of a scan rarely contend for the mutex.
type erasureFilter [1 << 14]atomic.Uint64

func (filter *erasureFilter) findBit(reference *Reference) (word *atomic.Uint64, mask uint64) {
	number := binary.LittleEndian.Uint32(reference.Hash[:]) // erasedKey includes these bytes.
	return &filter[number/64%uint32(len(filter))], 1 << (number % 64)
}

// mayContain accepts a nil filter.
func (filter *erasureFilter) mayContain(reference *Reference) bool {
	if filter == nil {
		return false
	}
	word, mask := filter.findBit(reference)
	return word.Load()&mask != 0
}

func (journal *erasureJournal) addRecord(record *journalRecord) {
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	if journal.heights == nil && len(record.erasures) > 0 {
		journal.heights = map[erasedKey]proof.Height{}
		journal.filter.Store(new(erasureFilter))
	}
	for index := range record.erasures {
		word, mask := journal.filter.Load().findBit(&record.erasures[index].Reference)
		word.Or(mask)
		journal.heights[record.erasures[index].getErasedKey()] = record.erasures[index].Height
	}
	if journal.cursor, journal.undeleted = record.cursor, append(journal.undeleted, record.erasures...); record.isDeleted {
		journal.undeleted = nil
	}
}

// loadJournal keeps the records up to the first damaged one. The node derives the others again, from the cursor on.
func (store *Store) loadJournal() error {
	content, err := durable.ReadFile(store.options.FS, store.getPath(journalFileName))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.HasPrefix(content, journalHeader) {
		return nil
	} else if err != nil {
		return err
	}
	for input := bytes.NewReader(content[len(journalHeader):]); ; {
		store.journal.size = int64(len(content) - input.Len())
		record, err := readJournalRecord(input)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return durable.WriteFile(store.options.FS, store.getPath(journalFileName), content[:store.journal.size])
		}
		store.journal.addRecord(&record)
	}
}

// appendJournalRecord requires fileMutex.
func (store *Store) appendJournalRecord(record journalRecord) (err error) {
	journal, path := &store.journal, store.getPath(journalFileName)
	var encoded []byte
	if store.Err() != nil {
		return store.Err()
	} else if journal.size == 0 {
		encoded = record.appendEncoding(slices.Clone(journalHeader))
		err = durable.WriteFile(store.options.FS, path, encoded)
	} else {
		encoded = record.appendEncoding(nil)
		err = writeDurably(store.options.FS, path, func(file io.WriterAt) error {
			_, err := file.WriteAt(encoded, journal.size)
			return err
		})
	}
	if err = store.recordFailure(err); err == nil {
		journal.size += int64(len(encoded))
		journal.addRecord(&record)
	}
	return err
}

// writeDurably changes an existing file in place.
func writeDurably(fileSystem vfs.FS, path string, write func(io.WriterAt) error) error {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// RecordErasures durably marks payloads as erased, whether or not they have a slot yet. From then on no read returns and no write
// stores their contents. DeleteErased removes the stored ones.
func (store *Store) RecordErasures(erasures []Erasure, cursor ErasureCursor) error {
	store.journal.fileMutex.Lock()
	defer store.journal.fileMutex.Unlock()
	for ; len(erasures) > maxRecordErasures; erasures = erasures[maxRecordErasures:] {
		if err := store.appendJournalRecord(journalRecord{cursor: store.GetErasureCursor(), erasures: erasures[:maxRecordErasures]}); err != nil {
			return err
		}
	}
	return store.appendJournalRecord(journalRecord{cursor: cursor, erasures: erasures})
}

// GetErasureCursor returns the last argument of RecordErasures.
func (store *Store) GetErasureCursor() ErasureCursor {
	store.journal.mutex.RLock()
	defer store.journal.mutex.RUnlock()
	return store.journal.cursor
}

// FindErasure returns the height that RecordErasures has recorded for a payload.
func (store *Store) FindErasure(reference Reference) (height proof.Height, isErased bool) {
	if !store.journal.filter.Load().mayContain(&reference) {
		return 0, false
	}
	store.journal.mutex.RLock()
	defer store.journal.mutex.RUnlock()
	height, isErased = store.journal.heights[reference.getErasedKey()]
	return height, isErased
}

// CountErasures returns the number of recorded erasures.
func (store *Store) CountErasures() int {
	store.journal.mutex.RLock()
	defer store.journal.mutex.RUnlock()
	return len(store.journal.heights)
}

// ListUndeleted returns the recorded erasures that DeleteErased has not completed, oldest first. The result is immutable.
func (store *Store) ListUndeleted() []Erasure {
	store.journal.mutex.RLock()
	defer store.journal.mutex.RUnlock()
	return slices.Clip(store.journal.undeleted)
}

// maskErased replaces the erased ones among payloads by tombstones.
func (store *Store) maskErased(payloads []Payload) {
	for index := 0; index < len(payloads) && store.journal.filter.Load() != nil; index++ {
		if _, isErased := store.FindErasure(payloads[index].Reference); isErased {
			payloads[index].State, payloads[index].Content = StateErased, nil
		}
	}
}
