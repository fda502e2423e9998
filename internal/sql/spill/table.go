package spill

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sort"
)

// hashBytes is the length of the hash that precedes each key, and spanBytes the memory of a tableSpan.
const hashBytes, spanBytes = 8, 16

var hashSeed = maphash.MakeSeed()

// Table finds the values of a key, in the order in which they were added. Its records are sorted by the hashes of their keys, and
// it keeps a hash for each page in memory, so a lookup reads one or two pages. Once it is finished, it is safe for concurrent use.
type Table struct {
	sorter  *Sorter
	key     []byte
	written stream
	spans   []tableSpan
}

// tableSpan has all records of the hashes after those of the span before it, up to lastHash. They end at the offset end.
type tableSpan struct {
	lastHash uint64
	end      int64
}

// NewTable takes the arguments of NewSorter.
func NewTable(file *File, maxBytes int, checkCanceled func() error) *Table {
	return &Table{sorter: NewSorter(file, maxBytes, checkCanceled), written: stream{file: file}}
}

// AddRecord copies key and value.
func (table *Table) AddRecord(key, value []byte) error {
	table.key = append(binary.BigEndian.AppendUint64(table.key[:0], maphash.Bytes(hashSeed, key)), key...)
	return table.sorter.AddRecord(table.key, value)
}

// Finish follows the last AddRecord. It returns the memory that the table keeps.
func (table *Table) Finish() (byteCount int, _ error) {
	written, spanStart := &table.written, int64(0)
	err := table.sorter.VisitSorted(func(key, value []byte) error {
		hash := binary.BigEndian.Uint64(key)
		if len(table.spans) == 0 || hash != table.spans[len(table.spans)-1].lastHash && written.length/pageContentBytes > spanStart/pageContentBytes {
			table.spans, spanStart = append(table.spans, tableSpan{}), written.length
		}
		err := written.writeRecord(key, value)
		table.spans[len(table.spans)-1] = tableSpan{hash, written.length}
		return err
	})
	if table.sorter, table.key = nil, nil; err != nil {
		return 0, err
	}
	return spanBytes * cap(table.spans), written.finish()
}

// Release drops all records. It accepts a nil Table.
func (table *Table) Release() {
	if table != nil {
		table.sorter.Release()
		table.written.release()
	}
}

// TableReader has the buffers of one lookup at a time. The zero value is usable.
type TableReader struct{ records streamReader }

// VisitValues passes each value of key to visit, in which it is valid, and returns its first error.
func (reader *TableReader) VisitValues(table *Table, key []byte, visit func(value []byte) error) error {
	hash, start := maphash.Bytes(hashSeed, key), int64(0)
	index := sort.Search(len(table.spans), func(index int) bool { return table.spans[index].lastHash >= hash })
	if index == len(table.spans) {
		return nil
	} else if index > 0 {
		start = table.spans[index-1].end
	}
	records := &reader.records
	for records.seek(&table.written, start, table.spans[index].end); ; {
		if found, err := records.readRecord(); !found {
			return err
		}
		if actual := binary.BigEndian.Uint64(records.key); actual > hash {
			return nil
		} else if actual == hash && bytes.Equal(records.key[hashBytes:], key) {
			if err := visit(records.value); err != nil {
				return err
			}
		}
	}
}
