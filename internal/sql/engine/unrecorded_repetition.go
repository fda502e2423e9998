package engine

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxOmittedInserts bounds, for each table, the rows that matchAfterOmittedInserts adds for one statement.
const maxOmittedInserts = 256

// bodyComparison compares a statement with the writes of a commit that has no request record.
//
// A transaction behaves as if all of it had run on the snapshot of its body. So the same request, run on that snapshot,
// changes the same rows in the same way, except for what depends on inputs that vary between attempts. A statement
// matches if the body has every change of one trial run. Further runs with other inputs find the values that may differ.
type bodyComparison struct {
	*execution
	earlier *earlierCommit
	// original is the snapshot of earlier, and committed the state at its height.
	original, committed *state.Snapshot
	isAutocommit        bool
}

// deriveResult returns the result that the statement had in earlier. It writes nothing.
func (execution *execution) deriveResult(cached *statement, earlier *earlierCommit) (requestrecord.Statement, error) {
	session, store := execution.session, execution.session.engine.node.Store()
	original, originalErr := loadSnapshot(session.Context(), store, earlier.body.SnapshotHeight)
	committed, committedErr := loadSnapshot(session.Context(), store, earlier.Height)
	err := cmp.Or(originalErr, committedErr)
	if err != nil {
		return requestrecord.Statement{}, err
	}
	comparison := bodyComparison{execution, earlier, original, committed, session.commitsAlone(cached)}
	var isMatch bool
	switch cached.parsed.Tree.(type) {
	case *ast.Insert, *ast.Update, *ast.Delete, *ast.Load:
		return comparison.deriveWriteResult(cached)
	case nil:
		isMatch, err = comparison.compareAccounts(cached.parsed.Command)
	default:
		isMatch, err = comparison.compareCommands(cached.parsed)
	}
	if !isMatch && err == nil {
		err = earlier.reportMismatch()
	}
	return requestrecord.Statement{}, err
}

func (comparison bodyComparison) loadWrites() error {
	session, earlier := comparison.session, comparison.earlier
	if earlier.writes != nil {
		earlier.writes.discardUndoneStatements(&session.request)
		return nil
	}
	membership := session.engine.node.Ledger().Membership().At(earlier.body.SnapshotHeight + 1)
	clocks, err := earlier.listClocks(session.engine.node)
	if err != nil {
		return err
	}
	writes := &committedWrites{clocks: clocks, trial: txn.BeginTrial(session.engine.node.Store(), comparison.original, txn.Options{
		Limits: &membership.Limits, Rules: membership.Rules(), MemoryPool: &session.engine.transactionMemory,
		CountsMatchedRows: earlier.body.CountsMatchedRows, IsAutocommit: comparison.isAutocommit,
	})}
	if err := writes.loadBody(&earlier.body); err != nil {
		writes.trial.Close()
		return err
	}
	earlier.writes = writes
	return nil
}

// statementMatch is a trial run of a statement, with the committed version of each of its changes.
type statementMatch struct {
	*trialRun
	versions []rowVersion
	level    matchLevel
}

// hasUnchangedVersion reports whether the run changes a row that the commit assigned the values it already had.
func (match statementMatch) hasUnchangedVersion() bool {
	return slices.ContainsFunc(match.versions, func(version rowVersion) bool {
		return version.row != nil && bytes.Equal(version.row.versions[version.index-1], version.row.versions[version.index])
	})
}

func (comparison bodyComparison) deriveWriteResult(cached *statement) (derived requestrecord.Statement, _ error) {
	if err := comparison.loadWrites(); err != nil {
		return derived, err
	}
	session, earlier, writes := comparison.session, comparison.earlier, comparison.earlier.writes
	current := session.transaction
	session.transaction = writes.trial
	defer func() { session.transaction = current }()
	match, err := comparison.matchStatement(cached)
	if err == nil && !comparison.isAutocommit && (match.level == matchRefuted || match.failure != nil || match.level == matchVacuous && current.HasAccessedTables()) {
		var other statementMatch
		if other, err = comparison.matchAfterOmittedInserts(cached); other.level == matchShown {
			match = other
		}
	}
	if err == nil && match.level == matchRefuted && !comparison.isAutocommit && comparison.usedBytes > memorybudget.UncountedBytes {
		earlier.isAmbiguous = true // The first attempt may have continued after error 3170.
	}
	if err != nil {
		return derived, err
	} else if match.level == matchRefuted && (len(session.savepoints) == 0 || match.failure != nil) {
		return derived, earlier.reportMismatch()
	}
	writes.statements = append(writes.statements, comparedStatement{len(session.request.statements), writes.createSavepoint(), match.level})
	session.request.statements = append(session.request.statements, requestrecord.Statement{})
	err = writes.applyVersions(match.versions)
	// The first attempt may have undone a statement whose writes the body lacks. COMMIT checks that this one does too.
	for index := 0; match.level == matchRefuted && index < len(match.changes) && err == nil; index++ {
		if change := &match.changes[index]; change.TransientRow == nil {
			err = writes.trial.SetTrialRow(change.Schema, change.Key, change.NewRow)
		}
	}
	if comparison.isAutocommit && hasWrite(&earlier.body, txbody.WriteKind.IsDeferred) {
		match.Result.ApplyCommittedCount(earlier.AffectedRows)
		match.Result.AffectedRows = earlier.AffectedRows
	}
	return match.Statement, cmp.Or(err, match.failure)
}

