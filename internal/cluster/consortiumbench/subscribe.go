package main

import (
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/relay"
)

func newSubscribeCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "subscribe", Short: "Take the parties' streams from the log and discard them", Args: cobra.NoArgs}
	loadNodes := addPartyFlags(command, directory)
	command.RunE = func(*cobra.Command, []string) error {
		nodes, err := loadNodes()
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(command.Context())
		for _, emulated := range nodes {
			group.Go(func() error { return relay.DiscardStreams(ctx, emulated.endpoint, emulated.Self) })
		}
		return group.Wait()
	}
	return command
}
