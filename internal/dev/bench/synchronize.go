package bench

import (
	"context"
	"errors"
	"fmt"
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
	var dsns []string
	var waits errgroup.Group
	for _, replica := range replicas {
		waits.Go(func() error {
			return replica.WaitForStatus(ctx, func(status httpapi.Status) bool { return status.Ready && status.Height >= height })
		})
		dsns = append(dsns, replica.DSN)
	}
	if err := waits.Wait(); err != nil {
		return nil, fmt.Errorf("wait for height=%d: %w", height, err)
	}
	return dsns, nil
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

// waitForFinalOutcomes is synchronizeReplicas, and also settles the transactions with unknown outcomes.
func (b *Benchmark) waitForFinalOutcomes(ctx context.Context) ([]string, error) {
	if len(b.model.unknownEffects) > 0 {
		time.Sleep(settlingTime)
	}
	dsns, err := b.synchronizeReplicas(ctx)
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
