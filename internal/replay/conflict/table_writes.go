// Package conflict indexes recent writes, so that replay finds the newest write that intersects a
// row read or a range read in time that barely depends on the age of the reader's snapshot.
//
// Frozen per format version: a change to an outcome or a hashed byte needs a new rule in proof/format.
package conflict

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"sort"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Mask is what a read depends on or a write changes. They conflict if their masks intersect.
type Mask struct {
	Columns table.ColumnSet
	// Presence stands for the existence of the row or index entry.
	Presence bool
}

func (mask Mask) intersects(other Mask) bool {
	return mask.Columns.Intersects(other.Columns) || mask.Presence && other.Presence
}

func (mask Mask) unite(other Mask) Mask {
	return Mask{Columns: mask.Columns | other.Columns, Presence: mask.Presence || other.Presence}
}

// Winner identifies the write that a read conflicts with.
type Winner struct {
	// Key is the primary key of the written row. It aliases the index.
	Key      []byte
	Position proof.Position
}

// TableWrites holds consecutive writes to one table. The zero value is empty. It is not safe for
// concurrent use, because queries build caches.
type TableWrites struct {
	writes []rowWrite
	// primary has exactly one entry per write.
	primary   entryLog
	secondary []secondaryLog
	// slots is an open-addressing hash table of 1 + the ordinal of each key's newest write. The seed is
	// random, so a party cannot choose colliding keys; keys are compared, so it affects no result.
	slots    []slot
	keyCount int
	seed     maphash.Seed
	// hashedCount writes are in slots. Row queries add the others, so a table that nobody reads is never hashed.
	hashedCount int
}

type rowWrite struct {
	height   proof.Height
	position proof.Position
	// older is 1 + the ordinal of the next older write of the key with a mask bit that no newer write
	// has, or 0. A chain therefore has at most 65 writes, however hot the row is.
	older uint32
}

type slot struct{ hash, write uint32 }

type secondaryLog struct {
	index table.IndexID
	log   entryLog
}

// ReserveLike makes room in an empty TableWrites for about as many writes as previous has, which saves
// growing its slices. It takes over suitable memory of spare.
func (writes *TableWrites) ReserveLike(previous, spare *TableWrites) {
	writes.writes, writes.primary = allocateLike(previous.writes, spare.writes), newLogLike(&previous.primary, &spare.primary)
	for i := range previous.secondary {
		index := previous.secondary[i].index
		writes.secondary = append(writes.secondary, secondaryLog{index, newLogLike(&previous.secondary[i].log, cmp.Or(spare.getLog(index), new(entryLog)))})
	}
	if len(previous.slots) > 0 && len(spare.slots) == len(previous.slots) {
		clear(spare.slots)
		writes.slots, writes.seed = spare.slots, spare.seed
	}
}

func newLogLike(previous, spare *entryLog) entryLog {
	return entryLog{keys: allocateLike(previous.keys, spare.keys), entries: allocateLike(previous.entries, spare.entries)}
}

func allocateLike[T any](previous, spare []T) []T {
	const minReserveDivisor, reserveDivisor, maxReserveDivisor = 32, 16, 4
	if reserve := cap(spare) - len(previous); reserve >= len(previous)/minReserveDivisor && reserve <= len(previous)/maxReserveDivisor {
		return spare[:0]
	}
	return make([]T, 0, len(previous)+len(previous)/reserveDivisor)
}

// ReserveRepetitions makes room for count more rows like the last one added, with its entries.
func (writes *TableWrites) ReserveRepetitions(count int) {
	last := len(writes.writes) - 1
	writes.writes = ReserveElements(writes.writes, count)
	writes.primary.reserveRepetitions(last, count)
	for i := range writes.secondary {
		writes.secondary[i].log.reserveRepetitions(last, count)
	}
}

// AddRow records a write. Heights must not decrease. The key is copied.
func (writes *TableWrites) AddRow(key []byte, mask Mask, height proof.Height, position proof.Position) {
	writes.primary.append(key, len(writes.writes), mask)
	writes.writes = append(ReserveElements(writes.writes, 1), rowWrite{height: height, position: position})
}

