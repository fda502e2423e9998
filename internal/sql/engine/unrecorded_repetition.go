package engine

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// bodyComparison compares a statement with the writes of a commit that has no request record.
type bodyComparison struct {
	*execution
	earlier *earlierCommit
	// original is the snapshot of earlier, and committed the state at its height.
	original, committed *state.Snapshot
	isAutocommit        bool
}

// deriveResult runs the statement, discards its writes, and returns the result that the body of earlier shows for it.
func (execution *execution) deriveResult(cached *statement, earlier *earlierCommit) (derived requestrecord.Statement, _ error) {
	session, store := execution.session, execution.session.engine.node.Store()
	original, originalErr := store.SnapshotAt(earlier.body.SnapshotHeight)
	committed, committedErr := store.SnapshotAt(earlier.Height)
	err := cmp.Or(originalErr, committedErr)
	if err != nil {
		return derived, err
	}
	comparison := bodyComparison{execution, earlier, original, committed, session.commitsAlone(cached)}
	var isMatch bool
	switch cached.parsed.Tree.(type) {
	case *ast.Insert, *ast.Update, *ast.Delete, *ast.Load:
		derived.Result, isMatch, err = comparison.compareWrite(cached)
		if comparison.isAutocommit {
			derived.Result.AffectedRows = earlier.AffectedRows
		}
	case nil:
		isMatch, err = comparison.compareAccounts(cached.parsed.Command)
	default:
		isMatch, err = comparison.compareCommands(cached.parsed)
	}
	if isMatch || err != nil {
		return derived, err
	} else if len(session.savepoints) == 0 || execution.hasAssignedID {
		return derived, earlier.reportMismatch()
	}
	session.request.unmatchedIndexes = append(session.request.unmatchedIndexes, len(session.request.statements))
	session.request.statements = append(session.request.statements, requestrecord.Statement{})
	return derived, nil
}

func listWrites(body *txbody.Body, id table.ID) []txbody.Write {
	for index := range body.Tables {
		if body.Tables[index].ID == id {
			return body.Tables[index].Writes
		}
	}
	return nil
}

// trialRun describes a run of a write statement whose writes were discarded.
type trialRun struct {
	result dml.Result
	// failure is the statement's own error. The rows of the first attempt can cause any.
	failure    error
	privileges []tablePrivilege
	rows       []proposedRow
	// hasCommittedKey is the result of compareKeys.
	hasCommittedKey bool
}

// runTrial runs the statement with clockOffset added to its time and, unless that is 0, with new random values.
func (comparison bodyComparison) runTrial(cached *statement, clockOffset time.Duration) (trial trialRun, err error) {
	session, transaction := comparison.session, comparison.session.transaction
	comparison.beginAttempt(session.Context(), transaction, true)
	if clockOffset != 0 {
		comparison.scalar.Now, comparison.scalar.Random = comparison.scalar.Now.Add(clockOffset), rand.Reader
	}
	defer transaction.RollbackTo(transaction.Savepoint())
	write := comparison.beginWrite()
	collectRows := func() {
		for values, isGenerated := range write.ListProposedRows() {
			trial.rows = append(trial.rows, proposedRow{slices.Clone(values), isGenerated})
			for ordinal, value := range values {
				trial.rows[len(trial.rows)-1].values[ordinal] = value.Clone()
			}
		}
	}
	if load, isLoad := cached.parsed.Tree.(*ast.Load); isLoad {
		// IGNORE continues after the duplicates of the first attempt's rows.
		tolerant := *load
		tolerant.IgnoreOrReplace = cmp.Or(load.IgnoreOrReplace, ast.IgnoreStr)
		var loader *dml.Loader
		if loader, trial.failure = comparison.planLoad(&tolerant); trial.failure == nil {
			scope := account.NewScope(cmp.Or(load.Table.DbQualifier.String(), session.database), load.Table.Name.String())
			trial.privileges, write.BeforeInsert = []tablePrivilege{{scope: scope, required: account.Insert}}, collectRows
			trial.failure = loader.LoadFile(write, func() ([]byte, error) { return session.request.file, nil })
		}
	} else if planned, err := comparison.getTemplatePlan(cached, cached.parsed.Tree); err != nil {
		trial.failure = err
	} else {
		trial.privileges, trial.failure = planned.privileges, comparison.runWrite(planned)
		collectRows()
	}
	if isAttemptError(trial.failure) {
		return trial, trial.failure
	} else if trial.failure == nil {
		trial.result = write.Result
	}
	trial.hasCommittedKey, err = comparison.compareKeys()
	return trial, err
}

