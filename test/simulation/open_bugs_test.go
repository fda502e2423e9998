package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

// observationTime lets the nodes of a scenario reach their final branch.
const observationTime = 15 * time.Second

func runOpenBug(t *testing.T, journalPath string, findViolation func(*simulation) error) {
	runScenario(t, func(s *simulation) { bugtest.ExpectFailure(s.t, journalPath, findViolation(s)) })
}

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
	runOpenBug(t, "journal/bugs/late-node-takes-retired-keys-branch.md", func(s *simulation) error {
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
		return s.checkCurrentOrStale(late[0], acknowledged)
	})
}

func TestEmptyNodeAgreesWithItsPartyWhileRecoveriesCompete(t *testing.T) {
	runOpenBug(t, "journal/bugs/empty-node-contradicts-its-party.md", func(s *simulation) error {
		own, others := s.listPartyNodes("party1"), s.listPartyNodes("party2", "party3")
		s.Network.KillNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleLog))...)
		s.partition(cluster.ListNames(own), cluster.ListNames(others))
		options := governance.RecoveryOptions{Lifetime: governance.DefaultRecoveryLifetime, AllowDataLoss: true}
		var acknowledged marker
		for index, side := range [][]cluster.Node{others, own} {
			recovery := s.prepareRecovery(fmt.Sprint("side", index, "log"), side[len(side)-1:], options)
			s.executeRecovery(recovery)
			s.waitForEpoch(side, recovery.epoch)
			acknowledged = s.synchronizeNodes(side)
		}
		s.Network.KillNodes(cluster.ListNames(own)...)
		s.Network.EraseDisk(own[0].Name)
		s.Heal()
		s.startMachines(s.getMachine(own[0].Name))
		time.Sleep(observationTime)
		s.startMachines(s.listMachines(own[1:])...)
		return s.checkCurrentOrStale(own[0], acknowledged)
	})
}

func TestEmptyNodeRefusesAnExpiredRecovery(t *testing.T) {
	runOpenBug(t, "journal/bugs/empty-node-accepts-expired-recovery.md", func(s *simulation) error {
		const lifetime = 20 * time.Second
		misled, logNames := s.listPartyNodes("party3"), cluster.ListNames(s.Network.ListNodes(proof.RoleLog))
		s.partition(cluster.ListNames(misled), s.Network.ListOtherNames(cluster.ListNames(misled)...))
		recovery := s.prepareRecovery("unusedlog", misled[len(misled)-1:], governance.RecoveryOptions{Lifetime: lifetime, AllowDataLoss: true})
		s.executeRecovery(recovery)
		s.waitForEpoch(misled, recovery.epoch)
		acknowledged := s.synchronizeNodes(s.listPartyNodes("party1", "party2"))
		time.Sleep(lifetime)

		emptied := s.listPartyNodes("party2")
		s.Network.KillNodes(slices.Concat(logNames, cluster.ListNames(s.listPartyNodes("party1", "party2")))...)
		s.Network.EraseDisk(emptied[0].Name)
		s.Heal()
		s.startMachines(s.getMachine(emptied[0].Name))
		return s.checkCurrentOrStale(emptied[0], acknowledged)
	})
}
