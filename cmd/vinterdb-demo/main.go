// Command vinterdb-demo implements `vinterdb demo`. It is separate so that the executable of the nodes has no code
// that signs forks. It runs the nodes with the vinterdb executable in its own directory.
package main

import (
	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/demo"
)

func main() {
	command := &cobra.Command{
		Use:   "vinterdb-demo",
		Short: "Show a trade, a dispute settled by proofs, and a forked log, on a temporary network",
		Args:  cobra.NoArgs,
	}
	var options demo.Options
	command.Flags().StringVar(&options.OutputDirectory, "output", "", "missing or empty `directory` in which to keep the proofs and evidence")
	command.Flags().IntVar(&options.BasePort, "base-port", 0, "first loopback port (default a free range)")
	command.RunE = func(*cobra.Command, []string) (err error) {
		options.Binary, err = cli.FindSiblingExecutable("vinterdb")
		if err != nil {
			return err
		}
		options.Output = command.OutOrStdout()
		return demo.Run(command.Context(), options)
	}
	cli.Main(command)
}
