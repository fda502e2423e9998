package ddl

import (
	"slices"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// normalizeTemporalConstant evaluates a constant as a value of target in zone, and returns a literal that has that
// value in every zone. It returns source itself if that is not a valid constant or does not depend on the zone.
func (planner *planner) normalizeTemporalConstant(source ast.Expr, target table.TypeKind, zone *time.Location) ast.Expr {
	constant, err := new(scalar.Binder).Bind(source)
	if err != nil {
		return source
	}
	targetType := table.Type{Kind: target}
	if target != table.TypeDate {
		targetType.Scale = temporal.MaxFractionDigits
	}
	converted := scalar.Convert(constant, scalar.Type{Type: targetType})
	if !converted.IsImmutable() || !converted.DependsOnTimeZone(planner.Cancel) {
		return source
	}
	ctx := &scalar.Context{Statement: &scalar.Statement{Zone: zone, IsStrict: true}}
	value := converted.Evaluate(ctx)
	if ctx.Err() != nil || value.IsNull() {
		return source
	}
	text := strings.TrimSuffix(targetType.FormatValue(value), ".000000")
	if target == table.TypeTimestamp {
		text += "+00:00"
	}
	return ast.NewStrVal([]byte(text))
}

// normalizeComparedTimestamps applies normalizeTemporalConstant to each operand of condition that is compared with a
// TIMESTAMP column. Replay has no time zone.
func (editor *tableEditor) normalizeComparedTimestamps(condition ast.Expr, zone *time.Location) (isChanged bool, _ error) {
	schema := editor.schema
	isTimestampColumn := func(operand *ast.Expr) bool {
		name, isName := (*operand).(*ast.ColName)
		if !isName {
			return false
		}
		ordinal := schema.FindOrdinal(name.Name.String())
		return ordinal >= 0 && schema.Columns[ordinal].Type.Kind == table.TypeTimestamp
	}
	err := parse.Walk(&condition, parse.Visitor{Enter: func(node ast.SQLNode) error {
		if operands := listComparedOperands(node); slices.ContainsFunc(operands, isTimestampColumn) {
			for _, operand := range operands {
				if literal, isLiteral := editor.normalizeTemporalConstant(*operand, table.TypeTimestamp, zone).(*ast.SQLVal); isLiteral && *operand != literal {
					*operand, isChanged = literal, true
				}
			}
		}
		return nil
	}})
	return isChanged, err
}

// listComparedOperands returns the addresses of the operands of a comparison, IN or BETWEEN, and nil for other nodes.
func listComparedOperands(node ast.SQLNode) (operands []*ast.Expr) {
	switch node := node.(type) {
	case *ast.RangeCond:
		return []*ast.Expr{&node.Left, &node.From, &node.To}
	case *ast.ComparisonExpr:
		candidates, isList := node.Right.(ast.ValTuple)
		if node.Operator == ast.LikeStr || node.Operator == ast.NotLikeStr {
			return nil
		} else if !isList {
			return []*ast.Expr{&node.Left, &node.Right}
		}
		for index := range candidates {
			operands = append(operands, &candidates[index])
		}
		return append(operands, &node.Left)
	}
	return nil
}

// checkTimestampConversions refuses to convert a column of current to or from TIMESTAMP in a session outside UTC.
// Replay converts in UTC, so the times that the session sees would change.
func (editor *tableEditor) checkTimestampConversions(current *table.Schema) error {
	if temporal.IsUTC(editor.TimeZone) {
		return nil
	}
	for _, column := range editor.schema.Columns {
		previous := current.GetColumn(column.ID)
		if previous != nil && (previous.Type.Kind == table.TypeTimestamp) != (column.Type.Kind == table.TypeTimestamp) {
			return sqlerror.NewNotSupportedError("converting column '%s' from %s to %s under time_zone '%s'; "+
				"SET time_zone = '+00:00' to convert in UTC, or add a column and fill it with UPDATE", column.Name, previous.Type, column.Type, editor.TimeZone)
		}
	}
	return nil
}
