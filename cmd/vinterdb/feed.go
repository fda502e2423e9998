package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/role/replica/changefeed"
	"github.com/vinterhall/vinterdb/proof"
)

func init() { registerCommand(newFeedCommand) }

func newFeedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "feed DATABASE.TABLE|DATABASE.*...",
		Short: "Print the committed changes of tables as JSON lines",
		Long: "Print each committed change of the tables once, in ledger order, as one JSON object per line.\n" +
			"With several --url values, the feed moves to the next node when one fails or is stale.",
		Example: "  vinterdb feed trade.prices --follow --cursor-file prices.cursor\n" +
			"  vinterdb feed 'trade.*' --snapshot --format debezium --follow --cursor-file trade.cursor",
		Args: cobra.MinimumNArgs(1),
	}
	var consumer changefeed.Consumer
	resolveClients := addAPIFlags(command, proof.RoleReplica)
	command.Flags().StringVar(&consumer.Cursor, "cursor", changefeed.CursorStart, `"start", "now", or the cursor of the last processed event`)
	command.Flags().BoolVarP(&consumer.IsFollowing, "follow", "f", false, "keep waiting for new changes")
	cursorPath := command.Flags().String("cursor-file", "", "resume from this file if it exists, and keep it current")
	needsSnapshot := command.Flags().Bool("snapshot", false, "start with the rows at the current height, unless the cursor file exists")
	command.Flags().StringVar((*string)(&consumer.Format), "format", "", `"native" (the default), "debezium" or "debezium-with-schema"`)
	command.MarkFlagsMutuallyExclusive("snapshot", "cursor")
	command.RunE = func(_ *cobra.Command, tables []string) (err error) {
		consumer.Nodes, err = resolveClients()
		if err != nil {
			return err
		}
		if *needsSnapshot {
			consumer.Cursor = changefeed.CursorSnapshot
		}
		consumer.Tables = tables
		consumer.ReportFailure = func(err error) { fmt.Fprintln(command.ErrOrStderr(), "reconnecting:", err) }
		return changefeed.PrintChanges(command.Context(), consumer, command.OutOrStdout(), *cursorPath)
	}
	return command
}
