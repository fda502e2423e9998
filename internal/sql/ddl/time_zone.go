package ddl

import (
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
	if target == table.TypeTimestamp {
		// The offset can move a bound out of the range of dates. No TIMESTAMP is near either end.
		value = table.NewDatetime(min(max(value.Int(), temporal.MinDatetime), temporal.MaxDatetime))
	}
	text := strings.TrimSuffix(targetType.FormatValue(value), ".000000")
	if target == table.TypeTimestamp {
		text += "+00:00"
	}
	return ast.NewStrVal([]byte(text))
}

// findTimestampTarget returns the type for the constants that are compared with operands: TIMESTAMP if one is such a column,
// or DATETIME if the statement changes such a column to another type.
func (editor *tableEditor) findTimestampTarget(operands []*ast.Expr) (target table.TypeKind, isFound bool) {
	schema, current := editor.schema, editor.Catalog.GetSchema(editor.schema.ID)
	for _, operand := range operands {
		name, isName := parse.StripParentheses(*operand).(*ast.ColName)
		if !isName || schema.FindOrdinal(name.Name.String()) < 0 {
			continue
		}
		if column := &schema.Columns[schema.FindOrdinal(name.Name.String())]; column.Type.Kind == table.TypeTimestamp {
			return table.TypeTimestamp, true
		} else if current != nil {
			previous := current.GetColumn(column.ID)
			isFound = isFound || previous != nil && previous.Type.Kind == table.TypeTimestamp
		}
	}
	return table.TypeDatetime, isFound
}

// normalizeComparedTimestamps applies normalizeTemporalConstant to each operand of condition that is compared with a
// present or former TIMESTAMP column. Replay has no time zone.
func (editor *tableEditor) normalizeComparedTimestamps(condition ast.Expr, zone *time.Location) (isChanged bool, _ error) {
	err := parse.Walk(&condition, parse.Visitor{Enter: func(node ast.SQLNode) error {
		operands := listComparedOperands(node)
		if target, isFound := editor.findTimestampTarget(operands); isFound {
			for _, operand := range operands {
				if literal, isLiteral := editor.normalizeTemporalConstant(*operand, target, zone).(*ast.SQLVal); isLiteral && *operand != literal {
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
