package simulation

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

const maxPartyCount = 4

// listMembershipFaults returns faults that begin with a healthy network. The clients run throughout.
func (s *simulation) listMembershipFaults() []fault.Kind {
	return []fault.Kind{
		{Name: "key rotation", Inject: s.newChangeSeries(s.rotateKeys)},
		{Name: "log node replacement", Inject: s.newChangeSeries(s.replaceLogNodes)},
		{Name: "recovery of a lost log", Inject: s.newChangeSeries(s.recoverLostLog)},
		{Name: "admission", Inject: s.admitParty},
	}
}

// newChangeSeries returns a fault that makes firstChange and up to two random changes, all of which some nodes miss.
// Afterwards some nodes get disks from before the changes.
func (s *simulation) newChangeSeries(firstChange func(*fault.Round)) func(*fault.Round) any {
	return func(r *fault.Round) any {
		r.RecoverNow()
		lateNames := s.stopLateNodes(r)
		for index := range fault.DrawElement(r.Random, []int{1, 2, 3}) {
			s.synchronizeNodes(s.listRunningPartyNodes())
			if change := fault.DrawElement(r.Random, []func(*fault.Round){s.rotateKeys, s.replaceLogNodes}); index == 0 {
				firstChange(r)
			} else {
				change(r)
			}
		}
		r.RecoverNow()
		role, restoresBackup := fault.DrawElement(r.Random, []proof.Role{proof.RoleLog, proof.RoleVerifier, proof.RoleReplica}), r.Random.IntN(2) == 0
		replaced := r.ReplaceDisks(r.DrawNodes(r.Network.ListNodes(role), 2), restoresBackup)
		return fmt.Sprintf("missed by %v; then %v get disks with old=%t", lateNames, replaced, restoresBackup)
	}
}

// stopLateNodes stops nothing, a party node or a party other than the first, until the round ends. They may lose their disks.
func (s *simulation) stopLateNodes(r *fault.Round) (names []string) {
	party := s.GetManifest().ListPartyNodes(fault.DrawElement(r.Random, r.Network.ListParties()[1:]))
	names = r.TerminateNodes(syscall.SIGKILL, r.DrawNodes(party, fault.DrawElement(r.Random, []int{0, 1, len(party)})))
	erasesDisks := r.Random.IntN(4) == 0
	for _, name := range names {
		r.LogEvent("%s stops, with disk loss=%t", name, erasesDisks)
		if erasesDisks {
			r.Network.EraseDisk(name)
		}
	}
	return names
}

// restartDuring kills and restarts up to two of candidates shortly after the start of command.
func (s *simulation) restartDuring(r *fault.Round, candidates []cluster.Node, command func()) {
	names, restarted := r.DrawNodes(candidates, r.Random.IntN(3)), make(chan struct{})
	time.AfterFunc(time.Duration(r.Random.Int64N(int64(50*time.Millisecond+10*s.plan.siteRoundTrip))), func() {
		defer close(restarted)
		for _, name := range names {
			r.LogEvent("restart of %s", name)
			s.getMachine(name).kill()
			assert.NoError(s.t, s.StartNode(name))
		}
	})
	defer func() { <-restarted }()
	command()
}

// rotateKeys rotates the keys of one party node, of the verifiers or of all party nodes.
func (s *simulation) rotateKeys(r *fault.Round) {
	running := s.listRunningPartyNodes()
	for _, name := range fault.DrawElement(r.Random, [][]string{r.DrawNodes(running, 1), cluster.ListNames(s.listRunning(proof.RoleVerifier)), cluster.ListNames(running)}) {
		s.restartDuring(r, append(s.listRunning(proof.RoleLog), r.Network.GetNode(name)), func() { s.rotateKey(name) })
		s.synchronizeNodes(running)
	}
}

func (s *simulation) drawRunningVerifier(r *fault.Round) *machine {
	return s.getMachine(r.DrawNodes(s.listRunning(proof.RoleVerifier), 1)[0])
}

// replaceLogNodes replaces one log node, all but one, or all.
func (s *simulation) replaceLogNodes(r *fault.Round) {
	count := fault.DrawElement(r.Random, []int{1, 1, s.plan.logNodeCount - 1, s.plan.logNodeCount})
	for _, name := range r.DrawNodes(r.Network.ListNodes(proof.RoleLog), count) {
		s.replaceDuringRestarts(r, s.getMachine(name))
	}
}

// replaceDuringRestarts kills the predecessor before the change half of the time.
func (s *simulation) replaceDuringRestarts(r *fault.Round, predecessor *machine) {
	others := slices.DeleteFunc(r.Network.ListNodes(proof.RoleLog), func(member cluster.Node) bool { return member.Name == predecessor.Name })
	s.replaceLogNode(predecessor, s.drawRunningVerifier(r), func(submit func()) {
		if r.Random.IntN(2) == 0 {
			r.LogEvent("%s is lost", predecessor.Name)
			predecessor.kill()
		}
		s.restartDuring(r, others, submit)
	})
}

// recoverLostLog loses no acknowledged transaction, because the command refuses a ledger that is not the longest.
func (s *simulation) recoverLostLog(r *fault.Round) {
	// The recovery needs a verifier's disk. So a replica node whose verifier is down must not get the last batch.
	logNames := cluster.ListNames(r.Network.ListNodes(proof.RoleLog))
	unverified := slices.DeleteFunc(s.listRunning(proof.RoleReplica), func(replica cluster.Node) bool { return s.IsRunning(replica.Party + "-verifier") })
	s.partition(cluster.ListNames(unverified), logNames)
	time.Sleep(time.Second)
	r.LogEvent("all log nodes are lost")
	r.Network.KillNodes(logNames...)
	s.ResetConnections(cluster.ListNames(unverified), logNames, 1)
	s.Heal()
	time.Sleep(time.Second)
	r.SleepUpTo(3 * time.Second)
	running := s.listRunningPartyNodes()
	recovery := s.prepareRecovery("log", s.listRunning(proof.RoleVerifier), false)
	s.restartDuring(r, running, func() { s.executeRecovery(recovery) })
	// Writes resume only with the verifiers of a quorum, so the late nodes return if one of them is needed.
	if 3*len(s.listRunning(proof.RoleVerifier)) < 2*len(r.Network.ListParties()) {
		r.RecoverNow()
	}
	s.waitForEpoch(running, recovery.epoch)
}

func (s *simulation) admitParty(r *fault.Round) any {
	partyCount := len(r.Network.ListParties())
	if partyCount == maxPartyCount {
		return nil
	}
	r.RecoverNow()
	party, lateNames := fmt.Sprint("party", partyCount+1), s.stopLateNodes(r)
	s.synchronizeNodes(s.listRunningPartyNodes())
	created, through := s.createParty(party), s.drawRunningVerifier(r)
	proposal, admitted := s.createProposal(through, governance.BuildAdmission, created.getDescriptorPath()), s.newMachines(created)
	s.restartDuring(r, s.listRunning(proof.RoleLog), func() {
		height := s.submitProposal(through, proposal)
		r.UpdateHistory(func(h *history.History) { h.AdmissionHeights[party] = uint64(height) })
	})
	for _, m := range admitted {
		s.startAddedNode(m, proposal)
	}
	r.RecoverNow()
	r.RunWithoutClients(func() { s.setMachines(admitted...) })
	r.RecoverNow()
	return fmt.Sprint(party, ", missed by ", lateNames)
}
