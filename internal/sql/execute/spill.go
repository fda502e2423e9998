package execute

import (
	"encoding/binary"

	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// An operator spills at the end of a row once its account says so. Whether it does depends on the node's memory, so it
// produces the same rows in the same order either way. journal/spilling.md has the design.

// spillBuffers are the encodings of the record that an operator is writing.
type spillBuffers struct{ key, value []byte }

// chooseSortSize returns the memory for each of up to two external sorts, which replace what account holds.
func (account *memoryAccount) chooseSortSize() int {
	return min(account.pool.spillSize/spillSizeDivisor, account.size/4)
}

func (executor *executor) newExternalSorter(maxSize int) *spill.Sorter {
	return spill.NewSorter(executor.shared.Spill, maxSize, executor.checkCanceled)
}

func (executor *executor) checkCanceled() error {
	executor.ctx.CheckCanceled()
	return executor.ctx.Err()
}

// sealedTag precedes the cell of a sealed value, which has no table.Value.AppendEncoding. As the first byte of such an encoding,
// it would stand for the unused kind 15.
const sealedTag = 0xff

func appendValue(buffer []byte, value table.Value) []byte {
	if value.IsSealed() {
		return canon.AppendString(append(buffer, sealedTag), value.Text())
	}
	return value.AppendEncoding(buffer)
}

// readValue is the inverse of appendValue. The result aliases the reader's input.
func readValue(reader *canon.Reader) table.Value {
	if lookahead := *reader; lookahead.ReadUint8() == sealedTag {
		*reader = lookahead
		return table.NewSealed(reader.ReadBytes())
	}
	return table.ReadValue(reader)
}

func appendValues(buffer []byte, values []table.Value) []byte {
	for _, value := range values {
		buffer = appendValue(buffer, value)
	}
	return buffer
}

// appendSlots appends the values of slots in row.
func appendSlots(buffer []byte, slots []int, row []table.Value) []byte {
	for _, slot := range slots {
		buffer = appendValue(buffer, row[slot])
	}
	return buffer
}

// readSlots is the inverse of appendSlots, for the current row.
func (executor *executor) readSlots(slots []int, reader *canon.Reader) {
	for _, slot := range slots {
		executor.ctx.Row[slot] = readValue(reader).Clone()
	}
}

// emitEncoded is emitBuffered for the result of appendSlots.
func (executor *executor) emitEncoded(slots []int, encoded []byte, emit func() error) error {
	if err := executor.countRow(); err != nil {
		return err
	}
	reader := canon.NewReader(encoded)
	executor.readSlots(slots, &reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	return emit()
}

// A record that must return to its original order starts with its number, which is the key of a second sort.
const rowNumberLength = 8

func appendRowNumber(buffer []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(buffer, number)
}
