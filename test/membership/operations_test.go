package membership_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
)

func TestRestoreAfterRotatingKeyAndPartySecret(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm"}, []string{"log1"})
	config, backupDirectory := c.loadConfig(firstReplica), c.getPath("farm", "backup")
	urlFlag, operatorFlag := "--url=http://"+config.HTTP.Listen, "--token="+c.readFile(config.HTTP.TokenFile)
	c.execute(firstReplica, "CREATE USER clerk IDENTIFIED BY 'clerk-password'")
	c.execute(firstReplica, "GRANT SELECT ON trade.* TO clerk")
	c.execute(firstReplica, "CREATE TABLE payments (id INT PRIMARY KEY)")
	request := []string{"SET idempotency_key = 'payment'", "INSERT INTO payments VALUES (LAST_INSERT_ID(7))"}
	sqltest.ExecuteAll(t, c.openDB(firstReplica), request...)
	c.requireRefusal("reads all tables", "token", "create", "nightly", "--scope=backup", "--table=trade.events", urlFlag, operatorFlag)
	backupFlag := "--token=" + strings.TrimSpace(c.run("token", "create", "nightly", "--scope=backup", urlFlag, operatorFlag))
	c.requireRefusal("lacks scope", "token", "list", urlFlag, backupFlag)
	c.run("backup", "--genesis", c.getGenesisPath(), urlFlag, backupFlag, backupDirectory)

	retiredKey, secretPath := c.readFile(config.KeyFile), c.getPath("farm", "new.secret")
	c.runAsAdmin(firstReplica, "key", "rotate")
	currentKey := c.readFile(config.KeyFile)
	require.Contains(t, c.run("key", "rotate-secret", "--config", c.getConfigPath(firstReplica), "--output", secretPath), "copied: 1.")
	c.stopNodes(syscall.SIGTERM, firstReplica)
	require.NoError(t, os.Rename(secretPath, config.PartySecretFile))
	c.requireRefusal("call the running node", "key", "rotate-secret", "--config", c.getConfigPath(firstReplica), "--output", secretPath)
	require.NoFileExists(t, secretPath)

	c.writeFile(config.KeyFile, retiredKey)
	c.requireRefusal("it is retired", "replica", "--config", c.getConfigPath(firstReplica))
	require.NoError(t, os.Remove(config.GetMembershipPath()))
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	c.run("restore", "--config", c.getConfigPath(firstReplica), backupDirectory)
	c.startProcesses(firstReplica)
	c.waitForStatus(firstReplica, func(status httpapi.Status) bool { return strings.Contains(status.Detail, "the key is retired") })
	c.stopNodes(syscall.SIGTERM, firstReplica)
	require.Contains(t, c.readFile(c.getPath("farm", firstReplica+".log")), "the key is retired")

	c.writeFile(config.KeyFile, currentKey)
	c.startNodes(firstReplica)
	require.Equal(t, "0\n", c.run("sql", "--dsn", "clerk:clerk-password@tcp("+config.SQL.Listen+")/trade", "-e", "SELECT COUNT(*) FROM events"))
	// Only the request record has the value of LAST_INSERT_ID(), so this repetition needs the previous secret's key.
	sqltest.ExecuteAll(t, c.openDB(firstReplica), request...)
}

func TestGeneratedConfigurationServesTLS(t *testing.T) {
	t.Parallel()
	c, dataDirectory := newConsortium(t, 1), t.TempDir()
	c.run("key", "init-party", "farm", "--tls", "--data-dir", dataDirectory, "--output", c.getPath("farm", ""), "--verifier", c.allocateAddress(), "--replica", c.allocateAddress())
	partyDescriptor, logDescriptor := c.getPath("farm", governance.DescriptorFileName), c.initLogNode("log1")
	c.run("genesis", "create", "--name", "test", "--output", c.getGenesisPath(), partyDescriptor, logDescriptor)
	c.startNodes(append(c.receiveGenesis(partyDescriptor), c.receiveGenesis(logDescriptor)...)...)
	require.DirExists(t, dataDirectory+"/"+firstReplica)

	config, authorityFlag := c.loadConfig(firstReplica), "--ca-file="+c.getPath("farm", "ca.crt")
	dsnFlag := fmt.Sprintf("--dsn=admin:%s@tcp(%s)/trade?tls=true", c.readFile(config.SQL.AdminPasswordFile), config.SQL.Listen)
	c.requireRefusal("unknown authority", "user", "list", dsnFlag)
	require.Equal(t, "admin\n", c.run("user", "list", dsnFlag, authorityFlag))
	c.run("token", "list", "--url=https://"+config.HTTP.Listen, "--token="+c.readFile(config.HTTP.TokenFile), authorityFlag)

	renewCertificate := func(host string) {
		c.run("key", "certify", firstReplica, host, "--directory", c.getPath("farm", ""))
		c.stopNodes(syscall.SIGTERM, firstReplica)
		c.startNodes(firstReplica)
	}
	renewCertificate("other.example")
	c.requireRefusal("cannot validate certificate for 127.0.0.1", "sql", "-e", "SELECT 1", dsnFlag, authorityFlag)
	renewCertificate("127.0.0.1")
	require.Equal(t, "1\n", c.run("sql", "-e", "SELECT 1", dsnFlag, authorityFlag))
}
