package membership_test

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

func (c *consortium) setShortRetention(names ...string) {
	for _, name := range names {
		config := c.loadConfig(name)
		config.Storage.HistoryRetention = nodeconfig.Retention(time.Second)
		require.NoError(c.t, nodeconfig.Write(c.getConfigPath(name), config))
	}
}

func TestAdmittedPartyGetsHistoryThatOthersHavePrunedOrSealed(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm"}, []string{"log1"})
	founders := slices.Collect(maps.Keys(c.processes))
	c.stopNodes(syscall.SIGTERM, founders...)
	c.setShortRetention(founders...)
	c.startNodes(founders...)
	early, err := proof.ParseDocument[proof.Receipt]([]byte(c.readFile(c.execute(firstReplica, "INSERT INTO events VALUES (-1, 'early')"))))
	require.NoError(t, err)
	c.execute(firstReplica, "DELETE FROM events")
	descriptor := c.initParty("yard", 1)
	c.setShortRetention("yard-replica1", "yard-verifier")
	stopLoad := c.startLoad()
	for height := proof.Height(100); height <= 1100; height += 100 { // The timeout applies to progress, not to the rate of serial commits.
		c.waitForStatus(firstReplica, func(status httpapi.Status) bool { return status.Height > height })
	}
	c.waitForStatus(firstReplica, func(status httpapi.Status) bool { return status.PrunedHeight > 1100 })
	stopLoad()

	copies := c.collectApprovals(firstReplica, []string{"farm"}, "admit", descriptor)
	admissionHeight := c.submitProposal(firstReplica, copies)
	c.joinNetwork(descriptor, copies)
	c.runAudit("verify", c.execute("yard-replica1", "INSERT INTO events (id) VALUES (-2)"), "--expect", "committed", "--allow-attested")
	c.requireHealthy(admissionHeight)
	require.Contains(t, c.readFile(c.getPath("yard", "yard-replica1.log")), "joining the ledger")
	var note string
	require.NoError(t, c.openDB("yard-replica1").QueryRow(fmt.Sprint("SELECT note FROM events AS OF ", early.Height)).Scan(&note))
	require.Equal(t, "early", note)
	require.NoError(t, c.openDB("yard-replica1").QueryRow(fmt.Sprintf("SELECT LEDGER_RECEIPT(%d)", early.Position)).Scan(new(string)))
}
