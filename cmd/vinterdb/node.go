package main

import (
	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/proof"
)

// newNodeCommand returns the command that runs one node of role in the foreground.
func newNodeCommand(role proof.Role, summary string, runRole node.RoleFunc) *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   string(role) + " --config FILE",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return node.Run(command.Context(), configPath, command.ErrOrStderr(), role, runRole)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the node's TOML configuration file")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
