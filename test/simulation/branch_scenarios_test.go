package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

// observationTime lets the nodes of a scenario reach their final branch.
const observationTime = 15 * time.Second

func (s *simulation) listPartyNodes(parties ...string) (nodes []cluster.Node) {
	for _, party := range parties {
		nodes = append(nodes, s.GetManifest().ListPartyNodes(party)...)
	}
	return nodes
}

func (s *simulation) startMachines(machines ...*machine) {
	for _, m := range machines {
		require.NoError(s.t, m.startProcess())
	}
}

func (s *simulation) listMachines(nodes []cluster.Node) (machines []*machine) {
	for _, member := range nodes {
		machines = append(machines, s.getMachine(member.Name))
	}
	return machines
}

// checkCurrentOrStale requires that replica refuses a read, labels it stale, or has a marker that was acknowledged long ago.
func (s *simulation) checkCurrentOrStale(replica cluster.Node, acknowledged marker) error {
	time.Sleep(observationTime)
	if s.runOnConnection(replica, func(*sqlclient.Conn) error { return nil }) != nil {
		return nil
	}
	if isPresent, isStale := s.readMarker(replica, acknowledged); !isPresent && !isStale {
		return fmt.Errorf("a read at %s without the stale label lacks the marker %+v", replica.Name, acknowledged)
	}
	return nil
}

func TestLatePartyRefusesTheBranchOfRetiredLogNodes(t *testing.T) {
	runScenario(t, func(s *simulation) {
		late, logNodes := s.listPartyNodes("party3"), s.Network.ListNodes(proof.RoleLog)
		s.Network.KillNodes(cluster.ListNames(late)...)
		var retired []*machine
		for _, m := range s.listMachines(logNodes) {
			retired = append(retired, m.clone())
		}
		for _, logNode := range logNodes {
			s.replaceLogNode(s.getMachine(logNode.Name), s.getMachine("party1-verifier"), func(submit func()) { submit() })
		}
		informed := s.listRunningPartyNodes()
		acknowledged := s.synchronizeNodes(informed)
		s.Network.KillNodes(cluster.ListNames(slices.Concat(informed, logNodes))...)
		s.startMachines(slices.Concat(retired, s.listMachines(late))...)
		require.NoError(s.t, s.checkCurrentOrStale(late[0], acknowledged))
		s.waitForBranchState(late, anchor.Unconfirmed)

		// The late party has copied the retired log's batches, so no quorum confirms it.
		for _, m := range retired {
			m.kill()
		}
		s.startMachines(s.listMachines(slices.Concat(informed, logNodes))...)
		s.waitForEpoch(informed, 1)
		require.NoError(s.t, s.checkCurrentOrStale(late[0], acknowledged))
		s.followLedgerOf(s.getMachine("party1-verifier"), s.getMachine(late[0].Name))
		s.requireMarker(acknowledged)
	})
}

func TestNodesResumeWithoutAnOperatorAfterTheTrustPeriod(t *testing.T) {
	runScenario(t, func(s *simulation) {
		acknowledged, replicas := s.synchronizeNodes(s.listRunningPartyNodes()), s.Network.ListNodes(proof.RoleReplica)
		verifierNames := cluster.ListNames(s.Network.ListNodes(proof.RoleVerifier))
		s.Network.KillNodes(verifierNames...)
		for range 3 {
			s.skipTime(s.genesis.Limits.TrustPeriod() * 3 / 4)
			time.Sleep(3 * time.Second)
		}
		s.waitForBranchState(replicas, anchor.Following) // An idle network needs no verifier.
		s.Network.KillNodes(replicas[0].Name)
		s.Network.EraseDisk(replicas[0].Name)
		s.startMachines(s.getMachine(replicas[0].Name))
		s.requireMarker(acknowledged)

		s.Network.KillNodes(cluster.ListNames(s.Network.ListAllNodes())...)
		s.skipTime(10 * s.genesis.Limits.TrustPeriod())
		s.Network.EraseDisk(replicas[0].Name)
		s.Network.EraseDisk(verifierNames[0])
		s.startMachines(s.listMachines(slices.Concat(replicas, s.Network.ListNodes(proof.RoleLog)))...)
		s.startMachines(s.getMachine(verifierNames[0]))
		time.Sleep(observationTime)
		s.waitForBranchState(s.listRunningPartyNodes(), anchor.Unconfirmed)
		s.startMachines(s.getMachine(verifierNames[1]))
		s.requireMarker(acknowledged)
	})
}

func TestLogNodeWithAnOldDiskFindsTheSuccessorsOfAllItsPeers(t *testing.T) {
	runScenario(t, func(s *simulation) {
		logNodes := s.listMachines(s.Network.ListNodes(proof.RoleLog))
		old := logNodes[0].clone()
		for _, peer := range logNodes[1:] {
			s.replaceLogNode(peer, s.getMachine("party1-verifier"), func(submit func()) { submit() })
		}
		logNodes[0].kill()
		s.setMachines(old)
		s.Network.StartAll()
		old.kill()
		s.Network.EraseDisk(old.Name)
		s.Network.StartAll()
		s.Network.KillNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleLog)[1 : 1+len(logNodes)/2])...)
		s.synchronizeNodes(s.listRunningPartyNodes())
	})
}