// matchStatement returns the trial run that explains the most rows of the body.
func (comparison bodyComparison) matchStatement(cached *statement) (statementMatch, error) {
	writes := comparison.earlier.writes
	first, err := comparison.runTrial(cached, writes.clocks[0], 0)
	if err != nil {
		return statementMatch{}, err
	}
	firstMatch, err := comparison.matchRun(cached, first)
	if err != nil {
		return firstMatch, err
	} else if firstMatch.level != matchRefuted && !firstMatch.hasUnchangedVersion() {
		if isCovered, err := writes.isCoveredBy(firstMatch.versions); isCovered || err != nil {
			return firstMatch, err
		}
	}
	candidates, err := comparison.listCandidateRuns(cached, first)
	fallback := firstMatch
	for _, run := range candidates {
		match := firstMatch
		if run != first {
			match, err = comparison.matchRun(cached, run)
		}
		if err != nil || match.level != matchRefuted && !match.hasUnchangedVersion() {
			return match, err
		} else if fallback.level == matchRefuted && match.level != matchRefuted {
			fallback = match
		}
	}
	return fallback, err
}

// matchRun adds trial runs until their differences from run explain all differences between run and the body.
func (comparison bodyComparison) matchRun(cached *statement, run *trialRun) (statementMatch, error) {
	match, writes := statementMatch{trialRun: run}, comparison.earlier.writes
	comparison.earlier.isAmbiguous = comparison.earlier.isAmbiguous || isPrivilegeError(run.failure)
	if run.failure != nil && !comparison.isAutocommit {
		match.level = matchVacuous // The first attempt met the same rows and tables, and continued after the error.
	}
	if run.failure != nil || !writes.containsSelection(run.selection) {
		return match, nil
	}
	// A clock that differs by a microsecond is the likeliest to select the same rows.
	clocks := append([]time.Time{run.clock.Add(-clockOffset), run.clock.Add(clockOffset), run.clock.Add(-time.Microsecond), run.clock.Add(time.Microsecond)}, writes.clocks...)
	trialCount := len(clocks)
	if run.usesRandomValues {
		trialCount = randomTrialCount
	}
	for trialIndex := 0; ; trialIndex++ {
		if isMatch, err := comparison.findVersions(&match); isMatch && err == nil {
			return match, nil
		} else if err != nil || trialIndex == trialCount {
			return statementMatch{trialRun: run}, err
		}
		other, err := comparison.runTrial(cached, clocks[trialIndex%len(clocks)], trialIndex+1)
		if err == nil && other.failure == nil {
			err = run.markDifferences(other)
		}
		if err != nil {
			return statementMatch{}, err
		}
	}
}

// findVersions sets match.versions and match.level, and reports whether they determine the statement's result.
func (comparison bodyComparison) findVersions(match *statementMatch) (isMatch bool, err error) {
	writes := comparison.earlier.writes
	match.versions, match.level, err = writes.matchChanges(match.trialRun)
	if match.level == matchRefuted {
		return false, err
	} else if match.hasVariableAssignedID {
		comparison.earlier.isAmbiguous = true
		return false, nil
	}
	if comparison.isAutocommit {
		if isCovered, err := writes.isCoveredBy(match.versions); !isCovered || err != nil {
			return false, err
		}
	}
	return match.adoptGeneratedID(match.versions)
}

// matchAfterOmittedInserts is matchStatement for a client that omitted inserts because its queries found their rows.
func (comparison bodyComparison) matchAfterOmittedInserts(cached *statement) (statementMatch, error) {
	writes := comparison.earlier.writes
	var name ast.TableName
	switch tree := cached.parsed.Tree.(type) {
	case *ast.Insert:
		name = tree.Table
	case *ast.Load:
		name = tree.Table
	}
	target := writes.trial.Catalog().FindSchema(cmp.Or(name.DbQualifier.String(), cached.database), name.Name.String())
	defer writes.rollBackTo(writes.createSavepoint())
	for id := range writes.rowsByTable {
		if target != nil && target.ID == id {
			continue
		} else if err := writes.applyVersions(writes.listUnmatchedInserts(id, maxOmittedInserts)); err != nil {
			return statementMatch{}, err
		}
	}
	return comparison.matchStatement(cached)
}

// isRefutedByBody reports whether request kept a statement that the body lacks, or has none of the body's writes.
// An ambiguous request must have all of them, because its trial runs may have changed fewer rows than its first attempt.
func (earlier *earlierCommit) isRefutedByBody(request *requestState) bool {
	writes := earlier.writes
	if writes == nil {
		return false
	}
	writes.discardUndoneStatements(request)
	hasEffect := len(earlier.body.Commands) > 0 || earlier.AffectedRows > 0 || hasWrite(&earlier.body, func(kind txbody.WriteKind) bool { return !kind.IsDeferred() })
	return writes.hasStatement(matchRefuted) || hasEffect && !writes.hasStatement(matchShown) || earlier.isAmbiguous && writes.hasUnmatchedChange()
}

func hasWrite(body *txbody.Body, isSelected func(txbody.WriteKind) bool) bool {
	return slices.ContainsFunc(body.Tables, func(access txbody.TableAccess) bool {
		return slices.ContainsFunc(access.Writes, func(write txbody.Write) bool { return isSelected(write.Kind) })
	})
}

func listWrites(body *txbody.Body, id table.ID) []txbody.Write {
	for index := range body.Tables {
		if body.Tables[index].ID == id {
			return body.Tables[index].Writes
		}
	}
	return nil
}
