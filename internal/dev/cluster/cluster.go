// Package cluster runs a whole network as processes on one machine, for `vinterdb dev` and for
// tests, and reads the cluster.json that describes a running network.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

// Options configures a Cluster.
type Options struct {
	Topology
	DataDirectory string
	// Binary is the absolute path of the vinterdb executable.
	Binary string
	// UseProxies gives every pair of nodes its own proxy, on a port that the kernel chooses, so that
	// Cluster.Network can partition and delay them.
	UseProxies bool
	// RoundTrip is added between each party and the log, and between parties.
	RoundTrip time.Duration
	// PartyLinks gives the parties with these names their own link to all other nodes.
	PartyLinks map[string]Link
	// CoresPerPartyNode pins each replica node and verifier to its own cores, if it is not 0.
	CoresPerPartyNode int
	// CacheMiB sets storage.cache_mib of every node, if it is not 0.
	CacheMiB int
	// HistoryRetention sets storage.history_retention of every node, if it is not 0.
	HistoryRetention nodeconfig.Retention
	// ArchiveURL, if set, gives each party and each log node a storage.archive_url below it, with its name.
	ArchiveURL string
	// MaxLocalMiB sets storage.max_local_mib of every party node, if it is not 0. A new network's bases get a matching size.
	MaxLocalMiB int64

	// EditGenesis and EditConfig, if set, change a new genesis file and each node's configuration.
	EditGenesis func(*proof.Genesis)
	EditConfig  func(nodeName string, config *nodeconfig.Config)
	// OnUnexpectedExit, if set, is called when a node exits that this Cluster did not stop or kill.
	OnUnexpectedExit func(Node, *os.ProcessState)
}

// Cluster is a local network. Its nodes are called log1, party1-replica1, party1-verifier and so on.
// Its methods are safe for concurrent use, and its exported fields do not change after Open.
type Cluster struct {
	// Manifest has no PIDs; see GetPID.
	Manifest
	DataDirectory string
	Topology      Topology
	Genesis       *proof.Genesis
	// Network is nil without Options.UseProxies.
	Network *Network

	options       Options
	directoryLock *os.File
	proxies       *Network
	cpusByNode    map[string][]int
	exitWatchers  sync.WaitGroup

	mutex     sync.Mutex
	processes map[string]*process // the newest run of each node
}

