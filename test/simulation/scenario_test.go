package simulation

import (
	"testing"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault"
)

// runScenario runs a fixed schedule on three parties without clients. The seed selects the latency and the numbers of other nodes.
func runScenario(t *testing.T, runSchedule func(*simulation)) {
	runScenarioWithPlan(t, drawPlan(*firstSeed), runSchedule)
}

func runScenarioWithPlan(t *testing.T, planned plan, runSchedule func(*simulation)) {
	if *seedDirectory == "" {
		t.Parallel()
		runSeedProcess(t, t.Name(), *firstSeed, fault.NewStatistics())
		return
	}
	planned.partyCount, planned.workload = 3, fault.Workload{}
	runSeed(t, planned, func(s *simulation) {
		s.synchronizeNodes(s.listRunningPartyNodes())
		runSchedule(s)
	})
}

func TestLogNodeOnItsRebuiltDiskJoinsTheSuccessorsOfAllItsPeers(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.Network.KillNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleLog))...)
		recovery := s.prepareRecovery("log", s.listRunning(proof.RoleVerifier), true)
		rebuilt := recovery.logNodes[0].clone()
		s.executeRecovery(recovery)
		s.waitForEpoch(s.listRunningPartyNodes(), recovery.epoch)
		for _, peer := range recovery.logNodes[1:] {
			s.replaceLogNode(peer, s.getMachine("party1-verifier"), func(submit func()) { submit() })
		}
		recovery.logNodes[0].kill()
		s.setMachines(rebuilt)
		s.Network.StartAll()
	})
}
