// Command replaybench measures the cost of replay on a generated or recorded trade ledger.
// docs/internals/replay.md describes it.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/dev/tradeledger"
)

type options struct {
	parentDirectory string
	cacheMiB        int64
	dataDirectory   string
	buildsKeyIndex  bool
	baseMiB         int
	cpuProfile      string

	readLatency, checkpointDelay time.Duration
	hasColdRows, isRealTime      bool

	rowCounts        []uint
	transactionCount int
	readCount        int
	killAfterCount   int
	shape            tradeledger.Shape
	seed             uint64
	hasConstraints   bool
	hasRules         bool

	ledgerDirectory, genesisFile string
	firstHeight                  uint64
}

func main() { cli.Main(newCommand()) }

func newCommand() *cobra.Command {
	var options options
	command := &cobra.Command{
		Use: "replaybench", Short: "Measure the cost of replaying a trade ledger", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runBenchmark(command.Context(), options, command.OutOrStdout(), cli.NewProgress(command.ErrOrStderr()))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.parentDirectory, "directory", "", "parent of the temporary state directory (default: the system's)")
	flags.StringVar(&options.dataDirectory, "data-directory", "", "keep the generated ledger and its state in this directory, and continue from its content")
	flags.Int64Var(&options.cacheMiB, "cache-mib", 1024, "size of the state's caches; 0 selects a node's default")
	flags.BoolVar(&options.buildsKeyIndex, "key-index", false, "act as a verifier: also build the key index, and time proofs")
	flags.IntVar(&options.baseMiB, "base-mib", 0, "generate a ledger with this base_mib, and build and read base runs as a verifier does")
	flags.StringVar(&options.cpuProfile, "cpu-profile", "", "write a CPU profile of the last measurement to this file")
	flags.DurationVar(&options.readLatency, "read-latency", 0, "delay each measured read of the state's files by this long")
	flags.BoolVar(&options.hasColdRows, "cold-rows", false, "apply --read-latency only to the row versions that precede the warm-up")
	flags.BoolVar(&options.isRealTime, "real-time", false, "replay each batch at its ledger time, and report the delays")
	flags.DurationVar(&options.checkpointDelay, "checkpoint-delay", 10*time.Millisecond, "time from a batch's arrival to its checkpoint, for --real-time")
	flags.UintSliceVar(&options.rowCounts, "rows", []uint{1_000_000}, "ascending row counts at which to measure a generated ledger")
	flags.IntVar(&options.transactionCount, "transactions", 1_000_000, "generated transactions per measurement; 0 only loads the rows")
	flags.IntVar(&options.killAfterCount, "kill-after", 0, "finally replay this many more transactions and end with SIGKILL; the next run reports the recovery")
	flags.IntVar(&options.readCount, "reads", 500, "timed point reads, row proofs and absence proofs each")
	flags.IntVar(&options.shape.BatchSize, "batch-size", 100, "generated transactions per batch")
	flags.IntVar(&options.shape.SubmissionSize, "submission-size", 8, "generated transactions per signature")
	flags.BoolVar(&options.hasConstraints, "constraints", false, "generate the ledger of vinterdb bench --constraints")
	flags.BoolVar(&options.hasRules, "rules", false, "with --constraints: add four rules across rows, like those of vinterdb bench --production")
	flags.Uint64Var(&options.seed, "seed", 1, "seed of the generated ledger")
	flags.StringVar(&options.ledgerDirectory, "ledger", "", "replay this ledger directory of a stopped node instead")
	flags.StringVar(&options.genesisFile, "genesis", "", "genesis file of --ledger")
	flags.Uint64Var(&options.firstHeight, "from-height", 1, "first measured height of --ledger; earlier batches are replayed unmeasured")
	command.MarkFlagsRequiredTogether("ledger", "genesis")
	command.MarkFlagsMutuallyExclusive("ledger", "data-directory")
	command.MarkFlagsMutuallyExclusive("real-time", "key-index")
	return command
}

func runBenchmark(ctx context.Context, options options, output io.Writer, progress *cli.Progress) (err error) {
	budget := memorybudget.Detect()
	options.cacheMiB = cmp.Or(options.cacheMiB, int64(budget.ChooseCacheMiB()))
	if min(options.shape.BatchSize, options.shape.SubmissionSize, int(options.cacheMiB)) < 1 {
		return fmt.Errorf("--batch-size=%d, --submission-size=%d and --cache-mib=%d must be positive",
			options.shape.BatchSize, options.shape.SubmissionSize, options.cacheMiB)
	}
	if err := budget.ConfigureHeap(int(options.cacheMiB)); err != nil {
		progress.Printf("the heap uses no huge pages: %v", err)
	}
	if options.killAfterCount > 0 && options.dataDirectory == "" {
		return fmt.Errorf("--kill-after=%d requires --data-directory", options.killAfterCount)
	}
	if options.dataDirectory == "" {
		options.dataDirectory, err = os.MkdirTemp(options.parentDirectory, "replaybench")
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(options.dataDirectory)) }()
	}
	run := &benchmark{options: options, output: output, progress: progress}
	defer func() { err = errors.Join(err, run.closeStores()) }()
	if options.ledgerDirectory != "" {
		return run.measureRecorded(ctx)
	}
	run.options.ledgerDirectory = run.getPath(ledgerDirectoryName)
	return run.measureGenerated(ctx)
}
