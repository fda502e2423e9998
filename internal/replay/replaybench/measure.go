package main

import (
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/cli"
	"github.com/vinterhall/vinterdb/internal/keyindex"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof"
)

type benchmark struct {
	options   options
	directory string
	output    io.Writer
	progress  *cli.Progress

	store         *state.Store
	keyIndex      *keyindex.Index
	lastHeader    proof.Header
	replayer      *replay.Replayer
	genesis       *proof.Genesis
	getMembership func(proof.Height) *proof.Membership
	totals        totals
}

// totals count everything since the start of the process.
type totals struct {
	batchCount, submissionCount, transactionCount, abortCount, ledgerBytes uint64
	applyTime                                                              time.Duration
}

// report is the result of one measurement. CPU time includes garbage collection, and the sync and
// compaction that follow the last batch.
type report struct {
	Rows                  uint64  `json:"rows"`
	Batches               uint64  `json:"batches"`
	Submissions           uint64  `json:"submissions"`
	Transactions          uint64  `json:"transactions"`
	Aborts                uint64  `json:"aborts"`
	Cores                 int     `json:"cores"`
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	PerTransaction        struct {
		CPUMicroseconds float64 `json:"cpu_us"`
		// ApplyMicroseconds is the wall time of the stage that cannot overlap itself.
		ApplyMicroseconds float64 `json:"apply_us"`
		LedgerBytes       float64 `json:"ledger_bytes"`
		DiskWrittenBytes  float64 `json:"disk_written_bytes"`
		DiskReadBytes     float64 `json:"disk_read_bytes"`
		Allocations       float64 `json:"allocations"`
		AllocatedBytes    float64 `json:"allocated_bytes"`
	} `json:"per_transaction"`
	PeakMemoryMiB       int64         `json:"peak_memory_mib"`
	RestartMilliseconds int64         `json:"restart_ms"`
	Storage             storageReport `json:"storage"`
	StateDigest         proof.Hash    `json:"state_digest"`
}

func (run *benchmark) openStore(genesis *proof.Genesis, getMembership func(proof.Height) *proof.Membership) (err error) {
	run.genesis, run.getMembership = genesis, getMembership
	if run.store, err = state.Open(state.Options{Directory: filepath.Join(run.directory, "state"), CacheBytes: run.options.cacheMiB << 20}); err != nil {
		return err
	}
	run.replayer, err = replay.New(run.store, genesis, replay.Options{})
	return errors.Join(err, run.openKeyIndex())
}

func (run *benchmark) closeStore() (err error) {
	if run.keyIndex != nil {
		err, run.keyIndex = run.keyIndex.Close(), nil
	}
	if run.store != nil {
		err = errors.Join(err, run.store.Close())
	}
	return err
}

