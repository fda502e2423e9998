package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

const runningNodeUsage = "configuration file of one of your running nodes"

func init() { registerCommand(newProposalCommand) }

func newProposalCommand() *cobra.Command {
	create := newCommandGroup("create", "Write a proposal for the parties to approve",
		newProposalCreateCommand("admit DESCRIPTOR", "Admit a party", cobra.ExactArgs(1), governance.BuildAdmission),
		newProposalCreateCommand("remove PARTY", "Remove a party", cobra.ExactArgs(1), governance.BuildRemoval),
		newProposalCreateCommand("set-admin-key PARTY PUBLIC_KEY", "Replace a party's administration key", cobra.ExactArgs(2), governance.BuildAdminKeyReplacement),
		newProposalCreateCommand("replace-log NODE DESCRIPTOR", "Replace a log node", cobra.ExactArgs(2), governance.BuildLogNodeReplacement),
		newProposalCreateCommand("set-limits NAME=VALUE...", "Change limits", cobra.MinimumNArgs(1), governance.BuildLimitChange),
		newProposalCreateCommand("activate-format VERSION", "Activate a format version", cobra.ExactArgs(1), governance.BuildFormatActivation),
		newRecoverForkCommand())
	return newCommandGroup("proposal", "Change the membership, limits or format with a quorum of the parties",
		create, newProposalShowCommand(), newProposalApproveCommand(),
		newProposalSubmitCommand(), newProposalInstallCommand(), newProposalHistoryCommand())
}

type changeReport struct {
	Height proof.Height `json:"height"`
}

func (report changeReport) String() string {
	return fmt.Sprintf("The change takes effect after height %d.", report.Height)
}

func newProposalCreateCommand(usage, summary string, checkArguments cobra.PositionalArgs, buildAction governance.ActionBuilder) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: checkArguments}
	return setCreateAction(command, func(config nodeconfig.Config, arguments []string) (*governance.Proposal, error) {
		view, err := governance.FetchMembershipState(command.Context(), config)
		if err != nil {
			return nil, err
		}
		action, err := buildAction(view, arguments)
		if err != nil {
			return nil, err
		}
		return governance.NewProposal(view, action)
	})
}

// setCreateAction makes command write the result of createProposal and print its summary.
func setCreateAction(command *cobra.Command, createProposal func(config nodeconfig.Config, arguments []string) (*governance.Proposal, error)) *cobra.Command {
	command.Use += " --config FILE --output FILE"
	output, printReport := addRequiredFlag(command, "output", "proposal file to create"), addReportFlag(command)
	return setConfiguredAction(command, runningNodeUsage, func(config nodeconfig.Config, arguments []string) error {
		proposal, err := createProposal(config, arguments)
		if err != nil {
			return err
		}
		if err := governance.CreateDocument(*output, proposal); err != nil {
			return err
		}
		return printReport(proposal.Summarize())
	})
}

func newRecoverForkCommand() *cobra.Command {
	command := &cobra.Command{Use: "recover-fork DESCRIPTOR...", Short: "Continue the branch of the --config node with new log nodes", Args: cobra.MinimumNArgs(1)}
	allowsDataLoss := command.Flags().Bool("allow-data-loss", false, "continue this node's branch although another node has a longer one")
	return setCreateAction(command, func(config nodeconfig.Config, descriptorPaths []string) (*governance.Proposal, error) {
		return governance.CreateRecovery(command.Context(), config, descriptorPaths, *allowsDataLoss)
	})
}

// setOfflineAction makes command verify the proposal in its arguments, call run, and print the summary.
func setOfflineAction(command *cobra.Command, run func(proposal *governance.Proposal, path string) error) *cobra.Command {
	genesisPath, printReport := addRequiredFlag(command, "genesis", "the network's genesis file"), addReportFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		proposal, err := governance.LoadProposal(*genesisPath, paths...)
		if errors.Is(err, proof.ErrInvalid) {
			return cli.MarkCheckFailed(err)
		} else if err != nil {
			return err
		}
		if err := run(proposal, paths[0]); err != nil {
			return err
		}
		return printReport(proposal.Summarize())
	}
	return command
}

func newProposalShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show PROPOSAL... --genesis FILE", Short: "Verify a proposal offline and print what it changes", Args: cobra.MinimumNArgs(1)}
	return setOfflineAction(command, func(*governance.Proposal, string) error { return nil })
}

func newProposalApproveCommand() *cobra.Command {
	command := &cobra.Command{Use: "approve PROPOSAL --genesis FILE --admin-key FILE", Short: "Add a party's approval to a proposal file, offline", Args: cobra.ExactArgs(1)}
	adminKeyPath := addRequiredFlag(command, "admin-key", adminKeyUsage)
	return setOfflineAction(command, func(proposal *governance.Proposal, path string) error {
		adminKey, err := secretfile.LoadKey(*adminKeyPath)
		if err != nil {
			return err
		}
		if err := proposal.Approve(adminKey); err != nil {
			return err
		}
		return governance.ReplaceDocument(path, proposal)
	})
}

func newProposalSubmitCommand() *cobra.Command {
	command := &cobra.Command{Use: "submit PROPOSAL... --config FILE", Short: "Merge the approved copies of a proposal and record it in the ledger", Args: cobra.MinimumNArgs(1)}
	printReport := addReportFlag(command)
	return setConfiguredAction(command, runningNodeUsage, func(config nodeconfig.Config, paths []string) error {
		proposal, err := governance.LoadProposal(config.GenesisFile, paths...)
		if err != nil {
			return err
		}
		height, err := proposal.Submit(command.Context(), config)
		if err != nil {
			return err
		}
		return printReport(changeReport{height})
	})
}

func newProposalInstallCommand() *cobra.Command {
	command := &cobra.Command{Use: "install PROPOSAL... --config FILE", Short: "Write the membership file of a node that an approved proposal adds", Args: cobra.MinimumNArgs(1)}
	return setConfiguredAction(command, "configuration file of the added node", func(config nodeconfig.Config, paths []string) error {
		proposal, err := governance.LoadProposal(config.GenesisFile, paths...)
		if err != nil {
			return err
		}
		return proposal.Install(config)
	})
}

func newProposalHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history --config FILE", Short: "List the changes in the ledger; with --json, as a membership file or for `anchor`", Args: cobra.NoArgs}
	printReport := addReportFlag(command)
	return setConfiguredAction(command, runningNodeUsage, func(config nodeconfig.Config, _ []string) error {
		history, err := governance.FetchHistory(command.Context(), config)
		if err != nil {
			return err
		}
		return printReport(history)
	})
}
