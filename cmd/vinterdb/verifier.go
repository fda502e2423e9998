package main

import (
	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/verifier"
	"github.com/vinterhall/vinterdb/proof"
)

func init() { registerCommand(newVerifierCommand) }

func newVerifierCommand() *cobra.Command {
	command := &cobra.Command{Use: "verifier --config F", Short: "Run a verifier", Args: cobra.NoArgs}
	configPath := command.Flags().String("config", "", "the node's configuration file")
	_ = command.MarkFlagRequired("config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return node.Run(command.Context(), *configPath, command.ErrOrStderr(), proof.RoleVerifier, verifier.Run)
	}
	return command
}
