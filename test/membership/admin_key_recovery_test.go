package membership_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
)

// replaceAdminKey records a new administration key for party, with which later commands sign.
func (c *consortium) replaceAdminKey(party string, approvers []string) {
	keyPath := filepath.Join(c.t.TempDir(), "admin.key")
	publicKey := strings.TrimSpace(c.run("key", "generate", keyPath))
	c.submitProposal(firstReplica, c.collectApprovals(firstReplica, approvers, "set-admin-key", party, publicKey))
	c.writeFile(c.getPath(party, governance.AdminKeyFileName), c.readFile(keyPath)+"\n")
}

func TestNodesThatMissedAnAdminKeyReplacementFollowARecovery(t *testing.T) {
	t.Parallel()
	const late = "farm-replica2"
	parties := []string{"farm", "mill"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.stopNodes(syscall.SIGTERM, late)
	c.replaceAdminKey("farm", parties)
	c.insertEvent(firstReplica, 1, "farm-verifier")
	copies := c.collectApprovals("farm-verifier", parties, c.listRecoveryArguments("new1")...)
	c.stopNodes(syscall.SIGTERM, "log1")
	c.recoverLog("new1", "farm-verifier", copies, "mill-verifier")
	c.waitForEpoch(2, firstReplica)
	c.startNodes(late)
	c.insertEvent(late, 2)

	c.stopNodes(syscall.SIGKILL, late)
	c.eraseMachine(late)
	c.startNodes(late)
	c.insertEvent(late, 3)
	c.requireCurrentEvents("1,2,3", late)
}

func TestRecoveryThatAbandonsAnAdminKeyRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	parties, farm := []string{"farm", "mill"}, []string{firstReplica, "farm-replica2", "farm-verifier"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier")
	copies := c.collectApprovals("farm-verifier", parties, c.listRecoveryArguments("new1")...)
	c.replaceAdminKey("farm", parties)
	c.insertEvent(firstReplica, 2, append(farm, "mill-verifier")...)
	// A stopped node has stored its record.
	c.stopNodes(syscall.SIGTERM, "log1", "farm-verifier")
	arguments := c.listAbandonments("farm-verifier", "has recorded the proposal", copies)
	c.rebuildLog("new1", "farm-verifier", copies)
	c.startNodes("new1")
	c.installAnchors(arguments, "farm-verifier", "mill-verifier")
	c.startProcesses("farm-verifier")
	c.waitForEpoch(2, farm...)
	c.requireCurrentEvents("1", firstReplica)
	for _, name := range farm {
		c.waitForAlarm(name, alarmstore.KindAbandonedKeyChange)
	}
}

func TestRemovedPartyKeepsItsLedgerAfterARecovery(t *testing.T) {
	t.Parallel()
	members, removed := []string{"farm", "mill"}, []string{"yard-replica1", "yard-verifier"}
	c := foundConsortium(t, []string{"farm", "mill", "yard"}, []string{"log1"})
	c.insertEvent(firstReplica, 1, append(removed, "farm-verifier")...)
	reversal := c.collectApprovals("farm-verifier", members, c.listRecoveryArguments("reversal1")...)
	c.submitProposal(firstReplica, c.collectApprovals(firstReplica, members, "remove", "yard"))
	c.insertEvent(firstReplica, 2, "farm-verifier")
	copies := c.collectApprovals("farm-verifier", members, c.listRecoveryArguments("new1")...)
	c.stopNodes(syscall.SIGTERM, "log1")
	c.recoverLog("new1", "farm-verifier", copies, "mill-verifier")
	c.waitForEpoch(2, firstReplica, "farm-verifier")
	c.insertEvent(firstReplica, 3)

	c.requireRefusal("not a member of the branch", c.listAnchorArguments("yard-verifier", copies...)...)
	c.stopNodes(syscall.SIGKILL, removed...)
	c.startStaleNodes(removed...)
	c.requireRefusedWrite("yard-replica1")
	ids, _ := c.readEvents("yard-replica1")
	require.Equal(t, "1", ids)

	// A recovery that abandons the removal applies to the party again.
	c.stopNodes(syscall.SIGTERM, "new1", "farm-verifier")
	c.rebuildLog("reversal1", "farm-verifier", reversal)
	c.startNodes("reversal1")
	arguments := c.listAbandonments("farm-verifier", "has countersigned the branch", reversal)
	c.installAnchors(arguments, "farm-verifier", "mill-verifier")
	proposal, err := governance.LoadProposal(c.getGenesisPath(), copies...)
	require.NoError(t, err)
	c.installAnchors(append(arguments, "--abandon", proposal.Change.PreviousHash.String()), "yard-verifier")
	c.startProcesses("farm-verifier")
	c.waitForEpoch(2, removed...)
	c.insertEvent("yard-replica1", 4, firstReplica)
	c.requireCurrentEvents("1,4", "yard-replica1")
}
