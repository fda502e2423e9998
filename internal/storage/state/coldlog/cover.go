package coldlog

import (
	"context"
	"errors"

	"github.com/vinterhall/vinterdb/proof/merkle"
)

// split requires a level above MinLevel.
func (description *Description) split() (halves [2]Description) {
	level, nodeCount := description.Level-1, len(description.Nodes)/2
	for side := range halves {
		nodes := description.Nodes[side*nodeCount:][:nodeCount]
		halves[side] = Description{Subtree{description.First + uint64(side)<<level, level, merkle.ComputeRoot(nodes)}, nodes}
	}
	return halves
}

// CoverBlock returns adjacent objects for the trusted subtree of block. It uses those that the archive has, without reading them, and
// calls writeObject for the largest subtrees between them. After ErrObjectTooLarge, it calls that for both halves.
func (log *Log) CoverBlock(ctx context.Context, block Description, writeObject func(Subtree) error) ([]Description, error) {
	cover := blockCover{log, ctx, writeObject}
	objects, err := cover.findObjects(block)
	if objects == nil && err == nil {
		return cover.writeObjects(block)
	}
	return objects, err
}

type blockCover struct {
	log         *Log
	ctx         context.Context
	writeObject func(Subtree) error
}

// findObjects covers subtree, or returns nil if the archive has no object within it.
func (cover blockCover) findObjects(subtree Description) ([]Description, error) {
	exists, err := cover.log.options.Archive.HasObject(cover.ctx, subtree.ComputeObjectName())
	if exists {
		return []Description{subtree}, nil
	} else if err != nil || subtree.Level == MinLevel {
		return nil, err
	}
	halves := subtree.split()
	var objects [2][]Description
	for side := range halves {
		if objects[side], err = cover.findObjects(halves[side]); err != nil {
			return nil, err
		}
	}
	for side := range halves {
		if objects[side] == nil && objects[1-side] != nil && err == nil {
			objects[side], err = cover.writeObjects(halves[side])
		}
	}
	return append(objects[0], objects[1]...), err
}

func (cover blockCover) writeObjects(subtree Description) (objects []Description, _ error) {
	if err := cover.writeObject(subtree.Subtree); !errors.Is(err, ErrObjectTooLarge) || subtree.Level == MinLevel {
		return []Description{subtree}, err
	}
	for _, half := range subtree.split() {
		written, err := cover.writeObjects(half)
		if err != nil {
			return nil, err
		}
		objects = append(objects, written...)
	}
	return objects, nil
}
