package consensus

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// maxMessageBytes bounds the batches in one message, except that one batch is always allowed.
	maxMessageBytes   = 1 << 20
	maxMessageBatches = 64
	// The inflight limits bound what one follower has not acknowledged. They also bound how long one
	// acknowledgement from a lagging follower can make the leader read from its disk.
	maxInflightBytes    = 16 << 20
	maxInflightMessages = 256
)

// startRaft creates the Raft state machine as a follower, from the hard state and the log.
func (node *Node) startRaft() {
	committed := uint64(node.log.CheckpointHeight())
	for _, applied := range node.log.Membership().Changes() {
		if applied.Change.Action.GetBranchChange() != nil {
			// A rebuilt log has no checkpoint yet, but the parties' quorum has made it final.
			committed = max(committed, uint64(applied.Height))
		}
	}
	node.checkpoints.forgottenHeight = node.getLastEntry().Height
	node.raft = getOrStop(raft.NewRawNode(&raft.Config{
		ID: uint64(node.config.Self),
		Storage: raftStorage{
			log:       node.log,
			batches:   node.config.CatchUpReader,
			hardState: &raftpb.HardState{Term: new(node.hardState.Term), Vote: new(uint64(node.hardState.Vote)), Commit: &committed},
			confState: &raftpb.ConfState{Voters: listRaftIDs(node.voters.incoming), VotersOutgoing: listRaftIDs(node.voters.outgoing), AutoLeave: new(false)},
		},
		Applied: committed,
		// Only a leader ticks. See electionState for the timers of the other roles.
		ElectionTick:              quorumCheckTicks,
		HeartbeatTick:             1,
		CheckQuorum:               true,
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		Logger:                    raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	}))
	node.handleRoleChange(raft.SoftState{RaftState: raft.StateFollower})
}

// raftStorage presents a Log to the Raft library. The log is never compacted, so it has no snapshots.
type raftStorage struct {
	log       Log
	batches   BatchReader
	hardState *raftpb.HardState
	confState *raftpb.ConfState
}

func (storage raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return storage.hardState, storage.confState, nil
}

func (storage raftStorage) Entries(begin, end, maxBytes uint64) (entries []*raftpb.Entry, _ error) {
	batches, err := readEncodedBatches(storage.batches, proof.Height(begin), proof.Height(min(end, begin+maxMessageBatches)-1), maxBytes)
	if err != nil && proof.Height(begin) <= storage.log.CheckpointHeight() {
		// Only a lagging follower needs these batches. The library retries while they are repaired or fetched from the archive.
		return nil, raft.ErrCompacted
	}
	stopOnError(err)
	for _, encoded := range batches {
		entries = append(entries, newRaftEntry(getOrStop(proof.DecodeHeader(encoded)), encoded))
	}
	return entries, nil
}

func (storage raftStorage) Term(index uint64) (uint64, error) {
	if height := proof.Height(index); height > 0 && height < storage.log.CheckpointHeight() {
		header, err := storage.batches.ReadHeader(height)
		if err != nil { // As in Entries.
			return 0, raft.ErrCompacted
		}
		return header.Term, nil
	}
	return readHeader(storage.log, proof.Height(index)).Term, nil
}

func (storage raftStorage) LastIndex() (uint64, error) {
	return uint64(storage.log.LastHeader().Height), nil
}

func (raftStorage) FirstIndex() (uint64, error) { return 1, nil }

func (raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func newRaftEntry(header proof.Header, encoded []byte) *raftpb.Entry {
	return &raftpb.Entry{Term: new(header.Term), Index: new(uint64(header.Height)), Data: encoded}
}

// readEncodedBatches returns the longest prefix of the batches [first, last] that is readable and fits in
// maxBytes, and at least one batch unless the range is empty.
func readEncodedBatches(log BatchReader, first, last proof.Height, maxBytes uint64) (batches [][]byte, _ error) {
	var totalBytes uint64
	for height := first; height <= last; height++ {
		encoded, err := log.ReadEncodedBatch(height)
		if err != nil && len(batches) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		totalBytes += uint64(len(encoded))
		if totalBytes > maxBytes && len(batches) > 0 {
			break
		}
		batches = append(batches, encoded)
	}
	return batches, nil
}

// raftLogger discards the library's messages and turns its failed assertions into a stopError.
type raftLogger struct{ raft.Logger }

func (logger raftLogger) Panic(arguments ...any) { logger.Panicf("%s", fmt.Sprint(arguments...)) }

func (raftLogger) Panicf(format string, arguments ...any) {
	stopOnError(fmt.Errorf("%w: %s", ErrInconsistent, fmt.Sprintf(format, arguments...)))
}
