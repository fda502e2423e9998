package simulation

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault"
)

// The methods in this file do what docs/guide/membership.md tells an operator to do.

// listRunning returns the running nodes with one of roles.
func (s *simulation) listRunning(roles ...proof.Role) []cluster.Node {
	return slices.DeleteFunc(s.Network.ListAllNodes(), func(member cluster.Node) bool {
		return !slices.Contains(roles, member.Role) || !s.IsRunning(member.Name)
	})
}

func (s *simulation) listRunningPartyNodes() []cluster.Node {
	return s.listRunning(proof.RoleReplica, proof.RoleVerifier)
}

func (s *simulation) waitForStatuses(nodes []cluster.Node, isExpected func(httpapi.Status) bool) {
	s.t.Helper()
	for _, member := range nodes {
		clustertest.WaitUntil(s.t, func() error { return member.CheckStatus(s.t.Context(), isExpected) })
	}
}

func (s *simulation) loadAdminKey(party string) ed25519.PrivateKey {
	key, err := secretfile.LoadKey(s.getPartyOrganization(party).getPath(governance.AdminKeyFileName))
	require.NoError(s.t, err)
	return key
}

func (s *simulation) approveByAll(proposal *governance.Proposal) {
	for _, party := range s.Network.ListParties() {
		require.NoError(s.t, proposal.Approve(s.loadAdminKey(party)))
	}
}

// createProposal returns a proposal that all parties have approved.
func (s *simulation) createProposal(through *machine, build governance.ActionBuilder, arguments ...string) *governance.Proposal {
	state, err := governance.FetchMembershipState(s.t.Context(), through.getOperatorConfig())
	require.NoError(s.t, err)
	action, err := build(state, arguments)
	require.NoError(s.t, err)
	proposal, err := governance.NewProposal(state, action)
	require.NoError(s.t, err)
	s.approveByAll(proposal)
	return proposal
}

// submitProposal repeats the command until it succeeds.
func (s *simulation) submitProposal(through *machine, proposal *governance.Proposal) (height proof.Height) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, func() (err error) {
		height, err = proposal.Submit(s.t.Context(), through.getOperatorConfig())
		return err
	})
	return height
}

func (s *simulation) startAddedNode(added *machine, proposal *governance.Proposal) {
	s.t.Helper()
	require.NoError(s.t, proposal.Install(added.getOperatorConfig()))
	require.NoError(s.t, added.startProcess())
}

func (s *simulation) rotateKey(name string) {
	s.t.Helper()
	s.LogEvent("rotating the key of %s", name)
	m := s.getMachine(name)
	clustertest.WaitUntil(s.t, func() error {
		_, err := governance.PartyAdmin{Config: m.getOperatorConfig(), AdminKey: s.loadAdminKey(m.Party)}.RotateKey(s.t.Context())
		return err
	})
	s.Statistics.AddCount("key rotations", 1)
}

// replaceLogNode gives the successor its predecessor's name, and stops the predecessor once the successor is ready.
// It passes the submission to runSubmission.
func (s *simulation) replaceLogNode(predecessor, through *machine, runSubmission func(submit func())) {
	s.t.Helper()
	s.LogEvent("replacing %s", predecessor.Name)
	isReady := func(status httpapi.Status) bool { return status.Ready }
	s.waitForStatuses(s.Network.ListNodes(proof.RoleLog), isReady)
	if !s.recentlyReplaced[predecessor.Name] && len(s.recentlyReplaced) == s.plan.logNodeCount/2 {
		s.skipTrustPeriod()
	}
	s.recentlyReplaced[predecessor.Name] = true
	s.synchronizeNodes(s.listRunningPartyNodes())
	created := s.createLogNode(predecessor.Name)
	proposal := s.createProposal(through, governance.BuildLogNodeReplacement, predecessor.Name, created.getDescriptorPath())
	predecessor.getProcess().isExitExpected.Store(true)
	runSubmission(func() { s.submitProposal(through, proposal) })
	successor := s.newMachines(created)[0]
	s.setMachines(successor)
	s.startAddedNode(successor, proposal)
	s.waitForStatuses(s.Network.ListNodes(proof.RoleLog), isReady)
	predecessor.kill()
	s.Statistics.AddCount("log node replacements", 1)
}

