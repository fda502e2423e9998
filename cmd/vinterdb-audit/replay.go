package main

import (
	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/proof/offline"
)

func (session *session) newReplayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replay",
		Short: "Re-execute batches from a verified snapshot and compare digests",
		Long:  "Re-execute batches from a verified snapshot and compare digests.\nThe snapshot is a full copy of the state, kept under $TMPDIR until the command ends.",
	}
	var query audit.Query
	addHeightRangeFlags(command, &query)
	requireFlags(command, "from-height")
	session.setOnlineAction(command, func(client *auditor.Client) (*offline.Report, error) {
		return client.ReplayBatches(command.Context(), session.genesis, query, session.progress)
	})
	return command
}
