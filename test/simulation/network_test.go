package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/simulation/memdisk"
	"github.com/vinterhall/vinterdb/test/simulation/memnet"
)

const (
	// clientHostName runs the SQL clients and the operators' commands. No partition includes it.
	clientHostName = "client"
	localLatency   = 100 * time.Microsecond
	portsPerNode   = 3
	cacheMiB       = 16
)

// links has another name than the field fault.Session.Network, beside which a simulation embeds it.
type links = memnet.Network

// network implements fault.Backend with machines in memory. Their configurations and keys are real files, which the
// governance commands create.
type network struct {
	*links
	t         *testing.T
	plan      plan
	directory string
	genesis   *proof.Genesis
	trust     *proof.Trust
	// random and lastPort belong to the test's goroutine.
	random     *rand.Rand
	lastPort   int
	handleExit func(cluster.Node, string)
	// skippedTime is added to every machine's wall clock.
	skippedTime atomic.Int64

	mutex     sync.Mutex
	manifest  *cluster.Manifest
	machines  map[string]*machine
	processes []*process
}

// organization is the directory of a party or of one log node.
type organization string

func (o organization) getPath(fileName string) string { return filepath.Join(string(o), fileName) }

func (o organization) getDescriptorPath() string { return o.getPath(governance.DescriptorFileName) }

func newNetwork(t *testing.T, planned plan, directory string) *network {
	n := &network{
		t: t, plan: planned, directory: directory, random: planned.newRandom(streamDisks), lastPort: 1000,
		manifest: &cluster.Manifest{GenesisFile: filepath.Join(directory, governance.GenesisFileName)}, machines: map[string]*machine{},
	}
	n.links = memnet.New(planned.newRandom(streamSockets), n.getLatency)
	var founders []organization
	for number := range planned.logNodeCount {
		founders = append(founders, n.createLogNode(fmt.Sprint("log", number+1)))
	}
	for number := range planned.partyCount {
		founders = append(founders, n.createParty(fmt.Sprint("party", number+1)))
	}
	descriptors, err := governance.LoadDescriptors(listDescriptorPaths(founders)...)
	require.NoError(t, err)
	// The workload fills this window, and its indexes need several steps.
	n.genesis, err = governance.BuildGenesis("simulation", descriptors, []string{cluster.Database}, []string{"conflict_window_writes=1000", "schema_step_rows=4"})
	require.NoError(t, err)
	require.NoError(t, governance.CreateDocument(n.manifest.GenesisFile, n.genesis))
	n.trust, err = proof.NewTrust(n.genesis)
	require.NoError(t, err)
	for _, founder := range founders {
		n.setMachines(n.newMachines(founder)...)
	}
	t.Cleanup(n.shutDown)
	return n
}

func listDescriptorPaths(organizations []organization) (paths []string) {
	for _, o := range organizations {
		paths = append(paths, o.getDescriptorPath())
	}
	return paths
}

// getLatency treats each party and each log node as a site.
func (n *network) getLatency(source, destination string) time.Duration {
	sourceSite, _, _ := strings.Cut(source, "-")
	destinationSite, _, _ := strings.Cut(destination, "-")
	if sourceSite == destinationSite || source == clientHostName || destination == clientHostName {
		return localLatency
	}
	return n.plan.siteRoundTrip / 2
}

func (n *network) allocateAddress() string {
	n.lastPort += portsPerNode
	return fmt.Sprint("127.0.0.1:", n.lastPort)
}

func (n *network) createLogNode(name string) organization {
	address := n.allocateAddress()
	directory := filepath.Join(n.directory, fmt.Sprint(name, "-", n.lastPort))
	require.NoError(n.t, governance.InitLogNode(directory, name, address, governance.Deployment{}))
	return organization(directory)
}

func (n *network) getPartyOrganization(party string) organization {
	return organization(filepath.Join(n.directory, party))
}

func (n *network) createParty(name string) organization {
	var replicaAddresses []string
	for range n.plan.replicaCount {
		replicaAddresses = append(replicaAddresses, n.allocateAddress())
	}
	party := n.getPartyOrganization(name)
	require.NoError(n.t, governance.InitParty(string(party), name, replicaAddresses, n.allocateAddress(), governance.Deployment{}))
	return party
}

