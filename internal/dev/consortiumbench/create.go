package main

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

func newCreateCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "create HOSTS_FILE", Short: "Write the files of a network whose nodes run on the given hosts", Args: cobra.ExactArgs(1)}
	flags, topology := command.Flags(), cluster.Topology{ReplicaCount: replicasPerParty}
	flags.IntVar(&topology.PartyCount, "parties", 40, "number of parties")
	flags.IntVar(&topology.LogNodeCount, "log-nodes", 5, "number of log nodes")
	flags.IntVar(&topology.BasePort, "base-port", cluster.DefaultTopology.BasePort, "lowest port")
	realPartyCount := flags.Int("real-parties", 40, "parties that run real nodes, and that cluster.json lists")
	var tls nodeconfig.TLSConfig
	flags.StringVar(&tls.CertificateFile, "certificate", "", "a certificate for all hosts, relative to --data-dir")
	flags.StringVar(&tls.KeyFile, "key", "", "its private key")
	options := cluster.Options{Binary: "vinterdb"}
	flags.StringVar(&options.ArchiveURL, "archive-url", "", "give each party and each log node an archive below this URL")
	flags.Int64Var(&options.MaxLocalMiB, "max-local-mib", 0, "storage.max_local_mib of the party nodes")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var hostsByNode map[string]string
		content, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		if err := json.Unmarshal(content, &hostsByNode); err != nil {
			return err
		}
		options.Topology, options.DataDirectory = topology, *directory
		return createNetwork(options, min(*realPartyCount, topology.PartyCount), hostsByNode, tls)
	}
	return command
}

// createNetwork leaves a node that hostsByNode lacks on loopback.
func createNetwork(options cluster.Options, realPartyCount int, hostsByNode map[string]string, tls nodeconfig.TLSConfig) error {
	moveAddress := func(nodeName string, address *string) {
		if _, port, err := net.SplitHostPort(*address); err == nil && hostsByNode[nodeName] != "" {
			*address = net.JoinHostPort(hostsByNode[nodeName], port)
		}
	}
	moveNodes := func(nodes []proof.Node) {
		for index := range nodes {
			moveAddress(nodes[index].Name, &nodes[index].Address)
		}
	}
	options.EditGenesis = func(genesis *proof.Genesis) {
		genesis.Limits.MaxPartyMiBPerHour = 1 << 30 // A large load exceeds the default.
		moveNodes(genesis.LogNodes)
		for _, party := range genesis.Parties {
			moveNodes(party.Nodes)
		}
	}
	options.EditConfig = func(name string, config *nodeconfig.Config) {
		moveAddress(name, &config.HTTP.Listen)
		moveAddress(name, &config.SQL.Listen)
		config.TLS, config.Storage = tls, nodeconfig.StorageConfig{ArchiveURL: config.Storage.ArchiveURL, MaxLocalMiB: config.Storage.MaxLocalMiB}
		if options.MaxLocalMiB > 0 && strings.HasPrefix(name, "log") { // A log node has no limit of its own.
			config.Storage.HistoryRetention = nodeconfig.Retention(30 * time.Second)
		}
	}
	network, err := cluster.Open(options)
	if err != nil {
		return err
	}
	manifest := network.Manifest
	manifest.Nodes = manifest.Nodes[:options.LogNodeCount+realPartyCount*(replicasPerParty+1)]
	for index, member := range manifest.Nodes {
		if member.DSN != "" && member.CAFile != "" {
			manifest.Nodes[index].DSN += "?tls=true"
		}
	}
	content, err := json.MarshalIndent(manifest, "", " ")
	return errors.Join(err, network.Close(), os.WriteFile(filepath.Join(options.DataDirectory, cluster.ManifestFileName), content, 0o600))
}
