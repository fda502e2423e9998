package lower

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ErrUnknownColumn is wrapped by the error for a name in a constraint that is no column of its table.
var ErrUnknownColumn = errors.New("unknown column")

// Check encodes the condition of a constraint on the rows of a table. schema need not be finalized.
func Check(ctx context.Context, schema *table.Schema, source ast.Expr) ([]byte, error) {
	return encodeCheck(ctx, schema, source, Lowering{})
}

// EncodePolicyCheck is Check for the condition of a policy, whose columns are the policy inputs of schema.
func EncodePolicyCheck(ctx context.Context, schema *table.Schema, source ast.Expr) ([]byte, error) {
	return encodeCheck(ctx, schema.GetPolicyInputs(), source, Lowering{isPolicy: true})
}

func encodeCheck(ctx context.Context, schema *table.Schema, source ast.Expr, lowering Lowering) ([]byte, error) {
	binder := scalar.Binder{Resolver: scalar.ResolverFunc(func(source ast.Expr) (*scalar.Expr, error) { return resolveColumn(schema, source) })}
	condition, err := binder.Bind(source)
	if errors.Is(err, ErrUnknownColumn) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	lowering.isCheck, lowering.checkCondition = true, condition
	lowering.ResolveColumn = func(ordinal int) (expr.Node, bool) { return expr.NewColumn(schema, ordinal), true }
	node, err := lowering.LowerCondition(condition)
	if err != nil {
		return nil, err
	}
	constants, err := lowering.Inputs.evaluateConstants(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	encoded := node.AppendEncoding(nil, constants)
	if len(encoded) > expr.MaxEncodedLength {
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrUnsupported, len(encoded), expr.MaxEncodedLength)
	}
	return encoded, nil
}

// evaluateConstants returns the values of the inputs of a constraint. Another party may have written it, so the
// evaluation ends with ctx, and as soon as the values exceed the size of an encoded expression.
func (inputs Inputs) evaluateConstants(ctx context.Context) (constants []table.Value, _ error) {
	evaluation, byteCount := &scalar.Context{Statement: &scalar.Statement{Cancel: ctx, IsStrict: true}}, 0
	for _, input := range inputs {
		if !input.Source.IsImmutable() {
			return nil, errors.New("it depends on more than the row")
		}
		value, err := input.evaluate(evaluation)
		constants, byteCount = append(constants, value), byteCount+len(value.Text())
		switch err = cmp.Or(err, ctx.Err()); {
		case err != nil:
			return nil, err
		case byteCount > expr.MaxEncodedLength:
			return nil, fmt.Errorf("its constants exceed the limit of %d bytes", expr.MaxEncodedLength)
		case input.Source.DependsOnTimeZone(ctx):
			return nil, errors.New("a constant depends on the session's time_zone; compare a TIMESTAMP with a literal that has an offset, " +
				"such as '2030-01-01 00:00:00+00:00', and other types with a literal that has none")
		}
	}
	return constants, nil
}

// resolveColumn numbers the columns by their ordinals.
func resolveColumn(schema *table.Schema, source ast.Expr) (*scalar.Expr, error) {
	name, isName := source.(*ast.ColName)
	if !isName {
		return nil, nil
	}
	isAbsentOr := func(qualifier ast.TableIdent, expected string) bool {
		return qualifier.IsEmpty() || table.FoldName(qualifier.String()) == table.FoldName(expected)
	}
	ordinal := schema.FindOrdinal(name.Name.String())
	if ordinal < 0 || schema.Columns[ordinal].Hidden || !isAbsentOr(name.Qualifier.Name, schema.Name) || !isAbsentOr(name.Qualifier.DbQualifier, schema.Database) {
		return nil, fmt.Errorf("%w: %s", ErrUnknownColumn, ast.String(name))
	}
	if !schema.IsPublicColumn(schema.Columns[ordinal].ID) {
		return nil, fmt.Errorf("it reads the confidential column '%s'", name.Name.String())
	}
	return scalar.NewColumn(ordinal, scalar.NewColumnType(&schema.Columns[ordinal])), nil
}
