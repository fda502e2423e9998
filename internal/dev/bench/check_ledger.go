package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

// comparedBucketCount bounds the positions whose outcomes are read from every replica node. The
// countersigned result root, which every node must prove its receipt against, covers the others.
const comparedBucketCount = 8

type heightInterval struct{ first, last proof.Height }

// ledgerSummary is what one replica node reports about the heights of the run.
type ledgerSummary struct {
	nodeName          string
	digests, outcomes rowSummary
	abortCount        int64
	// countersigned holds the intervals that the node's party has signed.
	countersigned []heightInterval
	// lastReceipt is the node's receipt, with the countersigned outcome, for the last acknowledged position.
	lastReceipt []byte
}

func (b *Benchmark) checkLedger(ctx context.Context, dsns []string) Checks {
	var checks Checks
	trust, verifiedCount := b.receipts.trust, int64(len(b.receipts.sample))
	if b.options.VerifyAllReceipts {
		verifiedCount = b.receipts.receiptCount
	}
	checks.addResult("receipts", errors.Join(verifyReceipts(trust, b.receipts.sample), b.compareReceiptsWithLedger(ctx, dsns)),
		"all %d match the ledger; %d verified against the genesis file", b.receipts.receiptCount, verifiedCount)

	heights := heightInterval{b.receipts.heightSamples[0].height, b.receipts.lastHeight}
	waitErr := b.waitForCountersignatures(ctx, heights.last)
	summaries := make([]ledgerSummary, len(dsns))
	err := b.runQueryTasks(ctx, "digests and outcomes", dsns, len(dsns), func(index int, conn *sqlclient.Conn) error {
		replicas := b.target.listNodes(proof.RoleReplica)
		summaries[index].nodeName = replicas[slices.IndexFunc(replicas, func(n cluster.Node) bool { return n.DSN == dsns[index] })].Name
		return b.readLedgerSummary(conn, heights, &summaries[index])
	})
	if err != nil {
		checks.addResult("digests", err, "")
		return checks
	}
	checks.addResult("digests", checkDigests(summaries, heights), "equal on %d replica nodes at heights %d to %d", len(summaries), heights.first, heights.last)
	checks.addResult("aborts", checkOutcomes(summaries), "equal on %d replica nodes: %d among %d compared positions",
		len(summaries), summaries[0].abortCount, summaries[0].outcomes.rowCount)
	if waitErr == nil {
		waitErr = errors.Join(checkCountersignatures(summaries, heights, b.options.AllowDownNodes), verifyCountersignedReceipts(trust, summaries))
	}
	checks.addResult("countersignatures", waitErr, "contiguous up to height %d, where a quorum signed every replica node's results", heights.last)
	checks.addResult("alarms", cluster.CheckAlarms(cluster.GetStatuses(ctx, b.target.manifest.Nodes)), "none")
	return checks
}

func verifyReceipts(trust *proof.Trust, receipts [][]byte) error {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, receipt := range receipts {
		workers.Go(func() error {
			_, err := trust.VerifyReceipt(receipt)
			return err
		})
	}
	return workers.Wait()
}

func verifyCountersignedReceipts(trust *proof.Trust, summaries []ledgerSummary) error {
	for _, summary := range summaries {
		if receipt, err := trust.VerifyReceipt(summary.lastReceipt); err != nil {
			return fmt.Errorf("%s: %w", summary.nodeName, err)
		} else if receipt.Statement == nil {
			return fmt.Errorf("%s: the receipt for position=%d is not countersigned", summary.nodeName, receipt.Position)
		}
	}
	return nil
}

func (b *Benchmark) queryBucket(conn *sqlclient.Conn, firstPosition proof.Position, visit func(*sqlclient.Row)) error {
	_, err := conn.Query("SELECT position, height, transaction_hash, outcome, abort_reason FROM ledger.transactions WHERE position BETWEEN ? AND ?",
		visit, uint64(firstPosition), uint64(min(firstPosition+positionsPerBucket-1, b.receipts.lastPosition)))
	return err
}

func (b *Benchmark) compareReceiptsWithLedger(ctx context.Context, dsns []string) error {
	firstPositions := slices.Sorted(maps.Keys(b.receipts.buckets))
	return b.shareQueryTasks(ctx, "the ledger", dsns, len(firstPositions), func(index int, conn *sqlclient.Conn) error {
		bucket := b.receipts.buckets[firstPositions[index]]
		var actual rowSummary
		err := b.queryBucket(conn, firstPositions[index], func(row *sqlclient.Row) {
			if position := uint64(row.Int(0)); bucket.isAcknowledged(proof.Position(position)) {
				actual.add(rowSummary{1, hashLedgerEntry(position, uint64(row.Int(1)), row.Bytes(2), row.Bytes(3))})
			}
		})
		if err == nil && actual != bucket.summary {
			err = fmt.Errorf("ledger.transactions differs from the receipts at positions %d to %d: expected %v, actual %v",
				firstPositions[index], firstPositions[index]+positionsPerBucket-1, bucket.summary, actual)
		}
		return err
	})
}

