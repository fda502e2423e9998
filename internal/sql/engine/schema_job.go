package engine

import (
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// waitForJob waits for the background job that commit started, if
// any. The job continues if the statement is killed or its client disconnects.
func (engine *Engine) waitForJob(ctx context.Context, commit Commit) error {
	node, position := engine.node, commit.Position
	var source, target *table.Schema
	for position != 0 {
		snapshot := node.Store().Snapshot()
		job := snapshot.Catalog().FindJob(position)
		if job == nil {
			result, hadJob, err := catalog.ReadJobResult(snapshot.GetData, position)
			if err == nil && hadJob {
				// The party's other nodes must have the job's result too, even a failure.
				err = node.ConfirmCommit(ctx, ledgerdb.FindJobEndHeight(snapshot, position))
			}
			if err != nil {
				return newUnfinishedJobError(commit, err)
			} else if !hadJob || result.Code == proof.OutcomeCommitted {
				return nil
			}
			outcome := proof.Outcome{Code: result.Code, Key: result.Key, Detail: result.Detail}
			// The key is the old table's if the row failed before it was converted.
			if source != nil && result.Code != proof.OutcomeDuplicateKey && hasRow(snapshot, source.ID, result.Key) {
				target = source
			}
			return clienterror.NewAbort(engine.node.Store(), outcome, position, target, nil)
		}
		source, target = snapshot.Catalog().GetSchema(job.Table), job.Target
		if err := engine.waitForJobStep(ctx, snapshot.Height()+1); err != nil {
			return newUnfinishedJobError(commit, err)
		}
	}
	return nil
}

// waitForJobStep waits for height. It gives up if the node is stale and applies no batch.
func (engine *Engine) waitForJobStep(ctx context.Context, height proof.Height) error {
	const stepTimeout = 4 * time.Second
	node := engine.node
	stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if node.WaitForHeight(stepContext, height) != nil && ctx.Err() == nil && node.BeginRead(ctx) {
		return txn.ErrStale
	}
	return ctx.Err()
}

func newUnfinishedJobError(commit Commit, cause error) error {
	return sqlerror.NewError(sqlerror.CodeUnknownOutcome, "The outcome of transaction %s is unknown: its schema change at position %d continues, see ledger.schema_changes; the wait ended with: %s",
		commit.TransactionHash, commit.Position, clienterror.Build(cause).Message)
}

func hasRow(snapshot *state.Snapshot, id table.ID, key []byte) bool {
	row, err := snapshot.GetData(id, key)
	return err == nil && row != nil
}
