package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/cli"
	"github.com/vinterhall/vinterdb/internal/ledger"
	"github.com/vinterhall/vinterdb/internal/replay/tradeledger"
	"github.com/vinterhall/vinterdb/internal/signature"
	"github.com/vinterhall/vinterdb/proof"
)

// batchSource returns the next encoded batch, or nil at the end.
type batchSource func() ([]byte, error)

func (run *benchmark) measureRecorded(ctx context.Context) error {
	genesis, err := proof.LoadGenesis(run.options.genesisFile)
	if err != nil {
		return err
	}
	genesis.SignatureVerifier = new(signature.Verifier)
	if _, err := os.Stat(run.options.ledgerDirectory); err != nil {
		return err
	}
	recorded, err := ledger.Open(ledger.Options{FS: vfs.Default, Directory: run.options.ledgerDirectory, Genesis: genesis})
	if err != nil {
		return err
	}
	defer recorded.Close()
	firstHeight, lastHeight := proof.Height(run.options.firstHeight), recorded.CheckpointHeight()
	if firstHeight < 1 || firstHeight > lastHeight {
		return fmt.Errorf("--from-height=%d is outside the ledger's heights 1 to %d", firstHeight, lastHeight)
	}
	if err := run.openStore(genesis, recorded.Membership().At); err != nil {
		return err
	}
	var height proof.Height
	readUpTo := func(limit proof.Height) batchSource {
		return func() ([]byte, error) {
			if height == limit {
				return nil, nil
			}
			height++
			return recorded.ReadEncodedBatch(height)
		}
	}
	if err := run.replayBatches(ctx, readUpTo(firstHeight-1)); err != nil {
		return err
	}
	return run.measureBatches(ctx, readUpTo(lastHeight))
}

func (run *benchmark) measureGenerated(ctx context.Context) error {
	generator, err := tradeledger.New(run.options.seed)
	if err != nil {
		return err
	}
	if err := run.openStore(generator.Genesis, func(proof.Height) *proof.Membership { return generator.Membership }); err != nil {
		return err
	}
	for _, rowCount := range run.options.rowCounts {
		if err := run.measureAtRowCount(ctx, generator, uint64(rowCount)); err != nil {
			return err
		}
	}
	return nil
}

func (run *benchmark) measureAtRowCount(ctx context.Context, generator *tradeledger.Generator, rowCount uint64) error {
	generateLoad := func() ([]byte, error) {
		if generator.IsLoaded(rowCount) {
			return nil, nil
		}
		run.progress.Printf("loading: %d of %d rows", generator.RowCount, rowCount)
		return generator.BuildLoadBatch().Encoded, ctx.Err()
	}
	generateTrades := func(remaining int) batchSource {
		return func() ([]byte, error) {
			if remaining <= 0 {
				return nil, ctx.Err()
			}
			remaining -= run.options.shape.BatchSize
			return generator.BuildTradeBatch(run.options.shape).Encoded, ctx.Err()
		}
	}
	// The unmeasured trades fill the pools of open trades and warm the caches.
	for _, source := range []batchSource{generateLoad, generateTrades(run.options.transactionCount / 5)} {
		if err := run.replayBatches(ctx, source); err != nil {
			return err
		}
	}
	spool, err := os.Create(filepath.Join(run.directory, "batches"))
	if err != nil {
		return err
	}
	defer spool.Close()
	source, err := spoolBatches(spool, generateTrades(run.options.transactionCount))
	if err != nil {
		return err
	}
	if err := run.measureBatches(ctx, source); err != nil {
		return err
	}
	return run.checkPredictions(generator)
}

// spoolBatches drains source into file, so that generating batches costs the measurement neither CPU time
// nor heap, and returns a source that reads them back.
func spoolBatches(file *os.File, source batchSource) (batchSource, error) {
	offsets := []int64{0}
	for {
		encoded, err := source()
		if err == nil {
			_, err = file.Write(encoded)
		}
		if err != nil {
			return nil, err
		}
		if encoded == nil {
			break
		}
		offsets = append(offsets, offsets[len(offsets)-1]+int64(len(encoded)))
	}
	return func() ([]byte, error) {
		if len(offsets) == 1 {
			return nil, nil
		}
		encoded := make([]byte, offsets[1]-offsets[0])
		_, err := file.ReadAt(encoded, offsets[0])
		offsets = offsets[1:]
		return encoded, err
	}, file.Sync()
}

func (run *benchmark) checkPredictions(generator *tradeledger.Generator) error {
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
