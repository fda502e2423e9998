package importer

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
)

// compareWithTable checks the rules of chooseImport against the table at height. startsOver says that
// the rows of state were discarded with the table's content, and that unique keys would reject any copy of them.
func (l *loader) compareWithTable(ctx context.Context, state importState, bindings []*source, height proof.Height) (startsOver bool, err error) {
	checksOverlap := l.hasKeylessRow && state.rowCount < l.rowCount
	var hasSchemaEntries bool
	if checksOverlap {
		if hasSchemaEntries, err = l.hasSchemaEntries(ctx, height); err != nil {
			return false, err
		}
	}
	if checksOverlap && state.rowCount > 0 && hasSchemaEntries {
		// An import's first run has accepted the older rows. Only rows that arrived later can come from another version of the file.
		checksOverlap, err = l.hasLaterOperation(ctx, state, height, history.OperationInsert, history.OperationRenameTable)
		if err != nil {
			return false, err
		}
	}
	if checksOverlap {
		// A row that was stored with a temporary default must be found too.
		if bindings, err = l.appendRevertedBindings(ctx, bindings, state.first.Height, height, hasSchemaEntries); err != nil {
			return false, err
		}
	}
	committed, pending, err := l.indexRows(ctx, bindings, state.lastLine, checksOverlap)
	if err != nil {
		return false, err
	}
	var unpaired []rowHashes
	err = l.scanTable(ctx, height, func(texts rowTexts) {
		if stored := committed.hashRow(texts); committed.findGroup(stored) < 0 {
			pending.matchRow(stored)
		} else if !committed.matchRow(stored) {
			unpaired = append(unpaired, stored)
		}
	})
	if err != nil {
		return false, err
	}
	for _, row := range committed.completeMatching(unpaired) {
		pending.matchRow(row)
	}
	absentLines := committed.listLines(false)
	if len(absentLines) > 0 && !l.hasKeylessRow {
		if wasDiscarded, err := l.hasLaterOperation(ctx, state, height, history.OperationDropTable); wasDiscarded || err != nil {
			return wasDiscarded, err
		}
	}
	// Both problems are reported, because --skip-comparison overrides both.
	var absenceErr, overlapErr error
	if len(absentLines) > 0 {
		absenceErr = newContentError("the rows up to line %d were imported, the last of them at position %d, but the table does not hold the values of %s: rows or columns were changed or removed since. "+
			"Pass --skip-comparison to continue after line %[1]d, --restart to import all rows again, or --update to overwrite the rows with the same keys",
			state.lastLine, state.last.Position, describeLines(absentLines))
	}
	if checksOverlap {
		overlapErr = l.checkOverlap(ctx, state, pending, height)
	}
	return false, errors.Join(absenceErr, overlapErr)
}

// checkOverlap fails if a row of the table has matched pending, or did so before an update.
func (l *loader) checkOverlap(ctx context.Context, state importState, pending *rowIndex, height proof.Height) (err error) {
	lines, verb := pending.listLines(true), "holds"
	if len(lines) == 0 {
		lines, err = l.listUpdatedLines(ctx, state, pending, height)
		verb = "holds updated versions of"
	}
	if err != nil || len(lines) == 0 {
		return err
	}
	return newContentError("the table already %s %s, possibly from another version of this file, and no unique key would reject duplicates. "+
		"Remove the stored rows from the file, or pass --skip-comparison if they are new rows with equal values", verb, describeLines(lines))
}

// listUpdatedLines returns the lines of pending that equal a row that was written outside of state and is not known to be deleted.
func (l *loader) listUpdatedLines(ctx context.Context, state importState, pending *rowIndex, height proof.Height) ([]int, error) {
	// The change list does not identify a row without a key, so it is followed by the hash of its newest version.
	// An ALTER TABLE can change that, and then only a deletion with the file's values is recognized.
	linesByVersion, rowCountsByLine, seed := map[uint64][]int{}, map[int]int{}, maphash.MakeSeed()
	err := l.scanChanges(ctx, 0, height, true, func(current *change) {
		var line int
		if oldHash := maphash.String(seed, current.oldRow.String); current.oldRow.Valid && len(linesByVersion[oldHash]) > 0 {
			line, linesByVersion[oldHash] = linesByVersion[oldHash][0], linesByVersion[oldHash][1:]
		}
		isOwn := current.position >= state.first.Position && current.position <= state.last.Position
		switch current.operation {
		case history.OperationInsert:
			if line = pending.findLine(current.texts); isOwn {
				line = 0
			} else if line > 0 {
				rowCountsByLine[line]++
			}
		case history.OperationDelete:
			if line == 0 {
				line = pending.findLine(current.texts)
			}
			if rowCountsByLine[line]--; rowCountsByLine[line] <= 0 {
				delete(rowCountsByLine, line)
			}
		case history.OperationDropTable, history.OperationCreateTable:
			clear(linesByVersion)
			clear(rowCountsByLine)
		}
		if line > 0 && current.newRow.Valid {
			newHash := maphash.String(seed, current.newRow.String)
			linesByVersion[newHash] = append(linesByVersion[newHash], line)
		}
	})
	return slices.Sorted(maps.Keys(rowCountsByLine)), err
}

// hasLaterOperation reports whether the table's change list has one of operations between the last transaction of state and height.
func (l *loader) hasLaterOperation(ctx context.Context, state importState, height proof.Height, operations ...history.Operation) (isFound bool, _ error) {
	err := l.scanChanges(ctx, state.last.Height, height, false, func(current *change) {
		isFound = isFound || slices.Contains(operations, current.operation) && current.position > state.last.Position
	})
	return isFound, err
}

func describeDeniedComparison(state importState, cause error) error {
	if state.rowCount > 0 {
		return fmt.Errorf("the rows up to line %d were imported, the last of them at position %d, but without the SELECT privilege the table cannot be checked for them. "+
			"Grant it, pass --skip-comparison to continue after line %[1]d if no later row is stored, or pass --restart to import all rows again: %[3]w", state.lastLine, state.last.Position, cause)
	}
	return fmt.Errorf("the table has rows and no unique key would reject duplicates, but without the SELECT privilege it cannot be checked for the file's rows. "+
		"Grant it, or pass --skip-comparison if no other version of this file was imported: %w", cause)
}

// describeLines takes at least one line, in ascending order.
func describeLines(lines []int) string {
	if len(lines) == 1 {
		return fmt.Sprintf("line %d", lines[0])
	}
	return fmt.Sprintf("%d rows between lines %d and %d", len(lines), lines[0], lines[len(lines)-1])
}
