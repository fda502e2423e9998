package audit

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// TypeReplay is the document type of a ReplayPlan.
const TypeReplay proof.DocumentType = "replay"

// ReplayPlan holds the signed roots against which an auditor verifies a snapshot and the batches
// after it, up to Height.
type ReplayPlan struct {
	proof.Envelope
	Height proof.Height `json:"height"`
	// Statement is nil before the first quorum. It authenticates the snapshot, and the batches and
	// results up to its last height.
	Statement *proof.StatementProof `json:"statement,omitempty"`
	// Checkpoint authenticates the later batches, whose results only the replay can decide.
	Checkpoint *proof.CheckpointProof `json:"checkpoint,omitempty"`
	// ConsistencyPath proves that Checkpoint extends Statement.
	ConsistencyPath []proof.Hash `json:"consistency_path,omitempty"`
	// Changes covers every batch with a ConfigChange below the statement's last batch, and then that batch.
	Changes []ChangeProof `json:"changes,omitempty"`
}

// ChangeProof proves, under ReplayPlan.Statement, which ConfigChange a batch carries, if any.
type ChangeProof struct {
	proof.HeaderProof
	Change *proof.ConfigChange `json:"change,omitempty"`
}

// ReplayRecord is one element of the batch stream, which frames each with durable.AppendRecord.
type ReplayRecord struct {
	// LogPath leads to the plan's statement or, above its last height, to the checkpoint. In that case
	// Result is only this verifier's claim and has no path.
	LogPath      []proof.Hash
	Result       proof.ResultProof
	EncodedBatch []byte
}

// Append appends the encoding.
func (record *ReplayRecord) Append(buffer []byte) []byte {
	buffer = record.Result.Append(proof.AppendHashes(buffer, record.LogPath))
	return canon.AppendBytes(proof.AppendHashes(buffer, record.Result.ResultPath), record.EncodedBatch)
}

// DecodeReplayRecord is the inverse of ReplayRecord.Append.
func DecodeReplayRecord(encoded []byte) (ReplayRecord, error) {
	reader := canon.NewReader(encoded)
	record := ReplayRecord{
		LogPath:      proof.ReadHashes(&reader),
		Result:       proof.ResultProof{ResultLeaf: proof.ReadResultLeaf(&reader), ResultPath: proof.ReadHashes(&reader)},
		EncodedBatch: reader.ReadBytes(),
	}
	return record, reader.Finish()
}

func (prover *Prover) planReplay(ctx context.Context, query Query) (*ReplayPlan, error) {
	store := prover.source.Ledger
	height := cmp.Or(query.Height, store.CheckpointHeight())
	if err := validateHeightRange(query.FromHeight, height); err != nil {
		return nil, err
	}
	var statement proof.QuorumStatement
	isCountersigned := prover.waitUntil(ctx, func() bool {
		statement, _ = prover.source.GetStatement()
		return statement.LastHeight >= height
	})
	if available := min(store.CheckpointHeight(), prover.source.State.Height()); !isCountersigned && available < height {
		return nil, fmt.Errorf("%w: this verifier has reached height=%d, not height=%d", ErrUnavailable, available, height)
	}
	if query.FromHeight > statement.LastHeight+1 {
		return nil, fmt.Errorf("%w: a replay starts from a countersigned state, so from_height=%d must be at most %d",
			ErrUnavailable, query.FromHeight, statement.LastHeight+1)
	}
	return buildReplayPlan(store, statement, height)
}

func buildReplayPlan(store *ledger.Store, statement proof.QuorumStatement, height proof.Height) (plan *ReplayPlan, err error) {
	checkpoint, history := store.Checkpoint(), store.Membership()
	plan = &ReplayPlan{Envelope: proof.NewEnvelope(TypeReplay, history.Latest().NetworkID), Height: height}
	if height > statement.LastHeight {
		plan.Checkpoint = new(history.ProveCheckpoint(*checkpoint))
		plan.ConsistencyPath, err = store.ProveConsistency(statement.LastHeight, checkpoint.Height)
		if err != nil {
			return nil, err
		}
	}
	if statement.LastHeight == 0 {
		return plan, nil
	}
	plan.Statement = new(history.ProveStatement(statement))
	changes := slices.Clip(history.TruncateAfter(statement.LastHeight).Changes())
	if len(changes) == 0 || changes[len(changes)-1].Height < statement.LastHeight {
		changes = append(changes, proof.AppliedChange{Height: statement.LastHeight})
	}
	for _, applied := range changes {
		header, err := proveHeader(store, applied.Height, statement.LastHeight)
		if err != nil {
			return nil, err
		}
		plan.Changes = append(plan.Changes, ChangeProof{header, applied.Change})
	}
	return plan, nil
}

// validateStreamQuery bounds every height of a query that a client derived from a plan.
func (prover *Prover) validateStreamQuery(query *Query) error {
	if query.FromHeight > query.StatementHeight+1 || query.Height > max(query.StatementHeight, query.CheckpointHeight) ||
		max(query.Height, query.StatementHeight) > prover.source.State.Height() || query.CheckpointHeight > prover.source.Ledger.Height() {
		return fmt.Errorf("%w: from_height=%d, height=%d, statement_height=%d and checkpoint_height=%d match no replay plan",
			ErrInvalidQuery, query.FromHeight, query.Height, query.StatementHeight, query.CheckpointHeight)
	}
	return validateHeightRange(query.FromHeight, query.Height)
}

func (prover *Prover) writeSnapshot(ctx context.Context, query Query, output io.Writer) error {
	if err := prover.validateStreamQuery(&query); err != nil || query.FromHeight == 1 {
		return err
	}
	span := statesync.Span{FirstHeight: 1, LastHeight: query.FromHeight - 1, RootHeight: query.StatementHeight}
	return statesync.WriteTransfer(ctx, output, prover.source.State, span)
}

func (prover *Prover) writeBatches(ctx context.Context, query Query, output io.Writer) error {
	if err := prover.validateStreamQuery(&query); err != nil {
		return err
	}
	for height := query.FromHeight; height <= query.Height && ctx.Err() == nil; height++ {
		record, err := prover.buildReplayRecord(&query, height)
		if err == nil {
			_, err = output.Write(durable.AppendRecord(nil, record.Append(nil)))
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (prover *Prover) buildReplayRecord(query *Query, height proof.Height) (record ReplayRecord, err error) {
	treeHeight := query.StatementHeight
	if height <= treeHeight {
		record.Result, err = proveResult(prover.source.State, height, treeHeight)
	} else {
		treeHeight = query.CheckpointHeight
		record.Result.ResultLeaf, err = prover.source.State.ReadResultLeaf(height)
	}
	if err == nil {
		record.LogPath, err = prover.source.Ledger.ProveInclusion(height, treeHeight)
	}
	if err == nil {
		record.EncodedBatch, err = prover.source.Ledger.ReadEncodedBatch(height)
	}
	return record, err
}
