package main

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/audit/keyindex"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// The entries of the data directory.
const (
	ledgerDirectoryName   = "ledger"
	stateDirectoryName    = "state"
	keyIndexDirectoryName = "keyindex"
	generatorFileName     = "generator"
)

const unlimitedHeight proof.Height = math.MaxInt64

// partyNode has the stores and the loops of a replica node or, with a key index, of a verifier, but no network.
type partyNode struct {
	ledger         *ledger.Store
	store          *state.Store
	replayer       *replay.Replayer
	keyIndex       *keyindex.Index
	disk           slowDisk
	buildsBaseRuns bool

	// examinedHeight is the newest header that countersignIntervals has finished with.
	examinedHeight atomic.Uint64
	statement      atomic.Pointer[proof.QuorumStatement]
	totals         totals
}

// totals count what the process has replayed.
type totals struct {
	batchCount, submissionCount, transactionCount, abortCount, ledgerBytes, stalledBatchCount uint64
	durations                                                                                 replay.StageDurations
}

// averageStages divides the times since before by count.
func (totals *totals) averageStages(before *totals, count uint64) stageReport {
	start, end := before.durations, totals.durations
	return stageReport{
		averageMicroseconds(end.Prepare-start.Prepare, count), averageMicroseconds(end.Execute-start.Execute, count), averageMicroseconds(end.Commit-start.Commit, count),
	}
}

func (totals *totals) addBatch(batch *proof.Batch, result *replay.Result) {
	totals.batchCount++
	totals.durations.Prepare += result.Durations.Prepare
	totals.durations.Execute += result.Durations.Execute
	totals.durations.Commit += result.Durations.Commit
	if result.DiskWait > 0 {
		totals.stalledBatchCount++
	}
	totals.submissionCount += uint64(len(result.Submissions))
	totals.transactionCount += uint64(len(result.Outcomes))
	totals.ledgerBytes += uint64(len(batch.Encoded))
	for index := range result.Outcomes {
		if !result.Outcomes[index].IsCommitted() {
			totals.abortCount++
		}
	}
}

func (node *partyNode) openStores(options *options, genesis *proof.Genesis) (err error) {
	node.ledger, err = ledger.Open(ledger.Options{FS: vfs.Default, Directory: options.ledgerDirectory, Genesis: genesis})
	if err != nil {
		return err
	}
	node.disk.latency = options.readLatency
	stateOptions := state.Options{
		FS: node.disk.getFileSystem(), Directory: filepath.Join(options.dataDirectory, stateDirectoryName), CacheBytes: options.cacheMiB << 20,
		BeforeSync: func(proof.Height) error { return node.ledger.Sync() },
	}
	if err := node.configureBaseRuns(options, &stateOptions); err != nil {
		return err
	}
	node.store, err = state.Open(stateOptions)
	if err != nil {
		return err
	}
	node.replayer, err = replay.New(node.store, genesis, replay.Options{})
	if err == nil && options.buildsKeyIndex {
		node.keyIndex, err = keyindex.Open(keyindex.Options{
			Directory: filepath.Join(options.dataDirectory, keyIndexDirectoryName), Store: node.store, Logger: slog.Default(),
		})
	}
	return err
}

func (node *partyNode) closeStores() (err error) {
	if node.keyIndex != nil {
		err, node.keyIndex = node.keyIndex.Close(), nil
	}
	if node.store != nil {
		err, node.store = errors.Join(err, node.store.Close()), nil
	}
	if node.ledger != nil {
		err, node.ledger = errors.Join(err, node.ledger.Close()), nil
	}
	return err
}

func (node *partyNode) appendBatch(batch *proof.Batch) error {
	return node.ledger.AppendCommitted([]*proof.Batch{batch}, nil)
}

// followLedger runs the node's loops until all tasks have returned and the node has reached lastHeight
// or the end of the ledger, to which the tasks may append.
func (node *partyNode) followLedger(ctx context.Context, lastHeight proof.Height, tasks ...func(context.Context) error) error {
	errCaughtUp := errors.New("caught up")
	loops, ctx := errgroup.WithContext(ctx)
	loops.Go(func() error { return node.replayLedger(ctx, lastHeight) })
	if node.buildsBaseRuns {
		loops.Go(func() error { return node.buildBaseRuns(ctx) })
	}
	if node.keyIndex != nil {
		node.examinedHeight.Store(uint64(node.keyIndex.Height()))
		loops.Go(func() error { return node.countersignIntervals(ctx) })
	}
	loops.Go(func() error {
		group, taskContext := errgroup.WithContext(ctx)
		for _, task := range tasks {
			group.Go(func() error { return task(taskContext) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		height := min(lastHeight, node.ledger.Height())
		for node.store.Height() < height || node.keyIndex != nil && node.examinedHeight.Load() < uint64(height) || node.hasPendingBaseRuns() {
			if err := notify.Sleep(ctx, 10*time.Millisecond); err != nil {
				return err
			}
		}
		return errCaughtUp
	})
	if err := loops.Wait(); !errors.Is(err, errCaughtUp) {
		return err
	}
	return nil
}

// countersignIntervals acts as a verifier whose statements reach a quorum at once.
func (node *partyNode) countersignIntervals(ctx context.Context) error {
	var previous proof.Header
	for height := node.keyIndex.Height() + 1; ; height++ {
		if err := node.store.WaitForHeight(ctx, height); err != nil {
			return err
		}
		header, err := node.ledger.ReadHeader(height)
		if err == nil && previous.Height > 0 && node.ledger.Membership().At(previous.Height).Limits.StartsInterval(&previous, &header) {
			err = node.countersignInterval(ctx, previous.Height)
		}
		if err != nil {
			return err
		}
		previous = header
		node.examinedHeight.Store(uint64(height))
	}
}

func (node *partyNode) countersignInterval(ctx context.Context, lastHeight proof.Height) error {
	membership := node.ledger.Membership().At(lastHeight)
	statement := proof.Statement{Epoch: membership.Epoch, FirstHeight: node.keyIndex.Height() + 1, LastHeight: lastHeight, MembershipHash: membership.Hash}
	var logErr, resultErr, keyIndexErr error
	statement.LogRoot, logErr = node.ledger.RootAt(lastHeight)
	statement.ResultRoot, resultErr = node.store.ResultRootAt(lastHeight)
	statement.KeyIndexRoot, keyIndexErr = node.keyIndex.Advance(ctx, lastHeight, format.Rules{})
	if err := errors.Join(logErr, resultErr, keyIndexErr); err != nil {
		return err
	}
	signed := prooftest.SignStatement(membership, statement)
	node.keyIndex.SetSignedHeight(lastHeight)
	node.keyIndex.SetQuorumStatement(signed)
	node.statement.Store(&signed)
	return nil
}
