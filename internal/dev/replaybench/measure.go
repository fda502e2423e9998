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

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/tradeledger"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
)

type benchmark struct {
	partyNode
	options   options
	output    io.Writer
	progress  *cli.Progress
	generator *tradeledger.Generator // Nil for a recorded ledger.
}

// report is the result for one row count.
type report struct {
	Start  startReport  `json:"start,omitzero"`
	Load   loadReport   `json:"load,omitzero"`
	WarmUp replayReport `json:"warm_up,omitzero"`
	replayReport
	PeakMemoryMiB int64         `json:"peak_memory_mib"`
	LiveHeapMiB   uint64        `json:"live_heap_mib"`
	Storage       storageReport `json:"storage,omitzero"`
	StateDigest   proof.Hash    `json:"state_digest"`
}

// startReport describes a start with an empty page cache, until the node is at the end of its ledger.
type startReport struct {
	OpenMilliseconds     int64  `json:"open_ms"`
	TotalMilliseconds    int64  `json:"total_ms"`
	ReplayedTransactions uint64 `json:"replayed_transactions"`
}

// loadReport describes generating, storing and replaying rows. The times are per row.
type loadReport struct {
	RowsPerSecond   float64 `json:"rows_per_second"`
	CPUMicroseconds float64 `json:"cpu_us"`
	stageReport
}

// stageReport has the elapsed times of replay's stages. The last two are serial, so the longer one bounds the rate.
type stageReport struct {
	PrepareMicroseconds float64 `json:"prepare_us"`
	ExecuteMicroseconds float64 `json:"execute_us"`
	CommitMicroseconds  float64 `json:"commit_us"`
}

// replayReport describes the replay of stored batches. CPU time includes garbage collection, and the
// sync and compaction that follow the last batch. Disk reads include the ledger.
type replayReport struct {
	Rows                  uint64  `json:"rows"`
	Batches               uint64  `json:"batches"`
	Submissions           uint64  `json:"submissions"`
	Transactions          uint64  `json:"transactions"`
	Aborts                uint64  `json:"aborts"`
	Cores                 int     `json:"cores"`
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	// StalledBatches have waited for the disk.
	StalledBatches uint64 `json:"stalled_batches"`
	// BatchDelay is the time from a batch's checkpoint to its commit, with --real-time.
	BatchDelay     latency `json:"batch_delay_us,omitzero"`
	PerTransaction struct {
		CPUMicroseconds  float64 `json:"cpu_us"`
		LedgerBytes      float64 `json:"ledger_bytes"`
		DiskWrittenBytes float64 `json:"disk_written_bytes"`
		DiskReadBytes    float64 `json:"disk_read_bytes"`
		// DeviceReads includes the requests of other processes to the same disk.
		DeviceReads    float64 `json:"device_reads"`
		DelayedReads   float64 `json:"delayed_reads,omitzero"`
		Allocations    float64 `json:"allocations"`
		AllocatedBytes float64 `json:"allocated_bytes"`
		stageReport
	} `json:"per_transaction"`
}

func (run *benchmark) getPath(name string) string {
	return filepath.Join(run.options.dataDirectory, name)
}

func readUsage() (usage syscall.Rusage, cpuTime time.Duration) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return usage, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (run *benchmark) printReport(result *report) (err error) {
	const maxrssUnitsPerMiB = 1024 // On Linux.
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	usage, _ := readUsage()
	result.PeakMemoryMiB, result.LiveHeapMiB = usage.Maxrss/maxrssUnitsPerMiB, memory.HeapAlloc>>20
	result.StateDigest, err = run.store.ReadDigest(run.store.Height())
	if err != nil {
		return err
	}
	return cli.WriteJSON(run.output, result)
}

func (run *benchmark) measureStart(ctx context.Context, genesis *proof.Genesis) (result startReport, err error) {
	if err := visitFiles(run.options.dataDirectory, evictFile); err != nil {
		return result, err
	}
	start := time.Now()
	if err := run.openStores(&run.options, genesis); err != nil || run.ledger.Height() == 0 {
		return result, err
	}
	result.OpenMilliseconds = time.Since(start).Milliseconds()
	err = run.followLedger(ctx, unlimitedHeight)
	result.TotalMilliseconds, result.ReplayedTransactions = time.Since(start).Milliseconds(), run.totals.transactionCount
	return result, err
}

