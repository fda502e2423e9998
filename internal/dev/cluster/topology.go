package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	topologyFileName = "topology.json"
	topologyVersion  = 1
	// PortRangeSize is the number of ports, from the base port on, that a network may use.
	PortRangeSize = 1000
)

// Topology is the shape of a local network. A zero field takes the value of an existing data
// directory, or else the default.
type Topology struct {
	PartyCount int `json:"parties"`
	// ReplicaCount is per party. Each party also has one verifier.
	ReplicaCount int `json:"replicas"`
	LogNodeCount int `json:"log_nodes"`
	BasePort     int `json:"base_port"`
}

// DefaultTopology is the network of `make dev`.
var DefaultTopology = Topology{PartyCount: 3, ReplicaCount: 3, LogNodeCount: 3, BasePort: 7300}

type topologyFile struct {
	Version int `json:"version"`
	Topology
}

// WithDefaults fills the zero fields of t from defaults.
func (t Topology) WithDefaults(defaults Topology) Topology {
	return Topology{
		cmp.Or(t.PartyCount, defaults.PartyCount), cmp.Or(t.ReplicaCount, defaults.ReplicaCount),
		cmp.Or(t.LogNodeCount, defaults.LogNodeCount), cmp.Or(t.BasePort, defaults.BasePort),
	}
}

func (t Topology) String() string {
	return fmt.Sprintf("parties=%d replicas=%d log-nodes=%d base-port=%d", t.PartyCount, t.ReplicaCount, t.LogNodeCount, t.BasePort)
}

func (t Topology) countNodes() int { return t.LogNodeCount + t.PartyCount*(t.ReplicaCount+1) }

// CountPorts returns the number of consecutive ports that the network uses: one for SQL per replica
// node, and then one per node each for HTTP, for its peers and for the proxy that adds a round trip.
func (t Topology) CountPorts() int { return t.PartyCount*t.ReplicaCount + 3*t.countNodes() }

// shareThreads returns each node's share of a machine's cores. With more, the nodes' idle scheduler
// threads spin on cores that the others need (journal/end-to-end-throughput.md).
func (t Topology) shareThreads(coreCount int) int {
	const minThreadCount = 4
	return min(coreCount, max(minThreadCount, coreCount/(t.countNodes()-t.LogNodeCount)))
}

func (t Topology) validate() error {
	switch {
	case t.PartyCount < 1 || t.PartyCount > proof.MaxParties:
		return fmt.Errorf("parties=%d, expected 1 to %d", t.PartyCount, proof.MaxParties)
	case t.ReplicaCount < 1 || t.ReplicaCount >= proof.MaxPartyNodes:
		return fmt.Errorf("replicas=%d, expected 1 to %d", t.ReplicaCount, proof.MaxPartyNodes-1)
	case t.LogNodeCount < 1 || t.LogNodeCount > proof.MaxLogNodes:
		return fmt.Errorf("log-nodes=%d, expected 1 to %d", t.LogNodeCount, proof.MaxLogNodes)
	case t.CountPorts() > PortRangeSize:
		return fmt.Errorf("%v needs %d ports, the limit is %d", t, t.CountPorts(), PortRangeSize)
	case t.BasePort < 1 || t.BasePort > 1<<16-t.CountPorts():
		return fmt.Errorf("base-port=%d, expected 1 to %d", t.BasePort, 1<<16-t.CountPorts())
	}
	return nil
}

// resolveTopology returns the topology stored in directory, or stores the requested one.
func resolveTopology(directory string, requested Topology, links map[string]Link) (Topology, error) {
	path := filepath.Join(directory, topologyFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		if _, err := os.Stat(filepath.Join(directory, genesisFileName)); err == nil {
			return Topology{}, fmt.Errorf("%s has a %s but no %s, so `vinterdb dev` did not create it", directory, genesisFileName, topologyFileName)
		}
		topology := requested.WithDefaults(DefaultTopology)
		if err := topology.validate(); err != nil {
			return Topology{}, err
		}
		if err := validatePartyLinks(links, topology); err != nil {
			return Topology{}, err
		}
		// The addresses become part of the genesis file, so occupied ports are refused first.
		if err := waitForFreePorts(topology); err != nil {
			return Topology{}, fmt.Errorf("%w; choose another --base-port", err)
		}
		return topology, writeJSONFile(path, topologyFile{topologyVersion, topology})
	} else if err != nil {
		return Topology{}, err
	}
	var stored topologyFile
	if err := json.Unmarshal(content, &stored); err != nil {
		return Topology{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if stored.Version != topologyVersion {
		return Topology{}, fmt.Errorf("%s: version=%d, expected %d", path, stored.Version, topologyVersion)
	}
	if err := stored.validate(); err != nil {
		return Topology{}, fmt.Errorf("%s: %w", path, err)
	}
	requested = requested.WithDefaults(stored.Topology)
	if requested != stored.Topology {
		return Topology{}, fmt.Errorf("%s holds a network with %v; for %v choose another --data-dir", directory, stored.Topology, requested)
	}
	if err := validatePartyLinks(links, stored.Topology); err != nil {
		return Topology{}, err
	}
	if err := waitForFreePorts(stored.Topology); err != nil {
		return Topology{}, fmt.Errorf("%w; a node of this network may still be running", err)
	}
	return stored.Topology, nil
}

// nodePlan is a node's identity, without its key, and its addresses.
type nodePlan struct {
	proof.Node
	partyName                             string
	sqlAddress, httpAddress, proxyAddress string
}

// planNodes lists the log nodes, and then each party's replica nodes and verifier.
func (t Topology) planNodes() []nodePlan {
	var plans []nodePlan
	formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", t.BasePort+offset) }
	addPlan := func(name string, role proof.Role, party int, sqlAddress string) {
		offset := t.PartyCount*t.ReplicaCount + len(plans)
		plan := nodePlan{
			Node: proof.Node{
				ID: proof.NodeID(len(plans) + 1), Name: name, Role: role, Party: proof.PartyID(party), Address: formatAddress(offset + t.countNodes()),
			},
			sqlAddress: sqlAddress, httpAddress: formatAddress(offset), proxyAddress: formatAddress(offset + 2*t.countNodes()),
		}
		if party != 0 {
			plan.partyName = fmt.Sprintf("party%d", party)
			plan.Name = plan.partyName + "-" + name
		}
		plans = append(plans, plan)
	}
	for index := range t.LogNodeCount {
		addPlan(fmt.Sprintf("log%d", index+1), proof.RoleLog, 0, "")
	}
	for party := range t.PartyCount {
		for index := range t.ReplicaCount {
			addPlan(fmt.Sprintf("replica%d", index+1), proof.RoleReplica, party+1, formatAddress(party*t.ReplicaCount+index))
		}
		addPlan("verifier", proof.RoleVerifier, party+1, "")
	}
	return plans
}
