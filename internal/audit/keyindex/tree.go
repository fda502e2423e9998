package keyindex

import (
	"bytes"
	"math/bits"
	"sort"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A section is stored as a static B-tree in which only the last record of each depth is partial. A
// record at depth 0, a page, holds blocks. A higher record holds, for each child, its location, first
// key and Merkle root. The fanout is a power of two, so each record is a node of the section's RFC
// 6962 tree, and one structure serves key search, block access and proofs without resident memory.
const (
	fanoutBits = 5
	fanout     = 1 << fanoutBits
)

// child is one element of a record.
type child struct {
	// data is a block at depth 0, and otherwise the child's first key.
	data []byte
	// location and hash are unset at depth 0.
	location extent
	hash     proof.Hash
}

func (element child) append(buffer []byte, depth int) []byte {
	buffer = canon.AppendBytes(buffer, element.data)
	if depth == 0 {
		return buffer
	}
	return append(element.location.append(buffer), element.hash[:]...)
}

func (location extent) append(buffer []byte) []byte {
	return canon.AppendUvarint(canon.AppendUvarint(buffer, location.offset), location.length)
}

func readExtent(reader *canon.Reader) extent {
	return extent{reader.ReadUvarint(), reader.ReadUvarint()}
}

func (element child) getFirstKey(depth int) []byte {
	if depth > 0 {
		return element.data
	}
	var entries keyrun.BlockReader
	entries.Reset(element.data)
	entries.Next()
	return entries.Key
}

func (element child) getHash(depth int) proof.Hash {
	if depth > 0 {
		return element.hash
	}
	return merkle.HashLeaf(element.data)
}

type sectionTree struct {
	keyrun.Section
	run  *run
	root extent
}

// treeReader reads one section and caches the last record of each depth, so a sequential scan reads
// each record once. It implements merkle.NodeReader.
type treeReader struct {
	sectionTree
	records []cachedRecord // By depth.
}

type cachedRecord struct {
	location extent
	buffer   []byte
	children []child
}

func (tree sectionTree) newReader() *treeReader {
	depthCount := max(1, (bits.Len64(max(tree.BlockCount, 1)-1)+fanoutBits-1)/fanoutBits)
	return &treeReader{tree, make([]cachedRecord, depthCount)}
}

// readChildren returns a slice that is valid until the next call for depth.
func (reader *treeReader) readChildren(depth int, location extent) ([]child, error) {
	record := &reader.records[depth]
	if record.location == location {
		return record.children, nil
	}
	record.location, record.children = extent{}, record.children[:0]
	payload, err := reader.run.readRecord(location, &record.buffer)
	if err != nil {
		return nil, err
	}
	decoder := canon.NewReader(payload)
	for decoder.Remaining() > 0 {
		element := child{data: decoder.ReadBytes()}
		if depth > 0 {
			element.location, element.hash = readExtent(&decoder), proof.ReadHash(&decoder)
		}
		record.children = append(record.children, element)
	}
	record.location = location
	return record.children, decoder.Err()
}

// descend returns the children of the record at targetDepth that covers blockIndex, from the one
// that covers blockIndex on.
func (reader *treeReader) descend(targetDepth int, blockIndex uint64) ([]child, error) {
	location := reader.root
	for depth := len(reader.records) - 1; ; depth-- {
		children, err := reader.readChildren(depth, location)
		if err != nil {
			return nil, err
		}
		children = children[blockIndex>>(depth*fanoutBits)%fanout:]
		if depth == targetDepth {
			return children, nil
		}
		location = children[0].location
	}
}

// readBlock returns a block that is valid until the reader's next call.
func (reader *treeReader) readBlock(blockIndex uint64) ([]byte, error) {
	children, err := reader.descend(0, blockIndex)
	if err != nil {
		return nil, err
	}
	return children[0].data, nil
}

// ReadNode implements merkle.NodeReader.
func (reader *treeReader) ReadNode(level uint8, index uint64) (proof.Hash, error) {
	depth := min(int(level)/fanoutBits, len(reader.records)-1)
	children, err := reader.descend(depth, index<<level)
	if err != nil {
		return proof.Hash{}, err
	}
	var frontier merkle.Frontier
	for _, element := range children[:1<<(int(level)-depth*fanoutBits)] {
		frontier.Append(element.getHash(depth))
	}
	return frontier.Root(), nil
}

// findBlock returns the index of the last block whose first key is at most key, or 0 if there is none.
func (reader *treeReader) findBlock(key []byte) (blockIndex uint64, err error) {
	location := reader.root
	for depth := len(reader.records) - 1; depth >= 0 && reader.BlockCount > 0; depth-- {
		children, err := reader.readChildren(depth, location)
		if err != nil {
			return 0, err
		}
		index := sort.Search(len(children)-1, func(index int) bool { return bytes.Compare(children[index+1].getFirstKey(depth), key) > 0 })
		blockIndex, location = blockIndex<<fanoutBits|uint64(index), children[index].location
	}
	return blockIndex, nil
}
