package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A plan from a base divides each version log into blocks, the largest subtrees that an object can have, and has their nodes of
// coldlog.KeptLevel. Those determine the name of every possible object, so a join finds the objects of any writer without reading one.

// maxConcurrentBlocks bounds the blocks whose objects are being looked for.
const maxConcurrentBlocks = 64

// baseFetcher supplies the tables of a plan from a base with their objects and segments.
type baseFetcher struct {
	*joiner
	ctx context.Context
	// peerSlots has an element for each running request to a peer.
	peerSlots chan struct{}
}

func (joiner *joiner) fetchBaseTables(tables []*joinedTable) error {
	tasks, ctx := errgroup.WithContext(joiner.ctx)
	tasks.SetLimit(maxConcurrentBlocks)
	fetcher := baseFetcher{joiner, ctx, make(chan struct{}, MaxJoinRequests)}
	objects := make([][][]coldlog.Description, len(tables)) // By table and block.
	for ordinal, joined := range tables {
		if !joined.isDropped && len(joined.prefix.Segments) > 0 && ctx.Err() == nil {
			objects[ordinal] = fetcher.startTable(tasks, joined)
		}
	}
	if err := cmp.Or(tasks.Wait(), joiner.ctx.Err()); err != nil {
		return err
	}
	for ordinal, joined := range tables {
		if joined.objects = slices.Concat(objects[ordinal]...); joined.isEvicted {
			var frontier merkle.Frontier
			for _, block := range joined.prefix.Segments {
				frontier.AppendSubtree(block.Level, block.Root, nil)
			}
			joined.prefix = recordlog.NewEmptyPrefix(&frontier)
		}
	}
	return nil
}

// startTable returns the objects of each block, which are set once tasks have ended. A small table keeps its live versions in
// segments. A pruned store reads its other versions from Options.History, so it needs no objects.
func (fetcher baseFetcher) startTable(tasks *errgroup.Group, joined *joinedTable) [][]coldlog.Description {
	parts, objects := fetcher.listParts(joined, nil), make([][]coldlog.Description, len(joined.prefix.Segments))
	joined.isEvicted = fetcher.isLargeTable(joined.id, joined.liveCount)
	for ordinal, block := range joined.prefix.Segments {
		if joined.isEvicted || fetcher.Inventory != nil {
			tasks.Go(func() (err error) {
				nodes := joined.nodes[block.First>>coldlog.KeptLevel : block.End()>>coldlog.KeptLevel]
				objects[ordinal], err = fetcher.supplyObjects(joined, coldlog.Description{Subtree: coldlog.Subtree(block.Subtree), Nodes: nodes})
				return err
			})
		}
		if !joined.isEvicted {
			tasks.Go(func() error { return fetcher.callPeers(parts[ordinal].fetchOnce) })
		}
	}
	return objects
}

func (fetcher baseFetcher) callPeers(call func() error) error {
	fetcher.peerSlots <- struct{}{}
	defer func() { <-fetcher.peerSlots }()
	if err := fetcher.ctx.Err(); err != nil {
		return err
	}
	return call()
}

// supplyObjects returns objects that cover block. It writes those that the archive lacks from the versions of a peer.
func (fetcher baseFetcher) supplyObjects(joined *joinedTable, block coldlog.Description) ([]coldlog.Description, error) {
	log := fetcher.store.newColdLog(joined.id)
	objects, err := log.CoverBlock(fetcher.ctx, block, func(missing coldlog.Subtree) error {
		return fetcher.callPeers(func() (sizeErr error) {
			err := fetcher.tryPeers(func(peer Peer) error {
				options := coldlog.WriterOptions{Subtree: missing, IsRepair: true, MaxBytes: chooseMaxObjectBytes(missing)}
				err := fetcher.store.copyObject(fetcher.ctx, log, joined.id, options, peer)
				if errors.Is(err, coldlog.ErrObjectTooLarge) {
					sizeErr, err = err, nil
				}
				return err
			})
			return cmp.Or(err, sizeErr)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("the objects of table=%d from version=%d: %s", joined.id, block.First, err.Error()) // The join's own files are intact.
	}
	return objects, nil
}
