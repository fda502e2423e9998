package dml

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/keytext"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/relation"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Session is what a statement needs from the session in its context.
type Session interface {
	relation.Session
	override.BudgetedSession
	// Writer returns a Writer on the running statement's transaction.
	Writer() Writer
	// GetDefinition returns the cached definition of a schema.
	GetDefinition(schema *table.Schema) (*relation.Definition, error)
	// PlanQuery binds and optimizes a query, with the statement's parameters.
	PlanQuery(query ast.Statement) (sql.Node, error)
	// RunPlan calls visit for each row of a query.
	RunPlan(root sql.Node, visit func(sql.Row) error) error
	// EvaluateDefault evaluates a column's Default or OnUpdate text, to its type.
	EvaluateDefault(column *table.Column, text string) (table.Value, error)
	// AssignAutoIncrement is the function of that name, under the session's sql_mode.
	AssignAutoIncrement(schema *table.Schema, rows [][]table.Value) (firstGenerated uint64, err error)
	// CountsFoundRows reports whether unchanged rows count as affected.
	CountsFoundRows() bool
}

// Result is what a statement reports.
type Result struct {
	wire.OK
	// GeneratedID is the new value of LAST_INSERT_ID(), or 0 to keep the old one.
	GeneratedID uint64
}

type executor struct {
	Session
	ctx    *sql.Context
	writer Writer
	// ignoresViolations is set by IGNORE.
	ignoresViolations bool
	result            Result
}

func newExecutor(ctx *sql.Context) *executor {
	session := ctx.Session.(Session)
	return &executor{Session: session, ctx: ctx, writer: session.Writer()}
}

// Execute runs an *ast.Insert, *ast.Update or *ast.Delete that has passed through
// PrepareTree. After an error the caller must roll the statement back.
func Execute(ctx *sql.Context, tree ast.Statement) (Result, error) {
	executor := newExecutor(ctx)
	var err error
	switch tree := tree.(type) {
	case *ast.Insert:
		executor.ignoresViolations = tree.Ignore != ""
		err = executor.executeInsert(tree)
	case *ast.Update:
		executor.ignoresViolations = tree.Ignore != ""
		err = executor.executeUpdate(tree)
	case *ast.Delete:
		err = executor.executeDelete(tree)
	default:
		err = fmt.Errorf("execute DML: unexpected statement %T", tree)
	}
	return executor.result, err
}

// PrepareTree refuses unsupported clauses, and makes the references of ON DUPLICATE
// KEY UPDATE to the proposed row bindable. It ignores statements of other kinds.
func PrepareTree(tree ast.Statement) error {
	var returning ast.SelectExprs
	var err error
	switch tree := tree.(type) {
	case *ast.Insert:
		returning, err = tree.Returning, renameProposedColumns(tree)
	case *ast.Update:
		returning = tree.Returning
	case *ast.Delete:
		returning = tree.Returning
	}
	if len(returning) > 0 {
		return wire.NewNotSupportedError("RETURNING")
	}
	return err
}

// target is a table that a statement writes.
type target struct {
	*relation.Definition
	reference *ast.AliasedTableExpr
}

func (executor *executor) resolveTarget(reference *ast.AliasedTableExpr, required account.Privileges) (target, error) {
	tableName, isNamed := reference.Expr.(ast.TableName)
	if !isNamed || reference.AsOf != nil {
		return target{}, wire.NewError(wire.CodeNotUpdatable, "The target table '%s' is not updatable", getQualifier(reference))
	}
	name, err := ddl.QualifyName(tableName, executor.ctx.GetCurrentDatabase())
	if err = cmp.Or(err, executor.CheckTablePrivilege(required, name.Database, name.Table)); err != nil {
		return target{}, err
	}
	schema, err := ddl.FindSchema(executor.Transaction().Catalog(), name)
	if wire.HasCode(err, wire.CodeWrongObjectType) {
		return target{}, wire.NewNotSupportedError("writing through the view '%s'", name.Table)
	} else if err != nil {
		return target{}, err
	}
	definition, err := executor.GetDefinition(schema)
	return target{Definition: definition, reference: reference}, err
}

