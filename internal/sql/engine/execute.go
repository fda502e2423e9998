package engine

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Statement is a statement that is ready for the general path. One session may execute it repeatedly.
type Statement struct{ parsed *parse.Statement }

// NewStatement takes ownership of parsed, and modifies its tree.
func NewStatement(parsed *parse.Statement) (*Statement, error) {
	return &Statement{parsed: parsed}, translateError(rewriteStatement(parsed))
}

// ParameterCount returns the number of placeholders.
func (statement *Statement) ParameterCount() int { return statement.parsed.ParameterCount }

// rewriteStatement leaves a schema statement as written, because its expressions are stored.
func rewriteStatement(statement *parse.Statement) error {
	switch statement.Tree.(type) {
	case *ast.DDL, *ast.AlterTable:
		return nil
	default:
		return rewriteTree(statement)
	}
}

func rewriteTree(statement *parse.Statement) error {
	err := cmp.Or(dml.PrepareTree(statement.Tree), override.RewriteTree(&statement.Tree))
	if _, isShow := statement.Tree.(*ast.Show); err == nil && (isShow || statement.ReadsHistory) {
		err = parse.Walk(&statement.Tree, parse.Visitor{Enter: rewriteAsOf})
	}
	return err
}

// Execute runs a statement and writes its result to the connection.
func (session *Session) Execute(statement *Statement, parameters []wire.Parameter) error {
	values := make([]sql.Expression, len(parameters))
	for index, parameter := range parameters {
		var err error
		if values[index], err = session.bindParameter(parameter); err != nil {
			return wire.NewError(wire.CodeWrongArguments, "Incorrect parameter %d: %v", index+1, err)
		}
	}
	return session.executeStatement(statement.parsed, values)
}

func (session *Session) bindParameter(parameter wire.Parameter) (sql.Expression, error) {
	switch parameter.Kind {
	case wire.ParameterNull:
		return expression.NewLiteral(nil, types.Null), nil
	case wire.ParameterInt:
		return expression.NewLiteral(parameter.Int, types.Int64), nil
	case wire.ParameterUint:
		return expression.NewLiteral(uint64(parameter.Int), types.Uint64), nil
	case wire.ParameterFloat:
		// JavaScript drivers send every number as a DOUBLE, also for LIMIT and integer columns.
		if parameter.Float == math.Trunc(parameter.Float) && math.Abs(parameter.Float) < 1<<53 {
			return expression.NewLiteral(int64(parameter.Float), types.Int64), nil
		}
		return expression.NewLiteral(parameter.Float, types.Float64), nil
	case wire.ParameterDecimal:
		number, err := table.ParseDecimal(string(parameter.Bytes))
		return expression.NewLiteral(sqltype.BoxValue(number), types.CreateLiteralDecimalType(table.MaxDecimalPrecision, number.Scale())), err
	case wire.ParameterBinary:
		return expression.NewLiteral(append([]byte{}, parameter.Bytes...), types.LongBlob), nil
	default:
		return expression.NewLiteral(string(parameter.Bytes), types.CreateLongText(sqltype.ToLibraryCollation(session.collation))), nil
	}
}

func (session *Session) executeStatement(statement *parse.Statement, parameters []sql.Expression) error {
	if len(parameters) != statement.ParameterCount {
		return wire.NewError(wire.CodeWrongArguments, "The statement has %d placeholders and %d parameters", statement.ParameterCount, len(parameters))
	}
	library := session.getLibrary()
	library.current, library.bindings = statement, make(map[string]sql.Expression, len(parameters))
	defer func() { library.current, library.bindings = nil, nil }()
	for index, parameter := range parameters {
		library.bindings["v"+strconv.Itoa(index+1)] = parameter
	}
	var result dml.Result
	var err error
	switch tree := statement.Tree.(type) {
	case nil:
		return session.executeCommand(statement.Command)
	case ast.SelectStatement:
		return session.executeQuery(tree, statement.LocksRows)
	case *ast.Show:
		return session.executeShow(tree)
	case *ast.Explain:
		if _, isQuery := tree.Statement.(ast.SelectStatement); !isQuery {
			return wire.NewNotSupportedError("EXPLAIN of a statement that is not a query")
		}
		return session.executeQuery(&ast.Explain{Statement: tree.Statement, Analyze: tree.Analyze, Plan: true}, false)
	case *ast.Execute:
		return session.executeNamedStatement(tree)
	case *ast.Insert, *ast.Update, *ast.Delete:
		result, err = session.executeWrite(tree)
	case *ast.Load:
		result, err = session.executeLoadData(tree)
	case *ast.DDL, *ast.AlterTable, *ast.DBDDL:
		err = session.executeDDL(statement)
	default:
		err = session.executeControl(statement)
	}
	if err != nil {
		return err
	}
	return session.WriteResult(result)
}

