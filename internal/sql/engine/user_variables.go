package engine

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/proof/table"
)

// userVariable is NULL of the type NULL until it is assigned.
type userVariable struct {
	value     table.Value
	valueType scalar.Type
	secrecy   plan.Secrecy
	// isFromTemporaryTable says that the assigning statement used temporary values, so that a read of the variable counts as one too.
	isFromTemporaryTable bool
}

func foldVariableName(name string) string { return strings.ToLower(strings.Trim(name, "`'\"")) }

// SetUserVariable implements dml.Session.
func (client *clientContext) SetUserVariable(name string, value table.Value, valueType *scalar.Type) error {
	return client.storeVariable(name, value, valueType, plan.Public)
}

// assignResult stores the value of the column of query at position.
func (client *clientContext) assignResult(name string, value table.Value, query *plan.Query, position int) error {
	return client.storeVariable(name, value, &query.Columns[position].Value.Type, getResultSecrecy(query, position))
}

// storeVariable converts value to a number or a string, as MySQL does.
func (client *clientContext) storeVariable(name string, value table.Value, valueType *scalar.Type, secrecy plan.Secrecy) error {
	stored := userVariable{value, scalar.Parameter{Value: value}.GetType(), secrecy, client.statement.usesTemporaryValues}
	if isString := valueType.IsCharacterString() || valueType.IsBinaryString() || len(valueType.Members) > 0; isString {
		stored.valueType = scalar.NewStringType(table.LongBlobLength, valueType.Collation)
	} else if !value.IsNull() && !value.IsExactNumber() && !value.IsFloat() {
		stored.valueType = scalar.NewStringType(table.LongBlobLength, client.Collation)
	}
	if !value.IsNull() && stored.valueType.ValueKind() == table.KindString {
		ctx := scalar.Context{Statement: &scalar.Statement{Zone: client.TimeZone}}
		stored.value = table.NewBytes(valueType.AppendText(&ctx, nil, value))
	}
	return client.objects.setVariable(foldVariableName(name), stored)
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
	stored := planner.session.objects.variables[name]
	if stored.isFromTemporaryTable {
		planner.recordTemporaryUse()
	}
	if readType, isAssigned := planner.assignedTypes[name]; isAssigned && readType.Kind != 0 {
		return bindAssignedVariable(name, readType, stored.secrecy), nil
	}
	planner.variableTypes = append(planner.variableTypes, variableType{name, stored.valueType.Type, stored.secrecy})
	call := scalar.Call{Name: "@" + name, Type: stored.valueType.WithNullable(true), Evaluate: func(ctx *scalar.Context, _ *scalar.Expr) table.Value {
		return getExecution(ctx).session.objects.variables[name].value
	}}
	if stored.secrecy != plan.Public {
		call.Data = stored.secrecy
	}
	return scalar.NewCall(call), nil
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
	if definition.Name == variable.AsOf {
		valueType = scalar.UnsignedType.WithNullable(true)
	}
	valueType.Coercibility = scalar.CoercibilitySystem
	return scalar.NewCall(scalar.Call{Name: "@@" + scopedName, Type: valueType, Evaluate: func(ctx *scalar.Context, _ *scalar.Expr) table.Value {
		return getExecution(ctx).session.getVariable(definition, isGlobal)
	}}), nil
}
