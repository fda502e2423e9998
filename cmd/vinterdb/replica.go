package main

import (
	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/role/replica"
	"github.com/vinterhall/vinterdb/proof"
)

func init() { registerCommand(newReplicaCommand) }

func newReplicaCommand() *cobra.Command {
	return newNodeCommand(proof.RoleReplica, "Run a replica node, which serves SQL", replica.Run)
}
