package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// activityListLength is the length of the lists of recent transactions and of contended keys.
const activityListLength = 20

// loserSearchHeightCount is the number of batches, from a transaction's own on, in which its page finds the ones that it aborted.
const loserSearchHeightCount = 500

type transactionSummary struct {
	Position proof.Position    `json:"position"`
	Height   proof.Height      `json:"height"`
	Time     proof.Timestamp   `json:"time"`
	Hash     proof.Hash        `json:"hash"`
	Party    string            `json:"party"`
	User     string            `json:"user"`
	Outcome  proof.OutcomeCode `json:"outcome"`
}

type transactionDescription struct {
	transactionSummary
	Abort *abortDescription `json:"abort,omitempty"`
	// JobOutcome is that of the schema job which the transaction started, if the job has failed.
	JobOutcome *proof.OutcomeCode `json:"job_outcome,omitempty"`
	// Statement is set if the transaction is of a kind that can need votes, and the grant covers all tables.
	Statement string `json:"statement,omitempty"`
	// MissingVoteCount is the number of votes that Statement still needed after this one.
	MissingVoteCount uint64 `json:"missing_vote_count,omitempty"`
	// Losers has the first pageSize transactions that this one aborted, within loserSearchHeightCount batches.
	Losers []proof.Position `json:"losers,omitempty"`
	// Changes lists pageSize changes to tables that the grant covers, from the request's "offset" on.
	Changes        []changeDescription `json:"changes"`
	HasMoreChanges bool                `json:"has_more_changes"`
}

type abortDescription struct {
	Table string `json:"table,omitempty"`
	// RowKey is the primary key of the row that caused the abort.
	RowKey          proof.Bytes    `json:"row_key,omitempty"`
	KeyText         string         `json:"key_text,omitempty"`
	Detail          string         `json:"detail,omitempty"`
	WinningPosition proof.Position `json:"winning_position,omitempty"`
}

type activity struct {
	// Recent is empty for a grant that is limited to some tables.
	Recent        []transactionSummary `json:"recent"`
	ContendedKeys []contendedKey       `json:"contended_keys"`
}

type contendedKey struct {
	Table           string         `json:"table"`
	Key             proof.Bytes    `json:"key"`
	KeyText         string         `json:"key_text"`
	AbortCount      uint64         `json:"abort_count"`
	WinningPosition proof.Position `json:"winning_position"`
}

// appliedBatch is a batch with its outcomes and the membership at its height.
type appliedBatch struct {
	*proof.Batch
	outcomes   []proof.Outcome
	membership *proof.Membership
}

// readAppliedBatch returns the batch that contains position.
func (console *Console) readAppliedBatch(position proof.Position) (*appliedBatch, error) {
	source := console.source
	height, err := source.Ledger.FindHeightByPosition(position)
	if position == 0 || errors.Is(err, ledger.ErrNotFound) || height > source.State.Height() {
		return nil, fmt.Errorf("%w: this verifier has replayed no transaction at position=%d so far", audit.ErrNotFound, position)
	}
	batch, batchErr := source.Ledger.ReadBatch(height)
	result, resultErr := source.State.ReadResult(height)
	if err := cmp.Or(err, batchErr, resultErr); err != nil {
		return nil, err
	}
	return &appliedBatch{batch, result.Outcomes, source.Ledger.Membership().At(height)}, nil
}

func (batch *appliedBatch) getTransaction(position proof.Position) *proof.Transaction {
	submissionIndex, transactionIndex, _ := batch.LocateTransaction(position)
	return &batch.Submissions[submissionIndex].Transactions[transactionIndex]
}

func (batch *appliedBatch) summarizeTransaction(position proof.Position) transactionSummary {
	submissionIndex, _, _ := batch.LocateTransaction(position)
	transaction, index := batch.getTransaction(position), position-batch.Header.FirstPosition
	summary := transactionSummary{
		Position: position, Height: batch.Header.Height, Time: batch.Header.Timestamp, Hash: batch.TransactionHashes[index], Outcome: batch.outcomes[index].Code,
	}
	// Only an accepted submission from one of the party's own nodes authenticates the party.
	origin, _ := batch.membership.FindNode(batch.Submissions[submissionIndex].Node)
	if party, found := batch.membership.FindParty(transaction.Party); found && origin.Party == party.ID && summary.Outcome != proof.OutcomeSubmissionRejected {
		summary.Party, summary.User = party.Name, strings.Clone(transaction.User)
	}
	return summary
}

