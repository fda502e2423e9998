package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

func TestUnconfirmedPartiesRecoverALostLog(t *testing.T) {
	runScenario(t, func(s *simulation) {
		nodes := s.listRunningPartyNodes()
		acknowledged := s.synchronizeNodes(nodes)
		s.Network.KillNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleLog))...)
		recovery := s.prepareRecovery("log", s.listRunning(proof.RoleVerifier), false)
		s.Network.KillNodes(cluster.ListNames(nodes)...)
		s.skipTime(10 * s.genesis.Limits.TrustPeriod())
		s.eraseMachine(s.getMachine("party2-verifier"))
		s.executeRecovery(recovery, "party1", "party2", "party3")
		s.startMachines(s.listMachines(nodes)...)
		s.waitForEpoch(nodes, recovery.epoch)
		s.requireMarker(acknowledged)
	})
}

func TestPartyThatWasCutOffWithTheOldLogStopsAndFollows(t *testing.T) {
	runScenario(t, func(s *simulation) {
		informed, isolated := s.listPartyNodes("party1", "party2"), s.listPartyNodes("party3")
		oldNames := cluster.ListNames(slices.Concat(isolated, s.Network.ListNodes(proof.RoleLog)))
		recovery := s.prepareRecovery("newlog", informed[len(informed)-1:], true)
		s.executeRecovery(recovery, []string{}...)
		newNames := cluster.ListNames(informed)
		for _, logNode := range recovery.logNodes {
			newNames = append(newNames, logNode.Name)
		}
		s.partition(oldNames, newNames)
		for _, name := range []string{"party1-verifier", "party2-verifier"} {
			s.installAnchor(s.getMachine(name), s.getAnchorTarget(recovery))
		}
		s.waitForEpoch(informed, recovery.epoch)
		acknowledged, abandoned := s.synchronizeNodes(informed), s.synchronizeNodes(isolated)

		s.Heal()
		s.waitForBranchState(isolated, anchor.Stopped)
		s.Network.KillNodes(cluster.ListNames(isolated)...)
		s.eraseMachine(s.getMachine(isolated[0].Name))
		s.startMachines(s.listMachines(isolated)...)
		require.NoError(s.t, s.checkCurrentOrStale(isolated[0], acknowledged))
		s.installAnchor(s.getMachine("party3-verifier"), s.getAnchorTarget(recovery))
		s.waitForEpoch(isolated, recovery.epoch)
		s.requireMarker(acknowledged)
		isPresent, _ := s.readMarker(isolated[0], abandoned)
		require.False(s.t, isPresent)
	})
}

func TestPartyResumesAfterClockErrorsBeyondTheTrustPeriod(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const year = 365 * 24 * time.Hour
		skewed := s.listPartyNodes("party3")
		acknowledged := s.synchronizeNodes(s.listRunningPartyNodes())
		for _, offset := range []time.Duration{year, 0, -year, 0} {
			for _, member := range skewed {
				require.NoError(s.t, s.SetClockOffset(member.Name, offset))
			}
			time.Sleep(observationTime)
			s.Network.KillNodes(skewed[0].Name)
			s.startMachines(s.getMachine(skewed[0].Name))
			s.waitForBranchState(skewed, anchor.Following)
		}
		s.requireMarker(acknowledged)
	})
}

func TestAnchorOfAFastClockDoesNotOutrankLaterOnes(t *testing.T) {
	runScenario(t, func(s *simulation) {
		nodes := s.listPartyNodes("party3")
		acknowledged, skewed := s.synchronizeNodes(s.listRunningPartyNodes()), s.getMachine("party3-verifier")
		recovery := s.prepareRecovery("unusedlog", nodes[len(nodes)-1:], true)
		require.NoError(s.t, s.SetClockOffset(skewed.Name, 24*time.Hour))
		s.installAnchor(skewed, s.getAnchorTarget(recovery))
		s.waitForBranchState(nodes, anchor.AwaitingQuorum)
		require.NoError(s.t, s.SetClockOffset(skewed.Name, 0))

		s.followLedgerOf(s.getMachine("party1-verifier"), s.getMachine(nodes[0].Name))
		s.waitForEpoch(nodes, 1)
		s.skipTime(25 * time.Hour)
		time.Sleep(observationTime)
		s.requireMarker(acknowledged)
	})
}

func TestNodeWithAnAbandonedRotationReturnsAfterItLosesItsTrustDirectory(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const rotatedName = "party2-replica1"
		nodes, isolated := s.listRunningPartyNodes(), cluster.ListNames(s.listPartyNodes("party1"))
		s.partition(isolated, s.Network.ListOtherNames(isolated...))
		s.rotateKey(rotatedName)
		s.synchronizeNodes(s.listPartyNodes("party2", "party3"))
		s.Network.KillNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleLog))...)
		recovery := s.prepareRecovery("log", []cluster.Node{s.Network.GetNode("party1-verifier")}, true)
		s.Network.KillNodes(cluster.ListNames(nodes)...) // Otherwise party1 would copy the rotation.
		s.executeRecovery(recovery, "party1", "party2", "party3")
		s.Heal()
		s.startMachines(s.listMachines(nodes)...)
		s.waitForEpoch(nodes, recovery.epoch)

		s.Network.KillNodes(rotatedName)
		s.eraseMachine(s.getMachine(rotatedName))
		require.NoError(s.t, s.StartNode(rotatedName))
		time.Sleep(20 * time.Second)
		bugtest.ExpectFailure(s.t, "journal/bugs/empty-node-keeps-an-abandoned-key.md",
			s.Network.GetNode(rotatedName).CheckStatus(s.t.Context(), func(status httpapi.Status) bool { return status.Ready }))

		s.installAnchor(s.getMachine(rotatedName), s.getAnchorTarget(recovery))
		s.Network.StartAll()
	})
}

func TestNodeThatDeletesItsLedgerAcceptsNoConnectionUntilItHasCaughtUp(t *testing.T) {
	planned := drawPlan(*firstSeed)
	planned.historyRetention = nodeconfig.Retention(time.Second)
	runScenarioWithPlan(t, planned, func(s *simulation) {
		nodes := s.listPartyNodes("party3")
		pruned, recovery := s.Network.GetNode("party3-replica1"), s.prepareRecovery("unusedlog", nodes[len(nodes)-1:], true)
		var acknowledged marker
		for s.getStatus(pruned.Name).PrunedHeight <= recovery.Change.Action.ChangeBranch.SurvivingHeight {
			require.Less(s.t, s.GetElapsed(), 10*time.Minute, "%s has not pruned the surviving height", pruned.Name)
			acknowledged = s.synchronizeNodes(nodes)
		}
		s.installAnchor(s.getMachine("party3-verifier"), s.getAnchorTarget(recovery))
		s.waitForBranchState(nodes, anchor.AwaitingQuorum)
		time.Sleep(observationTime)
		require.Zero(s.t, s.getStatus(pruned.Name).Height, "the rollback must have deleted the ledger")
		err := s.runOnConnection(pruned, func(*sqlclient.Conn) error { return nil })
		require.Error(s.t, err)
		require.Equal(s.t, sqlclient.ConnectionLost, sqlclient.ClassifyError(err), err)

		s.followLedgerOf(s.getMachine("party1-verifier"), s.getMachine(pruned.Name))
		s.requireMarker(acknowledged)
	})
}
