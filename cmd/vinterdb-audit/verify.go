package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

func (session *session) newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify PATH",
		Short: "Check a receipt, proof, dispute bundle or evidence file, or an export directory, offline",
		Long:  "Check a receipt, proof, dispute bundle or evidence file, or an export directory, offline, and print what it proves.\nExit code 0 means that it is authentic, also for evidence of misbehavior.",
		Args:  cobra.ExactArgs(1),
	}
	var expectedOutcome proof.Status
	command.Flags().Func("expect", "fail unless PATH is a receipt with this `outcome`: committed or aborted", func(text string) error {
		if expectedOutcome = proof.Status(text); expectedOutcome != proof.StatusCommitted && expectedOutcome != proof.StatusAborted {
			return errors.New("expected committed or aborted")
		}
		return nil
	})
	requiresQuorum := command.Flags().Bool("require-countersigned", false, "fail unless a quorum of parties countersigned the claim")
	requiresComplete := command.Flags().Bool("require-complete", false, "fail if the report marks a change list as incomplete")
	session.setAction(command, func(arguments []string) (*offline.Report, error) {
		report, err := offline.VerifyPath(command.Context(), session.trust, arguments[0], session.progress)
		switch {
		case err != nil:
			return nil, err
		case expectedOutcome != "" && report.Type != proof.TypeReceipt:
			return nil, proof.NewInvalidError("expected a receipt, actual type=%q", report.Type)
		case expectedOutcome != "" && report.Outcome != expectedOutcome:
			return nil, proof.NewInvalidError("the receipt is authentic, but expected outcome %s, actual %s", expectedOutcome, report.Outcome)
		case *requiresQuorum && report.CountersignedHeight == 0:
			return nil, proof.NewInvalidError("the %s is authentic, but not countersigned", report.Type)
		case *requiresComplete && report.IsIncomplete:
			return nil, proof.NewInvalidError("the document is authentic, but its change list is incomplete")
		}
		return report, nil
	})
	return command
}