// describeTransaction refuses a grant with a table limit unless the transaction changed, or aborted on,
// one of its tables.
func (console *Console) describeTransaction(ctx context.Context, request apiRequest) (*transactionDescription, error) {
	number, err := request.parseNumber("position")
	if err != nil {
		return nil, err
	}
	position := proof.Position(number)
	batch, err := console.readAppliedBatch(position)
	if err != nil {
		return nil, err
	}
	snapshot, err := console.source.State.SnapshotAt(batch.Header.Height)
	if err != nil {
		return nil, err
	}
	description, isAllowed := &transactionDescription{transactionSummary: batch.summarizeTransaction(position), Changes: []changeDescription{}}, false
	if outcome := &batch.outcomes[position-batch.Header.FirstPosition]; outcome.IsCommitted() {
		err = console.addChanges(description, request, snapshot)
		isAllowed = len(description.Changes) > 0
		if err == nil && request.allowsAllTables() {
			err = console.addStatement(description, batch, outcome)
		}
		if err == nil && isAllowed {
			description.Losers, err = console.listLosers(ctx, request, snapshot, position)
		}
	} else {
		schema := snapshot.Catalog().GetSchema(outcome.Table)
		finder := console.newKeyFinder(snapshot)
		key := finder.FindAbortKey(schema, outcome, batch.getTransaction(position).Body)
		description.Abort, isAllowed = describeAbort(finder, position, outcome, key), request.allowsTable(schema)
	}
	if err == nil && !isAllowed && !request.allowsAllTables() {
		return nil, fmt.Errorf("%w: the transaction at position=%d concerns no table that token %q covers", audit.ErrForbidden, position, request.grant.Name)
	}
	return description, err
}

func (console *Console) addStatement(description *transactionDescription, batch *appliedBatch, outcome *proof.Outcome) error {
	body, err := txbody.Decode(batch.getTransaction(description.Position).Body)
	if err != nil || len(body.Commands) == 0 {
		return nil // A membership change has a body of another kind.
	}
	previous, err := console.source.State.SnapshotAt(description.Height - 1)
	if err != nil {
		return err
	}
	description.Statement = ddl.FormatVotableCommands(body.Commands, previous.Catalog(), batch.membership)
	if _, writeCount := body.CountOperations(); description.Statement != "" && writeCount == len(body.Commands) {
		description.MissingVoteCount = outcome.AffectedRows
	}
	return nil
}

// listLosers takes the state at the winner's height.
func (console *Console) listLosers(ctx context.Context, request apiRequest, snapshot *state.Snapshot, winner proof.Position) (losers []proof.Position, _ error) {
	source := console.source
	for height := snapshot.Height(); height < snapshot.Height()+loserSearchHeightCount && height <= source.State.Height() && len(losers) < pageSize; height++ {
		result, resultErr := source.State.ReadResult(height)
		header, headerErr := source.Ledger.ReadHeader(height)
		if err := cmp.Or(resultErr, headerErr, ctx.Err()); err != nil {
			return nil, err
		}
		for index, outcome := range result.Outcomes {
			if outcome.WinningPosition == winner && (request.allowsAllTables() || request.allowsTable(snapshot.Catalog().GetSchema(outcome.Table))) {
				losers = append(losers, header.FirstPosition+proof.Position(index))
			}
		}
	}
	return losers[:min(len(losers), pageSize)], nil
}

