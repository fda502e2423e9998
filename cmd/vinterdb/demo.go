package main

import (
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
)

func init() { registerCommand(newDemoCommand) }

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:                "demo [--output DIR] [--base-port PORT]",
		Short:              "Show a trade, a dispute settled by proofs, and a forked log, on a temporary network",
		DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, arguments []string) error {
			path, err := cli.FindSiblingExecutable("vinterdb-demo")
			if err != nil {
				return err
			}
			return syscall.Exec(path, append([]string{path}, arguments...), os.Environ())
		},
	}
}