// waitForCountersignatures waits until every reachable verifier has signed height, and every
// reachable replica node holds that signature and a quorum.
func (b *Benchmark) waitForCountersignatures(ctx context.Context, height proof.Height) error {
	nodes, _, err := b.listReachableNodes(ctx, b.target.manifest.Nodes)
	if err != nil {
		return err
	}
	genesis, err := proof.LoadGenesis(b.target.manifest.GenesisFile)
	if err != nil {
		return err
	}
	if listedCount := len(b.target.parties); 2*listedCount <= len(genesis.Parties) && b.options.AllowDownNodes {
		return fmt.Errorf("cluster.json lists %d of %d parties, which are no quorum", listedCount, len(genesis.Parties))
	}
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	var waits errgroup.Group
	for _, member := range nodes {
		hasVerifier := slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Role == proof.RoleVerifier && n.Party == member.Party })
		waits.Go(func() error {
			return member.WaitForStatus(ctx, func(status httpapi.Status) bool {
				return member.Role == proof.RoleLog || status.QuorumHeight >= height && (status.CountersignedHeight >= height || !hasVerifier)
			})
		})
	}
	if err := waits.Wait(); err != nil {
		return fmt.Errorf("wait for the countersignatures of height=%d: %w", height, err)
	}
	return nil
}

func (b *Benchmark) readLedgerSummary(conn *sqlclient.Conn, heights heightInterval, summary *ledgerSummary) error {
	_, err := conn.Query("SELECT height, transaction_count, state_digest FROM ledger.batches WHERE height BETWEEN ? AND ?",
		func(row *sqlclient.Row) { summary.digests.add(rowSummary{1, hashValues(row.Values())}) }, uint64(heights.first), uint64(heights.last))
	if err != nil {
		return err
	}
	firstPositions := slices.Sorted(maps.Keys(b.receipts.buckets))
	for index := 0; index < len(firstPositions); index += (len(firstPositions)-1)/comparedBucketCount + 1 {
		err := b.queryBucket(conn, firstPositions[index], func(row *sqlclient.Row) {
			summary.outcomes.add(rowSummary{1, hashValues(row.Values())})
			if string(row.Bytes(3)) != outcomeCommitted {
				summary.abortCount++
			}
		})
		if err != nil {
			return err
		}
	}
	_, err = conn.Query("SELECT first_height, last_height FROM ledger.countersignatures WHERE last_height >= ? ORDER BY last_height",
		func(row *sqlclient.Row) {
			summary.countersigned = append(summary.countersigned, heightInterval{proof.Height(row.Int(0)), proof.Height(row.Int(1))})
		}, uint64(heights.first))
	if err != nil {
		return err
	}
	receipt, err := conn.QueryText("SELECT LEDGER_RECEIPT(?)", uint64(b.receipts.lastPosition))
	summary.lastReceipt = []byte(receipt)
	return err
}

func checkDigests(summaries []ledgerSummary, heights heightInterval) error {
	for _, summary := range summaries {
		if expected := int64(heights.last-heights.first) + 1; summary.digests.rowCount != expected {
			return fmt.Errorf("%s: expected %d batches, actual %d", summary.nodeName, expected, summary.digests.rowCount)
		}
		if summary.digests != summaries[0].digests {
			return fmt.Errorf("ledger.batches differs between %s and %s at heights %d to %d", summaries[0].nodeName, summary.nodeName, heights.first, heights.last)
		}
	}
	return nil
}

func checkOutcomes(summaries []ledgerSummary) error {
	for _, summary := range summaries {
		if summary.outcomes != summaries[0].outcomes {
			return fmt.Errorf("ledger.transactions differs between %s (%d aborts) and %s (%d aborts)",
				summaries[0].nodeName, summaries[0].abortCount, summary.nodeName, summary.abortCount)
		}
	}
	return nil
}

// checkCountersignatures requires intervals without a gap or overlap. With mayBeIncomplete they may
// end early, as those of a party whose verifier is down do.
func checkCountersignatures(summaries []ledgerSummary, heights heightInterval, mayBeIncomplete bool) error {
	for _, summary := range summaries {
		nextHeight := heights.first
		for index, interval := range summary.countersigned {
			if interval.first > nextHeight || index > 0 && interval.first < nextHeight {
				return fmt.Errorf("%s: expected an interval from height %d, actual %d to %d", summary.nodeName, nextHeight, interval.first, interval.last)
			}
			nextHeight = interval.last + 1
		}
		if nextHeight <= heights.last && !mayBeIncomplete {
			return fmt.Errorf("%s: no countersignature for heights %d to %d", summary.nodeName, nextHeight, heights.last)
		}
	}
	return nil
}
