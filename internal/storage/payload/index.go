package payload

import (
	"encoding/binary"
	"fmt"
	"sort"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
)

// The index of a finished segment follows its records. Each page has the entries of up to pageEntryCount slots, and a checksum.
const (
	// An entry is the position, the index and the offset of a slot, as big-endian integers of 8, 4 and 4 bytes.
	entryBytes     = 16
	pageEntryCount = 255
	pageBytes      = pageEntryCount*entryBytes + durable.ChecksumSize
	// cachedPageCount covers two million payloads with 32 MiB.
	cachedPageCount = 8192
)

// appendIndex appends the pages, and returns the last identity in each.
func appendIndex(buffer []byte, slots []slotEntry) (_ []byte, lastIDs []payloadID) {
	for len(slots) > 0 {
		count, start := min(len(slots), pageEntryCount), len(buffer)
		buffer = appendEntries(buffer, slots[:count])
		buffer, lastIDs, slots = durable.AppendChecksum(buffer, start), append(lastIDs, slots[count-1].getID()), slots[count:]
	}
	return buffer, lastIDs
}

// indexEntries are consecutive entries in their stored form.
type indexEntries []byte

func appendEntries(buffer indexEntries, slots []slotEntry) indexEntries {
	for index := range slots {
		slot := &slots[index]
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(slot.Position))
		buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, slot.Index), slot.offset)
	}
	return buffer
}

func (entries indexEntries) getFirstID() payloadID {
	return payloadID{proof.Position(binary.BigEndian.Uint64(entries)), binary.BigEndian.Uint32(entries[8:])}
}

func (entries indexEntries) getFirstOffset() uint32 { return binary.BigEndian.Uint32(entries[12:]) }

type indexPage struct {
	summary *summary
	number  int
	entries indexEntries
}

// pageCache is direct-mapped and lock-free. The zero value is empty.
type pageCache [cachedPageCount]atomic.Pointer[indexPage]

func (store *Store) readPage(reader segmentReader, number int) (*indexPage, error) {
	slot := &store.pages[(reader.firstPageSlot+number)%cachedPageCount]
	if page := slot.Load(); page != nil && page.summary == reader.summary && page.number == number {
		return page, nil
	}
	offset := reader.recordBytes + int64(number)*pageBytes
	encoded := make([]byte, min(pageBytes, reader.size-offset))
	if err := durable.ReadAt(reader.content, encoded, offset); err != nil {
		return nil, err
	}
	entries, err := durable.VerifyChecksum(encoded)
	if err != nil {
		return nil, fmt.Errorf("index page=%d: %w", number, err)
	}
	page := &indexPage{reader.summary, number, entries}
	slot.Store(page)
	return page, nil
}

// seekIndex returns the first slot at or after id, or a zero identity if there is none.
func (store *Store) seekIndex(reader segmentReader, id payloadID) (_ payloadID, offset uint32, _ error) {
	entries, err := store.seekEntries(reader, id)
	if len(entries) == 0 {
		return payloadID{}, 0, err
	}
	return entries.getFirstID(), entries.getFirstOffset(), nil
}

// seekEntries returns the entries from the first slot at or after id to the end of its page. The result is immutable.
func (store *Store) seekEntries(reader segmentReader, id payloadID) (indexEntries, error) {
	number := sort.Search(len(reader.lastIDs), func(number int) bool { return reader.lastIDs[number].compare(id) >= 0 })
	if number == len(reader.lastIDs) {
		return nil, nil
	}
	page, err := store.readPage(reader, number)
	if err != nil {
		return nil, err
	}
	index := sort.Search(len(page.entries)/entryBytes-1, func(index int) bool { return page.entries[index*entryBytes:].getFirstID().compare(id) >= 0 })
	return page.entries[index*entryBytes:], nil
}
