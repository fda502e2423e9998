package engine

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxUserVariableSize limits the user variables of a session together, in bytes.
const maxUserVariableSize = 2 * MaxPacketSize

// userVariable is NULL of the type NULL until it is assigned.
type userVariable struct {
	value     table.Value
	valueType scalar.Type
}

func foldVariableName(name string) string { return strings.ToLower(strings.Trim(name, "`'\"")) }

// SetUserVariable implements dml.Session. As in MySQL, a variable holds a number or a string.
func (session *Session) SetUserVariable(name string, value table.Value, valueType *scalar.Type) error {
	const entrySize = 160
	stored := userVariable{value, scalar.Parameter{Value: value}.GetType()}
	if isString := valueType.IsCharacterString() || valueType.IsBinaryString() || len(valueType.Members) > 0; isString {
		stored.valueType = scalar.NewStringType(table.LongBlobLength, valueType.Collation)
	} else if !value.IsNull() && !value.IsExactNumber() && !value.IsFloat() {
		stored.valueType = scalar.NewStringType(table.LongBlobLength, session.collation)
	}
	if !value.IsNull() && stored.valueType.ValueKind() == table.KindString {
		ctx := scalar.Context{Statement: &scalar.Statement{Zone: session.timeZone}}
		stored.value = table.NewBytes(valueType.AppendText(&ctx, nil, value))
	}
	name = foldVariableName(name)
	size := session.userVariableSize + len(stored.value.Text())
	if previous, exists := session.userVariables[name]; exists {
		size -= len(previous.value.Text())
	} else {
		size += entrySize + len(name)
	}
	if size > maxUserVariableSize {
		return sqlerror.NewError(sqlerror.CodeQueryMemoryExceeded, "The user variables of a session can hold at most %d bytes", maxUserVariableSize)
	} else if err := session.reserveVariableMemory(size + session.namedStatementSize); err != nil {
		return err
	} else if session.userVariables == nil {
		session.userVariables = map[string]userVariable{}
	}
	session.userVariables[name], session.userVariableSize = stored, size
	return nil
}

// reserveVariableMemory takes the total size of the session's user variables and named statements.
func (session *Session) reserveVariableMemory(size int) error {
	if !session.variableMemory.GrowTo(int64(size)) {
		return sqlerror.NewError(sqlerror.CodeQueryMemoryExceeded,
			"The user variables and named prepared statements of all sessions need more than the node's limit of %d bytes", session.variableMemory.Pool.Limit)
	}
	return nil
}

// bindVariable returns nil unless name is a user or system variable.
func (planner *planner) bindVariable(source *ast.ColName) (*scalar.Expr, error) {
	name, isVariable := parse.GetVariableName(source)
	if !isVariable {
		return nil, nil
	} else if name, isSystemVariable := strings.CutPrefix(name, "@"); isSystemVariable {
		name = strings.ToLower(name)
		if definition, _, err := lookUpScopedVariable(name); err == nil && (definition.Name == variable.LastInsertID || definition.Name == variable.Identity) {
			planner.recordInsertIDRead()
		}
		return bindSystemVariable(name)
	}
	name = foldVariableName(name)
	valueType := planner.session.userVariables[name].valueType
	planner.variableTypes = append(planner.variableTypes, variableType{name, valueType.Type})
	return scalar.NewCall(scalar.Call{Name: "@" + name, Type: valueType.WithNullable(true), Evaluate: func(ctx *scalar.Context, _ *scalar.Expr) table.Value {
		return getExecution(ctx).session.userVariables[name].value
	}}), nil
}

// lookUpScopedVariable takes a name in lower case, which may start with its scope.
func lookUpScopedVariable(scopedName string) (_ *variable.Definition, isGlobal bool, _ error) {
	name, isGlobal := strings.CutPrefix(strings.TrimPrefix(strings.TrimPrefix(scopedName, "session."), "local."), "global.")
	definition, err := variable.LookUp(foldVariableName(name))
	return definition, isGlobal, err
}

func bindSystemVariable(scopedName string) (*scalar.Expr, error) {
	definition, isGlobal, err := lookUpScopedVariable(scopedName)
	if err != nil {
		return nil, err
	}
	valueType := scalar.Parameter{Value: definition.Default}.GetType().WithNullable(true)
	valueType.Coercibility = scalar.CoercibilitySystem
	return scalar.NewCall(scalar.Call{Name: "@@" + scopedName, Type: valueType, Evaluate: func(ctx *scalar.Context, _ *scalar.Expr) table.Value {
		return getExecution(ctx).session.getVariable(definition, isGlobal)
	}}), nil
}
