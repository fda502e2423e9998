package coldlog

import (
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Span is the bytes [Start, End) of a payload.
type Span struct{ Start, End int }

// Options describes a log's records.
type Options struct {
	Archive *archive.Archive
	// HashPayload computes a record's leaf hash and must accept any input.
	HashPayload func(payload []byte) merkle.Hash
	// QueuePayload, if set, is HashPayload through a queue.
	QueuePayload func(queue *merkle.Queue, target *merkle.Hash, payload []byte)
	// ListLargeValues returns the spans that other records may have too, in order. The record at sourceIndex may have some of them.
	ListLargeValues func(payload []byte) (values []Span, sourceIndex uint64, hasSource bool)
	// GetWitnessed, if set, returns an immutable payload that VerifyPath has accepted, or an empty one.
	GetWitnessed func(index uint64) []byte
	// OnFetch, if set, is called after a read that has waited for the archive.
	OnFetch func()
}

// Log is the objects of one record log. It is safe for concurrent use, except that calls of Append must not overlap.
type Log struct {
	options Options
	view    atomic.Pointer[view]
	streams streamTable
}

// view is immutable. A later one appends to the same arrays.
type view struct {
	objects []*object
	// levels has the complete nodes from KeptLevel up.
	levels [][]merkle.Hash
}

type object struct {
	Subtree
	archive.Object
}

// NewLog returns an empty log.
func NewLog(options Options) *Log {
	log := &Log{options: options}
	log.view.Store(&view{levels: make([][]merkle.Hash, 1)})
	return log
}

// newObject calls getNode with the index of a node within the subtree.
func (log *Log) newObject(subtree Subtree, getNode func(ordinal int) merkle.Hash) *object {
	verifyFrame := func(index int, content []byte) error {
		if index == subtree.countGroups() {
			description, err := DecodeDescription(subtree.First, content)
			if err == nil && description.Subtree != subtree {
				err = fmt.Errorf("expected the nodes of %+v, actual %+v", subtree, description.Subtree)
			}
			return err
		}
		leafHashes, err := groupFrame(content).computeLeafHashes(&log.options)
		if err != nil {
			return err
		}
		return compareHashes(getNode(index/groupsPerNode), groupFrame(content).computeAncestor(leafHashes[:], uint64(index), KeptLevel))
	}
	return &object{subtree, archive.Object{Name: subtree.ComputeObjectName(), MaxFrameBytes: maxGroupBytes, VerifyFrame: verifyFrame}}
}

// Append adds the object that starts at End.
func (log *Log) Append(description Description) error {
	current := log.view.Load()
	if description.First != current.getEnd() {
		return fmt.Errorf("expected an object with first=%d, actual %d", current.getEnd(), description.First)
	}
	firstNode := int(description.First >> KeptLevel)
	added := log.newObject(description.Subtree, func(ordinal int) merkle.Hash { return log.view.Load().levels[0][firstNode+ordinal] })
	levels := slices.Clone(current.levels)
	levels[0] = append(levels[0], description.Nodes...)
	for level := 1; len(levels[level-1]) > 1; level++ {
		if level == len(levels) {
			levels = append(levels, nil)
		}
		for children := levels[level-1][2*len(levels[level]):]; len(children) > 1; children = children[2:] {
			levels[level] = append(levels[level], merkle.HashChildren(children[0], children[1]))
		}
	}
	log.view.Store(&view{append(current.objects, added), levels})
	return nil
}

func (current *view) getEnd() uint64 { return uint64(len(current.levels[0])) << KeptLevel }

// End returns the number of records in objects. It is 0 for a nil Log.
func (log *Log) End() uint64 {
	if log == nil {
		return 0
	}
	return log.view.Load().getEnd()
}

// findObject requires an index below End.
func (log *Log) findObject(index uint64) *object {
	objects := log.view.Load().objects
	return objects[sort.Search(len(objects), func(ordinal int) bool { return objects[ordinal].End() > index })]
}

// FindSubtree returns the subtree of the object that has the record at index, which must be below End.
func (log *Log) FindSubtree(index uint64) Subtree { return log.findObject(index).Subtree }

// ReadNode implements merkle.NodeReader for nodes that end at or before End. Those below KeptLevel need a frame.
func (log *Log) ReadNode(level uint8, index uint64) (merkle.Hash, error) {
	if level >= KeptLevel {
		return log.view.Load().levels[level-KeptLevel][index], nil
	}
	first := index << level
	if level >= groupLevel { // The path of a record that has just been read is in its frame.
		siblingFirst, holder := (index^1)<<level, log.findObject(first)
		for record := siblingFirst; record < siblingFirst+1<<level; record += groupLength {
			if frame, found := log.options.Archive.GetCachedFrame(holder.Name, holder.findFrame(record)); found {
				return groupFrame(frame).getSibling(level), nil
			}
		}
	}
	frame, err := log.readGroup(first, false)
	if err != nil {
		return merkle.Hash{}, err
	}
	leafHashes, err := frame.computeLeafHashes(&log.options)
	if level < groupLevel {
		return merkle.ComputeRoot(leafHashes[first%groupLength:][:1<<level]), err
	}
	return frame.computeAncestor(leafHashes[:], first/groupLength, level), err
}

func (holder *object) findFrame(index uint64) int { return int((index - holder.First) / groupLength) }
