package consensus

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

const testStartTime = proof.Timestamp(1_800_000_000_000_000)

// testNode is log1 on a manual clock. It is its own Environment, and the test plays its peers.
type testNode struct {
	*Node
	t         *testing.T
	store     *ledger.Store
	elapsed   time.Duration
	isSyncing bool
	sent      []*RaftMessage
}

func (*testNode) SetPeers([]proof.Node)                  {}
func (*testNode) ReadDiskLevel() diskspace.Level         { return diskspace.Normal }
func (*testNode) PublishHeartbeat(Heartbeat)             {}
func (node *testNode) StartSync(HighWaterMark, bool)     { node.isSyncing = true }
func (node *testNode) ReadMonotonicClock() time.Duration { return node.elapsed }
func (node *testNode) ReadWallClock() proof.Timestamp    { return testStartTime.Add(node.elapsed) }

func (node *testNode) Send(_ proof.NodeID, message Message) {
	if envelope, isRaft := message.(*RaftMessage); isRaft {
		node.sent = append(node.sent, envelope)
	}
}

// startNode returns after the node has campaigned, so a single node is the leader.
func startNode(t *testing.T, genesis *proof.Genesis) *testNode {
	node := &testNode{t: t, store: ledgertest.OpenStore(t, genesis)}
	var err error
	node.Node, err = New(Config{
		Self: 1, PrivateKey: prooftest.DeriveKey("log1"), Membership: node.store.Membership().Latest(), Log: node.store, HighWaterMark: &HighWaterMark{},
		Environment: node, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	node.runFor(maxCampaignDelay)
	return node
}

// runFor advances the clock, with syncs that take no time.
func (node *testNode) runFor(duration time.Duration) {
	for end := node.elapsed + duration; ; {
		deadline, err := node.Advance()
		require.NoError(node.t, err)
		if node.isSyncing {
			node.isSyncing = false
			node.CompleteSync()
		} else {
			node.elapsed = min(deadline, end)
			if deadline > end {
				return
			}
		}
	}
}

func (node *testNode) receive(sender proof.NodeID, message RaftMessage) {
	message.epoch = 1
	node.HandleMessage(sender, &message)
	node.runFor(0)
}

type testClient struct {
	node    proof.Node
	replies []logclient.Reply
}

func (client *testClient) Peer() proof.Node { return client.node }

func (client *testClient) SendReply(reply logclient.Reply) {
	client.replies = append(client.replies, reply)
}

func (node *testNode) connectClient(replicaIndex int) *testClient {
	return &testClient{node: node.getMembership().ListNodes(proof.RoleReplica)[replicaIndex]}
}

func (node *testNode) submit(client *testClient, sequence uint64, bodySize int) {
	unsigned := proof.Submission{Node: client.node.ID, Sequence: sequence, Transactions: []proof.Transaction{{Body: make([]byte, bodySize)}}}
	submission, err := proof.DecodeSubmission(unsigned.Append(nil))
	require.NoError(node.t, err)
	node.Submit(client, sequence, submission)
}

func (node *testNode) listOrdered() (submissions []proof.Submission) {
	for height := range node.store.CheckpointHeight() {
		batch, err := node.store.ReadBatch(height + 1)
		require.NoError(node.t, err)
		require.NoError(node.t, batch.CheckLimits(node.store.Membership().At(height+1).Limits))
		submissions = append(submissions, batch.Submissions...)
	}
	return submissions
}

func TestLoneSubmitterIsOrderedWithoutDelay(t *testing.T) {
	node := startNode(t, prooftest.NewGenesis(1, 1, 1))
	for sequence := range uint64(5) {
		node.submit(node.connectClient(0), sequence, 10)
		node.runFor(0)
		require.Len(t, node.listOrdered(), int(sequence)+1)
	}
}

func TestManySubmittersShareBatches(t *testing.T) {
	const submitterCount, submissionCount = 40, 2000
	node := startNode(t, prooftest.NewGenesis(submitterCount, 1, 1))
	for index := range submissionCount {
		node.submit(node.connectClient(index%submitterCount), uint64(index), 10)
		node.runFor(time.Millisecond)
	}
	node.runFor(maxBatchGap)
	require.Len(t, node.listOrdered(), submissionCount)
	require.InDelta(t, int(submissionCount*time.Millisecond/maxBatchGap), int(node.store.Height()), 15)
}

func TestBatchGapFollowsTheTransactionRate(t *testing.T) {
	var meter loadMeter
	var now time.Duration
	for _, step := range []struct {
		submitterCount, transactionsPerMillisecond int
		expected                                   time.Duration
	}{{1, 5, 0}, {1, 100, maxRateGap}, {1, 15, time.Millisecond}, {40, 5, maxBatchGap}, {40, 15, 3 * time.Millisecond}, {40, 50, 3 * time.Millisecond}, {1, 1, 0}} {
		batch := &proof.Batch{TransactionHashes: make([]proof.Hash, step.transactionsPerMillisecond)}
		for id := range proof.NodeID(step.submitterCount) {
			batch.Submissions = append(batch.Submissions, proof.Submission{Node: id})
		}
		for start := now; now < start+3*loadWindow; now += time.Millisecond {
			if actual := meter.addBatch(now, batch); now >= start+loadWindow {
				require.Equal(t, step.expected, actual, "%+v after %v", step, now-start)
			}
		}
	}
}

func TestFloodingPartyIsRejectedAndDelaysNoOther(t *testing.T) {
	const floodCount = 100
	node := startNode(t, prooftest.NewGenesis(2, 1, 1))
	flooding, other := node.connectClient(0), node.connectClient(1)
	for sequence := range uint64(floodCount) {
		node.submit(flooding, sequence, 1<<20)
	}
	node.submit(other, 0, 10)
	node.runFor(time.Second)
	ordered := node.listOrdered()
	require.Equal(t, other.node.ID, ordered[1].Node)
	require.Empty(t, other.replies)
	require.Len(t, ordered, maxPartyCost>>20)
	require.Len(t, flooding.replies, floodCount-len(ordered)+1)
	for index, submission := range ordered[2:] {
		require.EqualValues(t, index+1, submission.Sequence)
	}
	for _, reply := range flooding.replies {
		require.ErrorIs(t, reply.Err(), logclient.ErrOverloaded)
	}
}

func TestSubmissionBudgetIsEnforced(t *testing.T) {
	genesis := prooftest.NewGenesis(1, 1, 1)
	genesis.Limits.SubmissionsPerSecond = 100
	node := startNode(t, genesis)
	for sequence := range uint64(1000) {
		node.submit(node.connectClient(0), sequence, 0)
	}
	node.runFor(time.Second - submissionBurst)
	require.InDelta(t, submissionBudgetFactor*100, len(node.listOrdered()), 2)
}

func TestQueuedSubmissionsAreCheckedAgainstNewMembership(t *testing.T) {
	node := startNode(t, prooftest.NewGenesis(3, 1, 1))
	proposer, removed := node.connectClient(0), node.connectClient(2)
	change, err := prooftest.ApproveAction(node.getMembership(), proof.ConfigAction{RemoveParty: &removed.node.Party})
	require.NoError(t, err)
	unapproved := *change
	unapproved.Approvals = change.Approvals[:1]
	node.Propose(proposer, 1, &unapproved)
	node.Propose(proposer, 2, change)
	node.Propose(proposer, 3, change)
	node.submit(removed, 1, 10)
	node.runFor(time.Second)
	require.ErrorContains(t, proposer.replies[0].Err(), "expected at least 2 approvals")
	require.Equal(t, []logclient.Reply{{RequestID: 2, Height: 2}, {RequestID: 3, Height: 2}}, proposer.replies[1:])
	require.ErrorIs(t, removed.replies[0].Err(), logclient.ErrInvalid)
	require.Empty(t, node.listOrdered())
}

func electAmongThree(t *testing.T) *testNode {
	node := startNode(t, prooftest.NewGenesis(1, 1, 3))
	node.receive(2, RaftMessage{Type: raftpb.MsgPreVoteResp, Term: 1})
	node.receive(2, RaftMessage{Type: raftpb.MsgVoteResp, Term: 1})
	require.True(t, node.Status().AcceptsRequests)
	return node
}

func (node *testNode) acknowledge(signer proof.NodeID, head proof.LogHead) {
	membership := node.getMembership()
	signed := head.Sign(membership.GetSigningID(), signer, prooftest.DeriveKey(membership.LogNodes[signer-1].Name))
	node.receive(signer, RaftMessage{Type: raftpb.MsgAppResp, Term: head.Term, Index: uint64(head.Height), signatures: []headSignature{{head.Height, signed.Signature}}})
}

func TestSignatureOverAnotherRootFormsNoCheckpoint(t *testing.T) {
	node := electAmongThree(t)
	corrupted := node.getLogHead(1)
	corrupted.Root[0] ^= 1
	node.acknowledge(2, corrupted)
	require.Nil(t, node.store.Checkpoint())
	node.acknowledge(3, node.getLogHead(1))
	require.NoError(t, node.store.Checkpoint().Verify(node.getMembership()))
}

func TestLeaderWithoutCheckpointsResigns(t *testing.T) {
	node := electAmongThree(t)
	for range checkpointTimeout / tickInterval {
		require.True(t, node.Status().AcceptsRequests)
		node.receive(2, RaftMessage{Type: raftpb.MsgHeartbeatResp, Term: 1})
		node.runFor(tickInterval)
	}
	require.False(t, node.Status().AcceptsRequests)
}

func TestReplacementNeedsMajorityOfRemainingNodes(t *testing.T) {
	node := electAmongThree(t)
	node.acknowledge(2, node.getLogHead(1))
	replacement := &proof.LogNodeReplacement{Removed: 2, Added: prooftest.NewNode(9, "log9", proof.RoleLog, 0)}
	change, err := prooftest.ApproveAction(node.getMembership(), proof.ConfigAction{ReplaceLogNode: replacement})
	require.NoError(t, err)
	client := node.connectClient(0)
	node.Propose(client, 1, change)
	node.runFor(0)
	require.ErrorIs(t, client.replies[0].Err(), logclient.ErrNoMajority)
}

func TestFollowerSignsOnlyValidBatchesOfCurrentTerm(t *testing.T) {
	for name, test := range map[string]struct {
		editHeader             func(*proof.Header)
		expectedHeight         proof.Height
		expectedSignatureCount int
	}{
		"valid":            {func(*proof.Header) {}, 1, 1},
		"earlier term":     {func(header *proof.Header) { header.Term-- }, 1, 0},
		"later term":       {func(header *proof.Header) { header.Term++ }, 0, 0},
		"future timestamp": {func(header *proof.Header) { header.Timestamp = testStartTime.Add(time.Minute) }, 0, 0},
		"broken chain":     {func(header *proof.Header) { header.PreviousHash[0] ^= 1 }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, prooftest.NewGenesis(1, 1, 3))
			batch := proof.NewBatch(node.getMembership(), nil, 2, testStartTime, nil, nil)
			test.editHeader(&batch.Header)
			batch.Encoded = batch.Header.Append(nil)
			node.receive(2, RaftMessage{Type: raftpb.MsgApp, Term: 2, batchList: batchList{batches: []*proof.Batch{batch}}})
			signatureCount := 0
			for _, message := range node.sent {
				signatureCount += len(message.signatures)
			}
			require.Equal(t, test.expectedHeight, node.store.Height())
			require.Equal(t, test.expectedSignatureCount, signatureCount)
		})
	}
}

