package main

import (
	"errors"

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
	genesisPath := flags.String("genesis", "", "genesis `file` against which --export is verified")
	statementPath := new(string)
	flags.Func("trusted-statement", "statement `file` to pin when verifying --export", verifycommand.NewPathSetter(statementPath))
	command.MarkFlagsRequiredTogether("export", "genesis")
	for _, name := range []string{"dsn", "data-dir", "node"} {
		command.MarkFlagsMutuallyExclusive("export", name)
	}
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		if !flags.Changed("export") && !flags.Changed("trusted-statement") {
			return runCommand(command, arguments)
		} else if !flags.Changed("export") {
			return errors.New("--trusted-statement requires --export")
		}
		options.Genesis, options.Trust, err = offline.LoadTrust(*genesisPath, *statementPath)
		if err != nil {
			return err
		}
		options.Progress = cli.NewProgress(command.ErrOrStderr()).Printf
		err = exportdb.Serve(command.Context(), options, func(dsn string, exports []*offline.Export) error {
			for _, export := range exports {
				command.PrintErrf("Verified table %q at height %d (%s).\n", export.Schema.QualifiedName(), export.Header.Height, export.Header.Timestamp)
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