// skipTrustPeriod advances all wall clocks beyond the trust period, in steps after which the running nodes are still within theirs.
func (s *simulation) skipTrustPeriod() {
	const stepCount = 3
	s.LogEvent("a trust period passes")
	for range stepCount {
		s.skipTime(s.genesis.Limits.TrustPeriod()/stepCount + time.Minute)
		s.synchronizeNodes(s.listRunningPartyNodes())
		time.Sleep(2 * time.Second)
	}
	clear(s.recentlyReplaced)
}

func (s *simulation) skipTime(duration time.Duration) {
	s.skippedTime.Add(int64(duration))
	s.Statistics.AddCount("jumps of all clocks", 1)
}

// writeMembershipFile returns the path of a current membership file.
func (s *simulation) writeMembershipFile() (path string) {
	changes, err := governance.FetchHistory(s.t.Context(), s.getMachine("party1-verifier").getOperatorConfig())
	require.NoError(s.t, err)
	path = filepath.Join(s.directory, "current.membership")
	require.NoError(s.t, governance.ReplaceDocument(path, changes.MembershipFile))
	return path
}

// logRecovery is an approved recovery, with the machines of its log nodes.
type logRecovery struct {
	*governance.Proposal
	survivor *machine
	logNodes []*machine
	epoch    proof.Epoch
}

// prepareRecovery continues the branch of the first of candidates that the command accepts. It fills the new log nodes' disks,
// but does not start them.
func (s *simulation) prepareRecovery(logNamePrefix string, candidates []cluster.Node, allowsDataLoss bool) (recovery logRecovery) {
	var organizations []organization
	for number := range s.plan.logNodeCount {
		created := s.createLogNode(fmt.Sprint(logNamePrefix, number+1))
		organizations, recovery.logNodes = append(organizations, created), append(recovery.logNodes, s.newMachines(created)...)
	}
	clustertest.WaitUntil(s.t, func() (err error) {
		recovery.survivor, candidates = s.getMachine(candidates[0].Name), append(candidates[1:], candidates[0])
		recovery.Proposal, err = governance.CreateRecovery(s.t.Context(), recovery.survivor.getOperatorConfig(), listDescriptorPaths(organizations), allowsDataLoss)
		return err
	})
	s.approveByAll(recovery.Proposal)
	recovery.epoch = 1 + s.getStatus(recovery.survivor.Name).Epoch
	require.NoError(s.t, recovery.survivor.stop())
	source := recovery.survivor.getOperatorConfig()
	for _, logNode := range recovery.logNodes {
		require.NoError(s.t, ordering.RebuildDataDirectory(s.t.Context(), logNode.getOperatorConfig(), source, &recovery.Change, func(proof.Height) {}))
	}
	require.NoError(s.t, recovery.survivor.startProcess())
	return recovery
}

// installAnchor makes the party of through choose target.
func (s *simulation) installAnchor(through *machine, target governance.AnchorTarget, abandoned ...proof.Hash) {
	s.t.Helper()
	s.LogEvent("installing an anchor at %s", through.Name)
	_, err := governance.PartyAdmin{Config: through.getOperatorConfig(), AdminKey: s.loadAdminKey(through.Party)}.InstallAnchor(s.t.Context(), target, abandoned)
	if errors.Is(err, governance.ErrNotRestarted) && !s.IsRunning(through.Name) {
		// The machine has lost its power with the party's only anchor, so the siblings stop for the other parties' quorum.
		s.expectAlarms(alarmstore.KindConflictingRecovery)
		return
	}
	require.NoError(s.t, err)
}