// getQualifier returns the name by which the statement's columns refer to a table.
func getQualifier(reference *ast.AliasedTableExpr) string {
	tableName, _ := reference.Expr.(ast.TableName)
	return cmp.Or(reference.As.String(), tableName.Name.String())
}

func (target target) findOrdinal(name ast.ColIdent) (int, error) {
	if ordinal := target.Schema.FindOrdinal(name.String()); ordinal >= 0 && !target.Schema.Columns[ordinal].Hidden {
		return ordinal, nil
	}
	return 0, newUnknownColumnError(name.String())
}

func newUnknownColumnError(name string) error {
	return wire.NewError(wire.CodeUnknownColumn, "Unknown column '%s' in 'field list'", name)
}

// ConvertValue converts the result of an expression to the type of column. It
// leaves NULL to Column.ValidateValue.
func ConvertValue(ctx *sql.Context, column *table.Column, sourceType sql.Type, boxed any) (table.Value, error) {
	localType := column.Type
	if localType.Kind == table.TypeTimestamp {
		localType.Kind = table.TypeDatetime // The range of TIMESTAMP applies in UTC.
	}
	value, err := sqltype.ConvertToType(ctx, &localType, sourceType, boxed)
	if err == nil && column.Type.Kind == table.TypeTimestamp {
		value, err = column.Type.Convert(sqltype.ShiftTimestamp(&column.Type, value, -ctx.Session.(relation.Session).TimeZoneOffset()))
	}
	if err != nil {
		return table.Value{}, &table.ColumnError{Column: column, Err: err}
	}
	return value, nil
}

// computeDefault returns the value of a column that a statement omits or sets to DEFAULT.
func (executor *executor) computeDefault(column *table.Column) (table.Value, error) {
	switch {
	case column.Default != "":
		return executor.EvaluateDefault(column, column.Default)
	case column.Nullable || column.AutoIncrement:
		return table.Value{}, nil
	case column.Type.Kind == table.TypeEnum:
		return table.NewUint(1), nil
	default:
		return table.Value{}, wire.NewError(wire.CodeNoDefault, "Field '%s' doesn't have a default value", column.Name)
	}
}

// writeRow runs the writes for one row. Under IGNORE, it undoes them and warns if
// they violate a key, a CHECK constraint or a foreign key.
func (executor *executor) writeRow(write func() error) error {
	savepoint := executor.Transaction().Savepoint()
	err := cmp.Or(executor.ctx.Err(), write())
	if violation := DescribeViolation(err); violation != nil && executor.ignoresViolations {
		executor.Transaction().RollbackTo(savepoint)
		executor.ctx.Warn(int(violation.Code), "%s", violation.Message)
		return nil
	}
	return err
}

// DescribeViolation returns MySQL's error if err reports a violated key, CHECK
// constraint or foreign key, and otherwise nil.
func DescribeViolation(err error) *wire.Error {
	if duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err); isDuplicate {
		written, _ := errors.AsType[rowError](err)
		key := duplicate.GetKey()
		key.Rows = append([][]table.Value{written.values}, key.Rows...)
		return NewDuplicateEntryError(key)
	}
	if violated, isCheck := errors.AsType[*txn.CheckError](err); isCheck {
		return wire.NewError(wire.CodeCheckViolated, "Check constraint '%s' is violated.", violated.Check.Name)
	}
	if violation, _ := errors.AsType[*wire.Error](err); violation != nil && (violation.Code == wire.CodeNoReferencedRow || violation.Code == wire.CodeRowIsReferenced) {
		return violation
	}
	return nil
}

// NewDuplicateEntryError uses MySQL's exact wording, which ORMs parse.
func NewDuplicateEntryError(key keytext.Key) *wire.Error {
	values, _ := key.RestoreValues() // An undecodable key only leaves the entry empty.
	texts := make([]string, len(values))
	for position, value := range values {
		columnType := &key.Schema.Columns[key.Index.Ordinals()[position]].Type
		if texts[position] = columnType.FormatValue(value); columnType.IsBinaryString() {
			texts[position] = fmt.Sprintf("0x%X", value.Bytes())
		}
	}
	return wire.NewError(wire.CodeDuplicateEntry, "Duplicate entry '%s' for key '%s.%s'", strings.Join(texts, "-"), key.Schema.Name, key.Index.Name)
}
