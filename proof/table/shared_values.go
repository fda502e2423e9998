package table

import "iter"

// These numbers determine leaf hashes and a party's work and stored bytes, so they are part of the format.
const (
	// MinSharedValueBytes is the length from which the versions of a row share an unchanged value.
	MinSharedValueBytes = 8 << 10
	// MaxSharedValues bounds the shared values of one version, and with that the cost of reading it.
	MaxSharedValues = 16
)

// LargeValue locates the content of a field, of at least MinSharedValueBytes, in an encoded row.
type LargeValue struct {
	Column     ColumnID
	Start, End int
}

// ScanLargeValues yields the large values of row in order. It stops at a malformed field.
func ScanLargeValues(row []byte) iter.Seq[LargeValue] {
	return func(yield func(LargeValue) bool) {
		for offset := 0; len(row)-offset > MinSharedValueBytes; {
			current := parseField(row, offset)
			if current.end < 0 {
				return
			}
			offset = current.end
			isLarge := current.wire == wireBytes && current.number >= MinSharedValueBytes
			if isLarge && !yield(LargeValue{ColumnID(current.tag), current.end - int(current.number), current.end}) {
				return
			}
		}
	}
}

// ListSharedValues returns the values that row shares with its previous version, after a write of the given columns.
func ListSharedValues(row []byte, written ColumnSet) (shared []LargeValue) {
	if len(row) <= MinSharedValueBytes || written == AllColumns {
		return nil
	}
	for value := range ScanLargeValues(row) {
		if !written.MayContain(value.Column) && len(shared) < MaxSharedValues {
			shared = append(shared, value)
		}
	}
	return shared
}
