package main

import (
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/proof"
)

func newSubscribeCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "subscribe", Short: "Take the parties' streams from the log and discard them", Args: cobra.NoArgs}
	setPartyAction(command, directory, func(manifest *cluster.Manifest, nodes []emulatedNode) error {
		var leaderName string
		for _, member := range manifest.ListNodes(proof.RoleLog) {
			if status, err := member.GetStatus(command.Context()); err == nil && *status.Leader {
				leaderName = member.Name
			}
		}
		group, ctx := errgroup.WithContext(command.Context())
		for _, emulated := range nodes {
			leader, _ := emulated.endpoint.Membership().FindNodeByName(leaderName)
			group.Go(func() error { return relay.DiscardStreams(ctx, emulated.endpoint, emulated.Self, leader) })
		}
		return group.Wait()
	})
	return command
}
