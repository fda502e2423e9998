package membership_test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// executeOnceKeysExist repeats statement while a reader's nodes have not published its key.
func (c *consortium) executeOnceKeysExist(name, statement string) {
	db := c.openDB(name)
	clustertest.WaitUntil(c.t, func() error {
		_, err := db.Exec(statement)
		if err != nil {
			require.ErrorContains(c.t, err, "has not published a reader key")
		}
		return err
	})
}

func (c *consortium) waitForReadablePrices(name, expected string) {
	db := c.openDB(name)
	clustertest.WaitUntil(c.t, func() error {
		var actual string
		err := db.QueryRow("SELECT COALESCE(GROUP_CONCAT(price ORDER BY id), '') FROM bids WHERE IS_READABLE(price)").Scan(&actual)
		if err == nil && actual != expected {
			return errors.New("actual prices: " + actual)
		}
		return err
	})
}

func (c *consortium) waitForLogLine(text string, names ...string) {
	clustertest.WaitUntil(c.t, func() error {
		for _, name := range names {
			if strings.Contains(c.readFile(c.getPath(name, name+".log")), text) {
				return nil
			}
		}
		return errors.New("no node has logged " + text)
	})
}

func foundConsortiumWithBids(t *testing.T, parties ...string) *consortium {
	c := foundConsortium(t, parties, []string{"log1"})
	c.execute(firstReplica, `CREATE TABLE bids (id INT PRIMARY KEY, seller VARCHAR(64) NOT NULL, buyer VARCHAR(64), price INT)
		POLICY (INSERT BY ALL, UPDATE BY ALL, SELECT (price) BY (seller, buyer))`)
	c.waitForReadablePrices("mill-replica1", "")
	c.executeOnceKeysExist("mill-replica1", "INSERT INTO bids VALUES (1, 'mill', 'farm', 4101)")
	c.waitForReadablePrices(firstReplica, "4101")
	return c
}

func TestConfidentialValuesSurviveRotationEmptyDisksAndAdmission(t *testing.T) {
	t.Parallel()
	const secondReplica = "farm-replica2"
	c := foundConsortiumWithBids(t, "farm", "mill")
	secretPath, newSecretPath := c.loadConfig(firstReplica).PartySecretFile, c.getPath("farm", "new.secret")
	oldSecret := c.readFile(secretPath)
	restartNode := func(name string) {
		c.stopNodes(syscall.SIGTERM, name)
		c.startNodes(name)
	}
	c.run("key", "rotate-secret", "--config", c.getConfigPath(firstReplica), "--output", newSecretPath)
	newSecret := c.readFile(newSecretPath)
	c.writeFile(secretPath, newSecret)
	restartNode(firstReplica)
	c.waitForLogLine("under another party secret", firstReplica)
	c.execute(firstReplica, "INSERT INTO bids VALUES (2, 'farm', NULL, 4102)")
	c.waitForReadablePrices(secondReplica, "4101,4102")

	c.stopNodes(syscall.SIGTERM, secondReplica)
	require.NoError(t, os.RemoveAll(c.loadConfig(secondReplica).DataDirectory))
	c.startNodes(secondReplica)
	c.waitForLogLine(`"key_number":2`, firstReplica, secondReplica)
	c.insertEvent(firstReplica, 1, secondReplica)
	c.execute(secondReplica, "INSERT INTO bids VALUES (3, 'farm', NULL, 4103)")
	c.waitForReadablePrices(firstReplica, "4101,4102,4103")

	c.writeFile(secretPath, oldSecret)
	restartNode(secondReplica)
	_, err := c.openDB(secondReplica).Exec("SELECT price FROM bids WHERE id = 3")
	require.ErrorContains(t, err, "party_secret_file", "the old secret must not open later values")
	require.Equal(t, "4101", sqltest.QueryText(t, c.openDB(secondReplica), "SELECT price FROM bids WHERE id = 1"))
	c.writeFile(secretPath, newSecret)
	restartNode("farm-verifier")

	descriptor := c.initParty("bank", 1)
	copies := c.collectApprovals(firstReplica, []string{"farm", "mill"}, "admit", descriptor)
	c.submitProposal(firstReplica, copies)
	c.joinNetwork(descriptor, copies)
	c.executeOnceKeysExist(firstReplica, "UPDATE bids SET buyer = 'bank' WHERE id = 2")
	c.waitForReadablePrices("bank-replica1", "4102")

	http, proofPath := c.loadConfig("farm-verifier").HTTP, c.getPath("farm", "bid.json")
	urlFlag := "--url=http://" + http.Listen
	token := c.run("token", "create", "counsel", "--scope=disclose", "--url=http://"+c.loadConfig(firstReplica).HTTP.Listen, "--token="+c.readFile(http.TokenFile))
	c.runAudit("prove", urlFlag, "--token="+strings.TrimSpace(token), "--table=trade.bids", "--key=3", "--disclose", "--output", proofPath)
	report := clustertest.RunSuccessfully(t, "vinterdb-verify", "--genesis", c.getGenesisPath(), proofPath)
	require.Contains(t, report, "DISCLOSED: this opens 1 payload")
	require.Regexp(t, `3 +farm +NULL +4103`, report)
}

