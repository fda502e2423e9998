package relation

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
)

// describeDefault serves SHOW COLUMNS and information_schema only. The library formats literals. Expressions
// stay text, because a bound one prints its internal form, and one that cannot be bound would fail the whole listing.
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
		return describeExpression(ast.String(node.Expr))
	case *ast.FuncExpr:
		if !slices.Contains([]string{"now", "current_timestamp", "localtime", "localtimestamp"}, node.Name.Lowered()) {
			return describeExpression(ast.String(node))
		}
		return describeExpression("NOW(" + ast.String(node.Exprs) + ")") // The library prints this text as CURRENT_TIMESTAMP.
	}
	return sql.NewUnresolvedColumnDefaultValue(text)
}

func describeExpression(text string) *sql.ColumnDefaultValue {
	return &sql.ColumnDefaultValue{Expr: expressionText{expression.NewLiteral(nil, types.Null), text}, OutType: types.LongText, Parenthesized: true}
}

// expressionText is an expression that is only printed.
type expressionText struct {
	sql.Expression
	text string
}

func (printed expressionText) String() string { return printed.text }
