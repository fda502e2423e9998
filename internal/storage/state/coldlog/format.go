// Package coldlog keeps the beginning of a record log in archive objects, which the nodes of a party share. A node keeps only
// the Merkle nodes from level 10 up, and checks every record against them.
//
// An object holds one subtree, and is named after its position and root. It has a frame per group of 32 records, and a
// last frame with the subtree's nodes of level 10. A group's frame is:
//
//	siblings  the five hashes that lead from the group's root to level 10
//	entries   per record, a uvarint of twice the entry's length, and the payload. The uvarint is odd if the entry is split
//
// A split entry is the record's leaf hash and the pieces of its payload. A piece is a uvarint of twice its length, and its
// bytes. If the uvarint is odd, a valueLocation follows instead, so that the versions of a row share an unchanged large value.
package coldlog

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

const (
	groupLevel  = 5
	groupLength = 1 << groupLevel
	// KeptLevel is the lowest level of the nodes that a Log keeps in memory.
	KeptLevel     = 10
	siblingCount  = KeptLevel - groupLevel
	groupsPerNode = 1 << siblingCount
	// MinLevel and MaxLevel bound the subtree of an object.
	MinLevel, MaxLevel = 11, 18

	// A split entry has at most maxInlineBytes of its payload.
	maxInlineBytes = 16 << 10
	// maxPayloadBytes exceeds the largest row with its key and value hashes. Such a row has up to 16,384 pieces.
	maxPayloadBytes = 128 << 20
	maxGroupBytes   = groupLength * (2 << 20)
)

// Subtree is the part of a log that one object holds.
type Subtree struct {
	First uint64
	Level uint8
	Root  merkle.Hash
}

// End returns the index after the last record.
func (subtree Subtree) End() uint64 { return subtree.First + 1<<subtree.Level }

// IsValid reports whether an object can have this position and size.
func (subtree Subtree) IsValid() bool {
	return subtree.Level >= MinLevel && int(subtree.Level) <= min(MaxLevel, bits.TrailingZeros64(subtree.First))
}

// ComputeObjectName needs no table ID: two logs with one root have the same records.
func (subtree Subtree) ComputeObjectName() archive.ObjectName {
	return archive.NewObjectName("versions", sha256.Sum256(append(append(canon.AppendUint64(nil, subtree.First), subtree.Level), subtree.Root[:]...)))
}

func (subtree Subtree) countGroups() int { return 1 << (subtree.Level - groupLevel) }

// Description is what a node keeps of an object.
type Description struct {
	Subtree
	// Nodes are those of KeptLevel.
	Nodes []merkle.Hash
}

func appendHashes(buffer []byte, hashes []merkle.Hash) []byte {
	for index := range hashes {
		buffer = append(buffer, hashes[index][:]...)
	}
	return buffer
}

// Encode returns the nodes, which determine the level and root.
func (description *Description) Encode() []byte { return appendHashes(nil, description.Nodes) }

// DecodeDescription is the inverse of Encode.
func DecodeDescription(first uint64, encoded []byte) (Description, error) {
	description := Description{Subtree{First: first}, make([]merkle.Hash, len(encoded)/merkle.HashSize)}
	description.Level = KeptLevel + uint8(bits.TrailingZeros(uint(len(description.Nodes))))
	if !description.IsValid() || len(encoded) != merkle.HashSize<<(description.Level-KeptLevel) {
		return Description{}, fmt.Errorf("no subtree has first=%d and %d bytes of nodes", first, len(encoded))
	}
	for index := range description.Nodes {
		description.Nodes[index] = merkle.Hash(encoded[index*merkle.HashSize:])
	}
	description.Root = merkle.ComputeRoot(description.Nodes)
	return description, nil
}

type entry struct {
	content []byte
	isSplit bool
}

func (stored entry) append(buffer []byte) []byte {
	header := 2 * uint64(len(stored.content))
	if stored.isSplit {
		header++
	}
	return append(canon.AppendUvarint(buffer, header), stored.content...)
}

