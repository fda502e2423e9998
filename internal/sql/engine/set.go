package engine

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

func (session *Session) executeSet(tree *ast.Set) error {
	for _, assignment := range tree.Exprs {
		var err error
		switch name := assignment.Name.Name.Lowered(); assignment.Scope {
		case ast.SetScope_User:
			err = session.setUserVariable(name, assignment.Expr)
		case ast.SetScope_None, ast.SetScope_Session:
			err = session.assignSystemVariable(name, assignment)
		default:
			err = wire.NewNotSupportedError("SET %s: a node's settings come from its configuration", strings.ToUpper(string(assignment.Scope)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (session *Session) assignSystemVariable(name string, assignment *ast.SetVarExpr) error {
	value, err := session.evaluateSetting(name, assignment.Expr)
	if err != nil {
		return err
	}
	switch name {
	case "names", "charset":
		value = cmp.Or[any](value, "utf8mb4")
		return cmp.Or(session.setVariable("character_set_connection", value), session.setVariable("character_set_client", value),
			session.setVariable("character_set_results", value))
	case ast.TransactionStr:
		if value != ast.TxReadOnly && value != ast.TxReadWrite {
			return nil // Every isolation level runs as SERIALIZABLE.
		} else if assignment.Scope == ast.SetScope_Session {
			return session.setVariable("transaction_read_only", value == ast.TxReadOnly)
		} else if session.IsInTransaction() {
			return wire.NewError(wire.CodeTransactionInProgress, "Transaction characteristics can't be changed while a transaction is in progress")
		}
		session.accessMode = value.(string)
		return nil
	default:
		return session.setVariable(name, value)
	}
}

// evaluateSetting handles the usual values without the SQL library.
func (session *Session) evaluateSetting(name string, source ast.Expr) (any, error) {
	switch source := override.RestoreLiteral(source).(type) {
	case *ast.Default:
		_, value, _ := sql.SystemVariables.GetGlobal(name)
		return value, nil
	case *ast.ColName:
		if word := source.String(); !strings.HasPrefix(word, "@") {
			return word, nil
		}
	case *ast.SQLVal:
		if source.Type == ast.StrVal {
			return string(source.Val), nil
		} else if number, err := strconv.ParseInt(string(source.Val), 10, 64); err == nil && source.Type == ast.IntVal {
			return number, nil
		}
	}
	literal, err := session.evaluateExpression(source)
	if err != nil {
		return nil, err
	} else if content, isBytes := literal.Value().([]byte); isBytes {
		return string(content), nil
	}
	return literal.Value(), nil
}

// evaluateExpression evaluates an expression of a statement that is not a query.
func (session *Session) evaluateExpression(source ast.Expr) (result *expression.Literal, err error) {
	_, err = session.runInLibrary(false, func(library *librarySession) error {
		bound, err := dml.BindExpressions(library.ctx, ast.Select{}, []ast.Expr{source})
		if err != nil {
			return err
		}
		value, err := bound[0].Eval(library.ctx, nil)
		result = expression.NewLiteral(value, override.GetPlainType(library.ctx, bound[0]))
		return err
	})
	return result, err
}

func (session *Session) setUserVariable(name string, source ast.Expr) error {
	literal, err := session.evaluateExpression(source)
	if err != nil {
		return err
	}
	return session.library.SetUserVariable(nil, name, literal.Value(), literal.Type(nil))
}

// maxUserVariableSize limits the user variables of a session together, in bytes.
const maxUserVariableSize = 2 * MaxPacketSize

func (library *librarySession) SetUserVariable(_ *sql.Context, name string, value any, valueType sql.Type) error {
	name = strings.ToLower(name)
	size := library.userVariableSize + override.EstimateRowSize(sql.Row{name, value})
	if previous, exists := library.userVariables[name]; exists {
		size -= override.EstimateRowSize(sql.Row{name, previous.Value})
	}
	if size > maxUserVariableSize {
		return wire.NewError(wire.CodeQueryMemoryExceeded, "The user variables of a session can hold at most %d bytes", maxUserVariableSize)
	}
	if _, isText := value.(string); isText && !types.IsText(valueType) {
		valueType = types.CreateLongText(library.GetCollation())
	}
	library.userVariables[name], library.userVariableSize = sql.TypedValue{Typ: valueType, Value: value}, size
	return nil
}

func (library *librarySession) GetUserVariable(_ *sql.Context, name string) (sql.Type, any, error) {
	variable := library.userVariables[strings.ToLower(name)]
	return variable.Typ, variable.Value, nil
}
