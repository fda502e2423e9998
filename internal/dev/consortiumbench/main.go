// Command consortiumbench sets up a network on several machines, and stands in for most of its parties.
// docs/reference/benchmark.md describes it.
package main

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/transport"
)

const replicasPerParty = 3

func main() {
	command := &cobra.Command{Use: "consortiumbench", Short: "Measure the commit path of a large network"}
	directory := command.PersistentFlags().String("data-dir", "consortium", "the network's keys and configuration files")
	command.AddCommand(newCreateCommand(directory), newSubmitCommand(directory), newSubscribeCommand(directory))
	cli.Main(command)
}

// emulatedNode has the key of a replica node, but no ledger and no state.
type emulatedNode struct {
	nodeconfig.Identity
	endpoint *transport.Endpoint
}

// setPartyAction makes command call action with the network's manifest and the replica nodes of the selected parties.
func setPartyAction(command *cobra.Command, directory *string, action func(*cluster.Manifest, []emulatedNode) error) {
	loadNodes := addPartyFlags(command, directory)
	command.RunE = func(*cobra.Command, []string) error {
		nodes, err := loadNodes()
		if err != nil {
			return err
		}
		manifest, err := cluster.LoadManifest(*directory)
		if err != nil {
			return err
		}
		return action(manifest, nodes)
	}
}

// addPartyFlags returns a function that loads the replica nodes of the selected parties.
func addPartyFlags(command *cobra.Command, directory *string) func() ([]emulatedNode, error) {
	firstParty := command.Flags().Int("first-party", 2, "the first party to emulate")
	lastParty := command.Flags().Int("last-party", 40, "the last party to emulate")
	return func() (nodes []emulatedNode, _ error) {
		for party := *firstParty; party <= *lastParty; party++ {
			for replica := range replicasPerParty {
				config, err := nodeconfig.Load(filepath.Join(*directory, fmt.Sprintf("party%d-replica%d.toml", party, replica+1)))
				if err != nil {
					return nil, err
				}
				identity, err := nodeconfig.LoadIdentity(config)
				if err != nil {
					return nil, err
				}
				endpoint, err := identity.NewEndpoint(config, slog.New(slog.DiscardHandler))
				if err != nil {
					return nil, err
				}
				nodes = append(nodes, emulatedNode{identity, endpoint})
			}
		}
		return nodes, nil
	}
}