func readEntry(reader *canon.Reader) entry {
	header := reader.ReadUvarint()
	stored := entry{reader.ReadRaw(int(min(header/2, maxGroupBytes))), header%2 == 1}
	if stored.isSplit && len(stored.content) < merkle.HashSize {
		reader.Failf("a split entry has %d bytes", len(stored.content))
		return entry{}
	}
	return stored
}

// groupFrame is the content of a group's frame. Its methods other than those for its leaves require that it is verified.
type groupFrame []byte

const entriesOffset = siblingCount * merkle.HashSize

func (frame groupFrame) getSibling(level uint8) merkle.Hash {
	return merkle.Hash(frame[int(level-groupLevel)*merkle.HashSize:])
}

func (frame groupFrame) computeLeafHashes(options *Options) (hashes [groupLength]merkle.Hash, _ error) {
	queue := merkle.AcquireQueue()
	defer queue.Release()
	err := frame.collectLeaves(queue, options)
	copy(hashes[:], queue.TakeLeafHashes())
	return hashes, err
}

func (frame groupFrame) collectLeaves(queue *merkle.Queue, options *Options) error {
	reader := canon.NewReader(frame)
	reader.ReadRaw(entriesOffset)
	for range groupLength {
		switch stored, target := readEntry(&reader), queue.CollectTarget(); {
		case stored.isSplit:
			*target = merkle.Hash(stored.content)
		case options.QueuePayload != nil:
			options.QueuePayload(queue, target, stored.content)
		default:
			*target = options.HashPayload(stored.content)
		}
	}
	return reader.Finish()
}

// computeAncestor returns the node at a level from groupLevel up to KeptLevel above the group with the given number.
func (frame groupFrame) computeAncestor(leafHashes []merkle.Hash, number uint64, ancestorLevel uint8) merkle.Hash {
	node := merkle.ComputeRoot(leafHashes)
	for level := uint8(groupLevel); level < ancestorLevel; level, number = level+1, number/2 {
		if number%2 == 0 {
			node = merkle.HashChildren(node, frame.getSibling(level))
		} else {
			node = merkle.HashChildren(frame.getSibling(level), node)
		}
	}
	return node
}

func compareHashes(expected, actual merkle.Hash) error {
	if expected != actual {
		return fmt.Errorf("expected hash %s, actual %s", expected, actual)
	}
	return nil
}

// valueObjectID is random, because the values that a writer can share depend on the objects before.
type valueObjectID [16]byte

func (id valueObjectID) computeName() archive.ObjectName {
	return archive.NewObjectName("values", sha256.Sum256(id[:]))
}

// valueLocation addresses a frame that holds one piece. No tree covers it, so a reader hashes the whole payload.
type valueLocation struct {
	object valueObjectID
	frame  uint32
	hash   [sha256.Size]byte
}

func (location *valueLocation) append(buffer []byte) []byte {
	return append(canon.AppendUvarint(append(buffer, location.object[:]...), location.frame), location.hash[:]...)
}

// piece has either inline or location.
type piece struct {
	length   int
	inline   []byte
	location *valueLocation
}

var errInvalidPieces = errors.New("a split entry is malformed")

// decodePieces takes the content of a split entry.
func decodePieces(content []byte) (pieces []piece, payloadLength int, _ error) {
	reader := canon.NewReader(content[merkle.HashSize:])
	for reader.Remaining() > 0 && payloadLength <= maxPayloadBytes {
		header := reader.ReadUvarint()
		next := piece{length: int(min(header/2, maxPayloadBytes+1))}
		if header%2 == 0 {
			next.inline = reader.ReadRaw(next.length)
		} else {
			next.location = new(valueLocation)
			reader.ReadInto(next.location.object[:])
			next.location.frame = reader.ReadUvarint32()
			reader.ReadInto(next.location.hash[:])
		}
		pieces, payloadLength = append(pieces, next), payloadLength+next.length
	}
	if reader.Finish() != nil || payloadLength > maxPayloadBytes {
		return nil, 0, errInvalidPieces
	}
	return pieces, payloadLength, nil
}
