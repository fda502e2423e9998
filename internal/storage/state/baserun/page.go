package baserun

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A page is an aligned subtree of a section, and the unit of reading. It is stored as its leaves, each after its length.
const (
	pageLevel     = 6
	leavesPerPage = 1 << pageLevel
)

// pageRecord describes a page in its section's directory.
type pageRecord struct {
	firstKey           []byte
	root               proof.Hash
	length, maxVersion uint64
	// filterBlockCount is 0 in a section without filters.
	filterBlockCount uint64
	filterHash       proof.Hash
}

func (record *pageRecord) append(buffer []byte) []byte {
	buffer = append(canon.AppendBytes(buffer, record.firstKey), record.root[:]...)
	buffer = canon.AppendUvarint(canon.AppendUvarint(canon.AppendUvarint(buffer, record.length), record.maxVersion), record.filterBlockCount)
	if record.filterBlockCount > 0 {
		buffer = append(buffer, record.filterHash[:]...)
	}
	return buffer
}

// readPageRecord returns a record whose firstKey aliases the input.
func readPageRecord(reader *canon.Reader) pageRecord {
	record := pageRecord{reader.ReadBytes(), proof.ReadHash(reader), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), proof.Hash{}}
	if record.filterBlockCount > 0 {
		record.filterHash = proof.ReadHash(reader)
	}
	return record
}

// pageLeaves locates the leaves of a page.
type pageLeaves struct {
	content      []byte
	starts, ends [leavesPerPage]uint32
	count        int
	// isPartial says that only the leaves from witnesses are not empty.
	isPartial bool
}

func (leaves *pageLeaves) getLeaf(index int) []byte {
	return leaves.content[leaves.starts[index]:leaves.ends[index]]
}

func (leaves *pageLeaves) appendLeaf(leaf []byte) {
	leaves.content = canon.AppendBytes(leaves.content, leaf)
	leaves.starts[leaves.count], leaves.ends[leaves.count] = uint32(len(leaves.content)-len(leaf)), uint32(len(leaves.content))
	leaves.count++
}

func (leaves *pageLeaves) split(content []byte) error {
	leaves.content, leaves.count, leaves.isPartial = content, 0, false
	for offset := 0; offset < len(content) || leaves.count == 0; leaves.count++ {
		length, headerLength := binary.Uvarint(content[offset:])
		if offset += headerLength; headerLength <= 0 || leaves.count == leavesPerPage || length == 0 || length > uint64(len(content)-offset) {
			return errors.New("the page is malformed")
		}
		leaves.starts[leaves.count], offset = uint32(offset), offset+int(length)
		leaves.ends[leaves.count] = uint32(offset)
	}
	return nil
}

// computeHashes returns the hashes of the leaves in its first count elements.
func (leaves *pageLeaves) computeHashes() (hashes [leavesPerPage]proof.Hash) {
	queue := merkle.AcquireQueue()
	defer queue.Release()
	for index := range leaves.count {
		queue.CollectLeaf(leaves.getLeaf(index))
	}
	copy(hashes[:], queue.TakeLeafHashes())
	return hashes
}

// computeRoot returns the root over count leaves from first on.
func (leaves *pageLeaves) computeRoot(first, count int) proof.Hash {
	hashes := leaves.computeHashes()
	return merkle.ComputeRoot(hashes[first:][:count])
}

func verifyPage(content []byte, expected proof.Hash) error {
	var leaves pageLeaves
	if err := leaves.split(content); err != nil {
		return err
	}
	if actual := leaves.computeRoot(0, leaves.count); actual != expected {
		return fmt.Errorf("expected page root %s, actual %s", expected, actual)
	}
	return nil
}
