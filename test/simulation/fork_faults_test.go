package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/dishonest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

// maxDetectionTime is the guaranteed time from a reconnection to the alarm.
const maxDetectionTime = 10 * time.Second

// listForkFaults returns faults of a dishonest log. The history has one branch, so its clients pause, and markers stand in for them.
func (s *simulation) listForkFaults() []fault.Kind {
	return []fault.Kind{
		{Name: "fork between parties", Inject: s.newFork(s.splitLog)},
		{Name: "fork by a rewritten history", Inject: s.newFork(s.rewriteLog)},
	}
}

// fork is the result of a misbehavior, at the moment when the nodes can first detect it.
type fork struct {
	// survivors are the verifiers that hold the branch to continue.
	survivors        []cluster.Node
	survivingMarker  marker
	abandonedMarkers []marker
}

// newFork returns a fault that lets the log misbehave, requires the detection, and recovers.
func (s *simulation) newFork(misbehave func(*fault.Round, *dishonest.Service) fork) func(*fault.Round) any {
	return func(r *fault.Round) any {
		r.RecoverNow()
		var forked fork
		r.RunWithoutClients(func() {
			s.expectAlarms(alarmstore.KindFork, alarmstore.KindRollback, alarmstore.KindWithheld, alarmstore.KindRetiredKeyFork, alarmstore.KindAbandonedKeyChange)
			s.synchronizeNodes(s.listRunningPartyNodes())
			service, stopService := s.startDishonestLog()
			defer stopService()
			forked = misbehave(r, service)
			s.requireProvenFork()
			if r.Random.IntN(2) == 0 {
				stopService()
			}
			s.recoverFromFork(r, forked)
		})
		r.RecoverNow()
		return fmt.Sprint("continued by ", forked.survivors[0].Party)
	}
}

// expectAlarms justifies alarms of these kinds until the network has recovered.
func (s *simulation) expectAlarms(kinds ...alarmstore.Kind) {
	s.UpdateHistory(func(h *history.History) {
		for _, kind := range kinds {
			h.Misbehaviors = append(h.Misbehaviors, history.Misbehavior{AlarmKind: string(kind), Start: s.GetElapsed()})
		}
	})
}

// startDishonestLog replaces the log nodes with a service that has their keys.
func (s *simulation) startDishonestLog() (_ *dishonest.Service, stop func()) {
	membershipPath, logNodes := s.writeMembershipFile(), s.Network.ListNodes(proof.RoleLog)
	s.Network.KillNodes(cluster.ListNames(logNodes)...)
	var configs []nodeconfig.Config
	for _, logNode := range logNodes {
		config := s.getMachine(logNode.Name).getOperatorConfig()
		config.MembershipFile, config.Machine.Sockets = membershipPath, s.NewStack(logNode.Name)
		configs = append(configs, config)
	}
	service, err := dishonest.StartWithConfigs(s.t.Context(), configs)
	require.NoError(s.t, err)
	s.LogEvent("a dishonest service has replaced the log")
	return service, sync.OnceFunc(func() { assert.NoError(s.t, service.Close()) })
}

// splitLog shows two groups of parties their own branches while they cannot reach each other. Both commit, and may rotate keys.
func (s *simulation) splitLog(r *fault.Round, service *dishonest.Service) (forked fork) {
	parties := r.Network.ListParties()
	r.Random.Shuffle(len(parties), func(left, right int) { parties[left], parties[right] = parties[right], parties[left] })
	var surviving, abandoned []cluster.Node
	for index, party := range parties {
		if nodes := s.GetManifest().ListPartyNodes(party); index == 0 || index > 1 && r.Random.IntN(2) == 0 {
			surviving, forked.survivors = append(surviving, nodes...), append(forked.survivors, r.Network.GetNode(party+"-verifier"))
		} else {
			abandoned = append(abandoned, nodes...)
		}
	}
	s.synchronizeNodes(s.listRunningPartyNodes())
	s.partition(cluster.ListNames(surviving), cluster.ListNames(abandoned))
	r.LogEvent("the log splits off %v", cluster.ListNames(abandoned))
	_, err := service.Split(cluster.ListNames(abandoned)...)
	require.NoError(s.t, err)
	rotateSomeKeys := func(nodes []cluster.Node) {
		names := r.DrawNodes(nodes, fault.DrawElement(r.Random, []int{0, 0, 1, len(nodes)}))
		for _, name := range names {
			s.rotateKey(name)
			s.synchronizeNodes(nodes)
		}
	}
	rotateSomeKeys(surviving)
	rotateSomeKeys(abandoned)
	forked.survivingMarker, forked.abandonedMarkers = s.synchronizeNodes(surviving), []marker{s.synchronizeNodes(abandoned)}
	r.SleepUpTo(8 * time.Second)
	s.Heal()
	return forked
}

