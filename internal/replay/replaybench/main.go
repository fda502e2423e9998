// Command replaybench measures the cost of replay on a generated or recorded trade ledger.
// docs/replay.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/cli"
	"github.com/vinterhall/vinterdb/internal/replay/tradeledger"
)

type options struct {
	parentDirectory string
	cacheMiB        int64
	evictsPageCache bool
	buildsKeyIndex  bool
	cpuProfile      string

	rowCounts        []uint
	transactionCount int
	shape            tradeledger.Shape
	seed             uint64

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
	flags.Int64Var(&options.cacheMiB, "cache-mib", 1024, "size of the state's caches")
	flags.BoolVar(&options.evictsPageCache, "evict-page-cache", false, "drop the state from the page cache every second while measuring, as if it far exceeded memory")
	flags.BoolVar(&options.buildsKeyIndex, "key-index", false, "also build the key index, as a verifier does, though between batches instead of beside them")
	flags.StringVar(&options.cpuProfile, "cpu-profile", "", "write a CPU profile of the last measurement to this file")
	flags.UintSliceVar(&options.rowCounts, "rows", []uint{1_000_000}, "ascending row counts at which to measure a generated ledger")
	flags.IntVar(&options.transactionCount, "transactions", 1_000_000, "generated transactions per measurement")
	flags.IntVar(&options.shape.BatchSize, "batch-size", 100, "generated transactions per batch")
	flags.IntVar(&options.shape.SubmissionSize, "submission-size", 8, "generated transactions per signature")
	flags.Uint64Var(&options.seed, "seed", 1, "seed of the generated ledger")
	flags.StringVar(&options.ledgerDirectory, "ledger", "", "replay this ledger directory of a stopped node instead")
	flags.StringVar(&options.genesisFile, "genesis", "", "genesis file of --ledger")
	flags.Uint64Var(&options.firstHeight, "from-height", 1, "first measured height of --ledger; earlier batches are replayed unmeasured")
	command.MarkFlagsRequiredTogether("ledger", "genesis")
	return command
}

func runBenchmark(ctx context.Context, options options, output io.Writer, progress *cli.Progress) (err error) {
	if min(options.transactionCount, options.shape.BatchSize, options.shape.SubmissionSize, int(options.cacheMiB)) < 1 {
		return fmt.Errorf("--transactions=%d, --batch-size=%d, --submission-size=%d and --cache-mib=%d must be positive",
			options.transactionCount, options.shape.BatchSize, options.shape.SubmissionSize, options.cacheMiB)
	}
	directory, err := os.MkdirTemp(options.parentDirectory, "replaybench")
	if err != nil {
		return err
	}
	run := &benchmark{options: options, directory: directory, output: output, progress: progress}
	defer func() { err = errors.Join(err, run.closeStore(), os.RemoveAll(directory)) }()
	if options.ledgerDirectory != "" {
		return run.measureRecorded(ctx)
	}
	return run.measureGenerated(ctx)
}
