package engine

import (
	"maps"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A variable that := assigns can change its type while the statement runs, but each read of it needs one type. That is the
// union of the types of its first value and of all assignments, which can themselves read it. So planning repeats until
// no such type changes. It ends because a type only widens.

// bindAssignment binds `@name := source`.
func (planner *planner) bindAssignment(binder *scalar.Binder, name string, source ast.Expr) (*scalar.Expr, error) {
	operand, err := binder.Bind(source)
	if err != nil {
		return nil, err
	}
	name, planner.dependsOnData, planner.unbatchableCall = foldVariableName(name), true, ":="
	known, isKnown := planner.assignedTypes[name]
	if !isKnown {
		known = planner.session.objects.variables[name].valueType
	}
	widened, err := scalar.UnifyTypes(known, planner.session.chooseVariableType(&operand.Type))
	if err != nil {
		return nil, err
	} else if !isKnown || widened.Kind != known.Kind || widened.Scale != known.Scale || widened.Unsigned != known.Unsigned {
		if planner.assignedTypes == nil {
			planner.assignedTypes = map[string]scalar.Type{}
		}
		planner.assignedTypes[name] = planner.session.chooseVariableType(&widened)
		planner.widenCount++
	}
	return scalar.NewCall(scalar.Call{
		Name: ":=", Type: operand.Type, Args: []*scalar.Expr{operand}, Data: name, Stability: scalar.Volatile, Evaluate: evaluateAssignment,
	}), nil
}

// chooseVariableType returns the type of a variable that has received values of valueType.
func (client *clientContext) chooseVariableType(valueType *scalar.Type) scalar.Type {
	switch kind := valueType.ValueKind(); {
	case valueType.Kind == 0: // NULL
		return *valueType
	case valueType.IsCharacterString() || valueType.IsBinaryString() || len(valueType.Members) > 0:
		return scalar.NewStringType(table.LongBlobLength, valueType.Collation)
	case valueType.Kind == table.TypeDecimal:
		return scalar.Type{Type: table.Type{Kind: table.TypeDecimal, Precision: table.MaxDecimalPrecision, Scale: valueType.Scale}}
	case kind == table.KindInt:
		return scalar.IntegerType
	case kind == table.KindUint:
		return scalar.UnsignedType
	case kind == table.KindFloat32 || kind == table.KindFloat64:
		return scalar.DoubleType
	}
	return scalar.NewStringType(table.LongBlobLength, client.Collation)
}

func evaluateAssignment(ctx *scalar.Context, node *scalar.Expr) table.Value {
	execution, operand := getExecution(ctx), node.Args[0]
	value := operand.Evaluate(ctx)
	if ctx.Err() != nil || execution.skipSideEffect() {
		return value
	}
	execution.session.forbidRetry() // The statement itself may restart, because each attempt restores the variables.
	if execution.savedVariables == nil {
		execution.savedVariables = &savedVariables{maps.Clone(execution.session.objects.variables), execution.session.objects.variableSize}
	}
	// Planning has refused a confidential operand, as it does for every function of the session.
	if err := execution.session.storeVariable(node.Data.(string), value, &operand.Type, plan.Public); err != nil {
		return ctx.Fail(err)
	}
	return value
}

// bindAssignedVariable binds a read of a variable that the statement also assigns.
func bindAssignedVariable(name string, readType scalar.Type, secrecy plan.Secrecy) *scalar.Expr {
	textType := scalar.TextType
	if readType.ValueKind() == table.KindString {
		textType = readType
	}
	call := scalar.Call{Name: "@" + name, Type: textType.WithNullable(true), Stability: scalar.Volatile, Evaluate: func(ctx *scalar.Context, _ *scalar.Expr) table.Value {
		stored := getExecution(ctx).session.objects.variables[name]
		if stored.value.IsNull() {
			return stored.value
		}
		return table.NewBytes(stored.valueType.AppendText(ctx, nil, stored.value))
	}}
	if secrecy != plan.Public {
		call.Data = secrecy
	}
	return scalar.Convert(scalar.NewCall(call), readType.WithNullable(true))
}

// savedVariables are the user variables before a statement's first :=.
type savedVariables struct {
	variables map[string]userVariable
	size      int
}

// restoreVariables undoes the assignments of an attempt that lost a conflict or has to wait for a row.
func (execution *execution) restoreVariables() {
	objects := &execution.session.objects
	objects.variables, objects.variableSize, execution.savedVariables = execution.savedVariables.variables, execution.savedVariables.size, nil
}
