package claim

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
)

// Part selects the Number-th of Count equal shares of each table's row versions in a ChangesDocument. It lets
// several documents prove a height that is too large for one. The zero value selects all versions.
type Part struct {
	// Number counts from 1.
	Number uint32 `json:"number"`
	Count  uint32 `json:"count"`
}

// IsWhole reports whether the part is the zero value.
func (part Part) IsWhole() bool { return part == Part{} }

// Validate returns an error unless the part is the zero value or one of at least two.
func (part Part) Validate() error {
	if !part.IsWhole() && (part.Count < 2 || part.Number < 1 || part.Number > part.Count) {
		return proof.NewInvalidError("part=%s, expected a count of at least 2 and a number from 1 to that count", part)
	}
	return nil
}

// SelectIndexes returns the valid part's share of the indexes from begin to before end.
func (part Part) SelectIndexes(begin, end uint64) (partBegin, partEnd uint64) {
	if part.IsWhole() {
		return begin, end
	}
	length, count := end-begin, uint64(part.Count)
	// This is begin + length*number/count without an overflow.
	getBoundary := func(number uint64) uint64 { return begin + length/count*number + length%count*number/count }
	return getBoundary(uint64(part.Number) - 1), getBoundary(uint64(part.Number))
}

func (part Part) String() string { return fmt.Sprintf("%d/%d", part.Number, part.Count) }