// waitUntilIdle syncs the state and waits for background compaction to end.
func (run *benchmark) waitUntilIdle(ctx context.Context) error {
	const pollInterval, maxIdleCPUTime = 200 * time.Millisecond, 4 * time.Millisecond
	defer run.store.SuspendPacing()()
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

// startProfile starts --cpu-profile, if that is set.
func (run *benchmark) startProfile() (stop func(), _ error) {
	if run.options.cpuProfile == "" {
		return func() {}, nil
	}
	file, err := os.Create(run.options.cpuProfile)
	if err != nil {
		return nil, err
	}
	stop = func() {
		pprof.StopCPUProfile()
		_ = file.Close() // The profile has been written.
	}
	return stop, pprof.StartCPUProfile(file)
}

// measureLoad loads up to rowCount rows.
func (run *benchmark) measureLoad(ctx context.Context, rowCount uint64) (result loadReport, _ error) {
	stopProfile, err := run.startProfile()
	if err != nil {
		return result, err
	}
	defer stopProfile()
	initialCount, start, before := run.generator.RowCount, time.Now(), run.totals
	_, cpuBefore := readUsage()
	if err := run.loadRows(ctx, rowCount); err != nil || run.generator.RowCount == initialCount {
		return result, err
	}
	_, cpuAfter := readUsage()
	addedCount := run.generator.RowCount - initialCount
	return loadReport{
		math.Round(float64(addedCount) / time.Since(start).Seconds()), averageMicroseconds(cpuAfter-cpuBefore, addedCount), run.totals.averageStages(&before, addedCount),
	}, nil
}

func averageMicroseconds(total time.Duration, count uint64) float64 {
	return math.Round(float64(total)/float64(count)) / 1000
}

// injectReadLatency applies --read-latency to the following reads.
func (run *benchmark) injectReadLatency() error {
	if !run.options.hasColdRows {
		run.disk.delayAllReads()
		return nil
	}
	return errors.Join(run.store.Sync(), run.disk.delayStoredRows(run.getPath(stateDirectoryName)))
}

// measureReplay replays the stored batches up to lastHeight.
func (run *benchmark) measureReplay(ctx context.Context, lastHeight proof.Height) (result replayReport, err error) {
	if err := errors.Join(run.waitUntilIdle(ctx), visitFiles(run.options.ledgerDirectory, evictFile)); err != nil {
		return result, err
	}
	stopProfile, err := run.startProfile()
	if err != nil {
		return result, err
	}
	defer stopProfile()
	var memoryBefore, memoryAfter runtime.MemStats
	runtime.ReadMemStats(&memoryBefore)
	result.Rows, result.Cores = run.countRows(), runtime.GOMAXPROCS(0)
	before, start, readsBefore := run.totals, time.Now(), countDeviceReads(run.options.dataDirectory)
	usageBefore, cpuBefore := readUsage()
	run.disk.readCount.Store(0)
	if run.options.isRealTime {
		var delays []int64
		delays, err = run.replayInRealTime(ctx, lastHeight, run.options.checkpointDelay)
		result.BatchDelay = summarizeLatencies(delays)
	} else {
		err = run.followLedger(ctx, lastHeight)
	}
	if err != nil {
		return result, err
	}
	elapsed, after := time.Since(start), run.totals
	if err := run.waitUntilIdle(ctx); err != nil {
		return result, err
	}
	usageAfter, cpuAfter := readUsage()
	runtime.ReadMemStats(&memoryAfter)

	result.Batches, result.Submissions = after.batchCount-before.batchCount, after.submissionCount-before.submissionCount
	result.Transactions, result.Aborts = after.transactionCount-before.transactionCount, after.abortCount-before.abortCount
	result.StalledBatches = after.stalledBatchCount - before.stalledBatchCount
	if result.Transactions == 0 {
		return result, errors.New("the measured batches contain no transaction")
	}
	const bytesPerBlock = 512 // The unit of getrusage on Linux.
	computeAverage := func(total float64) float64 { return math.Round(1000*total/float64(result.Transactions)) / 1000 }
	result.TransactionsPerSecond = math.Round(float64(result.Transactions) / elapsed.Seconds())
	average := &result.PerTransaction
	average.CPUMicroseconds = computeAverage(float64((cpuAfter - cpuBefore).Microseconds()))
	average.stageReport = after.averageStages(&before, result.Transactions)
	average.LedgerBytes = computeAverage(float64(after.ledgerBytes - before.ledgerBytes))
	average.DiskWrittenBytes = computeAverage(bytesPerBlock * float64(usageAfter.Oublock-usageBefore.Oublock))
	average.DiskReadBytes = computeAverage(bytesPerBlock * float64(usageAfter.Inblock-usageBefore.Inblock))
	average.DeviceReads = computeAverage(float64(countDeviceReads(run.options.dataDirectory) - readsBefore))
	average.DelayedReads = computeAverage(float64(run.disk.readCount.Load()))
	average.Allocations = computeAverage(float64(memoryAfter.Mallocs - memoryBefore.Mallocs))
	average.AllocatedBytes = computeAverage(float64(memoryAfter.TotalAlloc - memoryBefore.TotalAlloc))
	return result, nil
}

func (run *benchmark) countRows() (count uint64) {
	snapshot := run.store.Snapshot()
	for _, id := range snapshot.ListTableIDs() {
		if id >= catalog.FirstUserTableID && id < catalog.FirstKeyBucketID {
			count += snapshot.RowCount(id)
		}
	}
	return count
}
