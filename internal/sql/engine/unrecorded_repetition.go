package engine

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// bodyComparison compares a statement with the writes of a commit that has no request record.
type bodyComparison struct {
	*execution
	earlier *earlierCommit
	// committed is the state at the height of earlier.
	committed    *state.Snapshot
	isAutocommit bool
}

// deriveResult runs the statement, discards its writes, and returns the result that the body of earlier shows for it.
func (execution *execution) deriveResult(cached *statement, earlier *earlierCommit) (derived requestrecord.Statement, _ error) {
	committed, err := execution.session.engine.node.Store().SnapshotAt(earlier.Height)
	if err != nil {
		return derived, err
	}
	comparison := bodyComparison{execution, earlier, committed, execution.session.commitsAlone(cached)}
	var isMatch bool
	switch tree := cached.parsed.Tree.(type) {
	case *ast.Insert, *ast.Update, *ast.Delete:
		derived.Result, isMatch, err = comparison.compareWrite(cached)
	case *ast.Load:
		schema := committed.Catalog().FindSchema(cmp.Or(tree.Table.DbQualifier.String(), cached.database), tree.Table.Name.String())
		isMatch = schema != nil && len(listWrites(&earlier.body, schema.ID)) > 0
	case nil:
		return derived, earlier.requireMatch(len(listWrites(&earlier.body, catalog.PartyRecordsID)) > 0)
	default:
		return derived, earlier.requireMatch(matchesCommands(tree, earlier.body.Commands))
	}
	if err != nil {
		return derived, err
	} else if comparison.isAutocommit {
		derived.Result.AffectedRows = earlier.AffectedRows
	}
	return derived, earlier.requireMatch(isMatch)
}

func (earlier *earlierCommit) requireMatch(isMatch bool) error {
	if isMatch {
		return nil
	}
	return earlier.reportMismatch()
}

// matchesCommands is false if the commands cannot come from the schema statement.
func matchesCommands(statement ast.Statement, commands []txbody.Command) bool {
	if len(commands) != 1 {
		return len(commands) > 0
	}
	var schema *table.Schema
	switch command := commands[0].(type) {
	case txbody.CreateTable:
		schema = command.Schema
	case txbody.AlterTable:
		schema = command.Schema
	default:
		return true
	}
	switch tree := statement.(type) {
	case *ast.DDL:
		return strings.EqualFold(tree.Table.Name.String(), schema.Name)
	case *ast.AlterTable:
		return strings.EqualFold(tree.Table.Name.String(), schema.Name)
	}
	return false
}

func listWrites(body *txbody.Body, id table.ID) []txbody.Write {
	for index := range body.Tables {
		if body.Tables[index].ID == id {
			return body.Tables[index].Writes
		}
	}
	return nil
}

func (comparison bodyComparison) compareWrite(cached *statement) (result dml.Result, isMatch bool, _ error) {
	session, transaction := comparison.session, comparison.session.transaction
	comparison.beginAttempt(session.Context(), transaction, true)
	planned, err := comparison.getTemplatePlan(cached, cached.parsed.Tree)
	if isAttemptError(err) {
		return result, false, err
	} else if planned == nil {
		return result, false, nil
	}
	committedSchema := comparison.findWrittenTable(planned)
	if committedSchema == nil {
		return result, false, nil
	}
	defer transaction.RollbackTo(transaction.Savepoint())
	// The statement can fail in any way on the rows of its first attempt.
	if err := comparison.runWrite(planned); isAttemptError(err) {
		return result, false, err
	} else if err == nil {
		result.AffectedRows = comparison.write.Result.AffectedRows
	}
	if comparison.hasAssignedID {
		return result, false, nil // The body does not have the value of LAST_INSERT_ID(expression).
	} else if insert, isInsert := cached.parsed.Tree.(*ast.Insert); isInsert {
		return comparison.compareInsert(insert, planned, committedSchema)
	}
	isMatch, err = comparison.compareKeys()
	return result, isMatch, err
}

