package logclient

import (
	"context"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/proof"
)

// PeerGroup runs one goroutine for each node of a set that changes over time. The zero value is an
// empty group. It is not safe for concurrent use.
type PeerGroup struct {
	cancels    map[proof.Node]context.CancelFunc
	goroutines sync.WaitGroup
}

// Update starts run for each new element of peers and cancels the goroutines of the nodes that are
// no longer in it.
func (group *PeerGroup) Update(ctx context.Context, peers []proof.Node, run func(context.Context, proof.Node)) {
	if group.cancels == nil {
		group.cancels = map[proof.Node]context.CancelFunc{}
	}
	for peer, cancel := range group.cancels {
		if !slices.Contains(peers, peer) {
			cancel()
			delete(group.cancels, peer)
		}
	}
	for _, peer := range peers {
		if group.cancels[peer] == nil {
			peerContext, cancel := context.WithCancel(ctx)
			group.cancels[peer] = cancel
			group.goroutines.Go(func() { run(peerContext, peer) })
		}
	}
}

// Wait returns when every goroutine has ended.
func (group *PeerGroup) Wait() { group.goroutines.Wait() }