// executeControl runs the statements that act on the session itself.
func (session *Session) executeControl(statement *parse.Statement) (err error) {
	switch tree := statement.Tree.(type) {
	case *ast.Begin:
		if err = session.Begin(); err == nil {
			session.accessMode = cmp.Or(tree.TransactionCharacteristic, session.accessMode)
		}
	case *ast.Commit:
		err = session.Commit()
		session.isExplicit = statement.IsChained && err == nil
	case *ast.Rollback:
		session.Rollback()
		session.isExplicit = statement.IsChained
	case *ast.Savepoint:
		return session.addSavepoint(tree.Identifier)
	case *ast.RollbackSavepoint:
		return session.endSavepoint(tree.Identifier, true)
	case *ast.ReleaseSavepoint:
		return session.endSavepoint(tree.Identifier, false)
	case *ast.LockTables:
		return session.lockTables(tree)
	case *ast.UnlockTables:
		if session.holdsReadLocks {
			session.Rollback()
		}
	case *ast.Set:
		return session.executeSet(tree)
	case *ast.Use:
		return session.UseDatabase(tree.DBName.String())
	case *ast.Kill:
		return session.killSession(tree)
	case *ast.Prepare:
		return session.prepareNamedStatement(tree)
	case *ast.Deallocate:
		_, err = session.findNamedStatement(tree.Name)
		delete(session.namedStatements, strings.ToLower(tree.Name))
	default:
		return wire.NewNotSupportedError("the statement %.40q", statement.Text)
	}
	return err
}

func (session *Session) executeWrite(tree ast.Statement) (result dml.Result, err error) {
	previousID := session.queryInfo.LastInsertId.Load()
	attemptCount := 0
	_, err = session.runInLibrary(true, func(library *librarySession) (err error) {
		// An UPDATE that lost a conflict waits for its rows like SELECT ... FOR UPDATE.
		if update, isUpdate := tree.(*ast.Update); isUpdate && attemptCount > 0 {
			query := &ast.Select{
				With: update.With, SelectExprs: ast.SelectExprs{&ast.StarExpr{}}, From: update.TableExprs,
				Where: update.Where, OrderBy: update.OrderBy, Limit: update.Limit,
			}
			if err := library.lockRows(query); err != nil {
				return err
			}
		}
		attemptCount++
		result, err = dml.Execute(library.ctx, tree)
		return cmp.Or(library.strictErr, err)
	})
	// LAST_INSERT_ID(expression) also sets the ID that the client receives.
	if assignedID := session.queryInfo.LastInsertId.Load(); assignedID != previousID && result.GeneratedID == 0 {
		result.LastInsertID = uint64(assignedID)
	}
	return result, err
}

func (session *Session) findNamedStatement(name string) (*parse.Statement, error) {
	if statement := session.namedStatements[strings.ToLower(name)]; statement != nil {
		return statement, nil
	}
	return nil, wire.NewError(wire.CodeUnknownStatement, "Unknown prepared statement handler (%s)", name)
}

func (session *Session) prepareNamedStatement(tree *ast.Prepare) error {
	text := tree.Expr
	if name, isVariable := strings.CutPrefix(text, "@"); isVariable {
		text = fmt.Sprintf("%s", session.library.userVariables[strings.ToLower(name)].Value)
	}
	size := len(text)
	for _, other := range session.namedStatements {
		size += len(other.Text)
	}
	if err := wire.CheckPreparedLimits(len(session.namedStatements)+1, size); err != nil {
		return err
	}
	statement, err := parse.Parse(text, session.parserOptions)
	if err != nil {
		return err
	}
	if _, isRecursive := statement.Tree.(*ast.Execute); isRecursive {
		return wire.NewNotSupportedError("EXECUTE in a prepared statement")
	} else if err := rewriteStatement(statement); err != nil {
		return err
	}
	if session.namedStatements == nil {
		session.namedStatements = map[string]*parse.Statement{}
	}
	session.namedStatements[strings.ToLower(tree.Name)] = statement
	return nil
}

func (session *Session) executeNamedStatement(tree *ast.Execute) error {
	statement, err := session.findNamedStatement(tree.Name)
	if err != nil {
		return err
	}
	parameters := make([]sql.Expression, len(tree.VarList))
	for index, name := range tree.VarList {
		variable := session.library.userVariables[strings.ToLower(strings.TrimPrefix(name, "@"))]
		if parameters[index] = expression.NewLiteral(nil, types.Null); variable.Value != nil {
			parameters[index] = expression.NewLiteral(variable.Value, variable.Typ)
		}
	}
	return session.executeStatement(statement, parameters)
}
