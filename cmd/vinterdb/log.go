package main

import (
	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

func init() { registerCommand(newLogCommand) }

func newLogCommand() *cobra.Command {
	command := newNodeCommand(proof.RoleLog, "Run a log node, which orders transactions", ordering.Run)
	command.AddCommand(newLogResumeCommand(), newLogRebuildCommand())
	return command
}

func newLogResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume --config FILE --without NAME",
		Short: "End a restarted log node's wait for one that is gone for good",
		Long: "End a restarted log node's wait for one that is gone for good. Run it for each node that waits.\n" +
			"The named nodes must never run again with their data. The node refuses unless it reaches a quorum\n" +
			"of the parties, and the remaining log nodes have every batch that a reachable node has.",
		Args: cobra.NoArgs,
	}
	var request ordering.ResumeRequest
	command.Flags().StringSliceVar(&request.Without, "without", nil, "name of a log node that is gone for good")
	command.Flags().BoolVar(&request.AllowDataLoss, "allow-data-loss", false, "skip the comparison with the parties; an old disk then forks the log")
	cobra.CheckErr(command.MarkFlagRequired("without"))
	return setConfiguredAction(command, "configuration file of the waiting log node", func(config nodeconfig.Config, _ []string) error {
		return ordering.RequestResume(command.Context(), config, request)
	})
}

func newLogRebuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebuild PROPOSAL... --config FILE --from DATA_DIR",
		Short: "Fill a new log node's disk with the branch that an approved fork recovery continues",
		Args:  cobra.MinimumNArgs(1),
	}
	dataDirectory := addRequiredFlag(command, "from", "data directory of a stopped node that holds the surviving branch")
	archiveLocations := command.Flags().StringArray("from-archive", nil, "that node's storage.archive_url or storage.archive_dir; repeat it if the node has both")
	return setConfiguredAction(command, "configuration file of the new log node", func(config nodeconfig.Config, paths []string) error {
		proposal, err := governance.LoadProposal(config.GenesisFile, paths...)
		if err != nil {
			return err
		}
		source, err := ordering.NewSourceConfig(*dataDirectory, *archiveLocations)
		if err != nil {
			return err
		}
		progress := cli.NewProgress(command.ErrOrStderr())
		reportProgress := func(height proof.Height) { progress.Printf("copied %d batches", height) }
		if err := ordering.RebuildDataDirectory(command.Context(), config, source, &proposal.Change, reportProgress); err != nil {
			return err
		}
		return proposal.Install(config)
	})
}
