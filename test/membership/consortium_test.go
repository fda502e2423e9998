// Package membership_test founds and governs a network of real processes with the commands alone, as
// independent organizations would.
package membership_test

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	_ "github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	portsPerNode = 3
	// extraNodeCount bounds the nodes other than one replica node and one verifier per founding party.
	extraNodeCount = 22
)

// consortium gives each organization a directory, which is named by the part of a node's name before
// the hyphen. No command reads private files of two organizations.
type consortium struct {
	t         *testing.T
	directory string
	nextPort  int
	processes map[string]*process
}

type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

func newConsortium(t *testing.T, partyCount int) *consortium {
	return &consortium{t, t.TempDir(), clustertest.ReservePorts(t, portsPerNode*(2*partyCount+extraNodeCount)), map[string]*process{}}
}

// foundConsortium starts a network whose first party has two replica nodes.
func foundConsortium(t *testing.T, parties, logNodes []string) *consortium {
	return foundWithSettings(t, parties, logNodes, func(*consortium, string) {})
}

// foundWithSettings calls configureNode before each node's first start, and passes genesisArguments to "genesis create".
func foundWithSettings(t *testing.T, parties, logNodes []string, configureNode func(c *consortium, name string), genesisArguments ...string) *consortium {
	c := newConsortium(t, len(parties))
	var descriptors []string
	for index, name := range parties {
		descriptors = append(descriptors, c.initParty(name, max(1, 2-index)))
	}
	for _, name := range logNodes {
		descriptors = append(descriptors, c.initLogNode(name))
	}
	var summary governance.GenesisSummary
	c.runForJSON(&summary, slices.Concat([]string{"genesis", "create", "--name", "test", "--output", c.getGenesisPath()}, genesisArguments, descriptors)...)
	var names []string
	for _, descriptor := range descriptors {
		c.run("genesis", "show", c.getGenesisPath(), "--descriptor", descriptor, "--expect", summary.Fingerprint.String())
		names = append(names, c.receiveGenesis(descriptor)...)
	}
	for _, name := range names {
		configureNode(c, name)
	}
	c.startNodes(names...)
	for _, name := range names { // A replica node commits its party's reader key in the background.
		c.waitForStatus(name, func(status httpapi.Status) bool { return !status.LacksReaderKey })
	}
	receipt, err := proof.ParseDocument[proof.Receipt]([]byte(c.readFile(c.execute(names[0], "CREATE TABLE events (id BIGINT PRIMARY KEY, note LONGTEXT)"))))
	require.NoError(t, err)
	for _, name := range names {
		c.waitForStatus(name, func(status httpapi.Status) bool { return status.Height >= receipt.Height })
	}
	return c
}

func (c *consortium) getGenesisPath() string {
	return filepath.Join(c.directory, governance.GenesisFileName)
}

// getPath returns the path of a file of the organization that has the given name or node.
func (c *consortium) getPath(name, fileName string) string {
	organization, _, _ := strings.Cut(name, "-")
	return filepath.Join(c.directory, organization, fileName)
}

func (c *consortium) getConfigPath(name string) string { return c.getPath(name, name+".toml") }

func (c *consortium) loadConfig(name string) nodeconfig.Config {
	config, err := nodeconfig.Load(c.getConfigPath(name))
	require.NoError(c.t, err)
	return config
}

func (c *consortium) readFile(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	return strings.TrimSpace(string(content))
}

func (c *consortium) writeFile(path, content string) string {
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (c *consortium) run(arguments ...string) string {
	c.t.Helper()
	result := clustertest.RunCommand(c.t, "vinterdb", arguments...)
	require.Zero(c.t, result.ExitCode, "%v: %s", arguments, result.Stderr)
	return result.Stdout
}

func (c *consortium) runForJSON(target any, arguments ...string) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.run(append(arguments, "--json")...)), target))
}

func (c *consortium) requireRefusal(expected string, arguments ...string) {
	c.t.Helper()
	result := clustertest.RunCommand(c.t, "vinterdb", arguments...)
	require.NotZero(c.t, result.ExitCode)
	require.Contains(c.t, result.Stderr, expected)
}

func (c *consortium) runAudit(arguments ...string) (output string) {
	c.t.Helper()
	result := clustertest.RunCommand(c.t, "vinterdb-audit", append([]string{"--genesis", c.getGenesisPath()}, arguments...)...)
	require.Zero(c.t, result.ExitCode, result.Stderr)
	return result.Stdout
}

func (c *consortium) allocateAddress() string {
	c.nextPort += portsPerNode
	return fmt.Sprintf("127.0.0.1:%d", c.nextPort-portsPerNode)
}

func (c *consortium) initParty(name string, replicaCount int) (descriptorPath string) {
	arguments := []string{"key", "init-party", name, "--output", c.getPath(name, ""), "--verifier", c.allocateAddress()}
	for range replicaCount {
		arguments = append(arguments, "--replica", c.allocateAddress())
	}
	c.run(arguments...)
	return c.getPath(name, governance.DescriptorFileName)
}

func (c *consortium) initLogNode(name string) (descriptorPath string) {
	c.run("key", "init-log", name, "--output", c.getPath(name, ""), "--address", c.allocateAddress())
	return c.getPath(name, governance.DescriptorFileName)
}

