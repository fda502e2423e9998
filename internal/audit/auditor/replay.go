package auditor

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// replayRecordOverheadBytes exceeds the size of an audit.ReplayRecord without its batch.
const replayRecordOverheadBytes = 8 << 10

// ReplayBatches executes the batches from query.FromHeight to the selected height on a verified
// snapshot, in a temporary directory, and compares the outcomes and state digest of each.
// genesis must be that of the client's Trust.
func (client *Client) ReplayBatches(ctx context.Context, genesis *proof.Genesis, query audit.Query, progress offline.ProgressFunc) (report *offline.Report, err error) {
	content, err := client.fetchJSON(ctx, audit.PathReplayPlan, query)
	if err != nil {
		return nil, err
	}
	run := &replayRun{client: client, query: query, progress: progress}
	if err := run.verifyPlan(genesis, content); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "vinterdb-replay-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	run.store, err = state.Open(state.Options{Directory: directory})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, run.store.Close()) }()

	if err := run.loadSnapshot(ctx); err != nil {
		return nil, err
	}
	run.replayer, err = replay.New(run.store, genesis, replay.Options{})
	if err != nil {
		return nil, err
	}
	if err := client.sendQuery(ctx, audit.PathReplayBatches, run.query, run.replayStream); err != nil {
		return nil, err
	}
	return run.buildReport(), nil
}

type replayRun struct {
	client   *Client
	query    audit.Query
	progress offline.ProgressFunc

	// statement and checkpoint are verified, or zero.
	statement      proof.Statement
	signingParties []string
	checkpoint     proof.LogHead
	// history reaches the store's height.
	history *proof.MembershipHistory

	store      *state.Store
	replayer   *replay.Replayer
	lastHeader proof.Header
	lastResult *replay.Result
}

func (run *replayRun) verifyPlan(genesis *proof.Genesis, content []byte) error {
	trust := run.client.trust
	plan, err := proof.ParseDocument[audit.ReplayPlan](content)
	if err != nil {
		return err
	}
	if err := cmp.Or(trust.VerifyEnvelope(plan.Envelope, audit.TypeReplay), run.client.checkHeight(&run.query, plan.Height)); err != nil {
		return err
	}
	if plan.Statement != nil {
		membership, err := trust.VerifyStatement(plan.Statement)
		if err != nil {
			return err
		}
		run.statement, run.signingParties = plan.Statement.Statement, membership.ListSigningParties(plan.Statement.Signatures)
	}
	if plan.Checkpoint != nil {
		document := proof.CheckpointDocument{Envelope: proof.NewEnvelope(proof.TypeCheckpoint, plan.NetworkID), Checkpoint: *plan.Checkpoint}
		run.checkpoint = plan.Checkpoint.LogHead
		if err := cmp.Or(document.Verify(trust), run.verifyConsistency(plan.ConsistencyPath)); err != nil {
			return err
		}
	}
	if fromHeight := run.query.FromHeight; fromHeight < 1 || fromHeight > min(plan.Height, run.statement.LastHeight+1) {
		return proof.NewInvalidError("a plan up to height=%d, countersigned up to height=%d, does not cover from_height=%d",
			plan.Height, run.statement.LastHeight, fromHeight)
	}
	run.query.Height, run.query.StatementHeight, run.query.CheckpointHeight = plan.Height, run.statement.LastHeight, run.checkpoint.Height
	return run.verifyHistory(genesis, plan.Changes)
}

// verifyConsistency rejects a checkpoint on another branch than the statement.
func (run *replayRun) verifyConsistency(path []proof.Hash) error {
	if run.statement.LastHeight == 0 {
		return nil
	}
	return merkle.VerifyConsistency(uint64(run.statement.LastHeight), uint64(run.checkpoint.Height), run.statement.LogRoot, run.checkpoint.Root, path)
}

// verifyHistory must detect an omitted change, which would make the replay diverge and so accuse an
// honest quorum. The statement's MembershipHash covers all but a change in its own last batch.
func (run *replayRun) verifyHistory(genesis *proof.Genesis, changes []audit.ChangeProof) error {
	history, err := proof.NewMembershipHistory(genesis)
	if err != nil {
		return err
	}
	var provenHeight proof.Height
	for _, entry := range changes {
		provenHeight = entry.Header.Height
		if entry.Change.Hash() != entry.Header.ConfigChangeHash {
			return proof.NewInvalidError("the configuration change does not match the header at height=%d", provenHeight)
		}
		if err := entry.Verify(run.statement.LastHeight, run.statement.LogRoot); err != nil {
			return err
		}
		if history, err = history.Apply(provenHeight, entry.Change); err != nil {
			return err
		}
	}
	if provenHeight != run.statement.LastHeight || provenHeight > 0 && history.At(provenHeight).Hash != run.statement.MembershipHash {
		return proof.NewInvalidError("the configuration changes up to height=%d are incomplete", run.statement.LastHeight)
	}
	run.history = history.TruncateAfter(run.query.FromHeight - 1)
	return nil
}

