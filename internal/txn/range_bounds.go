package txn

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// WidenRanges moves each inequality bound of the recorded ranges out to the next stored entry, so that the body
// does not publish a limit such as the one in unit_price <= 33.10. A range gains no row by that.
// Call it just before EncodeBody.
func (transaction *Transaction) WidenRanges() error {
	for _, accessed := range transaction.tables {
		for _, read := range accessed.ranges {
			if err := transaction.widenRange(accessed.schema.ID, read); err != nil {
				return err
			}
		}
	}
	return nil
}

// widenRange stays within the columns that the range fixes. It keeps a bound that is itself a stored entry, as after a LIMIT.
func (transaction *Transaction) widenRange(id table.ID, read *rangeRead) error {
	prefix := findFixedPrefix(read.Lower, read.Upper)
	// One byte after the prefix is a tag without a value.
	if len(read.Lower) > len(prefix)+1 {
		entry, err := transaction.readFirstEntry(id, state.Range{Index: read.Index, Lower: prefix, Upper: append(slices.Clip(read.Lower), 0), IsReverse: true})
		if err != nil {
			return err
		} else if entry == nil {
			read.Lower = prefix
		} else if !bytes.Equal(entry, read.Lower) {
			read.Lower = table.AppendPrefixEnd(entry)
		}
	}
	if len(read.Upper) <= len(prefix)+1 || read.endsAtEntry {
		return nil
	}
	end := table.AppendPrefixEnd(prefix)
	entry, err := transaction.readFirstEntry(id, state.Range{Index: read.Index, Lower: read.Upper, Upper: end})
	read.Upper = entry
	if entry == nil {
		read.Upper = end
	}
	return err
}

// findFixedPrefix returns the whole key values that both bounds start with.
func findFixedPrefix(lower, upper []byte) []byte {
	length := 0
	for length < len(lower) {
		value, _, err := table.SplitKey(lower[length:], 1)
		if err != nil || !bytes.HasPrefix(upper[length:], value) {
			break
		}
		length += len(value)
	}
	return lower[:length:length]
}

// readFirstEntry returns nil if the range is empty.
func (transaction *Transaction) readFirstEntry(id table.ID, bounds state.Range) ([]byte, error) {
	iterator := transaction.snapshot.Scan(id, bounds)
	defer iterator.Close()
	if iterator.Next() {
		return bytes.Clone(iterator.Key()), nil
	}
	return nil, iterator.Err()
}