func TestEmptyNodeAgreesWithItsPartyWhileRecoveriesCompete(t *testing.T) {
	runScenario(t, func(s *simulation) {
		own, others := s.listPartyNodes("party1"), s.listPartyNodes("party2", "party3")
		s.Network.KillNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleLog))...)
		first, second := s.prepareRecovery("firstlog", others[len(others)-1:], true), s.prepareRecovery("secondlog", own[len(own)-1:], true)
		s.partition(cluster.ListNames(own), cluster.ListNames(others))
		s.executeRecovery(first, "party2", "party3")
		s.waitForEpoch(others, first.epoch)
		foreign := s.synchronizeNodes(others)

		// The second branch gets a quorum only because the operator of party2 chooses both.
		third := cluster.ListNames(s.listPartyNodes("party3"))
		s.partition(third, cluster.ListNames(s.listPartyNodes("party2")))
		s.executeRecovery(second, "party1")
		s.waitForBranchState(own, anchor.AwaitingQuorum)
		abandoned := first.Change.ProposalHash()
		s.installAnchor(s.getMachine(own[0].Name), s.getAnchorTarget(second), abandoned)
		s.installAnchor(s.getMachine("party2-verifier"), s.getAnchorTarget(second), abandoned)
		s.waitForBranchState(s.listPartyNodes("party2"), anchor.AwaitingQuorum)
		s.Heal()
		s.waitForEpoch(own, second.epoch)
		acknowledged := s.synchronizeNodes(own)
		s.waitForBranchState(s.listPartyNodes("party3"), anchor.Stopped)

		s.Network.KillNodes(cluster.ListNames(s.listPartyNodes("party1", "party2"))...)
		s.Network.EraseDisk(own[0].Name)
		s.startMachines(s.getMachine(own[0].Name))
		time.Sleep(observationTime)
		s.startMachines(s.listMachines(own[1:])...)
		require.NoError(s.t, s.checkCurrentOrStale(own[0], acknowledged))
		s.waitForEpoch(own, second.epoch)
		isPresent, _ := s.readMarker(own[0], foreign)
		require.False(s.t, isPresent)
	})
}

func TestEmptyNodeRefusesARecoveryThatOnlyAnotherPartyChose(t *testing.T) {
	runScenario(t, func(s *simulation) {
		misled, logNames := s.listPartyNodes("party3"), cluster.ListNames(s.Network.ListNodes(proof.RoleLog))
		recovery := s.prepareRecovery("unusedlog", misled[len(misled)-1:], true)
		s.executeRecovery(recovery, "party3")
		s.waitForStatuses(misled, func(status httpapi.Status) bool { return status.Epoch == recovery.epoch })
		s.waitForBranchState(misled, anchor.AwaitingQuorum)
		informed := s.listPartyNodes("party1", "party2")
		acknowledged := s.synchronizeNodes(informed)

		emptied := s.listPartyNodes("party2")
		s.Network.KillNodes(slices.Concat(logNames, cluster.ListNames(informed))...)
		for _, member := range emptied {
			s.Network.EraseDisk(member.Name)
		}
		s.startMachines(s.listMachines(emptied)...)
		require.NoError(s.t, s.checkCurrentOrStale(emptied[0], acknowledged))
		s.waitForBranchState(misled, anchor.AwaitingQuorum)

		for _, name := range slices.Concat(logNames, cluster.ListNames(s.listPartyNodes("party1"))) {
			s.startMachines(s.getMachine(name))
		}
		s.waitForEpoch(informed, 1)
		s.followLedgerOf(s.getMachine("party1-verifier"), s.getMachine(misled[0].Name))
		s.requireMarker(acknowledged)
	})
}

func (s *simulation) waitForBranchState(nodes []cluster.Node, state anchor.State) {
	s.t.Helper()
	s.waitForStatuses(nodes, func(status httpapi.Status) bool { return status.BranchState == string(state) })
}

// followLedgerOf makes the party of through choose the ledger of source.
func (s *simulation) followLedgerOf(source, through *machine) {
	history, err := governance.FetchHistory(s.t.Context(), source.getOperatorConfig())
	require.NoError(s.t, err)
	target, err := history.GetAnchorTarget(s.genesis)
	require.NoError(s.t, err)
	s.installAnchor(through, target)
}

// requireMarker requires that all party nodes become ready on one ledger, which has expected.
func (s *simulation) requireMarker(expected marker) {
	nodes := s.listRunningPartyNodes()
	s.waitForStatuses(nodes, func(status httpapi.Status) bool { return status.Ready })
	for _, checked := range []marker{expected, s.synchronizeNodes(nodes)} {
		for _, replica := range s.listRunning(proof.RoleReplica) {
			isPresent, _ := s.readMarker(replica, checked)
			require.True(s.t, isPresent, "marker %+v at %s", checked, replica.Name)
		}
	}
}
