package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/signature"
	"github.com/vinterhall/vinterdb/internal/dev/tradeledger"
	"github.com/vinterhall/vinterdb/proof"
)

var generatorFormat = durable.Format{Name: "vinterdb replaybench generator", Version: 1}

func (run *benchmark) measureRecorded(ctx context.Context) error {
	genesis, err := proof.LoadGenesis(run.options.genesisFile)
	if err != nil {
		return err
	}
	genesis.SignatureVerifier = new(signature.Verifier)
	if _, err := os.Stat(run.options.ledgerDirectory); err != nil {
		return err
	}
	if err := run.openStores(&run.options, genesis); err != nil {
		return err
	}
	firstHeight, lastHeight := proof.Height(run.options.firstHeight), run.ledger.CheckpointHeight()
	if firstHeight < 1 || firstHeight > lastHeight {
		return fmt.Errorf("--from-height=%d is outside the ledger's heights 1 to %d", firstHeight, lastHeight)
	}
	if err := errors.Join(run.followLedger(ctx, firstHeight-1), run.injectReadLatency()); err != nil {
		return err
	}
	var result report
	result.replayReport, err = run.measureReplay(ctx, lastHeight)
	if err != nil {
		return err
	}
	result.Storage, err = run.measureStorage(ctx)
	if err != nil {
		return err
	}
	return run.printReport(&result)
}

func (run *benchmark) measureGenerated(ctx context.Context) (err error) {
	run.generator, err = tradeledger.New(run.options.seed, run.options.hasConstraints)
	if err == nil && run.options.hasRules {
		err = run.generator.AddRules()
	}
	if err == nil && run.options.baseMiB > 0 {
		run.generator.Genesis.Limits.BaseMiB = run.options.baseMiB
		run.generator.Membership, err = proof.NewMembership(run.generator.Genesis)
	}
	if err != nil {
		return err
	}
	var result report
	result.Start, err = run.measureStart(ctx, run.generator.Genesis)
	if err != nil {
		return err
	}
	if err := run.restoreGenerator(); err != nil {
		return err
	}
	for _, rowCount := range run.options.rowCounts {
		if result.Load, err = run.measureLoad(ctx, uint64(rowCount)); err != nil {
			return err
		}
		if run.options.transactionCount > 0 {
			if err := run.measureTrades(ctx, &result); err != nil {
				return err
			}
		}
		if err := errors.Join(run.checkPredictions(), run.saveGenerator()); err != nil {
			return err
		}
		if err := run.printReport(&result); err != nil {
			return err
		}
		result = report{}
	}
	if run.options.killAfterCount > 0 {
		return run.killAfterTrades(ctx)
	}
	if err := run.closeStores(); err != nil {
		return err
	}
	segments, err := run.listOldSegments()
	return errors.Join(err, removeSegments(segments))
}

func (run *benchmark) restoreGenerator() error {
	if run.ledger.Height() == 0 {
		return nil
	}
	if schema := run.store.Snapshot().Catalog().GetSchema(tradeledger.Asks); schema != nil && (len(schema.ForeignKeys) > 0) != run.options.hasConstraints {
		return fmt.Errorf("--data-directory=%s was generated with --constraints=%t", run.options.dataDirectory, !run.options.hasConstraints)
	} else if schema != nil && (schema.FindOrdinal("deadline") >= 0) != run.options.hasRules {
		return fmt.Errorf("--data-directory=%s was generated with --rules=%t", run.options.dataDirectory, !run.options.hasRules)
	}
	saved, err := generatorFormat.ReadFile(vfs.Default, run.getPath(generatorFileName))
	if err == nil {
		err = run.generator.RestoreProgress(saved, run.ledger.LastHeader())
	}
	if err != nil {
		return fmt.Errorf("--data-directory=%s is not from a completed run: %w", run.options.dataDirectory, err)
	}
	run.totals.abortCount = run.generator.AbortCount
	return nil
}

func (run *benchmark) saveGenerator() error {
	saved, err := run.generator.SaveProgress()
	if err = errors.Join(err, run.ledger.Sync()); err != nil {
		return err
	}
	return generatorFormat.WriteFile(vfs.Default, run.getPath(generatorFileName), saved)
}

// listOldSegments returns what a node would archive once it has synced the end of the ledger.
func (run *benchmark) listOldSegments() ([]string, error) {
	const keptSegmentCount = 3
	if _, err := os.Stat(run.getPath(keyIndexDirectoryName)); !run.options.buildsKeyIndex && !errors.Is(err, fs.ErrNotExist) {
		return nil, err // The key index needs the headers to catch up in a later run.
	}
	paths, err := filepath.Glob(filepath.Join(run.options.ledgerDirectory, "*.segment"))
	return paths[:max(0, len(paths)-keptSegmentCount)], err
}

func removeSegments(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.Truncate(path, 0), os.Remove(path)) // The ledger may hold the file open.
	}
	return err
}