// receiveGenesis copies the genesis file to the organization of a descriptor and returns its nodes.
func (c *consortium) receiveGenesis(descriptorPath string) (names []string) {
	descriptors, err := governance.LoadDescriptors(descriptorPath)
	require.NoError(c.t, err)
	c.writeFile(c.getPath(descriptors[0].Name, governance.GenesisFileName), c.readFile(c.getGenesisPath()))
	for _, described := range descriptors[0].Nodes {
		names = append(names, described.Name)
	}
	return names
}

func (c *consortium) startProcesses(names ...string) {
	c.t.Helper()
	for _, name := range names {
		logFile, err := os.Create(c.getPath(name, name+".log"))
		require.NoError(c.t, err)
		command := clustertest.NewCommand(c.t, "vinterdb", string(c.loadIdentity(name).Self.Role), "--config", c.getConfigPath(name))
		command.Stderr = logFile
		require.NoError(c.t, command.Start())
		require.NoError(c.t, logFile.Close())
		started := &process{command, make(chan struct{})}
		c.processes[name] = started
		go func() {
			_ = command.Wait()
			close(started.exited)
		}()
		c.t.Cleanup(func() {
			<-started.exited
			clustertest.PrintLogsAfterFailure(c.t, []cluster.Node{{Name: name, LogFile: logFile.Name()}})
		})
	}
}

func (c *consortium) startNodes(names ...string) {
	c.t.Helper()
	c.startProcesses(names...)
	for _, name := range names {
		c.waitForStatus(name, func(status httpapi.Status) bool { return status.Ready })
	}
}

func (c *consortium) loadIdentity(name string) nodeconfig.Identity {
	identity, err := nodeconfig.LoadIdentity(c.loadConfig(name))
	require.NoError(c.t, err)
	return identity
}

func (c *consortium) stopNodes(signal syscall.Signal, names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.processes[name].command.Process.Signal(signal))
		<-c.processes[name].exited
		delete(c.processes, name)
	}
}

func (c *consortium) waitForStatus(name string, isExpected func(httpapi.Status) bool) (status httpapi.Status) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() error {
		status = httpapi.Status{}
		if err := apiclient.CallOwnNode(c.t.Context(), c.loadConfig(name), http.MethodGet, "/v1/status", nil, &status); err != nil || isExpected(status) {
			return err
		}
		return fmt.Errorf("unexpected status of %s: %+v", name, status)
	})
	return status
}

// requireHealthy waits until every running node has passed height and a quorum has countersigned it.
func (c *consortium) requireHealthy(height proof.Height) {
	c.t.Helper()
	for name := range c.processes {
		status := c.waitForStatus(name, func(status httpapi.Status) bool {
			return status.Ready && status.Height > height &&
				(status.Role != proof.RoleVerifier || min(status.CountersignedHeight, status.QuorumHeight) > height)
		})
		require.Empty(c.t, status.Alarms, name)
	}
}

func (c *consortium) openDB(name string) *sql.DB {
	config := c.loadConfig(name).SQL
	db, err := sql.Open("mysql", fmt.Sprintf("%s:%s@tcp(%s)/trade", config.AdminUser, c.readFile(config.AdminPasswordFile), config.Listen))
	require.NoError(c.t, err)
	db.SetMaxOpenConns(1)
	c.t.Cleanup(func() { db.Close() })
	return db
}

// execute commits statement and returns the path of its receipt.
func (c *consortium) execute(name, statement string) (receiptPath string) {
	c.t.Helper()
	db := c.openDB(name)
	_, err := db.Exec(statement)
	require.NoError(c.t, err)
	var receipt string
	require.NoError(c.t, db.QueryRow("SELECT LAST_RECEIPT()").Scan(&receipt))
	return c.writeFile(filepath.Join(c.t.TempDir(), "receipt.json"), receipt)
}

// collectApprovals has the node proposer create a proposal, and returns each approver's signed copy.
func (c *consortium) collectApprovals(proposer string, approvers []string, action ...string) (copies []string) {
	c.t.Helper()
	original := filepath.Join(c.t.TempDir(), "proposal.json")
	c.run(append([]string{"proposal", "create"}, append(action, "--config", c.getConfigPath(proposer), "--output", original)...)...)
	for _, party := range approvers {
		path := c.writeFile(original+"."+party, c.readFile(original))
		c.run("proposal", "approve", path, "--genesis", c.getGenesisPath(), "--admin-key", c.getPath(party, governance.AdminKeyFileName))
		copies = append(copies, path)
	}
	return copies
}

func (c *consortium) submitProposal(name string, copies []string) proof.Height {
	c.t.Helper()
	var report struct{ Height proof.Height }
	c.runForJSON(&report, append([]string{"proposal", "submit", "--config", c.getConfigPath(name)}, copies...)...)
	return report.Height
}

// joinNetwork starts the nodes of an organization that a proposal has added.
func (c *consortium) joinNetwork(descriptorPath string, copies []string) {
	c.t.Helper()
	names := c.receiveGenesis(descriptorPath)
	for _, name := range names {
		c.run(append([]string{"proposal", "install", "--config", c.getConfigPath(name)}, copies...)...)
	}
	c.startNodes(names...)
}