// rewriteLog removes or alters a saved transaction. Nodes that were down at that time return to the new branch.
func (s *simulation) rewriteLog(r *fault.Round, service *dishonest.Service) fork {
	lateNames := r.DrawNodes(s.GetManifest().ListPartyNodes("party2"), r.Random.IntN(3))
	s.synchronizeNodes(s.listRunningPartyNodes())
	r.Network.KillNodes(lateNames...)
	forked := fork{survivors: s.listRunning(proof.RoleVerifier), survivingMarker: s.insertMarker(r.Network.GetNode("party1-replica1"))}
	original := service.GetMainBranch()
	last := original.Store().LastHeader()
	position := last.NextPosition() - 1
	height, err := original.Store().FindHeightByPosition(position)
	require.NoError(s.t, err)
	s.synchronizeNodes(s.listRunningPartyNodes())
	rewrites := map[string]func(proof.Position) (*dishonest.Branch, error){
		"alters": original.Alter, "drops": original.Drop,
		"rolls back": func(proof.Position) (*dishonest.Branch, error) { return original.RollBack(height - 1) },
	}
	verb := fault.DrawElement(r.Random, []string{"alters", "drops", "rolls back"})
	branch, err := rewrites[verb](position)
	require.NoError(s.t, err)
	r.LogEvent("the log %s position=%d, which %v have missed", verb, position, lateNames)
	service.Show(branch)
	for _, name := range lateNames {
		require.NoError(s.t, s.StartNode(name))
	}
	return forked
}

// requireEvidence requires at every party node, within maxDetectionTime, an alarm of one of kinds with valid evidence.
func (s *simulation) requireEvidence(kinds ...alarmstore.Kind) (findings []*proof.Finding) {
	s.t.Helper()
	hasEvidence := func(alarm alarmstore.Alarm) bool {
		return slices.Contains(kinds, alarm.Kind) && alarm.EvidenceFile != ""
	}
	start := time.Now()
	for _, member := range s.listRunningPartyNodes() {
		alarms := s.Network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return slices.ContainsFunc(status.Alarms, hasEvidence) }).Alarms
		require.LessOrEqual(s.t, time.Since(start), maxDetectionTime, "time until %s raised %s", member.Name, kinds[0])
		findings = append(findings, s.verifyEvidence(member, alarms[slices.IndexFunc(alarms, hasEvidence)]))
	}
	s.LogEvent("every party node has raised %s", kinds[0])
	s.Statistics.AddDuration("time until every party node has raised "+string(kinds[0]), time.Since(start))
	return findings
}

// requireProvenFork requires evidence, and then the refusal of writes.
func (s *simulation) requireProvenFork() {
	const writeRefusedNumber = 1290
	s.requireEvidence(alarmstore.KindFork, alarmstore.KindRollback)
	for _, replica := range s.listRunning(proof.RoleReplica) {
		err := s.runOnConnection(replica, func(conn *sqlclient.Conn) error {
			_, err := conn.Exec("INSERT INTO markers VALUES (0, 0)")
			return err
		})
		if !errors.Is(err, syscall.ECONNREFUSED) { // A node that has not caught up since its start may not serve SQL.
			require.EqualValues(s.t, writeRefusedNumber, sqlclient.GetErrorNumber(err), "write at %s: %v", replica.Name, err)
		}
	}
}

// verifyEvidence uses only the genesis file.
func (s *simulation) verifyEvidence(holder cluster.Node, alarm alarmstore.Alarm) *proof.Finding {
	content, err := durable.ReadFile(s.GetDisk(holder.Name), alarm.EvidenceFile)
	require.NoError(s.t, err, holder.Name)
	evidence, err := proof.ParseDocument[proof.Evidence](content)
	require.NoError(s.t, err, holder.Name)
	finding, err := evidence.Verify(s.trust)
	require.NoError(s.t, err, holder.Name)
	return finding
}

// recoverFromFork requires that every replica node ends with the surviving marker and without the abandoned ones.
func (s *simulation) recoverFromFork(r *fault.Round, forked fork) {
	nodes := s.listRunningPartyNodes()
	recovery := s.prepareRecovery("log", forked.survivors, true)
	interrupted := s.getMachine(r.DrawNodes(nodes, 1)[0])
	if interrupted == recovery.survivor {
		s.restartDuring(r, nodes, func() { s.executeRecovery(recovery) })
	} else {
		selected := trigger{"", r.Random.Int64N(150)}
		r.LogEvent("%s will lose its power at %+v", interrupted.Name, selected)
		fired := interrupted.armTrigger(selected, s.newPowerCut(interrupted.Name))
		s.executeRecovery(recovery)
		if s.waitForTrigger(interrupted, fired, time.Now().Add(3*time.Second)) {
			require.NoError(s.t, errors.Join(s.Reboot(interrupted.Name), interrupted.startProcess()))
		}
	}
	s.waitForEpoch(nodes, recovery.epoch)
	for _, replica := range s.listRunning(proof.RoleReplica) {
		for _, expected := range append(forked.abandonedMarkers, forked.survivingMarker) {
			isPresent, _ := s.readMarker(replica, expected)
			require.Equal(s.t, expected == forked.survivingMarker, isPresent, "presence of the marker %+v at %s", expected, replica.Name)
		}
	}
}
