package membership_test

import (
	"syscall"
	"testing"
)

func TestEmptyNodeWithAnAbandonedKeyFollowsARecoveryAfterLaterKeyChanges(t *testing.T) {
	t.Parallel()
	approvers, logNames := []string{"farm", "mill"}, []string{"new1", "new2", "new3"}
	running := []string{firstReplica, "farm-replica2", "farm-verifier", "mill-replica1", "mill-verifier"}
	for name, changeKeys := range map[string]func(*consortium){
		"log replacement": func(c *consortium) {
			c.replaceLogNode("new1", approvers...)
			c.stopNodes(syscall.SIGTERM, "new1")
		},
		"key rotations": func(c *consortium) {
			for _, name := range running {
				c.runAsAdmin(name, "key", "rotate")
				c.waitForEpoch(2, running...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const returning = "yard-replica1"
			c := foundConsortium(t, []string{"farm", "mill", "yard"}, []string{"log1"})
			c.insertEvent(firstReplica, 1, running...)
			c.stopNodes(syscall.SIGTERM, append([]string{"yard-verifier"}, running...)...)
			c.runAsAdmin(returning, "key", "rotate")
			c.stopNodes(syscall.SIGTERM, returning, "log1")
			c.eraseDisk(returning)
			c.startStaleNodes(running...)
			followed := c.approveRecoveryWithoutLog("farm-verifier", approvers, logNames...)
			c.stopNodes(syscall.SIGTERM, "farm-verifier")
			for _, name := range logNames {
				c.rebuildLog(name, "farm-verifier", followed)
			}
			c.installAnchors(followed, "farm-verifier", "mill-verifier")
			c.startNodes(append(logNames, "farm-verifier")...)
			c.waitForEpoch(2, running...)
			changeKeys(c)
			c.waitForEpoch(2, running...)
			c.insertEvent(firstReplica, 2, running...)

			c.installAnchors(followed, returning)
			c.startProcesses(returning)
			c.waitForEpoch(2, returning)
			c.insertEvent(returning, 3, running...)
		})
	}
}

func TestEmptyNodesFollowARecoveryWithoutAnOperator(t *testing.T) {
	t.Parallel()
	parties := []string{"farm", "mill"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier")
	copies := c.collectApprovals("farm-verifier", parties, c.listRecoveryArguments("new1")...)
	c.stopNodes(syscall.SIGTERM, "mill-replica1", "log1")
	c.eraseMachine("mill-replica1")
	c.recoverLog("new1", "farm-verifier", copies, "mill-verifier")
	c.waitForEpoch(2, "farm-verifier", firstReplica)
	c.startNodes("mill-replica1")
	c.requireHealthy(c.insertEvent("mill-replica1", 2).Height - 1)

	c.stopNodes(syscall.SIGKILL, firstReplica, "farm-replica2", "farm-verifier", "mill-replica1", "mill-verifier")
	c.eraseDisk("mill-replica1")
	c.startNodes("mill-replica1")
	c.insertEvent("mill-replica1", 3)
	c.requireCurrentEvents("1,2,3", "mill-replica1")
}
