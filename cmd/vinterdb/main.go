// Command vinterdb runs the nodes of a VinterDB network and the tools that operate it.
package main

import (
	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
)

var commandConstructors []func() *cobra.Command

// registerCommand adds a subcommand. Each subcommand's file calls it from init.
func registerCommand(newCommand func() *cobra.Command) {
	commandConstructors = append(commandConstructors, newCommand)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "vinterdb",
		Short: "A shared SQL database with a verifiable ledger",
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	return root
}

func main() {
	cli.Main(newRootCommand())
}