// observedReader calls onRead before each Read.
type observedReader struct {
	input  io.Reader
	onRead func()
}

func (reader observedReader) Read(buffer []byte) (int, error) {
	reader.onRead()
	return reader.input.Read(buffer)
}

func (run *replayRun) loadSnapshot(ctx context.Context) error {
	target := statesync.NewTarget(run.statement)
	target.Height = run.query.FromHeight - 1
	if target.Height == 0 {
		return nil
	}
	return run.client.sendQuery(ctx, audit.PathReplaySnapshot, run.query, func(body io.Reader) error {
		reportProgress := func() { run.progress.Printf("snapshot: height %d of %d", run.store.Height(), target.Height) }
		return statesync.ReadTransfer(ctx, observedReader{body, reportProgress}, run.store, target)
	})
}

func (run *replayRun) replayStream(body io.Reader) error {
	stream := bufio.NewReaderSize(body, 1<<16)
	for height := run.query.FromHeight; height <= run.query.Height; height++ {
		run.progress.Printf("replay: height %d of %d", height, run.query.Height)
		encoded, err := durable.ReadRecord(stream, run.history.Latest().Limits.MaxBatchBytes+replayRecordOverheadBytes)
		if err == nil {
			err = run.replayRecord(height, encoded)
		}
		if err != nil {
			return fmt.Errorf("replay height=%d: %w", height, err)
		}
	}
	return nil
}

// verifyRecord returns the batch of record, which must be the one at height.
func (run *replayRun) verifyRecord(height proof.Height, record *audit.ReplayRecord) (*proof.Batch, error) {
	batch, err := proof.DecodeBatch(record.EncodedBatch)
	if err != nil {
		return nil, err
	}
	if batch.Header.Height != height || record.Result.Height != height {
		return nil, proof.NewInvalidError("received the batch of height=%d and the result of height=%d", batch.Header.Height, record.Result.Height)
	}
	header := proof.HeaderProof{Header: batch.Header, LogPath: record.LogPath}
	if height > run.statement.LastHeight {
		return batch, header.Verify(run.checkpoint.Height, run.checkpoint.Root)
	}
	return batch, cmp.Or(header.Verify(run.statement.LastHeight, run.statement.LogRoot), record.Result.Verify(&run.statement))
}

func (run *replayRun) replayRecord(height proof.Height, encoded []byte) error {
	record, err := audit.DecodeReplayRecord(encoded)
	if err != nil {
		return err
	}
	batch, err := run.verifyRecord(height, &record)
	if err != nil {
		return err
	}
	run.lastResult, err = run.replayer.Apply(run.replayer.Prepare(batch, run.history.Latest()))
	if err != nil {
		return err
	}
	if expected, actual := record.Result.ResultLeaf, run.lastResult.ResultLeaf; expected != actual {
		claimant := "a quorum countersigned"
		if height > run.statement.LastHeight {
			claimant = "this verifier reports"
		}
		return proof.NewInvalidError("%s state digest %s and outcomes root %s, but the replay gives %s and %s",
			claimant, expected.StateDigest, expected.OutcomesRoot, actual.StateDigest, actual.OutcomesRoot)
	}
	run.lastHeader = batch.Header
	run.history, err = run.history.Apply(height, batch.ConfigChange)
	return err
}

func (run *replayRun) buildReport() *offline.Report {
	report := offline.NewReport(run.client.trust, audit.TypeReplay, run.query.Height)
	report.FromHeight, report.Time = run.query.FromHeight, run.lastHeader.Timestamp.String()
	report.StateDigest, report.ResultRoot = run.lastResult.StateDigest, run.lastResult.ResultRoot
	report.AddSentence("Replayed the heights %d to %d: every outcome and state digest matches.", report.FromHeight, report.Height)
	report.AddSentence("At height %d, the state digest is %s and the result root is %s.", report.Height, report.StateDigest, report.ResultRoot)
	if run.statement.LastHeight > 0 {
		report.AddSigners(run.statement.LastHeight, run.signingParties)
	}
	if run.statement.LastHeight < report.Height {
		report.AddSentence("The heights from %d on have no quorum, and were compared with this verifier's own results.", run.statement.LastHeight+1)
	}
	return report
}