// compareWrite returns the result of a trial run unless isMatch.
func (comparison bodyComparison) compareWrite(cached *statement) (result dml.Result, isMatch bool, _ error) {
	session := comparison.session
	// A statement of a longer transaction may depend on earlier ones, so it runs on the current rows.
	if current := session.transaction; comparison.isAutocommit {
		session.transaction = current.BeginTrial(comparison.original)
		defer func() {
			session.transaction.Close()
			session.transaction = current
		}()
	}
	session.recording.AutoIncrementAllocator = &trialAllocator{comparison: comparison}
	defer func() { session.recording.AutoIncrementAllocator = session.engine.node }()
	trial, err := comparison.runTrial(cached, 0)
	if err != nil || comparison.hasAssignedID { // The body does not have the value of LAST_INSERT_ID(expression).
		return result, false, err
	}
	committedSchema := comparison.findWrittenTable(trial.privileges)
	if trial.failure != nil && !comparison.isAutocommit {
		if isOlder, err := comparison.isDuplicateOfOlderRow(trial.failure); isOlder || err != nil || committedSchema == nil && trial.privileges != nil {
			return result, false, cmp.Or(err, trial.failure)
		}
	}
	if committedSchema == nil {
		hasWrites := slices.ContainsFunc(comparison.earlier.body.Tables, func(access txbody.TableAccess) bool { return len(access.Writes) > 0 })
		isEmptyCommit := !hasWrites && len(comparison.earlier.body.Commands) == 0
		changesNothing := trial.failure == nil && trial.result.AffectedRows == 0 && (len(trial.rows) == 0 || !insertsEveryRow(cached.parsed.Tree))
		return trial.result, changesNothing && (isEmptyCommit || !comparison.isAutocommit), nil
	}
	switch cached.parsed.Tree.(type) {
	case *ast.Insert, *ast.Load:
		if result, isMatch, err = comparison.compareInsert(cached, trial, committedSchema); isMatch {
			return result, true, nil
		}
		return trial.result, false, err
	}
	return trial.result, trial.hasCommittedKey, nil
}

// isDuplicateOfOlderRow reports whether failure names a row that the first attempt also found and did not change.
func (comparison bodyComparison) isDuplicateOfOlderRow(failure error) (bool, error) {
	duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](failure)
	if !isDuplicate {
		return false, nil
	}
	row, isFound, err := comparison.committed.Get(duplicate.Schema.ID, duplicate.PrimaryKey)
	return isFound && row.Height < comparison.earlier.Height && bytes.Equal(row.Data, duplicate.ExistingRow), err
}

// findWrittenTable returns a target in privileges that the body writes, as it was then, or nil.
func (comparison bodyComparison) findWrittenTable(privileges []tablePrivilege) *table.Schema {
	for _, privilege := range privileges {
		schema := comparison.original.Catalog().FindSchema(privilege.scope.Database, privilege.scope.Table)
		if privilege.required != account.Select && schema != nil && len(listWrites(&comparison.earlier.body, schema.ID)) > 0 {
			return schema
		}
	}
	return nil
}

// compareKeys is false if the statement names its rows by their primary keys, and the body writes none of them.
func (comparison bodyComparison) compareKeys() (bool, error) {
	encoded, err := comparison.session.transaction.EncodeBody()
	if err != nil {
		return false, err
	}
	body, err := txbody.Decode(encoded)
	if err != nil || len(body.Tables) != 1 || len(body.Tables[0].Ranges) > 0 {
		return true, err
	}
	writes, committedWrites := body.Tables[0].Writes, listWrites(&comparison.earlier.body, body.Tables[0].ID)
	if len(writes) != 1 || len(body.Tables[0].Reads) > 1 || len(committedWrites) == 0 {
		return true, nil
	}
	return slices.ContainsFunc(committedWrites, func(write txbody.Write) bool { return !write.Kind.HasKey() || bytes.Equal(write.Key, writes[0].Key) }), nil
}
