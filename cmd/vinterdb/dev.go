package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
)

const (
	defaultDataDirectory = ".dev"
	devStartupTimeout    = 5 * time.Minute
)

func init() { registerCommand(newDevCommand) }

// addDataDirectoryFlag adds the flag that names the directory with cluster.json.
func addDataDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("data-dir", defaultDataDirectory, "directory of the local network, which holds its cluster.json")
}

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local network",
		Long: "Run every node of a network as its own process on loopback, until SIGINT or SIGTERM.\n" +
			"An existing data directory is resumed. A node that exits is not restarted.",
		Args: cobra.NoArgs,
	}
	var options cluster.Options
	dataDirectory, flags, defaults := addDataDirectoryFlag(command), command.Flags(), cluster.DefaultTopology
	topologyFlags := map[string]*int{}
	addTopologyFlag := func(value *int, name string, defaultValue int, usage string) {
		flags.IntVar(value, name, defaultValue, usage)
		topologyFlags[name] = value
	}
	addTopologyFlag(&options.PartyCount, "parties", defaults.PartyCount, "number of parties")
	addTopologyFlag(&options.ReplicaCount, "replicas", defaults.ReplicaCount, "replica nodes per party")
	addTopologyFlag(&options.LogNodeCount, "log-nodes", defaults.LogNodeCount, "number of log nodes")
	addTopologyFlag(&options.BasePort, "base-port", defaults.BasePort, "first of at most 1,000 consecutive ports")
	flags.DurationVar(&options.RoundTrip, "round-trip", 0, "round-trip time to add between each party and the log, and between parties")
	links := flags.StringArray("link", nil, "give a party its own link, such as party2,round-trip=200ms,mbit=20,loss-percent=1,dip=5s,dip-interval=30s,dip-mbit=1; repeatable")
	flags.IntVar(&options.CoresPerPartyNode, "cores-per-node", 0, "pin each replica node and verifier to this many cores of its own, the highest-numbered ones")
	flags.IntVar(&options.CacheMiB, "cache-mib", 0, "set storage.cache_mib of every node")
	flags.StringVar(&options.ArchiveURL, "archive-url", "", "give each party and log node a storage.archive_url below this file:// or s3:// URL")
	flags.Int64Var(&options.MaxLocalMiB, "max-local-mib", 0, "set storage.max_local_mib of every replica node and verifier; needs --archive-url")
	flags.Var(&options.HistoryRetention, "history-retention", "set storage.history_retention of every node: a duration, or all")

	command.RunE = func(*cobra.Command, []string) (err error) {
		for name, value := range topologyFlags {
			if !flags.Changed(name) {
				*value = 0 // An existing directory decides.
			} else if *value < 1 {
				return fmt.Errorf("--%s=%d, expected at least 1", name, *value)
			}
		}
		options.PartyLinks = map[string]cluster.Link{}
		for _, text := range *links {
			party, link, err := cluster.ParsePartyLink(text)
			if err != nil {
				return fmt.Errorf("--link=%s: %w", text, err)
			} else if _, isRepeated := options.PartyLinks[party]; isRepeated {
				return fmt.Errorf("--link names %s twice; join its settings with commas", party)
			}
			options.PartyLinks[party] = link
		}
		options.DataDirectory = *dataDirectory
		options.Binary, err = os.Executable()
		if err != nil {
			return err
		}
		options.OnUnexpectedExit = func(node cluster.Node, state *os.ProcessState) {
			command.PrintErrf("%s ended with %v; see %s\nTo restart it: %s\n", node.Name, state, node.LogFile, cluster.FormatCommand(node.Command...))
		}
		network, err := cluster.Open(options)
		if err != nil {
			return err
		}
		return errors.Join(serveNetwork(command, network), network.Close())
	}
	return command
}

func serveNetwork(command *cobra.Command, network *cluster.Cluster) error {
	command.PrintErrf("Starting %d nodes in %s\n", len(network.Nodes), network.DataDirectory)
	ctx, cancel := context.WithTimeout(command.Context(), devStartupTimeout)
	defer cancel()
	if err := network.Start(ctx); command.Context().Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	var directoryArgument string
	if flag := command.Flag("data-dir"); flag.Changed {
		directoryArgument = flag.Value.String()
	}
	if err := network.WriteInstructions(command.OutOrStdout(), os.Args[0], directoryArgument); err != nil {
		return err
	}
	<-command.Context().Done()
	command.PrintErrln("Stopping")
	return nil
}