// A key under the wrong secret would make the values that others write meanwhile unreadable under the right one.
func TestWrongSecretReplacesNoReaderKey(t *testing.T) {
	t.Parallel()
	const replica = "mill-replica1"
	c := foundConsortiumWithBids(t, "farm", "mill")
	secretPath, newSecretPath := c.loadConfig(replica).PartySecretFile, c.getPath("mill", "new.secret")
	rightSecret, wrongSecret := c.readFile(secretPath), c.readFile(c.loadConfig(firstReplica).PartySecretFile)
	restartWithSecret := func(secret string) {
		c.writeFile(secretPath, secret)
		c.stopNodes(syscall.SIGTERM, replica)
		c.startNodes(replica)
	}
	restartWithSecret(wrongSecret)
	c.waitForLogLine("does not open the party's newest reader key", replica)
	c.execute(firstReplica, "INSERT INTO bids VALUES (2, 'farm', 'mill', 4102)")
	restartWithSecret(rightSecret)
	c.waitForReadablePrices(replica, "4101,4102")

	// A party that has lost its secret rotates the one that it has instead.
	restartWithSecret(wrongSecret)
	c.run("key", "rotate-secret", "--config", c.getConfigPath(replica), "--output", newSecretPath)
	restartWithSecret(c.readFile(newSecretPath))
	c.waitForLogLine(`"key_number":2`, replica)
	c.execute(replica, "INSERT INTO bids VALUES (3, 'mill', NULL, 4103)")
	require.Equal(t, "4103", sqltest.QueryText(t, c.openDB(replica), "SELECT price FROM bids WHERE id = 3"))
}

// The abandoned branch and the new one each have a reader set and a payload, which a node must not confuse.
func TestConfidentialValuesFollowAChangeOfBranch(t *testing.T) {
	t.Parallel()
	parties := []string{"farm", "mill"}
	c := foundConsortiumWithBids(t, parties...)
	c.insertEvent(firstReplica, 1, "mill-verifier")
	copies := c.collectApprovals("mill-verifier", parties, append(c.listRecoveryArguments("new1"), "--allow-data-loss")...)
	c.stopNodes(syscall.SIGTERM, "mill-verifier")
	c.execute(firstReplica, "INSERT INTO bids VALUES (2, 'farm', 'mill', 4102)")
	c.waitForReadablePrices("mill-replica1", "4101,4102")
	c.stopNodes(syscall.SIGTERM, "log1")
	c.rebuildLog("new1", "mill-verifier", copies)
	c.startNodes("new1")
	c.startStaleNodes("mill-verifier")
	c.installAnchors(copies, "mill-verifier", firstReplica)
	c.waitForEpoch(2, firstReplica, "mill-replica1")
	c.execute(firstReplica, "INSERT INTO bids VALUES (2, 'farm', 'mill', 4202)")
	c.waitForReadablePrices("mill-replica1", "4101,4202")
}
