package engine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof/table"
)

// clockMargin covers statements that precede the body's IdempotencyHeight, which a fence raises.
const clockMargin = time.Minute + clockOffset

// listClocks returns the bounds of the clock of the first attempt's statements, newest first: the time at which the
// origin signed the commit, that at which the client set the key, and that time minus clockMargin.
func (earlier *earlierCommit) listClocks(node Node) ([]time.Time, error) {
	keyHeader, keyErr := node.Ledger().ReadHeader(max(earlier.body.IdempotencyHeight, 1))
	commitHeader, commitErr := node.Ledger().ReadHeader(earlier.Height)
	// Only a difference of ledger times is used, because the clocks of the log and of the origin can differ.
	keyTime := earlier.signedTime.Add(keyHeader.Timestamp.Time().Sub(commitHeader.Timestamp.Time()))
	return []time.Time{earlier.signedTime, keyTime, keyTime.Add(-clockMargin)}, cmp.Or(keyErr, commitErr)
}

// rowSelection says which rows a trial run changes. Inserted rows are only counted, because their keys can be generated.
type rowSelection struct {
	// existingRows says for each row whether it is deleted.
	existingRows map[rowKey]bool
	insertCounts map[table.ID]int
	rowCount     int
	hasFailed    bool
}

func newRowSelection(run *trialRun) rowSelection {
	selection := rowSelection{existingRows: map[rowKey]bool{}, insertCounts: map[table.ID]int{}, hasFailed: run.failure != nil}
	for index := range run.changes {
		change := &run.changes[index]
		if change.isUnchanged() {
			continue
		}
		selection.rowCount++
		if change.isInsert() {
			selection.insertCounts[change.Schema.ID]++
		} else {
			selection.existingRows[newRowKey(change.RowChange)] = change.NewRow == nil
		}
	}
	return selection
}

func (selection rowSelection) equal(other rowSelection) bool {
	return selection.hasFailed == other.hasFailed && maps.Equal(selection.existingRows, other.existingRows) && maps.Equal(selection.insertCounts, other.insertCounts)
}

// containsSelection reports whether the commit has an unmatched write of the same kind for each row of selection, whatever its values.
func (writes *committedWrites) containsSelection(selection rowSelection) bool {
	for key, isDeleted := range selection.existingRows {
		row := writes.rowsByKey[key]
		if row == nil || !slices.ContainsFunc(row.versions[row.currentIndex+1:], func(version []byte) bool { return (version == nil) == isDeleted }) {
			return false
		}
	}
	for id, count := range selection.insertCounts {
		if len(writes.listUnmatchedInserts(id, count)) < count {
			return false
		}
	}
	return true
}

// selectionSearch looks for a clock and random values with which a statement changes the rows that it changed in the commit.
type selectionSearch struct {
	bodyComparison
	cached *statement
	first  *trialRun
	// candidates are the runs that change only rows of the commit. Their selections differ.
	candidates []*trialRun
	usesRand   bool
}

// listCandidateRuns returns the runs that can be the first attempt's, with the most rows first. first is the run at the
// newest clock. It sets earlier.isAmbiguous unless the statement changes the same rows in all attempts.
func (comparison bodyComparison) listCandidateRuns(cached *statement, first *trialRun) ([]*trialRun, error) {
	search := selectionSearch{bodyComparison: comparison, cached: cached, first: first}
	clocks := comparison.earlier.writes.clocks
	wasContained := search.addRun(first)
	for index := 1; index < len(clocks); index++ {
		isContained, err := search.tryClock(clocks[index])
		if err == nil && isContained != wasContained {
			err = search.bisectClocks(clocks[index], clocks[index-1], isContained)
		}
		if err != nil {
			return nil, err
		}
		wasContained = isContained
	}
	for drawCount := 0; search.usesRand && drawCount < randomTrialCount; drawCount++ {
		if _, err := search.tryClock(first.clock); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(search.candidates, func(left, right *trialRun) int { return right.selection.rowCount - left.selection.rowCount })
	return search.candidates, nil
}

// bisectClocks finds the microsecond at which the statement starts or stops changing a row that the commit lacks.
func (search *selectionSearch) bisectClocks(older, newer time.Time, isOlderContained bool) error {
	for newer.Sub(older) > time.Microsecond {
		middle := older.Add((newer.Sub(older) / 2).Truncate(time.Microsecond))
		if isContained, err := search.tryClock(middle); err != nil {
			return err
		} else if isContained == isOlderContained {
			older = middle
		} else {
			newer = middle
		}
	}
	return nil
}

func (search *selectionSearch) tryClock(clock time.Time) (isContained bool, _ error) {
	run, err := search.runTrial(search.cached, clock, 0)
	return err == nil && search.addRun(run), err
}

func (search *selectionSearch) addRun(run *trialRun) (isContained bool) {
	search.usesRand = search.usesRand || run.usesRand
	if run.usesRand || !run.selection.equal(search.first.selection) {
		search.earlier.isAmbiguous = true
	}
	isContained = search.earlier.writes.containsSelection(run.selection)
	if isContained && !slices.ContainsFunc(search.candidates, func(other *trialRun) bool { return other.selection.equal(run.selection) }) {
		search.candidates = append(search.candidates, run)
	}
	return isContained
}
