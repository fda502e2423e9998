// Package consensus is the logic of a log node: Raft, batching, checkpoints, the restart rule and
// changes of the voters. docs/internals/ordering.md explains the protocol.
//
// A Node is a deterministic state machine. It has no goroutines and reaches the clock, the network
// and the disk only through Environment and Log, so the simulation runs the same code as production.
package consensus

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/vinterhall/vinterdb/proof"
)

// noDeadline is later than every reading of the monotonic clock.
const noDeadline = time.Duration(math.MaxInt64)

// Config configures a Node. Every field except Predecessors, CatchUpReader and HighWaterMark is required.
type Config struct {
	Self       proof.NodeID
	PrivateKey ed25519.PrivateKey
	// Membership is the newest one known from outside the Log. It names the peers of a node whose Log
	// has not reached it.
	Membership *proof.Membership
	// Predecessors are the log nodes before the replacement that added this one, if any. In a log of
	// one node they are the only source of the batches.
	Predecessors []proof.Node
	Log          Log
	// CatchUpReader replaces Log for the reads that a lagging peer causes. It may fail below the checkpoint
	// instead of waiting for an archive, because those reads are retried.
	CatchUpReader BatchReader
	HardState     HardState
	// HighWaterMark is the last one stored, or nil if it has been lost.
	HighWaterMark *HighWaterMark
	Environment   Environment
	// Random must be seeded differently at every start.
	Random *rand.Rand
	Logger *slog.Logger
}

// Node is one run of a log node. It is not safe for concurrent use. The caller must call Advance
// after each input and at the deadline that Advance returns.
type Node struct {
	config      Config
	log         Log
	environment Environment
	logger      *slog.Logger
	// incarnation distinguishes this run from all others of the same node.
	incarnation uint64
	// now is the monotonic clock at the start of the current input.
	now time.Duration
	// err is the failure that stopped the node.
	err           error
	overloadCount uint64

	hardState HardState
	// raft is nil while the node recovers: it then neither votes, acknowledges nor signs.
	raft *raft.RawNode
	// leadership is nil unless the node is the leader.
	leadership *leadership
	// stagedBatches are the consecutive batches that the current input has passed to raft in encoded form.
	stagedBatches []*proof.Batch

	clock       networkClock
	roundTrips  roundTripState
	handovers   handoverState
	syncer      syncState
	election    electionState
	voters      voterState
	statusQuery peerStatusQuery
	recovery    recoveryState
	checkpoints checkpointState
	shares      shareState
}

// New starts a node. Unless config.HighWaterMark shows that the disk is current, it starts in recovery.
func New(config Config) (*Node, error) {
	if config.CatchUpReader == nil {
		config.CatchUpReader = config.Log
	}
	node := &Node{
		config: config, log: config.Log, environment: config.Environment, logger: config.Logger,
		incarnation: config.Random.Uint64() | 1, hardState: config.HardState,
		clock:       networkClock{offsets: map[proof.NodeID]proof.Timestamp{}, partyOffsets: map[proof.PartyID]proof.Timestamp{}},
		roundTrips:  roundTripState{peers: map[proof.NodeID]*peerRoundTrip{}},
		election:    electionState{ignoredUntil: map[proof.NodeID]time.Duration{}},
		shares:      shareState{nonce: config.Random.Uint64()>>1 + 1, peerNonces: map[proof.NodeID]uint64{}, recoveries: map[proof.NodeID]uint64{}},
		statusQuery: newPeerStatusQuery(),
		checkpoints: checkpointState{stopDeadline: noDeadline},
	}
	node.handleInput(func() {
		// A crash can leave a batch on the disk without the term that was stored after it.
		node.raiseTerm(node.getLastEntry().Term)
		// After a process crash, what the node has just read may exist only in the page cache.
		node.syncer.hasUnsyncedWrites = true
		node.updateVoters()
		if config.HighWaterMark != nil && !node.isInOldEpoch() && node.isDiskCurrent(*config.HighWaterMark) {
			node.election.voteFloor = config.HighWaterMark.VoteFloor
			node.endRecovery("the disk matches the high-water mark")
		}
	})
	return node, node.err
}

// stopError unwinds a failure to handleInput. The Raft library reports storage errors only by
// panicking, so the package uses that one mechanism for all of them.
type stopError struct{ error }

func stopOnError(err error) {
	if err != nil {
		panic(stopError{err})
	}
}

func getOrStop[T any](value T, err error) T {
	stopOnError(err)
	return value
}

// handleInput runs handle and the effects that follow from it, unless the node has stopped.
func (node *Node) handleInput(handle func()) {
	if node.err != nil {
		return
	}
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case stopError:
			node.err = failure.error
		default:
			panic(failure)
		}
	}()
	node.now = node.environment.ReadMonotonicClock()
	handle()
	node.processRaftOutput()
}

// Advance does the work that is due, and returns the monotonic time of the next. An error is
// permanent: the node then ignores all input.
func (node *Node) Advance() (deadline time.Duration, err error) {
	node.handleInput(func() {
		deadline = min(node.advanceRecovery(), node.advanceLeadership(), node.advanceClock(),
			node.advanceElection(), node.advanceStatusQuery(), node.enforceFormatVersion())
		node.startSync()
	})
	return deadline, node.err
}

// HandleMessage processes a result of DecodeMessage from the authenticated log node sender.
func (node *Node) HandleMessage(sender proof.NodeID, message Message) {
	node.handleInput(func() {
		if containsNode(node.voters.peers, sender) {
			message.deliver(node, sender)
		}
	})
}

// Status is a summary of a Node's state.
type Status struct {
	Term uint64
	// Leader is 0 if none is known.
	Leader proof.NodeID
	// AcceptsRequests is set on a leader that is not handing over.
	AcceptsRequests bool
	// IsFull is set on a leader that refuses transactions for lack of disk space.
	IsFull       bool
	IsRecovering bool
	// IsCatchingUp is set on a follower that has not recently reached a checkpoint of its leader.
	IsCatchingUp bool
	// IsJoining is set on an added node until the batch that ends the joint configuration has a checkpoint.
	IsJoining bool
}

// Status returns the current status.
func (node *Node) Status() Status {
	return Status{
		Term: node.hardState.Term, Leader: node.election.leader,
		AcceptsRequests: node.acceptsRequests(), IsFull: node.isLogFull(), IsRecovering: node.raft == nil,
		IsCatchingUp: node.leadership == nil && node.now >= node.checkpoints.caughtUpUntil,
		IsJoining:    node.isJoining(),
	}
}

func (node *Node) getLastEntry() EntryID {
	header := node.log.LastHeader()
	return EntryID{header.Term, header.Height}
}

// readHeader returns the zero Header for height 0.
func readHeader(log Log, height proof.Height) proof.Header {
	if height == 0 {
		return proof.Header{}
	}
	header, err := log.ReadHeader(height)
	if err != nil {
		stopOnError(fmt.Errorf("read the header at height=%d: %w", height, err))
	}
	return header
}

func (node *Node) containsEntry(id EntryID) bool {
	return id.Height <= node.getLastEntry().Height && readHeader(node.log, id.Height).Term == id.Term
}

// getMembership returns the membership that governs the next batch.
func (node *Node) getMembership() *proof.Membership { return node.log.Membership().Latest() }

// drawDuration returns a uniformly random duration in [minimum, maximum).
func (node *Node) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(node.config.Random.Int64N(int64(maximum-minimum)))
}
