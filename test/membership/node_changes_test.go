package membership_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

// foundTLSParty starts one log node and the party farm, which has a verifier and one replica node with TLS.
func foundTLSParty(t *testing.T) *consortium {
	c := newConsortium(t, 1)
	c.run("key", "init-party", "farm", "--tls", "--output", c.getPath("farm", ""), "--verifier", c.allocateAddress(), "--replica", c.allocateAddress())
	partyDescriptor, logDescriptor := c.getPath("farm", governance.DescriptorFileName), c.initLogNode("log1")
	c.run("genesis", "create", "--name", "test", "--output", c.getGenesisPath(), partyDescriptor, logDescriptor)
	c.startNodes(append(c.receiveGenesis(partyDescriptor), c.receiveGenesis(logDescriptor)...)...)
	return c
}

// changeNodes runs a key command at firstReplica, and waits until that node has applied the change.
func (c *consortium) changeNodes(arguments ...string) proof.Height {
	c.t.Helper()
	var report struct{ Height proof.Height }
	c.runForJSON(&report, c.appendAdminFlags(arguments...)...)
	c.waitForStatus(firstReplica, func(status httpapi.Status) bool { return status.Height > report.Height })
	return report.Height
}

func (c *consortium) appendAdminFlags(arguments ...string) []string {
	return append(arguments, "--config", c.getConfigPath(firstReplica), "--admin-key", c.getPath("farm", governance.AdminKeyFileName))
}

// addNode starts a node from the files that "key add" writes to a new directory.
func (c *consortium) addNode(name string, flags ...string) {
	c.t.Helper()
	c.changeNodes(append([]string{"key", "add", name, "--address", c.allocateAddress(), "--output", c.getPath(name, "")}, flags...)...)
	c.startNodes(name)
}

func TestAddedNodesStartFromTheirOutputDirectory(t *testing.T) {
	t.Parallel()
	c := foundTLSParty(t)
	refusedDirectory := c.getPath("refused", "")
	for name, expected := range map[string]string{"../escape": "must match", "farm-verifier": "already has a node"} {
		c.requireRefusal(expected, c.appendAdminFlags("key", "add", name, "--role=verifier", "--address=127.0.0.1:1", "--output", refusedDirectory)...)
	}
	require.NoDirExists(t, refusedDirectory)

	c.addNode("second-replica", "--role=replica")
	config := c.loadConfig("second-replica")
	dsnFlag := fmt.Sprintf("--dsn=admin:%s@tcp(%s)/trade", c.readFile(config.SQL.AdminPasswordFile), config.SQL.Listen)
	c.run("sql", "-e", "CREATE TABLE events (id INT PRIMARY KEY)", dsnFlag, "--ca-file="+c.getPath("farm", "ca.crt"))
	status := c.waitForStatus("second-replica", func(httpapi.Status) bool { return true })
	require.WithinDuration(t, time.Now().AddDate(2, 0, 0), status.CertificateExpiry, 72*time.Hour)

	address := c.allocateAddress()
	repeated := []string{"key", "add", "second-verifier", "--role=verifier", "--address", address, "--output", c.getPath("second", "")}
	c.requireRefusal("only verifier", c.appendAdminFlags("key", "revoke", "farm-verifier")...)
	c.changeNodes(repeated...)
	c.changeNodes(repeated...)
	c.startNodes("second-verifier")
	height := c.changeNodes("key", "revoke", "farm-verifier")
	c.stopNodes(syscall.SIGTERM, "farm-verifier")
	c.requireHealthy(height)
}

func TestAdditionDoesNotReinstateARevokedKeyFile(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm"}, []string{"log1"})
	listAddArguments := func(name, directoryName string) []string {
		return []string{"key", "add", name, "--role=replica", "--address", c.allocateAddress(), "--output", c.getPath(directoryName, "")}
	}
	c.stopNodes(syscall.SIGTERM, "farm-replica2")
	c.changeNodes(listAddArguments("added", "stolen")...)
	for name, directoryName := range map[string]string{"added": "stolen", "farm-replica2": "farm"} {
		c.changeNodes("key", "revoke", name)
		c.requireRefusal("revoked or retired key", c.appendAdminFlags(listAddArguments(name, directoryName)...)...)
	}
	c.changeNodes(listAddArguments("added", "successor")...)
}

func TestMovedNodesListenAtTheirNewAddresses(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm", "mill"}, []string{"log1"})
	stopLoad := c.startLoad()
	c.requireRefusal("has address", c.appendAdminFlags("key", "move", "farm-replica2", "--address", c.loadIdentity(firstReplica).Self.Address)...)
	for _, name := range []string{"farm-replica2", "farm-verifier"} {
		address := c.allocateAddress()
		c.stopNodes(syscall.SIGTERM, name)
		height := c.changeNodes("key", "move", name, "--address", address)
		require.NoError(t, os.RemoveAll(c.loadConfig(name).DataDirectory))
		c.startNodes(name)
		require.Contains(t, c.readFile(c.getPath(name, name+".log")), fmt.Sprintf(`"peer_listen":%q`, address))
		c.requireHealthy(height)
	}
	stopLoad("farm-replica2", "mill-replica1")
}