func (console *Console) addChanges(description *transactionDescription, request apiRequest, snapshot *state.Snapshot) error {
	offset, err := request.parseNumber("offset")
	if err != nil {
		return err
	}
	changeList, err := console.loadBatchTimeline(request, snapshot)
	if err != nil {
		return err
	}
	job, hasEnded, err := catalog.ReadJobResult(console.source.State.Snapshot().GetData, description.Position)
	if err != nil {
		return err
	} else if hasEnded && job.Code != proof.OutcomeCommitted {
		description.JobOutcome = &job.Code
	}
	unlisted := console.describeUnlistedChanges(request, snapshot, changeList, description.Position)
	skippedCount := min(offset, uint64(len(unlisted)))
	description.Changes = unlisted[skippedCount:]
	for change, err := range changeList.ReadChanges(changelist.NewTableSource(console.source.State), description.Height, description.Height) {
		switch {
		case err != nil || change.Position > description.Position:
			return err
		case change.Position < description.Position, !change.HasAuthor(), change.Operation == history.OperationCreateTable:
			continue
		case skippedCount < offset:
			skippedCount++
			continue
		case len(description.Changes) >= pageSize:
			description.HasMoreChanges = true
			return nil
		}
		described, err := console.describeChange(request, &change)
		if err != nil {
			return err
		}
		description.Changes = append(description.Changes, described)
	}
	return nil
}

func (console *Console) newKeyFinder(snapshot *state.Snapshot) keytext.Finder {
	return keytext.Finder{Store: console.source.State, Snapshot: snapshot}
}

func describeAbort(finder keytext.Finder, position proof.Position, outcome *proof.Outcome, key keytext.Key) *abortDescription {
	description := &abortDescription{Detail: outcome.Detail, WinningPosition: outcome.WinningPosition}
	if key.Schema != nil {
		description.Table = key.Schema.QualifiedName()
	}
	if len(key.Encoded) > 0 {
		description.KeyText = key.String()
		if key.Index.ID == table.PrimaryIndex {
			description.RowKey = key.Encoded
		}
	}
	if outcome.Code == proof.OutcomeDuplicateKey {
		if row, isFound := finder.FindDuplicateRow(key, position); isFound {
			description.RowKey, description.WinningPosition = row.Key, row.Position
		}
	}
	return description
}

func (console *Console) buildReceipt(ctx context.Context, request apiRequest) ([]byte, error) {
	authorized, err := console.describeTransaction(ctx, request)
	if err != nil {
		return nil, err
	}
	return console.prover.ProveReceipt(ctx, authorized.Position)
}

func (console *Console) describeActivity(_ context.Context, request apiRequest) (result activity, err error) {
	snapshot := console.source.State.Snapshot()
	result = activity{[]transactionSummary{}, []contendedKey{}}
	for _, key := range console.conflicts.ListKeys() {
		if len(result.ContendedKeys) == activityListLength {
			break
		}
		keySnapshot, err := console.findConflictSnapshot(snapshot, key.Table, key.LastPosition)
		if err != nil {
			return result, err
		}
		if schema := keySnapshot.Catalog().GetSchema(key.Table); request.allowsTable(schema) {
			result.ContendedKeys = append(result.ContendedKeys,
				contendedKey{schema.QualifiedName(), key.Key, console.newKeyFinder(keySnapshot).FindPrimaryKey(schema, key.Key).String(), key.AbortCount, key.LastPosition})
		}
	}
	if request.allowsAllTables() && snapshot.Height() > 0 {
		result.Recent, err = console.listRecentTransactions(snapshot.Height())
	}
	return result, err
}

// findConflictSnapshot returns newest, or the state after the winning transaction if the table was since replaced or dropped.
func (console *Console) findConflictSnapshot(newest *state.Snapshot, id table.ID, winner proof.Position) (*state.Snapshot, error) {
	if newest.Catalog().GetSchema(id) != nil || winner == 0 {
		return newest, nil
	}
	height, err := console.source.Ledger.FindHeightByPosition(winner)
	if errors.Is(err, recordlog.ErrPruned) {
		return newest, nil
	} else if err != nil {
		return nil, err
	}
	return console.source.State.SnapshotAt(height)
}

// listRecentTransactions returns the last transactions up to height, newest first.
func (console *Console) listRecentTransactions(height proof.Height) ([]transactionSummary, error) {
	header, err := console.source.Ledger.ReadHeader(height)
	if err != nil {
		return nil, err
	}
	summaries := []transactionSummary{}
	var batch *appliedBatch
	for position := header.NextPosition() - 1; position > 0 && len(summaries) < activityListLength; position-- {
		if batch == nil || !batch.Header.ContainsPosition(position) {
			if batch, err = console.readAppliedBatch(position); err != nil {
				return nil, err
			}
		}
		summaries = append(summaries, batch.summarizeTransaction(position))
	}
	return summaries, nil
}