func (s *simulation) getAnchorTarget(recovery logRecovery) governance.AnchorTarget {
	target, err := recovery.GetAnchorTarget()
	require.NoError(s.t, err)
	return target
}

// executeRecovery adds the new log nodes to the manifest, in place of those with their names. Each of parties, by default
// all, then installs the recovery at one of its nodes, and that is a running one if possible. It stops no node.
func (s *simulation) executeRecovery(recovery logRecovery, parties ...string) {
	s.LogEvent("recovering at height=%d of %s", recovery.Change.Action.GetBranchChange().SurvivingHeight, recovery.survivor.Name)
	s.setMachines(recovery.logNodes...)
	for _, logNode := range recovery.logNodes {
		s.Network.BackUpDisk(logNode.Name)
		s.startAddedNode(logNode, recovery.Proposal)
	}
	if parties == nil {
		parties = s.Network.ListParties()
	}
	for _, party := range parties {
		nodes := s.GetManifest().ListPartyNodes(party)
		if running := slices.DeleteFunc(slices.Clone(nodes), func(member cluster.Node) bool { return !s.IsRunning(member.Name) }); len(running) > 0 {
			nodes = running
		}
		s.installAnchor(s.getMachine(fault.DrawElement(s.random, nodes).Name), s.getAnchorTarget(recovery))
	}
	s.Statistics.AddCount("recoveries", 1)
}

func (s *simulation) waitForEpoch(nodes []cluster.Node, epoch proof.Epoch) {
	s.t.Helper()
	s.waitForStatuses(nodes, func(status httpapi.Status) bool { return status.Epoch == epoch && status.Ready })
}

// marker is a row that shows which branch a node follows.
type marker struct {
	id     int64
	height proof.Height
}

func (s *simulation) runOnConnection(replica cluster.Node, run func(*sqlclient.Conn) error) error {
	conn, err := sqlclient.Dial(s.t.Context(), replica.DSN, sqlclient.Options{Timeout: 15 * time.Second, Sockets: replica.Sockets})
	if err != nil {
		return err
	}
	defer conn.Close()
	return run(conn)
}

// insertMarker repeats the insert until replica acknowledges it.
func (s *simulation) insertMarker(replica cluster.Node) marker {
	s.t.Helper()
	s.lastMarkerID++
	inserted := marker{id: s.lastMarkerID}
	clustertest.WaitUntil(s.t, func() error {
		return s.runOnConnection(replica, func(conn *sqlclient.Conn) error {
			if _, err := conn.Exec("INSERT INTO markers VALUES (?, 0) ON DUPLICATE KEY UPDATE repetitions = repetitions + 1", inserted.id); err != nil {
				return err
			}
			height, err := conn.QueryInt("SELECT LEDGER_HEIGHT()")
			inserted.height = proof.Height(height)
			return err
		})
	})
	return inserted
}

// synchronizeNodes commits a marker at the first replica node of nodes, and waits until all of them have it.
func (s *simulation) synchronizeNodes(nodes []cluster.Node) marker {
	s.t.Helper()
	inserted := s.insertMarker(nodes[slices.IndexFunc(nodes, func(member cluster.Node) bool { return member.Role == proof.RoleReplica })])
	s.waitForStatuses(nodes, func(status httpapi.Status) bool { return status.Height >= inserted.height })
	return inserted
}

// readMarker reports whether replica has the marker, and whether it labels that read stale.
func (s *simulation) readMarker(replica cluster.Node, expected marker) (isPresent, isStale bool) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, func() error {
		return s.runOnConnection(replica, func(conn *sqlclient.Conn) error {
			return conn.QueryRow("SELECT COUNT(*), LEDGER_IS_STALE() FROM markers WHERE id = ?",
				func(row *sqlclient.Row) { isPresent, isStale = row.Int(0) > 0, row.Int(1) > 0 }, expected.id)
		})
	})
	return isPresent, isStale
}