func TestCandidateWithFutureBatchGetsNoVote(t *testing.T) {
	node := startNode(t, prooftest.NewGenesis(1, 1, 3))
	node.receive(2, RaftMessage{Type: raftpb.MsgVote, Term: 2, unconfirmedTime: testStartTime.Add(time.Hour)})
	node.receive(3, RaftMessage{Type: raftpb.MsgVote, Term: 2, unconfirmedTime: testStartTime})
	require.Equal(t, HardState{Term: 2, Vote: 3}, node.hardState)
}

func TestMostPartiesDecideBetweenTwoContradictingClocks(t *testing.T) {
	for _, peerOffset := range []time.Duration{-20 * time.Second, 20 * time.Second} {
		node := startNode(t, prooftest.NewGenesis(3, 1, 3))
		local := node.ReadWallClock()
		earlier, later := min(local, local.Add(peerOffset)), max(local, local.Add(peerOffset))
		node.HandleMessage(2, clockSample{wallClock: local.Add(peerOffset)})
		node.ObservePartyClock(1, later)
		node.ObservePartyClock(2, later.Add(time.Hour))
		require.Equal(t, earlier, node.estimateTime(), "one party cannot move the time ahead")
		node.ObservePartyClock(3, later)
		require.Equal(t, later, node.estimateTime())
		require.GreaterOrEqual(t, node.getTimestampLimit(), later)
	}
}
