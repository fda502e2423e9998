package anchor_test

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

const period = 72 * time.Hour

var (
	genesis = prooftest.NewGenesis(3, 1, 3)
	start   = proof.NewTimestamp(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	late    = start.Add(2 * period)
)

// testLedger has only headers.
type testLedger struct {
	t       testing.TB
	history *proof.MembershipHistory
	headers []proof.Header
}

func newLedger(t testing.TB) *testLedger {
	history, err := proof.NewMembershipHistory(genesis)
	require.NoError(t, err)
	return (&testLedger{t: t, history: history}).extend(start, nil)
}

func (ledger *testLedger) Height() proof.Height                 { return proof.Height(len(ledger.headers)) }
func (ledger *testLedger) PrunedHeight() proof.Height           { return 0 }
func (ledger *testLedger) LastHeader() proof.Header             { return ledger.headers[len(ledger.headers)-1] }
func (ledger *testLedger) Membership() *proof.MembershipHistory { return ledger.history }

func (ledger *testLedger) RootAt(height proof.Height) (proof.Hash, error) {
	var tree merkle.Tree
	for _, header := range ledger.headers[:height] {
		tree.Append(header.Hash())
	}
	return tree.Root(), nil
}

func (ledger *testLedger) getPosition() anchor.Position {
	root, _ := ledger.RootAt(ledger.Height())
	return anchor.Position{Height: ledger.Height(), LogRoot: root}
}

// extend returns a copy with one more batch.
func (ledger *testLedger) extend(timestamp proof.Timestamp, change *proof.ConfigChange) *testLedger {
	history, err := ledger.history.Apply(ledger.Height()+1, change)
	require.NoError(ledger.t, err)
	header := proof.Header{Height: ledger.Height() + 1, Timestamp: timestamp, ConfigChangeHash: change.Hash()}
	return &testLedger{ledger.t, history, append(slices.Clip(ledger.headers), header)}
}

func (ledger *testLedger) apply(timestamp proof.Timestamp, action proof.ConfigAction) *testLedger {
	change, err := prooftest.ApproveAction(ledger.history.Latest(), action)
	require.NoError(ledger.t, err)
	return ledger.extend(timestamp, change)
}

// startBranch returns a ledger with one batch of a new branch.
func (ledger *testLedger) startBranch(logNodeID proof.NodeID) *testLedger {
	position := ledger.getPosition()
	return ledger.apply(start, ledger.history.Latest().NewBranchAction(proof.ForkRecovery{
		SurvivingHeight: position.Height, SurvivingRoot: position.LogRoot, LogNodes: []proof.Node{newLogNode(logNodeID)},
	})).extend(start, nil)
}

func newLogNode(id proof.NodeID) proof.Node {
	return prooftest.NewNode(id, fmt.Sprint("log", id), proof.RoleLog, 0)
}

func (ledger *testLedger) getBranchID() proof.Hash { return ledger.history.Latest().GetBranchID() }

func (ledger *testLedger) countersign() *proof.StatementProof {
	membership, position := ledger.history.At(ledger.Height()), ledger.getPosition()
	return anchor.ProveStatement(ledger.history, prooftest.SignStatement(membership, proof.Statement{
		Epoch: membership.Epoch, FirstHeight: position.Height, LastHeight: position.Height, LogRoot: position.LogRoot, MembershipHash: membership.Hash,
	}))
}

// signAnchor returns an anchor of party1 at the end of the ledger, after a round trip through JSON.
func (ledger *testLedger) signAnchor(keyName string, decision anchor.Decision) *anchor.Anchor {
	decision.Party, decision.Position = max(decision.Party, 1), ledger.getPosition()
	content, err := json.Marshal(anchor.Sign(decision, anchor.GetChain(ledger.history), prooftest.DeriveKey(keyName)))
	require.NoError(ledger.t, err)
	decoded, err := proof.ParseDocument[anchor.Anchor](content)
	require.NoError(ledger.t, err)
	require.NoError(ledger.t, decoded.Verify(genesis))
	return decoded
}

// startMachine starts party1-replica1, whose key was created at start. installed may be nil.
func startMachine(ledger *testLedger, installed *anchor.Anchor, record anchor.Record, now proof.Timestamp) *anchor.Machine {
	initial := anchor.GetChain(ledger.history.TruncateAfter(0))
	if installed != nil {
		initial = installed.GetChain()
	}
	knowledge, err := anchor.NewKnowledge(genesis, initial, installed, record)
	require.NoError(ledger.t, err)
	machine := anchor.NewMachine(anchor.Config{Genesis: genesis, Self: genesis.Parties[0].Nodes[0], Knowledge: knowledge, Ledger: ledger, CurrentAt: start}, now)
	machine.ObserveLedger(false, now)
	return machine
}

func TestOnlyBatchesAndHeartbeatsWithinThePeriodRenewIt(t *testing.T) {
	ledger := newLedger(t)
	machine := startMachine(ledger, nil, anchor.Record{}, start)
	require.Equal(t, anchor.Following, machine.GetState(start.Add(period-time.Minute)))
	require.Equal(t, anchor.Unconfirmed, machine.GetState(start.Add(period)))

	*ledger = *ledger.extend(start.Add(10*period), nil)
	machine.ObserveLedger(false, start.Add(time.Hour))
	require.Equal(t, anchor.Following, machine.GetState(start.Add(period)))
	require.Equal(t, anchor.Unconfirmed, machine.GetState(start.Add(period+time.Hour)), "a postdated batch counts from its arrival")

	idle := startMachine(newLedger(t), nil, anchor.Record{}, start)
	idle.ObserveLedger(true, start.Add(time.Hour))
	require.Equal(t, anchor.Following, idle.GetState(start.Add(period)))

	for _, expired := range []*anchor.Machine{machine, idle} {
		expired.ObserveLedger(true, late)
		require.Equal(t, anchor.Unconfirmed, expired.GetState(late))
		require.Equal(t, anchor.Unconfirmed, startMachine(ledger, nil, expired.GetRecord(), late).GetState(late))
	}
}

func TestConfirmationNeedsAQuorumsCheckpointsInTheLedger(t *testing.T) {
	common := newLedger(t)
	genuine, forged := common.extend(late, nil), common.extend(late-1, nil)
	for source, expected := range map[*testLedger]anchor.State{genuine: anchor.Following, forged: anchor.Unconfirmed} {
		ledger := new(*common)
		machine := startMachine(ledger, nil, anchor.Record{}, late)
		require.Len(t, machine.ListAwaitedVerifiers(late), 3)
		for range 2 {
			machine.AcceptAnswer(1, anchor.Position{}, late)
			machine.AcceptAnswer(2, genuine.getPosition(), late)
			machine.AcceptAnswer(9, anchor.Position{}, late)
			machine.ObserveLedger(true, late)
			require.Equal(t, anchor.Unconfirmed, machine.GetState(late))
		}
		*ledger = *source
		machine.ObserveLedger(true, late)
		require.Equal(t, expected, machine.GetState(late))
		require.Equal(t, expected == anchor.Following, len(machine.ListAwaitedVerifiers(late)) == 0)
	}
}

func TestCurrentAnchorConfirmsALedgerOnlyOnceThatHasItsPosition(t *testing.T) {
	common := newLedger(t)
	genuine, forged := common.extend(late, nil), common.extend(late-1, nil)
	installed := genuine.signAnchor("party1", anchor.Decision{IssuedAt: late, CurrentAt: late})
	for source, expected := range map[*testLedger]anchor.State{genuine: anchor.Following, forged: anchor.RollingBack, common: anchor.Unconfirmed} {
		ledger := new(*common)
		machine := startMachine(ledger, installed, anchor.Record{}, late)
		*ledger = *source
		machine.ObserveLedger(true, late)
		require.Equal(t, expected, machine.GetState(late))
		_, needsRollback := machine.GetRollbackTarget()
		require.Equal(t, expected != anchor.Following, needsRollback)
	}
	postdated := genuine.signAnchor("party1", anchor.Decision{IssuedAt: late, CurrentAt: late.Add(period)})
	require.Equal(t, anchor.Unconfirmed, startMachine(genuine, postdated, anchor.Record{}, late).GetState(late))
}

func TestEmptyLedgerKeepsTheBranchKeysAndPeriodOfTheRecord(t *testing.T) {
	ledger := newLedger(t).startBranch(100).apply(start.Add(period/2), proof.ConfigAction{RemoveParty: new(proof.PartyID(3))})
	machine := startMachine(ledger, nil, anchor.Record{}, start.Add(period/2))
	_, err := machine.AcceptStatement(ledger.countersign())
	require.NoError(t, err)
	refilled := newLedger(t)
	emptied := startMachine(refilled, nil, machine.GetRecord(), start.Add(period))
	require.Equal(t, ledger.history.Latest().Hash, emptied.GetMembership().Hash)
	require.Equal(t, anchor.Unconfirmed, emptied.GetState(start.Add(period)))
	*refilled = *ledger
	require.Equal(t, anchor.Following, emptied.GetState(start.Add(period)))
}

func TestStatementOfAnotherBranchStopsANodeUntilItsAnchorDecides(t *testing.T) {
	parent := newLedger(t)
	first, second := parent.startBranch(100), parent.startBranch(101)
	machine := startMachine(parent, nil, anchor.Record{}, start)
	for _, ledger := range []*testLedger{parent, first, second} {
		_, err := machine.AcceptStatement(ledger.countersign())
		require.NoError(t, err)
	}
	require.Equal(t, []proof.Hash{first.getBranchID(), second.getBranchID()}, machine.ListConflicts())
	record := machine.GetRecord()
	require.Equal(t, anchor.Stopped, startMachine(parent, nil, record, start).GetState(start))
	require.Equal(t, anchor.Stopped, startMachine(first, first.signAnchor("party1", anchor.Decision{IssuedAt: start}), record, start).GetState(start))

	machine = startMachine(first, first.signAnchor("party1", anchor.Decision{IssuedAt: start, Abandoned: []proof.Hash{second.getBranchID()}}), record, start)
	for _, step := range []struct {
		countersigned *testLedger
		expected      anchor.State
	}{{parent, anchor.AwaitingQuorum}, {second, anchor.AwaitingQuorum}, {first, anchor.Following}, {second.startBranch(102), anchor.Stopped}} {
		_, err := machine.AcceptStatement(step.countersigned.countersign())
		require.NoError(t, err)
		require.Equal(t, step.expected, machine.GetState(start))
	}
}

func TestBranchWithoutTheCurrentQuorumStopsNoNode(t *testing.T) {
	founded := newLedger(t)
	current := founded.apply(start, proof.ConfigAction{RemoveParty: new(proof.PartyID(1))})
	forged := founded.startBranch(100)
	unsigned := current.startBranch(100).countersign()
	unsigned.Signatures = unsigned.Signatures[:1]
	machine := startMachine(current, nil, anchor.Record{}, start)
	for expected, statement := range map[string]*proof.StatementProof{"no majority of the current": forged.countersign(), "at least 2 signatures": unsigned} {
		_, err := machine.AcceptStatement(statement)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, anchor.Following, machine.GetState(start))

	// A node that is catching up resumes when it learns of the removal.
	lagging := new(*founded)
	machine = startMachine(lagging, nil, anchor.Record{}, start)
	_, err := machine.AcceptStatement(forged.countersign())
	require.NoError(t, err)
	require.Equal(t, anchor.Stopped, machine.GetState(start))
	*lagging = *current
	machine.ObserveLedger(false, start)
	require.Equal(t, anchor.Following, machine.GetState(start))

	// The branch abandons an admission, after which its three approvers are no quorum.
	admit := func(ledger *testLedger, id proof.PartyID) *testLedger {
		return ledger.apply(start, proof.ConfigAction{AdmitParty: new(prooftest.NewParty(id, 10*proof.NodeID(id), 1))})
	}
	machine = startMachine(admit(admit(founded, 4), 5), nil, anchor.Record{}, start)
	require.Equal(t, 4, machine.GetMembership().Quorum())
	_, err = machine.AcceptStatement(admit(founded, 4).startBranch(100).countersign())
	require.NoError(t, err)
	require.Equal(t, anchor.Stopped, machine.GetState(start))
}

func TestOnlyThePartysOwnKeyMovesANode(t *testing.T) {
	parent := newLedger(t)
	branch, next := parent.startBranch(100), anchor.Decision{IssuedAt: start + 1}
	setAdminKey := func(ledger *testLedger, party proof.PartyID) *testLedger {
		return ledger.apply(start, proof.ConfigAction{SetAdminKey: &proof.PartyAdminKey{Party: party, AdminKey: proof.GetPublicKey(prooftest.DeriveKey("successor"))}})
	}
	altered := branch.signAnchor("party1", next)
	altered.Height--
	withoutNode := parent.apply(start, proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 1, Nodes: genesis.Parties[0].Nodes[1:]}}).startBranch(100)
	for name, test := range map[string]struct {
		ledger        *testLedger
		received      *anchor.Anchor
		expectedError string
	}{
		"own key":                        {parent, branch.signAnchor("party1", next), ""},
		"approved successor":             {setAdminKey(parent, 1), branch.signAnchor("successor", next), ""},
		"missed successor":               {parent, setAdminKey(branch, 1).signAnchor("successor", next), ""},
		"successor on a competing chain": {setAdminKey(parent, 2), setAdminKey(branch, 1).signAnchor("successor", next), "expected"},
		"other party's successor":        {parent, setAdminKey(branch, 2).signAnchor("successor", next), "expected"},
		"retired key":                    {setAdminKey(parent, 1), branch.signAnchor("party1", next), "expected"},
		"other party's key":              {parent, branch.signAnchor("party2", next), "expected"},
		"other party":                    {parent, branch.signAnchor("party2", anchor.Decision{Party: 2, IssuedAt: start + 1}), "does not concern"},
		"not newer":                      {parent, branch.signAnchor("party1", anchor.Decision{IssuedAt: start}), "does not concern"},
		"fast clock":                     {parent, branch.signAnchor("party1", anchor.Decision{IssuedAt: late}), ""},
		"highest time":                   {parent, branch.signAnchor("party1", anchor.Decision{IssuedAt: math.MaxInt64}), "future"},
		"abandoned removal":              {parent.apply(start, proof.ConfigAction{RemoveParty: new(proof.PartyID(1))}), branch.signAnchor("party1", next), ""},
		"altered":                        {parent, altered, "signature"},
		"without the node":               {parent, withoutNode.signAnchor("party1", next), "lacks node"},
	} {
		machine := startMachine(test.ledger, parent.signAnchor("party1", anchor.Decision{IssuedAt: start}), anchor.Record{}, start)
		if err := machine.CheckAnchor(test.received, start); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
		} else {
			require.NoError(t, err, name)
			machine.SetAnchor(test.received, start)
			require.Equal(t, anchor.RollingBack, machine.GetState(start), name)
		}
	}

	// The first two parties are the quorum, so party3 has not approved its new key.
	imposed := setAdminKey(parent, 3)
	for known, chosen := range map[*testLedger]*testLedger{imposed: branch, parent: setAdminKey(branch, 3)} {
		machine := anchor.NewMachine(anchor.Config{
			Genesis: genesis, Self: genesis.Parties[2].Nodes[0], Knowledge: anchor.Knowledge{Chain: anchor.GetChain(known.history)}, Ledger: known,
		}, start)
		require.ErrorContains(t, machine.CheckAnchor(chosen.signAnchor("successor", anchor.Decision{Party: 3, IssuedAt: start}), start), "imposed")
	}
}

