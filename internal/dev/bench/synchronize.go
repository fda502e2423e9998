package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	convergenceTimeout = 2 * time.Minute
	// settlingTime lets a transaction whose client gave up on it reach the ledger before it is looked up.
	settlingTime = 3 * time.Second
)

// listReachableNodes returns those of nodes that answer, and their highest height. An unreachable
// node is an error unless Options.AllowDownNodes is set.
func (b *Benchmark) listReachableNodes(ctx context.Context, nodes []cluster.Node) (reachable []cluster.Node, height proof.Height, _ error) {
	for index, result := range cluster.GetStatuses(ctx, nodes) {
		if result.Err == nil {
			reachable, height = append(reachable, nodes[index]), max(height, result.Height)
		} else if !b.options.AllowDownNodes {
			return nil, 0, fmt.Errorf("%s is unreachable (pass --allow-down-nodes if that is intended): %w", nodes[index].Name, result.Err)
		}
	}
	return reachable, height, nil
}

// synchronizeReplicas waits until every replica node is ready and has applied all that was acknowledged so far,
// and returns their DSNs.
func (b *Benchmark) synchronizeReplicas(ctx context.Context) ([]string, error) {
	return b.waitForReplicas(ctx, func(reachableCount int) int { return reachableCount })
}

// synchronizeMajority is synchronizeReplicas for the first majority, so that one lagging node does not lose a run's figures.
func (b *Benchmark) synchronizeMajority(ctx context.Context) ([]string, error) {
	return b.waitForReplicas(ctx, func(reachableCount int) int { return reachableCount/2 + 1 })
}

// waitForReplicas returns the DSNs in the manifest's order.
func (b *Benchmark) waitForReplicas(ctx context.Context, getRequiredCount func(reachableCount int) int) ([]string, error) {
	if b.target.manifest == nil {
		return b.synchronizePeers(ctx)
	}
	replicas, height, err := b.listReachableNodes(ctx, b.target.listNodes(proof.RoleReplica))
	if err != nil {
		return nil, err
	}
	if len(replicas) == 0 {
		return nil, errors.New("no replica node is reachable")
	}
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	requiredCount, dsns := getRequiredCount(len(replicas)), make([]string, len(replicas))
	var currentCount atomic.Int64
	var waits errgroup.Group
	for index, replica := range replicas {
		waits.Go(func() error {
			err := replica.WaitForStatus(ctx, func(status httpapi.Status) bool { return status.Ready && status.Height >= height })
			if err == nil {
				if dsns[index] = replica.DSN; currentCount.Add(1) == int64(requiredCount) {
					cancel()
				}
			}
			return err
		})
	}
	if err := waits.Wait(); currentCount.Load() < int64(requiredCount) {
		return nil, fmt.Errorf("wait for height=%d: %w", height, err)
	}
	return slices.DeleteFunc(dsns, func(dsn string) bool { return dsn == "" }), nil
}

// synchronizePeers uses SQL alone. Galera waits in any read of a maintenance connection; VinterDB
// is recognized by LEDGER_HEIGHT.
func (b *Benchmark) synchronizePeers(ctx context.Context) ([]string, error) {
	dsns, smallTable := b.target.listDSNs(), "bench_prices"
	if b.options.Workload == TPCC {
		smallTable = "bench_tpcc_warehouse"
	}
	var height int64
	for _, dsn := range append(dsns, dsns...) { // The first pass finds the highest height.
		conn, err := dialForMaintenance(ctx, dsn)
		if err != nil {
			return nil, err
		}
		if nodeHeight, heightErr := conn.QueryInt("SELECT LEDGER_HEIGHT()"); heightErr == nil {
			height = max(height, nodeHeight)
			_, err = conn.QueryInt("SELECT WAIT_FOR_HEIGHT(?, ?)", height, int64(convergenceTimeout/time.Second))
		} else {
			_, err = conn.QueryInt("SELECT COUNT(*) FROM " + smallTable)
		}
		conn.Close()
		if err != nil {
			return nil, err
		}
	}
	return dsns, nil
}

// waitForFinalOutcomes returns the result of synchronize, and also settles the transactions with unknown outcomes.
func (b *Benchmark) waitForFinalOutcomes(ctx context.Context, synchronize func(context.Context) ([]string, error)) ([]string, error) {
	if len(b.model.unknownEffects) > 0 {
		time.Sleep(settlingTime)
	}
	dsns, err := synchronize(ctx)
	if err != nil {
		return nil, err
	}
	conn, err := dialForMaintenance(ctx, dsns[0])
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return dsns, b.model.resolveUnknownEffects(conn)
}
