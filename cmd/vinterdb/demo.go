package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/dev/demo"
)

func init() { registerCommand(newDemoCommand) }

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Show a trade, a dispute settled by proofs, and a forked log, on a temporary network",
		Args:  cobra.NoArgs,
	}
	var options demo.Options
	command.Flags().StringVar(&options.OutputDirectory, "output", "", "missing or empty `directory` in which to keep the proofs and evidence")
	command.Flags().IntVar(&options.BasePort, "base-port", 0, "first loopback port (default a free range)")
	command.RunE = func(*cobra.Command, []string) (err error) {
		options.Binary, err = os.Executable()
		if err != nil {
			return err
		}
		options.Output = command.OutOrStdout()
		return demo.Run(command.Context(), options)
	}
	return command
}