func TestAnchorOfTheSameLedgerNeedsNoRestart(t *testing.T) {
	ledger := newLedger(t)
	machine := startMachine(ledger, nil, anchor.Record{}, late)
	machine.SetAnchor(ledger.signAnchor("party1", anchor.Decision{IssuedAt: late, CurrentAt: late}), late)
	require.Equal(t, anchor.Following, machine.GetState(late))
}

func TestNoMajorityOfLogNodesRetiresWithinATrustPeriod(t *testing.T) {
	replace := func(ledger *testLedger, index int, now proof.Timestamp) (*testLedger, error) {
		removed := ledger.history.Latest().LogNodes[index].ID
		next := ledger.apply(now, proof.ConfigAction{ReplaceLogNode: &proof.LogNodeReplacement{Removed: removed, Added: newLogNode(200 + proof.NodeID(ledger.Height()))}})
		return next, anchor.CheckReplacement(ledger.history, next.history.Latest(), now, func(height proof.Height) (proof.Timestamp, error) {
			return ledger.headers[height-1].Timestamp, nil
		})
	}
	first, err := replace(newLedger(t), 0, start)
	require.NoError(t, err)
	second, err := replace(first, 0, start.Add(time.Hour))
	require.NoError(t, err, "each membership has lost only one key")
	limits := proof.DefaultLimits()
	limits.TrustPeriodHours = 2
	for _, ledger := range []*testLedger{second, second.apply(start.Add(time.Hour), proof.ConfigAction{SetLimits: &limits})} {
		_, err = replace(ledger, 1, start.Add(period))
		require.ErrorContains(t, err, "within trust_period_hours")
		_, err = replace(ledger, 1, start.Add(period+time.Hour))
		require.NoError(t, err)
	}
	single := second.startBranch(100).history
	next := *single.Latest()
	next.LogNodes = []proof.Node{newLogNode(200)}
	require.ErrorContains(t, anchor.CheckReplacement(single, &next, late, nil), "the only log node", "below format version 4, only this check refuses it")
}

func FuzzCheckAnchor(f *testing.F) {
	parent := newLedger(f)
	signed := parent.startBranch(100).signAnchor("party1", anchor.Decision{IssuedAt: start})
	content, err := json.Marshal(signed)
	require.NoError(f, err)
	f.Add(content)
	machine := startMachine(parent, nil, anchor.Record{}, start)
	f.Fuzz(func(t *testing.T, content []byte) {
		if received, err := proof.ParseDocument[anchor.Anchor](content); err == nil && machine.CheckAnchor(received, start) == nil {
			require.Equal(t, signed.Position, received.Position)
			require.Equal(t, signed.MembershipHash, received.GetChain().Membership.Hash)
		}
	})
}
