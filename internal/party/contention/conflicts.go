package contention

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxAnalyzedBytes bounds the aborted bodies that are decoded for one batch.
	maxAnalyzedBytes = 64 << 10
	// maxRecentSubmissions covers the winners of several seconds.
	maxRecentSubmissions = 1 << 14
	expiryInterval       = time.Second
)

// conflict is an abort, seen from the row that caused it.
type conflict struct {
	row   rowID
	party proof.PartyID
	// modifiedColumns are those of readColumns that the aborted transaction also wrote.
	readColumns, modifiedColumns table.ColumnSet
	// isLocal says that both transactions came from this node.
	isLocal, isWinnerInSlot bool
}

// recentSubmission covers the positions [first, end). It is this node's, or was ordered in a slot.
type recentSubmission struct {
	first, end      proof.Position
	isOwn, isInSlot bool
}

// ObserveBatch marks the rows on which the batch's transactions conflicted. One goroutine calls it, before the
// batch's commits are answered, so that a client that retries already finds its row marked.
func (scheduler *Scheduler) ObserveBatch(batch *proof.Batch, outcomes []proof.Outcome, objects *catalog.Catalog) {
	now, remainingBytes := time.Now(), maxAnalyzedBytes
	position := batch.Header.FirstPosition
	for submissionIndex := range batch.Submissions {
		submission := &batch.Submissions[submissionIndex]
		origin := recentSubmission{
			first: position, end: position + proof.Position(len(submission.Transactions)),
			isOwn: submission.Node == scheduler.config.Self, isInSlot: submission.Sequence >= proof.FirstSlotSequence,
		}
		scheduler.rememberSubmission(origin)
		for ; position < origin.end; position++ {
			outcome, loser := &outcomes[position-batch.Header.FirstPosition], &submission.Transactions[position-origin.first]
			if outcome.Code != proof.OutcomeConflict || len(loser.Body) > remainingBytes {
				continue
			}
			remainingBytes -= len(loser.Body)
			scheduler.observeConflict(loser, outcome, objects, origin.isOwn)
		}
	}
	if now.Sub(scheduler.expiryTime) > expiryInterval {
		scheduler.expiryTime = now
		scheduler.hot.removeExpired(now)
	}
}

// observeConflict marks the row on which loser conflicted. isOwn says that this node is its origin.
func (scheduler *Scheduler) observeConflict(loser *proof.Transaction, outcome *proof.Outcome, objects *catalog.Catalog, isOwn bool) {
	schema := objects.GetSchema(outcome.Table)
	body, err := txbody.Decode(loser.Body)
	if schema == nil || err != nil {
		return
	}
	winner := scheduler.findSubmission(outcome.WinningPosition)
	if winner.isInSlot {
		scheduler.slots.recordWrite(schema.ID, false)
	}
	lost := conflict{row: newRowID(schema.ID, outcome.Key), party: loser.Party, isLocal: isOwn && winner.isOwn, isWinnerInSlot: winner.isInSlot}
	for index := range body.Tables {
		if access := &body.Tables[index]; access.ID == schema.ID {
			lost.readColumns = findReadColumns(access, schema, outcome)
			lost.modifiedColumns = lost.readColumns & findWrittenColumns(access, schema, outcome.Key)
		}
	}
	scheduler.hot.recordConflict(&lost, time.Now())
}

func (scheduler *Scheduler) rememberSubmission(submission recentSubmission) {
	if submission.first == submission.end || !submission.isOwn && !submission.isInSlot {
		return
	}
	scheduler.submissionMutex.Lock()
	defer scheduler.submissionMutex.Unlock()
	if len(scheduler.submissions) == maxRecentSubmissions {
		scheduler.submissions = slices.Delete(scheduler.submissions, 0, maxRecentSubmissions/2)
	}
	scheduler.submissions = append(scheduler.submissions, submission)
}

// findSubmission returns the zero value if position is in none of the remembered submissions.
func (scheduler *Scheduler) findSubmission(position proof.Position) recentSubmission {
	scheduler.submissionMutex.Lock()
	defer scheduler.submissionMutex.Unlock()
	submissions := scheduler.submissions
	index := sort.Search(len(submissions), func(index int) bool { return submissions[index].end > position })
	if index == len(submissions) || submissions[index].first > position {
		return recentSubmission{}
	}
	return submissions[index]
}

// findReadColumns represents the read of the row's existence by the primary key's columns, as normalizeColumns does.
func findReadColumns(access *txbody.TableAccess, schema *table.Schema, outcome *proof.Outcome) (columns table.ColumnSet) {
	for _, read := range access.Reads {
		if bytes.Equal(read.Key, outcome.Key) {
			columns |= read.Columns
		}
	}
	for _, scanned := range access.Ranges {
		if index := schema.GetIndex(scanned.Index); index != nil && index.Name == outcome.Detail {
			columns |= scanned.Columns | index.ColumnSet()
		}
	}
	return normalizeColumns(schema, columns)
}

// normalizeColumns removes the primary key, which only a delete writes, unless nothing else was read.
func normalizeColumns(schema *table.Schema, columns table.ColumnSet) table.ColumnSet {
	keyColumns := schema.GetIndex(table.PrimaryIndex).ColumnSet()
	if columns&^keyColumns == 0 {
		return keyColumns
	}
	return columns &^ keyColumns
}

func findWrittenColumns(access *txbody.TableAccess, schema *table.Schema, key []byte) (columns table.ColumnSet) {
	for index := range access.Writes {
		switch write := &access.Writes[index]; {
		case write.Kind == txbody.Insert || write.Kind.HasKey() && !bytes.Equal(write.Key, key):
		case write.Kind == txbody.Delete || write.Kind == txbody.DeferredDelete:
			return table.AllColumns
		case write.Kind == txbody.Update:
			assigned, _ := schema.ValidateDelta(make([]table.Value, len(schema.Columns)), write.Row) // An invalid delta marks nothing.
			columns |= assigned
		default:
			for _, assignment := range write.Assignments {
				columns = columns.With(assignment.Column)
			}
		}
	}
	return columns
}