// findWrittenTable returns a target of planned that the body writes, as it was then, or nil.
func (comparison bodyComparison) findWrittenTable(planned *statementPlan) *table.Schema {
	for _, privilege := range planned.privileges {
		schema := comparison.committed.Catalog().FindSchema(privilege.scope.Database, privilege.scope.Table)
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

// compareInsert finds each proposed row among those of the body by its content, because a row's index shifts
// with every duplicate and undone statement before it.
func (comparison bodyComparison) compareInsert(insert *ast.Insert, planned *statementPlan, committedSchema *table.Schema) (result dml.Result, isMatch bool, _ error) {
	schema := comparison.session.transaction.Catalog().FindSchema(committedSchema.Database, committedSchema.Name)
	isPlain := insert.Ignore == "" && len(insert.OnDup) == 0
	isReproducible := len(comparison.session.recording.current.randomBytes) == 0 &&
		!slices.ContainsFunc(planned.privileges, func(privilege tablePrivilege) bool { return privilege.required&account.Select != 0 })
	// The rows of a transaction's only statement are also identified by their order, if it skips none.
	ignoresContent := isPlain && !isReproducible && comparison.isAutocommit
	inserted, err := comparison.loadInsertedRows(committedSchema, schema, ignoresContent)
	if err != nil {
		return result, false, err
	}
	for values, isGenerated := range comparison.write.ListProposedRows() {
		id, isFound := inserted.takeRow(schema, values, isGenerated)
		if !isFound && isPlain && (isGenerated || isReproducible) && insert.Action == ast.InsertStr {
			return result, false, nil
		} else if !isFound {
			continue
		}
		result.AffectedRows++
		if result.GeneratedID == 0 {
			result.LastInsertID = id
		}
		if isGenerated {
			result.GeneratedID = result.LastInsertID
		}
	}
	return result, true, nil
}

// committedRows holds, for each table, the inserted rows of a commit that no statement of its repetition has taken.
type committedRows map[table.ID]*insertedRows

type insertedRows struct {
	// columnNames are the columns that a repetition computes equally: neither generated keys nor times.
	columnNames []string
	// idsByContent has the AUTO_INCREMENT value, or 0, of each row.
	idsByContent map[string][]uint64
}

func (comparison bodyComparison) loadInsertedRows(committedSchema, schema *table.Schema, ignoresContent bool) (*insertedRows, error) {
	earlier := comparison.earlier
	if inserted := earlier.rows[committedSchema.ID]; inserted != nil {
		return inserted, nil
	}
	inserted := &insertedRows{idsByContent: map[string][]uint64{}}
	for index := range committedSchema.Columns {
		column := &committedSchema.Columns[index]
		isTemporal := column.Type.ValueKind() == table.KindDatetime || column.Type.Kind == table.TypeTime
		if !ignoresContent && !column.AutoIncrement && !column.Hidden && !isTemporal && schema.FindOrdinal(column.Name) >= 0 {
			inserted.columnNames = append(inserted.columnNames, column.Name)
		}
	}
	values := make([]table.Value, len(committedSchema.Columns))
	for _, write := range listWrites(&earlier.body, committedSchema.ID) {
		if write.Kind.HasKey() {
			continue
		} else if err := committedSchema.DecodeRow(values, write.Row); err != nil {
			return nil, err
		}
		// A deferred write may have updated another row instead, or none.
		if data, err := comparison.committed.GetData(committedSchema.ID, committedSchema.AppendPrimaryKey(nil, values)); err != nil {
			return nil, err
		} else if data != nil || !write.Kind.IsDeferred() {
			content, id := inserted.splitRow(committedSchema, values)
			inserted.idsByContent[content] = append(inserted.idsByContent[content], id)
		}
	}
	if earlier.rows == nil {
		earlier.rows = committedRows{}
	}
	earlier.rows[committedSchema.ID] = inserted
	return inserted, nil
}

func (inserted *insertedRows) splitRow(schema *table.Schema, values []table.Value) (content string, id uint64) {
	var encoded []byte
	for _, name := range inserted.columnNames {
		encoded = values[schema.FindOrdinal(name)].AppendEncoding(encoded)
	}
	if ordinal := dml.FindAutoIncrement(schema); ordinal >= 0 {
		id = values[ordinal].Uint()
	}
	return string(encoded), id
}

// takeRow removes the first row that equals values, and returns its AUTO_INCREMENT value.
func (inserted *insertedRows) takeRow(schema *table.Schema, values []table.Value, isGenerated bool) (id uint64, isFound bool) {
	content, proposedID := inserted.splitRow(schema, values)
	ids := inserted.idsByContent[content]
	index := slices.IndexFunc(ids, func(id uint64) bool { return isGenerated || id == proposedID })
	if index < 0 {
		return 0, false
	}
	inserted.idsByContent[content] = ids[index+1:]
	return ids[index], true
}
