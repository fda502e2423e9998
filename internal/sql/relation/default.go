package relation

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
)

// describeDefault serves SHOW COLUMNS and information_schema only. The library formats literals and the
// current time. Other expressions stay text, because one that it cannot bind would fail the whole listing.
func describeDefault(text string) *sql.ColumnDefaultValue {
	if text == "" {
		return nil
	}
	parsed, err := ddl.ParseDefault(text)
	if err != nil {
		return nil
	}
	switch node := parsed.(type) {
	case *ast.ParenExpr:
		return describeExpression(node.Expr)
	case *ast.FuncExpr:
		if !slices.Contains([]string{"now", "current_timestamp", "localtime", "localtimestamp"}, node.Name.Lowered()) {
			return describeExpression(node)
		}
	}
	return sql.NewUnresolvedColumnDefaultValue(text)
}

func describeExpression(node ast.Expr) *sql.ColumnDefaultValue {
	return &sql.ColumnDefaultValue{Expr: expressionText{expression.NewLiteral(nil, types.Null), ast.String(node)}, OutType: types.LongText, Parenthesized: true}
}

// expressionText is an expression that is only printed.
type expressionText struct {
	sql.Expression
	text string
}

func (printed expressionText) String() string { return printed.text }
