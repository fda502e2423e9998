package main

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"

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
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var hostsByNode map[string]string
		content, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		if err := json.Unmarshal(content, &hostsByNode); err != nil {
			return err
		}
		return createNetwork(*directory, topology, min(*realPartyCount, topology.PartyCount), hostsByNode, tls)
	}
	return command
}

// createNetwork leaves a node that hostsByNode lacks on loopback.
func createNetwork(directory string, topology cluster.Topology, realPartyCount int, hostsByNode map[string]string, tls nodeconfig.TLSConfig) error {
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
	network, err := cluster.Open(cluster.Options{
		Topology: topology, DataDirectory: directory, Binary: "vinterdb",
		EditGenesis: func(genesis *proof.Genesis) {
			moveNodes(genesis.LogNodes)
			for _, party := range genesis.Parties {
				moveNodes(party.Nodes)
			}
		},
		EditConfig: func(name string, config *nodeconfig.Config) {
			moveAddress(name, &config.HTTP.Listen)
			moveAddress(name, &config.SQL.Listen)
			config.TLS, config.Storage = tls, nodeconfig.StorageConfig{}
		},
	})
	if err != nil {
		return err
	}
	manifest := network.Manifest
	manifest.Nodes = manifest.Nodes[:topology.LogNodeCount+realPartyCount*(replicasPerParty+1)]
	for index, member := range manifest.Nodes {
		if member.DSN != "" && member.CAFile != "" {
			manifest.Nodes[index].DSN += "?tls=true"
		}
	}
	content, err := json.MarshalIndent(manifest, "", " ")
	return errors.Join(err, network.Close(), os.WriteFile(filepath.Join(directory, cluster.ManifestFileName), content, 0o600))
}
