package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/tool/exportdb"
	"github.com/vinterhall/vinterdb/internal/tool/verifycommand"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// addExportFlags wraps the RunE of a command that has the flags of addDSNFlags, so that with --export it
// connects to verified exports instead of a node.
func addExportFlags(command *cobra.Command) {
	var options exportdb.Options
	flags, runCommand := command.Flags(), command.RunE
	flags.StringArrayVar(&options.Directories, "export", nil, "verify the export in `directory` and query it offline, read-only; repeat for more tables")
	flags.Uint64Var((*uint64)(&options.Height), "height", 0, "ledger `height` within the changes of a database's --export (default its first)")
	genesisPath := flags.String("genesis", "", "genesis `file` against which --export is verified")
	statementPath := new(string)
	flags.Func("trusted-statement", "statement `file` to pin when verifying --export", verifycommand.NewPathSetter(statementPath))
	command.MarkFlagsRequiredTogether("export", "genesis")
	for _, name := range []string{"dsn", "data-dir", "node"} {
		command.MarkFlagsMutuallyExclusive("export", name)
	}
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		if !flags.Changed("export") && !flags.Changed("trusted-statement") && !flags.Changed("height") {
			return runCommand(command, arguments)
		} else if !flags.Changed("export") {
			return errors.New("--trusted-statement and --height require --export")
		} else if flags.Changed("height") && options.Height == 0 {
			return errors.New("--height=0, expected a height from 1")
		}
		options.Genesis, options.Trust, err = offline.LoadTrust(*genesisPath, *statementPath)
		if err != nil {
			return err
		}
		options.Progress = cli.NewProgress(command.ErrOrStderr()).Printf
		err = exportdb.Serve(command.Context(), options, func(dsn string, sources []*exportdb.Source) error {
			for _, source := range sources {
				timestamp := ""
				if source.Header != nil {
					timestamp = fmt.Sprintf(" (%s)", source.Header.Timestamp)
				}
				command.PrintErrf("Verified %s at height %d%s.\n", source.Description, source.Height, timestamp)
			}
			if err := flags.Set("dsn", dsn); err != nil {
				return err
			}
			return runCommand(command, arguments)
		})
		if auditor.IsVerificationFailure(err) {
			return cli.MarkCheckFailed(err)
		}
		return err
	}
}
