package engine

import (
	"bytes"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// committedWrites holds the rows that a commit without a request record wrote, and how far a repetition has matched them.
// Rows are compared instead of operations, because releases and sessions differ in which operations they defer.
type committedWrites struct {
	// trial has the commit's snapshot and the matched versions: the state in which the first attempt ran the next statement.
	trial *txn.Transaction
	// clocks is the result of listClocks.
	clocks    []time.Time
	rowsByKey map[rowKey]*committedRow
	// rowsByTable is in the order of each row's first write.
	rowsByTable map[table.ID][]*committedRow
	// undoLog has the previous currentIndex for each call of applyVersion.
	undoLog []rowVersion
	// statements are those of the repetition that ROLLBACK TO has not undone.
	statements []comparedStatement
}

type rowKey struct {
	table table.ID
	key   string
}

func newRowKey(change txn.RowChange) rowKey { return rowKey{change.Schema.ID, string(change.Key)} }

type committedRow struct {
	schema *table.Schema
	key    []byte
	// versions has the row in the snapshot and after each write. An absent row is nil.
	versions [][]byte
	// currentIndex is the index of the version that committedWrites.trial has.
	currentIndex int
}

func (row *committedRow) hasUnmatchedInsert() bool {
	return row.currentIndex+1 < len(row.versions) && row.versions[row.currentIndex] == nil && row.findExistingVersion() >= 0
}

// findExistingVersion returns the index of the first version from currentIndex on that is not nil, or -1.
func (row *committedRow) findExistingVersion() int {
	for index := row.currentIndex; index < len(row.versions); index++ {
		if row.versions[index] != nil {
			return index
		}
	}
	return -1
}

func (row *committedRow) hasUnmatchedChange() bool {
	return !bytes.Equal(row.versions[row.currentIndex], row.versions[len(row.versions)-1])
}

type rowVersion struct {
	row   *committedRow
	index int
}

type matchSavepoint struct {
	trial         txn.Savepoint
	undoLogLength int
}

type comparedStatement struct {
	// index is that in requestState.statements, and savepoint precedes the statement.
	index     int
	savepoint matchSavepoint
	matchLevel
}

// matchLevel says what the committed writes show about a statement.
type matchLevel uint8

const (
	// matchRefuted means that the statement makes a change that the commit lacks.
	matchRefuted matchLevel = iota
	// matchVacuous means that the statement need not have written anything.
	matchVacuous
	// matchShown means that the commit has the statement's writes.
	matchShown
)

// loadBody leaves trial without writes.
func (writes *committedWrites) loadBody(body *txbody.Body) error {
	writes.rowsByKey, writes.rowsByTable = map[rowKey]*committedRow{}, map[table.ID][]*committedRow{}
	defer writes.trial.RollbackTo(writes.trial.Savepoint())
	for _, access := range body.Tables {
		if access.ID < catalog.FirstUserTableID {
			continue
		}
		for _, write := range access.Writes {
			savepoint := writes.trial.Savepoint()
			if err := writes.trial.AddTrialWrite(writes.trial.Catalog().GetSchema(access.ID), write); err != nil {
				return err
			}
			change := writes.trial.ListChanges(savepoint)[0]
			row := writes.rowsByKey[newRowKey(change)]
			if row == nil {
				row = &committedRow{schema: change.Schema, key: change.Key, versions: [][]byte{change.OldRow}}
				writes.rowsByKey[newRowKey(change)], writes.rowsByTable[access.ID] = row, append(writes.rowsByTable[access.ID], row)
			}
			row.versions = append(row.versions, change.NewRow)
		}
	}
	return nil
}

func (writes *committedWrites) applyVersion(version rowVersion) error {
	row := version.row
	writes.undoLog, row.currentIndex = append(writes.undoLog, rowVersion{row, row.currentIndex}), version.index
	return writes.trial.SetTrialRow(row.schema, row.key, row.versions[version.index])
}

func (writes *committedWrites) createSavepoint() matchSavepoint {
	return matchSavepoint{writes.trial.Savepoint(), len(writes.undoLog)}
}

func (writes *committedWrites) rollBackTo(savepoint matchSavepoint) {
	writes.trial.RollbackTo(savepoint.trial)
	for _, previous := range slices.Backward(writes.undoLog[savepoint.undoLogLength:]) {
		previous.row.currentIndex = previous.index
	}
	writes.undoLog = writes.undoLog[:savepoint.undoLogLength]
}

// discardUndoneStatements repeats the ROLLBACK TO statements that request has run since the last call.
func (writes *committedWrites) discardUndoneStatements(request *requestState) {
	for index := len(writes.statements) - 1; index >= 0 && request.statements[writes.statements[index].index].IsUndone; index-- {
		writes.rollBackTo(writes.statements[index].savepoint)
		writes.statements = writes.statements[:index]
	}
}

func (writes *committedWrites) hasStatement(level matchLevel) bool {
	return slices.ContainsFunc(writes.statements, func(compared comparedStatement) bool { return compared.matchLevel == level })
}

// listUnmatchedInserts returns up to maxCount rows of a table, in the order of the body.
func (writes *committedWrites) listUnmatchedInserts(id table.ID, maxCount int) (inserts []rowVersion) {
	for _, row := range writes.rowsByTable[id] {
		if len(inserts) == maxCount {
			break
		} else if row.hasUnmatchedInsert() {
			inserts = append(inserts, rowVersion{row, row.findExistingVersion()})
		}
	}
	return inserts
}

// matchChanges returns the committed version for each change of run, which is the zero value if the change needs none.
// The deletions of transient rows follow.
func (writes *committedWrites) matchChanges(run *trialRun) (versions []rowVersion, level matchLevel, err error) {
	versions, level = make([]rowVersion, len(run.changes)), matchVacuous
	// A statement's inserts are in the body in their order, so each search continues the previous one.
	searchedCounts := map[table.ID]int{}
	for index := range run.changes {
		change, version := &run.changes[index], &versions[index]
		id, row := change.Schema.ID, writes.rowsByKey[newRowKey(change.RowChange)]
		switch candidates := writes.rowsByTable[id]; {
		case change.isUnchanged():
			// Applying the equal version could skip those of later statements.
			if row != nil && slices.ContainsFunc(row.versions[row.currentIndex+1:], func(later []byte) bool { return bytes.Equal(later, change.NewRow) }) {
				level = matchShown
			}
			continue
		case change.hasVariableKey:
			for ; searchedCounts[id] < len(candidates) && version.row == nil && err == nil; searchedCounts[id]++ {
				if row := candidates[searchedCounts[id]]; row.hasUnmatchedInsert() {
					*version, err = row.findVersion(change)
				}
			}
		case row != nil:
			*version, err = row.findVersion(change)
		}
		if version.row == nil {
			return nil, matchRefuted, err
		}
		level = matchShown
		if next := version.index + 1; change.TransientRow != nil && next < len(version.row.versions) && version.row.versions[next] == nil {
			versions = append(versions, rowVersion{version.row, next})
		}
	}
	return versions, level, nil
}

// findVersion returns the first unmatched version that change may have written, or the zero value.
func (row *committedRow) findVersion(change *trialChange) (rowVersion, error) {
	for index := row.currentIndex + 1; index < len(row.versions); index++ {
		if isMatch, err := change.allowsRow(row.versions[index]); err != nil {
			return rowVersion{}, err
		} else if isMatch {
			return rowVersion{row, index}, nil
		}
	}
	return rowVersion{}, nil
}

// applyVersions takes a result of matchChanges or listUnmatchedInserts.
func (writes *committedWrites) applyVersions(versions []rowVersion) (err error) {
	for _, version := range versions {
		if version.row != nil && err == nil {
			err = writes.applyVersion(version)
		}
	}
	return err
}

// isCoveredBy reports whether versions leave no change of the commit unmatched.
func (writes *committedWrites) isCoveredBy(versions []rowVersion) (bool, error) {
	defer writes.rollBackTo(writes.createSavepoint())
	err := writes.applyVersions(versions)
	return !writes.hasUnmatchedChange(), err
}

func (writes *committedWrites) hasUnmatchedChange() bool {
	for _, row := range writes.rowsByKey {
		if row.hasUnmatchedChange() {
			return true
		}
	}
	return false
}
