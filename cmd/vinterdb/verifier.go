package main

import (
	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/proof"
)

func init() { registerCommand(newVerifierCommand) }

func newVerifierCommand() *cobra.Command {
	return newNodeCommand(proof.RoleVerifier, "Run a verifier", verifier.Run)
}
