package membership_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

func TestImposedAdminKeyRaisesAnAlarmAndMarksProofs(t *testing.T) {
	t.Parallel()
	const replicaName = "bank-replica1"
	c := foundConsortium(t, []string{"farm", "mill", "bank"}, []string{"log1"})
	c.requireHealthy(0)
	describeChanges := func() string {
		config, path := c.loadConfig("farm-verifier").HTTP, filepath.Join(t.TempDir(), "changes.json")
		written := c.waitForStatus(replicaName, func(httpapi.Status) bool { return true })
		c.waitForStatus("farm-verifier", func(status httpapi.Status) bool { return status.Height >= written.Height })
		c.runAudit("changes", "--url", "http://"+config.Listen, "--token", c.readFile(config.TokenFile), "--table", "trade.events", "--from-height", "1", "--output", path)
		return c.runAudit("verify", path)
	}
	c.execute(replicaName, "INSERT INTO events (id) VALUES (1)")

	keyPath := filepath.Join(t.TempDir(), "admin.key")
	publicKey := strings.TrimSpace(c.run("key", "generate", keyPath))
	c.submitProposal(firstReplica, c.collectApprovals(firstReplica, []string{"farm", "mill"}, "set-admin-key", "bank", publicKey))
	for _, name := range []string{replicaName, "bank-verifier"} {
		c.waitForStatus(name, func(status httpapi.Status) bool {
			return slices.ContainsFunc(status.Alarms, func(alarm alarmstore.Alarm) bool {
				return alarm.Kind == alarmstore.KindImposedKey && strings.Contains(alarm.Message, publicKey)
			})
		})
	}
	require.NotContains(t, describeChanges(), "WARNING")

	c.run("key", "rotate", "--config", c.getConfigPath(replicaName), "--admin-key", keyPath)
	c.waitForStatus(replicaName, func(status httpapi.Status) bool { return status.Ready && !status.Stale })
	c.execute(replicaName, "INSERT INTO events (id) VALUES (2)")
	require.Contains(t, describeChanges(), "WARNING: a quorum replaced the administration key of party bank")
}
