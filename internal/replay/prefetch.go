package replay

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// prefetchRows lets the store load, in parallel, the rows that the batch will probably look up. It affects
// no result, so it skips whatever is invalid.
func (executor *executor) prefetchRows(prepared *Prepared, statuses []SubmissionStatus) error {
	for i, status := range statuses {
		if status != Accepted {
			continue
		}
		submission := &prepared.submissions[i]
		for j := range submission.bodies {
			if key := submission.Transactions[j].IdempotencyKey; len(key) > 0 {
				executor.requestIdempotencyRecord(submission.party.ID, key)
			}
			for k := range submission.bodies[j].Tables {
				executor.requestAccess(&submission.bodies[j].Tables[k])
			}
		}
	}
	return executor.writer.Prefetch()
}

func (executor *executor) requestAccess(access *txbody.TableAccess) {
	accessed := executor.catalog.GetTable(access.ID)
	if accessed == nil || accessed.Schema.Version != access.SchemaVersion {
		return
	}
	schema := accessed.Schema
	for _, lookup := range access.Reads {
		if lookup.Hint != 0 && len(executor.catalog.ListReferences(access.ID)) > 0 {
			executor.requestRow(access.ID, lookup.Key, lookup.Hint)
		}
	}
	for i := range access.Writes {
		write := &access.Writes[i]
		if !executor.hasKey(write) {
			continue
		}
		executor.requestRow(access.ID, write.Key, write.Hint)
		if !write.Kind.HasKey() {
			executor.requestParents(schema, write.Row)
		}
	}
}

// requestParents is not metered, so it limits its passes over the row, and its lookups by the row's length.
func (executor *executor) requestParents(child *table.Schema, validRow []byte) {
	const maxColumnCount, rowBytesPerColumn = 16, 4
	remainingCount := min(maxColumnCount, len(validRow)/rowBytesPerColumn)
	for i := range child.ForeignKeys {
		remainingCount -= len(child.ForeignKeys[i].Columns)
		if remainingCount < 0 {
			return
		}
		executor.requestParent(child, &child.ForeignKeys[i], validRow)
	}
}

func (executor *executor) requestParent(child *table.Schema, key *table.ForeignKey, row []byte) {
	if !slices.Equal(key.ParentColumns, executor.getParent(child, key).PrimaryKey) {
		return
	}
	executor.keyBuffer = executor.keyBuffer[:0]
	for _, id := range key.Columns {
		const maxTextLength = 256
		value, err := child.DecodeValue(row, child.GetOrdinal(id))
		if err != nil || value.IsNull() || len(value.Text()) > maxTextLength {
			return
		}
		executor.keyBuffer = child.GetColumn(id).Type.AppendKeyValue(executor.keyBuffer, value)
	}
	executor.requestRow(key.ParentTable, executor.keyBuffer, 0)
}

func (executor *executor) requestRow(id table.ID, key []byte, hint txbody.Hint) {
	if !isValidKeyLength(key) {
		return
	}
	var stateHint state.Hint
	if index, hasHint := hint.GetIndex(); hasHint {
		stateHint = state.HintVersion(index)
	}
	executor.writer.Request(id, key, stateHint)
}

// visitWriteHints yields the versions that the batch's writes claim to replace.
func (prepared *Prepared) visitWriteHints(yield func(table.ID, proof.VersionIndex) bool) {
	for i := range prepared.submissions {
		bodies := prepared.submissions[i].bodies
		for j := range bodies {
			for _, access := range bodies[j].Tables {
				for k := range access.Writes {
					if index, hasHint := access.Writes[k].Hint.GetIndex(); hasHint && !yield(access.ID, index) {
						return
					}
				}
			}
		}
	}
}

func isValidKeyLength(key []byte) bool { return len(key) > 0 && len(key) <= table.MaxKeyLength }