// newMachines returns a machine with an empty disk for each of the organization's nodes.
func (n *network) newMachines(o organization) (machines []*machine) {
	require.NoError(n.t, os.Link(n.GetManifest().GenesisFile, o.getPath(governance.GenesisFileName)))
	descriptors, err := governance.LoadDescriptors(o.getDescriptorPath())
	require.NoError(n.t, err)
	for _, described := range descriptors[0].Nodes {
		configFile := o.getPath(described.Name + ".toml")
		config, err := nodeconfig.Load(configFile)
		require.NoError(n.t, err)
		config.DataDirectory, config.LogLevel = "/data", *logLevel
		config.Storage.CacheMiB, config.Storage.HistoryRetention = cacheMiB, n.plan.historyRetention
		member := cluster.Node{
			Name: described.Name, Role: described.Role, DataDirectory: config.DataDirectory, ConfigFile: configFile,
			HTTPURL: "http://" + config.HTTP.Listen, Token: n.loadSecret(config.HTTP.TokenFile),
			LogFile: filepath.Join(n.directory, described.Name+".log"), Sockets: n.NewStack(clientHostName),
		}
		if member.Role != proof.RoleLog {
			member.Party = descriptors[0].Name
		}
		if member.Role == proof.RoleReplica {
			member.DSN = fmt.Sprintf("%s:%s@tcp(%s)/%s", config.SQL.AdminUser, n.loadSecret(config.SQL.AdminPasswordFile), config.SQL.Listen, cluster.Database)
		}
		machines = append(machines, &machine{Node: member, config: config, network: n, disk: memdisk.New(), volatileDisk: memdisk.New()})
	}
	return machines
}

func (n *network) loadSecret(path string) string {
	secret, err := secretfile.LoadSecret(path)
	require.NoError(n.t, err)
	return secret
}

// setMachines adds machines to the manifest, in place of those with the same names.
func (n *network) setMachines(machines ...*machine) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	nodes := slices.Clone(n.manifest.Nodes)
	for _, m := range machines {
		if index := slices.IndexFunc(nodes, func(member cluster.Node) bool { return member.Name == m.Name }); index >= 0 {
			nodes[index] = m.Node
		} else {
			nodes = append(nodes, m.Node)
		}
		n.machines[m.Name] = m
	}
	n.manifest = &cluster.Manifest{GenesisFile: n.manifest.GenesisFile, Nodes: nodes}
}

func (n *network) getMachine(name string) *machine {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.machines[name]
}

func (n *network) addProcess(p *process) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.processes = append(n.processes, p)
}

// shutDown requires every process to end, also those that were killed earlier.
func (n *network) shutDown() {
	for _, p := range n.processes {
		p.machine.kill()
	}
	time.Sleep(shutdownTimeout)
	for _, p := range n.processes {
		select {
		case <-p.exited:
		default:
			n.t.Errorf("a process of %s has not ended %v after it lost its sockets and was asked to", p.machine.Name, shutdownTimeout)
		}
	}
}

func (n *network) GetManifest() *cluster.Manifest {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.manifest
}

func (n *network) SetExitHandler(handle func(cluster.Node, string)) { n.handleExit = handle }

func (n *network) StartNode(name string) error { return n.getMachine(name).startProcess() }

func (n *network) IsRunning(name string) bool { return n.getMachine(name).getProcess() != nil }

// SignalNodes approximates a pause: no byte reaches or leaves the node, but its timers run.
func (n *network) SignalNodes(signal syscall.Signal, names ...string) error {
	for _, name := range names {
		n.SetSilent(name, signal == syscall.SIGSTOP)
	}
	return nil
}

func (n *network) TerminateNodes(signal syscall.Signal, names ...string) error {
	var shutdowns errgroup.Group
	for _, name := range names {
		if m := n.getMachine(name); signal == syscall.SIGKILL {
			m.kill()
		} else {
			shutdowns.Go(m.stop)
		}
	}
	return shutdowns.Wait()
}

func (n *network) Reboot(name string) error { return n.getMachine(name).reboot(n.random) }

func (n *network) GetDisk(name string) vfs.FS {
	return n.getMachine(name).getDisk().NewSynchronousView()
}

func (n *network) SetClockOffset(name string, offset time.Duration) error {
	n.getMachine(name).clockOffset.Store(int64(offset))
	return nil
}

func (n *network) AuditTable(verifier cluster.Node, table string, height proof.Height, outputDirectory string) error {
	client, err := auditor.NewClient(n.trust, verifier.GetAPIOptions())
	if err != nil {
		return err
	}
	if _, err := client.DownloadExport(n.t.Context(), audit.Query{Table: table, Height: height}, auditor.ExportOptions{OutputDirectory: outputDirectory}); err != nil {
		return err
	}
	_, err = client.FetchRows(n.t.Context(), audit.Query{Table: table, Height: height, Key: []string{"-1"}})
	return err
}