// hashWrite makes a write the newest of its key in the hash table.
func (writes *TableWrites) hashWrite(ordinal int) {
	if 2*writes.keyCount >= len(writes.slots) {
		writes.growSlots()
	}
	found, hash := writes.findSlot(writes.primary.getKey(uint32(ordinal)))
	if found.write == 0 {
		writes.keyCount++
	}
	writes.writes[ordinal].older, *found = found.write, slot{hash: hash, write: uint32(ordinal + 1)}

	covered := writes.primary.entries[ordinal].getMask()
	for link := &writes.writes[ordinal].older; *link != 0; {
		older, olderMask := &writes.writes[*link-1], writes.primary.entries[*link-1].getMask()
		if covered.unite(olderMask) == covered {
			*link = older.older
			continue
		}
		covered = covered.unite(olderMask)
		link = &older.older
	}
}

// AddEntry records that the last row added touches an entry of a secondary index. The entry is copied.
func (writes *TableWrites) AddEntry(index table.IndexID, entry []byte, mask Mask) {
	log := writes.getLog(index)
	if log == nil {
		writes.secondary = append(writes.secondary, secondaryLog{index: index})
		log = writes.getLog(index)
	}
	log.append(entry, len(writes.writes)-1, mask)
}

// FindRowConflict returns the newest write of key above snapshotHeight that intersects mask.
func (writes *TableWrites) FindRowConflict(snapshotHeight proof.Height, key []byte, mask Mask) (Winner, bool) {
	if !writes.hasWritesAfter(snapshotHeight) {
		return Winner{}, false
	}
	for ; writes.hashedCount < len(writes.writes); writes.hashedCount++ {
		writes.hashWrite(writes.hashedCount)
	}
	found, _ := writes.findSlot(key)
	for link := found.write; link != 0 && writes.writes[link-1].height > snapshotHeight; link = writes.writes[link-1].older {
		if writes.primary.entries[link-1].getMask().intersects(mask) {
			return writes.getWinner(link - 1), true
		}
	}
	return Winner{}, false
}

// FindRangeConflict returns the newest write above snapshotHeight that touches an entry of index in
// [lower, upper) and intersects mask. An empty upper is unbounded.
func (writes *TableWrites) FindRangeConflict(
	snapshotHeight proof.Height, index table.IndexID, lower, upper []byte, mask Mask,
) (Winner, bool) {
	log := writes.getLog(index)
	if log == nil || !writes.hasWritesAfter(snapshotHeight) {
		return Winner{}, false
	}
	firstWrite := sort.Search(len(writes.writes), func(i int) bool { return writes.writes[i].height > snapshotHeight })
	ordinal, isFound := log.findNewest(firstWrite, lower, upper, mask)
	if !isFound {
		return Winner{}, false
	}
	return writes.getWinner(log.entries[ordinal].write), true
}

func (writes *TableWrites) hasWritesAfter(height proof.Height) bool {
	return len(writes.writes) > 0 && writes.writes[len(writes.writes)-1].height > height
}

func (writes *TableWrites) getWinner(ordinal uint32) Winner {
	return Winner{Key: writes.primary.getKey(ordinal), Position: writes.writes[ordinal].position}
}

func (writes *TableWrites) getLog(index table.IndexID) *entryLog {
	if index == table.PrimaryIndex {
		return &writes.primary
	}
	for i := range writes.secondary {
		if writes.secondary[i].index == index {
			return &writes.secondary[i].log
		}
	}
	return nil
}

// findSlot returns the slot that holds key, or else the empty slot where it belongs.
func (writes *TableWrites) findSlot(key []byte) (*slot, uint32) {
	hash := uint32(maphash.Bytes(writes.seed, key))
	for probe := hash; ; probe++ {
		candidate := &writes.slots[probe&uint32(len(writes.slots)-1)]
		if candidate.write == 0 || candidate.hash == hash && bytes.Equal(writes.primary.getKey(candidate.write-1), key) {
			return candidate, hash
		}
	}
}

func (writes *TableWrites) growSlots() {
	if writes.slots == nil {
		writes.seed = maphash.MakeSeed()
	}
	grown := make([]slot, max(16, 2*len(writes.slots)))
	indexMask := uint32(len(grown) - 1)
	for _, used := range writes.slots {
		if used.write == 0 {
			continue
		}
		probe := used.hash
		for grown[probe&indexMask].write != 0 {
			probe++
		}
		grown[probe&indexMask] = used
	}
	writes.slots = grown
}
