package main

import (
	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/ordering"
	"github.com/vinterhall/vinterdb/proof"
)

func init() { registerCommand(newLogCommand) }

func newLogCommand() *cobra.Command {
	command := &cobra.Command{Use: "log --config F", Short: "Run a log node", Args: cobra.NoArgs}
	configPath := command.Flags().String("config", "", "the node's configuration file")
	_ = command.MarkFlagRequired("config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return node.Run(command.Context(), *configPath, command.ErrOrStderr(), proof.RoleLog, ordering.Run)
	}
	return command
}
