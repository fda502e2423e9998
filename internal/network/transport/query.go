package transport

import (
	"sync"

	"github.com/vinterhall/vinterdb/proof"
)

// QueryPeers calls query for all peers concurrently, and returns the results in the order of peers.
func QueryPeers[Result any](peers []proof.Node, query func(peer proof.Node) Result) []Result {
	results := make([]Result, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		calls.Go(func() { results[index] = query(peer) })
	}
	calls.Wait()
	return results
}
