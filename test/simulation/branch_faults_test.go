package simulation

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault"
)

// listBranchFaults returns faults that begin and end with a healthy network.
func (s *simulation) listBranchFaults() []fault.Kind {
	return []fault.Kind{
		{Name: "outage beyond the trust period", Inject: s.outlastTrustPeriod},
		{Name: "recovery that one party chooses", Inject: s.chooseUnusedRecovery},
	}
}

// outlastTrustPeriod stops some party nodes or the whole network. One node may also lose its disk and its anchor.
func (s *simulation) outlastTrustPeriod(r *fault.Round) any {
	r.RecoverNow()
	var names []string
	if r.Random.IntN(2) == 0 {
		names = s.stopLateNodes(r)
		s.skipTrustPeriod()
	} else {
		names = r.TerminateNodes(syscall.SIGTERM, cluster.ListNames(s.Network.ListAllNodes()))
		s.skipTime(2 * s.genesis.Limits.TrustPeriod())
	}
	partyNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return s.getMachine(name).Role == proof.RoleLog })
	if len(partyNames) > 0 && r.Random.IntN(2) == 0 {
		s.eraseMachine(s.getMachine(fault.DrawElement(r.Random, partyNames)))
	}
	r.RecoverNow()
	return names
}

// eraseMachine leaves only the files with which a stopped node was installed.
func (s *simulation) eraseMachine(m *machine) {
	s.LogEvent("%s loses its disk and its trust directory", m.Name)
	s.Network.EraseDisk(m.Name)
	directory, keyName := filepath.Split(m.config.KeyFile)
	paths, err := filepath.Glob(filepath.Join(directory, "trust", keyName+".*"))
	require.NoError(s.t, err)
	for _, path := range paths {
		require.NoError(s.t, os.Remove(path))
	}
}

// chooseUnusedRecovery moves one party to a branch that gets no quorum, and then back.
func (s *simulation) chooseUnusedRecovery(r *fault.Round) any {
	r.RecoverNow()
	party := fault.DrawElement(r.Random, r.Network.ListParties()[1:])
	nodes := s.listPartyNodes(party)
	r.MarkImpaired(cluster.ListNames(nodes)...)
	recovery := s.prepareRecovery("unusedlog", s.listRunning(proof.RoleVerifier), true)
	leaveAndReturn := func() {
		r.SleepUpTo(2 * time.Second)
		s.installAnchor(s.getMachine(r.DrawNodes(nodes, 1)[0]), s.getAnchorTarget(recovery))
		s.waitForBranchState(nodes, anchor.AwaitingQuorum)
		r.SleepUpTo(4 * time.Second)
		s.restartDuring(r, nodes, func() { s.followLedgerOf(s.getMachine("party1-verifier"), s.getMachine(r.DrawNodes(nodes, 1)[0])) })
		s.waitForEpoch(nodes, recovery.epoch-1)
	}
	if r.Random.IntN(2) == 0 {
		leaveAndReturn()
		r.RecoverNow()
		return fmt.Sprint(party, " returns from a branch without a log")
	}
	// The history has one branch, so its clients must not read the heights of the other.
	r.RunWithoutClients(func() {
		for _, logNode := range recovery.logNodes {
			s.startAddedNode(logNode, recovery.Proposal)
			defer logNode.kill()
		}
		leaveAndReturn()
	})
	r.RecoverNow()
	return fmt.Sprint(party, " returns from a branch with a log")
}
