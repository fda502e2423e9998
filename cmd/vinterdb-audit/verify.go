package main

import (
	"flag"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/tool/verifycommand"
	"github.com/vinterhall/vinterdb/proof/offline"
)

func (session *session) newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify PATH",
		Short: "Check a receipt, proof, dispute bundle or evidence file, or an export directory, offline",
		Long:  verifycommand.Description,
		Args:  cobra.ExactArgs(1),
	}
	var requirements verifycommand.Requirements
	var flags flag.FlagSet
	requirements.AddFlags(&flags)
	command.Flags().AddGoFlagSet(&flags)
	session.setAction(command, func(arguments []string) (*offline.Report, error) {
		return requirements.VerifyPath(command.Context(), session.trust, arguments[0], session.progress)
	})
	return command
}