// replayBatches decodes, prepares and applies batches in a pipeline, as a node that is catching up does.
func (run *benchmark) replayBatches(ctx context.Context, source batchSource) error {
	const queueLength = 16
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan chan *replay.Prepared, queueLength)
	group.Go(func() error {
		defer close(queue)
		for {
			encoded, err := source()
			if err != nil || encoded == nil {
				return err
			}
			batch, err := proof.DecodeBatch(encoded)
			if err != nil {
				return err
			}
			prepared := make(chan *replay.Prepared, 1)
			go func() { prepared <- run.replayer.Prepare(batch, run.getMembership(batch.Header.Height)) }()
			select {
			case queue <- prepared:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	group.Go(func() error {
		for prepared := range queue {
			if err := run.applyBatch(ctx, <-prepared); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (run *benchmark) applyBatch(ctx context.Context, prepared *replay.Prepared) error {
	start := time.Now()
	result, err := run.replayer.Apply(prepared)
	if err != nil {
		return err
	}
	run.totals.applyTime += time.Since(start)
	run.totals.batchCount++
	run.totals.submissionCount += uint64(len(result.Submissions))
	run.totals.transactionCount += uint64(len(result.Outcomes))
	run.totals.ledgerBytes += uint64(len(prepared.Batch.Encoded))
	for i := range result.Outcomes {
		if !result.Outcomes[i].IsCommitted() {
			run.totals.abortCount++
		}
	}
	return run.advanceKeyIndex(ctx, &prepared.Batch.Header)
}

func readUsage() (usage syscall.Rusage, cpuTime time.Duration) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return usage, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// waitUntilIdle syncs the state and waits for background compaction to end.
func (run *benchmark) waitUntilIdle(ctx context.Context) error {
	const pollInterval, maxIdleCPUTime = 200 * time.Millisecond, 4 * time.Millisecond
	if err := run.store.Sync(); err != nil {
		return err
	}
	for ctx.Err() == nil {
		_, before := readUsage()
		time.Sleep(pollInterval)
		if _, after := readUsage(); after-before < maxIdleCPUTime {
			break
		}
	}
	return ctx.Err()
}

func (run *benchmark) measureBatches(ctx context.Context, source batchSource) error {
	if err := run.waitUntilIdle(ctx); err != nil {
		return err
	}
	var result *report
	err := run.runWithEviction(ctx, func() (err error) {
		result, err = run.profileBatches(ctx, source)
		return err
	})
	if err != nil {
		return err
	}
	var samples []state.Change
	if samples, result.Storage.Versions, err = run.sampleVersions(); err != nil {
		return err
	}
	if err := run.closeStore(); err != nil {
		return err
	}
	start := time.Now()
	if err := run.openStore(run.genesis, run.getMembership); err != nil {
		return err
	}
	result.RestartMilliseconds = time.Since(start).Milliseconds()
	if result.StateDigest, err = run.store.ReadDigest(run.store.Height()); err != nil {
		return err
	}
	if err := run.runWithEviction(ctx, func() error { return run.measureStorage(&result.Storage, samples) }); err != nil {
		return err
	}
	return cli.WriteJSON(run.output, result)
}

func (run *benchmark) profileBatches(ctx context.Context, source batchSource) (*report, error) {
	if run.options.cpuProfile != "" {
		file, err := os.Create(run.options.cpuProfile)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	var memoryBefore, memoryAfter runtime.MemStats
	runtime.ReadMemStats(&memoryBefore)
	result, before, start := &report{Rows: run.countRows(), Cores: runtime.GOMAXPROCS(0)}, run.totals, time.Now()
	usageBefore, cpuBefore := readUsage()
	if err := run.replayBatches(ctx, source); err != nil {
		return nil, err
	}
	elapsed, after := time.Since(start), run.totals
	if err := run.waitUntilIdle(ctx); err != nil {
		return nil, err
	}
	usageAfter, cpuAfter := readUsage()
	runtime.ReadMemStats(&memoryAfter)

	result.Batches, result.Submissions = after.batchCount-before.batchCount, after.submissionCount-before.submissionCount
	result.Transactions, result.Aborts = after.transactionCount-before.transactionCount, after.abortCount-before.abortCount
	if result.Transactions == 0 {
		return nil, errors.New("the measured batches contain no transaction")
	}
	// The units of getrusage on Linux.
	const bytesPerBlock, unitsPerMiB = 512, 1024
	computeAverage := func(total float64) float64 { return math.Round(100*total/float64(result.Transactions)) / 100 }
	result.TransactionsPerSecond, result.PeakMemoryMiB = math.Round(float64(result.Transactions)/elapsed.Seconds()), usageAfter.Maxrss/unitsPerMiB
	average := &result.PerTransaction
	average.CPUMicroseconds = computeAverage(float64((cpuAfter - cpuBefore).Microseconds()))
	average.ApplyMicroseconds = computeAverage(float64((after.applyTime - before.applyTime).Microseconds()))
	average.LedgerBytes = computeAverage(float64(after.ledgerBytes - before.ledgerBytes))
	average.DiskWrittenBytes = computeAverage(bytesPerBlock * float64(usageAfter.Oublock-usageBefore.Oublock))
	average.DiskReadBytes = computeAverage(bytesPerBlock * float64(usageAfter.Inblock-usageBefore.Inblock))
	average.Allocations = computeAverage(float64(memoryAfter.Mallocs - memoryBefore.Mallocs))
	average.AllocatedBytes = computeAverage(float64(memoryAfter.TotalAlloc - memoryBefore.TotalAlloc))
	return result, nil
}

func (run *benchmark) countRows() (count uint64) {
	snapshot := run.store.Snapshot()
	for _, id := range snapshot.ListTableIDs() {
		if id >= catalog.FirstUserTableID {
			count += snapshot.RowCount(id)
		}
	}
	return count
}