// Open creates a network in options.DataDirectory, or reopens the one that is there. It starts no node.
func Open(options Options) (_ *Cluster, err error) {
	if options.RoundTrip < 0 || options.CoresPerPartyNode < 0 || options.CacheMiB < 0 {
		return nil, fmt.Errorf("round-trip=%v, cores-per-node=%d and cache-mib=%d must not be negative",
			options.RoundTrip, options.CoresPerPartyNode, options.CacheMiB)
	}
	if err := options.checkStorage(); err != nil {
		return nil, err
	}
	c := &Cluster{options: options, processes: map[string]*process{}}
	c.DataDirectory, err = filepath.Abs(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	c.directoryLock, err = lockDirectory(c.DataDirectory)
	if err != nil {
		return nil, err
	}
	c.proxies = newNetwork()
	if err := c.prepareNetwork(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) prepareNetwork() (err error) {
	c.Topology, err = resolveTopology(c.DataDirectory, c.options.Topology, c.options.PartyLinks)
	if err != nil {
		return err
	}
	// Scripts take the existence of cluster.json as the signal that the network is ready.
	if err := os.RemoveAll(c.resolvePath(ManifestFileName)); err != nil {
		return err
	}
	plans := c.Topology.planNodes()
	c.cpusByNode, err = assignCPUs(plans, c.options.CoresPerPartyNode)
	if err != nil {
		return err
	}
	peerAddresses, err := c.startProxies(plans)
	if err != nil {
		return fmt.Errorf("start proxies: %w", err)
	}
	return c.prepareFiles(plans, peerAddresses)
}

// assignCPUs gives the party nodes the highest CPU numbers, which leaves 0 and up for other programs.
func assignCPUs(plans []nodePlan, coresPerNode int) (map[string][]int, error) {
	if coresPerNode == 0 {
		return nil, nil
	}
	cpus, err := listAvailableCPUs()
	if err != nil {
		return nil, err
	}
	plans = slices.DeleteFunc(slices.Clone(plans), func(plan nodePlan) bool { return plan.Role == proof.RoleLog })
	if coresPerNode > len(cpus)/len(plans) {
		return nil, fmt.Errorf("cores-per-node=%d for %d party nodes exceeds the %d available cores", coresPerNode, len(plans), len(cpus))
	}
	cpus = cpus[len(cpus)-coresPerNode*len(plans):]
	cpusByNode := map[string][]int{}
	for index, plan := range plans {
		cpusByNode[plan.Name] = cpus[index*coresPerNode:][:coresPerNode]
	}
	return cpusByNode, nil
}

// Start starts every node that is not running, waits until all are ready and each party can be named as a reader, and writes cluster.json.
func (c *Cluster) Start(ctx context.Context) error {
	for _, member := range c.Nodes {
		if c.IsRunning(member.Name) {
			continue
		}
		if err := c.StartNode(member.Name); err != nil {
			return err
		}
	}
	if err := c.WaitUntilReady(ctx, ListNames(c.Nodes)...); err != nil {
		return err
	}
	for _, replica := range c.ListNodes(proof.RoleReplica) {
		if err := replica.WaitForStatus(ctx, func(status httpapi.Status) bool { return !status.LacksReaderKey }); err != nil {
			return fmt.Errorf("wait for the reader key of %s: %w", replica.Party, err)
		}
	}
	for party, link := range c.options.PartyLinks {
		c.SetPartyLink(party, link) // Its dips start now.
	}
	manifest := c.Manifest
	manifest.Nodes = slices.Clone(c.Nodes)
	for index, member := range manifest.Nodes {
		manifest.Nodes[index].PID = c.GetPID(member.Name)
	}
	return writeJSONFile(c.resolvePath(ManifestFileName), manifest)
}

// WaitUntilReady waits for the named nodes. It fails as soon as one of them is not running.
func (c *Cluster) WaitUntilReady(ctx context.Context, names ...string) error {
	var exitErr error
	pending := names
	err := WaitUntil(ctx, func() error {
		for _, name := range names {
			if _, exitErr = c.getRunningProcess(name); exitErr != nil {
				return nil
			}
		}
		for ; len(pending) > 0; pending = pending[1:] {
			member, _ := c.FindNode(pending[0]) // getRunningProcess has checked the name.
			if err := member.CheckStatus(ctx, func(status httpapi.Status) bool { return status.Ready }); err != nil {
				return fmt.Errorf("not ready: %w; see %s", err, member.LogFile)
			}
		}
		return nil
	})
	return errors.Join(exitErr, err)
}

// StartNode starts a node without waiting for it. A command replaces the node's usual one.
func (c *Cluster) StartNode(name string, command ...string) error {
	member, err := c.FindNode(name)
	if err != nil {
		return err
	}
	if len(command) == 0 {
		command = member.Command
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.processes[name]; previous != nil && previous.isRunning() {
		return fmt.Errorf("%s is already running", name)
	}
	started, err := startProcess(command, member.LogFile, c.cpusByNode[name], c.Topology.shareThreads(runtime.GOMAXPROCS(0)))
	if err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	c.processes[name] = started
	c.exitWatchers.Go(func() {
		<-started.exited
		if !started.isTerminating.Load() && c.options.OnUnexpectedExit != nil {
			c.options.OnUnexpectedExit(member, started.command.ProcessState)
		}
	})
	return nil
}

func (c *Cluster) getProcess(name string) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[name]
}

func (c *Cluster) getRunningProcess(name string) (*process, error) {
	member, err := c.FindNode(name)
	if err != nil {
		return nil, err
	}
	current := c.getProcess(name)
	if current == nil {
		return nil, fmt.Errorf("%s has not been started", name)
	}
	if !current.isRunning() {
		return nil, fmt.Errorf("%s ended with %v; the last lines of %s:\n%s", name, current.command.ProcessState, member.LogFile, member.ReadLogTail(20))
	}
	return current, nil
}

// GetPID returns the process ID of a running or paused node, and otherwise 0.
func (c *Cluster) GetPID(name string) int {
	if current := c.getProcess(name); current != nil && current.isRunning() {
		return current.command.Process.Pid
	}
	return 0
}

// IsRunning reports whether the node's process exists.
func (c *Cluster) IsRunning(name string) bool { return c.GetPID(name) != 0 }

// SignalNodes sends signal to running nodes: SIGSTOP pauses them and SIGCONT resumes them.
func (c *Cluster) SignalNodes(signal syscall.Signal, names ...string) error {
	for _, name := range names {
		current, err := c.getRunningProcess(name)
		if err != nil {
			return err
		}
		if err := SignalProcess(current.command.Process, signal); err != nil {
			return fmt.Errorf("signal %s: %w", name, err)
		}
	}
	return nil
}

// TerminateNodes sends SIGTERM or SIGKILL to those of the nodes that are running, all at once, and
// waits until they have exited.
func (c *Cluster) TerminateNodes(signal syscall.Signal, names ...string) error {
	var terminations errgroup.Group
	for _, name := range names {
		terminations.Go(func() error {
			if _, err := c.FindNode(name); err != nil || !c.IsRunning(name) {
				return err
			}
			if err := c.getProcess(name).terminate(signal); err != nil {
				return fmt.Errorf("stop %s: %w", name, err)
			}
			return nil
		})
	}
	return terminations.Wait()
}

// Close stops the party nodes, so that their last commits can finish, and then the log nodes.
func (c *Cluster) Close() error {
	partyNodes := append(c.ListNodes(proof.RoleReplica), c.ListNodes(proof.RoleVerifier)...)
	err := errors.Join(
		c.TerminateNodes(syscall.SIGTERM, ListNames(partyNodes)...),
		c.TerminateNodes(syscall.SIGTERM, ListNames(c.ListNodes(proof.RoleLog))...),
	)
	c.exitWatchers.Wait()
	c.proxies.close()
	return errors.Join(err, c.directoryLock.Close())
}