// loadRows generates rows in steps. After each, it deletes the ledger of the step before, so that replay never runs empty.
func (run *benchmark) loadRows(ctx context.Context, rowCount uint64) error {
	const rowsPerStep = 4_000_000
	if run.generator.IsLoaded(rowCount) {
		return nil
	}
	err := run.followLedger(ctx, unlimitedHeight, func(ctx context.Context) (err error) {
		var segments []string
		for stepHeight := proof.Height(0); err == nil && !run.generator.IsLoaded(rowCount); {
			err = run.appendLoadBatches(ctx, min(rowCount, run.generator.RowCount+rowsPerStep), rowCount)
			if err == nil && run.store.SyncedHeight() >= stepHeight && (run.keyIndex == nil || run.keyIndex.Height() >= stepHeight) {
				removeErr := removeSegments(segments)
				segments, err = run.listOldSegments()
				stepHeight, err = run.ledger.Height(), errors.Join(removeErr, err)
			}
		}
		return err
	})
	if err = errors.Join(err, run.store.Sync()); err != nil {
		return err
	}
	segments, err := run.listOldSegments()
	return errors.Join(err, removeSegments(segments))
}

func (run *benchmark) appendLoadBatches(ctx context.Context, stepRowCount, totalRowCount uint64) (err error) {
	const maxUnappliedBatches = 16
	for err == nil && !run.generator.IsLoaded(stepRowCount) {
		run.progress.Printf("loading: %d of %d rows", run.generator.RowCount, totalRowCount)
		batch := run.generator.BuildLoadBatch()
		err = errors.Join(run.appendBatch(batch), ctx.Err(),
			run.store.WaitForHeight(ctx, max(batch.Header.Height, maxUnappliedBatches)-maxUnappliedBatches))
	}
	return errors.Join(err, run.saveGenerator())
}

// appendTrades extends the ledger without replaying it, so that generating costs a measurement nothing.
func (run *benchmark) appendTrades(ctx context.Context, transactionCount int) (err error) {
	for ; transactionCount > 0 && err == nil; transactionCount -= run.options.shape.BatchSize {
		err = errors.Join(run.appendBatch(run.generator.BuildTradeBatch(run.options.shape)), ctx.Err())
	}
	return errors.Join(err, run.saveGenerator())
}

func (run *benchmark) measureTrades(ctx context.Context, result *report) (err error) {
	if err := run.injectReadLatency(); err != nil {
		return err
	}
	defer run.disk.isSlow.Store(nil)
	// The warm-up fills the pools of open trades, the caches and the key filters.
	for _, phase := range []struct {
		result           *replayReport
		transactionCount int
	}{{&result.WarmUp, 1 + run.options.transactionCount/5}, {&result.replayReport, run.options.transactionCount}} {
		err := run.appendTrades(ctx, phase.transactionCount)
		if err == nil {
			*phase.result, err = run.measureReplay(ctx, unlimitedHeight)
		}
		if err != nil {
			return err
		}
	}
	if run.options.readCount < 1 { // The number of batches in real time varies, and with it the state digest.
		result.Storage, err = run.measureStorage(ctx)
		return err
	}
	readsDone := make(chan struct{})
	return run.followLedger(ctx, unlimitedHeight,
		func(ctx context.Context) error { return run.appendTradesInRealTime(ctx, readsDone) },
		func(ctx context.Context) (err error) {
			defer close(readsDone)
			result.Storage, err = run.measureStorage(ctx)
			return err
		})
}

// appendTradesInRealTime appends each batch at its ledger time until done is closed.
func (run *benchmark) appendTradesInRealTime(ctx context.Context, done <-chan struct{}) error {
	start, firstTimestamp := time.Now(), run.ledger.LastHeader().Timestamp.Time()
	for {
		select {
		case <-done:
			return nil
		default:
		}
		batch := run.generator.BuildTradeBatch(run.options.shape)
		delay := batch.Header.Timestamp.Time().Sub(firstTimestamp) - time.Since(start)
		if err := errors.Join(notify.Sleep(ctx, delay), run.appendBatch(batch)); err != nil {
			return errors.Join(err, run.saveGenerator())
		}
	}
}

// killAfterTrades ends the process as a crash does, so that the next run measures the recovery.
func (run *benchmark) killAfterTrades(ctx context.Context) error {
	if err := run.appendTrades(ctx, run.options.killAfterCount); err != nil {
		return err
	}
	if err := run.followLedger(ctx, unlimitedHeight); err != nil {
		return err
	}
	return syscall.Kill(os.Getpid(), syscall.SIGKILL)
}

func (run *benchmark) checkPredictions() error {
	generator := run.generator
	if run.totals.abortCount != generator.AbortCount || run.countRows() != generator.RowCount {
		return cli.MarkCheckFailed(fmt.Errorf("expected %d aborts and %d rows, actual %d and %d",
			generator.AbortCount, generator.RowCount, run.totals.abortCount, run.countRows()))
	}
	for id := tradeledger.Accounts; id <= tradeledger.ShipmentEvents; id++ {
		if expected, actual := generator.CountVersions(id), run.store.Snapshot().VersionCount(id); expected != actual {
			return cli.MarkCheckFailed(fmt.Errorf("table ID %d: expected %d versions, actual %d", id, expected, actual))
		}
	}
	return nil
}
