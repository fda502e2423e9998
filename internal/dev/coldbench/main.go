// Command coldbench runs the experiments of journal/cold-state.md on a data directory of replaybench --constraints.
package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/storage/state"
)

func main() {
	command := &cobra.Command{Use: "coldbench", Short: "Compare designs for state in an object store"}
	for name, run := range map[string]func(*state.Store) error{"frames": measureFrames, "witnesses": measureWitnesses, "indexes": measureIndexes} {
		command.AddCommand(&cobra.Command{Use: name + " DATA_DIRECTORY", Args: cobra.ExactArgs(1), RunE: func(_ *cobra.Command, arguments []string) error {
			store, err := state.Open(state.Options{Directory: filepath.Join(arguments[0], "state")})
			if err != nil {
				return err
			}
			defer store.Close()
			return run(store)
		}})
	}
	command.AddCommand(&cobra.Command{Use: "store HOST:PORT", Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		return measureStore(command.Context(), arguments[0])
	}})
	cli.Main(command)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func formatPercentiles(samples []time.Duration) string {
	slices.Sort(samples)
	return fmt.Sprintf("p50=%s p99=%s", samples[len(samples)/2].Round(100*time.Nanosecond), samples[len(samples)*99/100].Round(100*time.Nanosecond))
}

func divide[N, D ~int | ~int64 | ~uint64](numerator N, denominator D) float64 {
	return float64(numerator) / float64(denominator)
}
