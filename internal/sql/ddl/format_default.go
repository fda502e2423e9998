package ddl

import (
	"fmt"
	"regexp"
	"time"
	"unicode/utf8"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

var currentTimestamp = regexp.MustCompile(`(?i)^(?:now|current_timestamp|localtime|localtimestamp)(?:\(0?\)|(\(\d\)))$`)

// FormatDefault prints a column's DEFAULT or ON UPDATE expression. Migration tools compare the text with
// MySQL's, which has one form for all synonyms of CURRENT_TIMESTAMP.
func FormatDefault(text string) string {
	return currentTimestamp.ReplaceAllString(FormatExpression(text), "CURRENT_TIMESTAMP$1")
}

// EvaluateLiteralDefault returns the value that column stores for a default that is a literal, and the text of that
// value in zone. The value is NULL if the literal is invalid for the column. isLiteral is false for any other default.
func EvaluateLiteralDefault(column *table.Column, zone *time.Location) (value table.Value, text string, isLiteral bool) {
	source, err := parse.ParseExpression(column.Default)
	if _, isParenthesized := source.(*ast.ParenExpr); err != nil || isParenthesized {
		return table.Value{}, "", false
	}
	literal, err := new(scalar.Binder).Bind(source)
	if err != nil || literal.Op != scalar.OpConstant {
		return table.Value{}, "", false
	}
	ctx, columnType := &scalar.Context{Statement: &scalar.Statement{Zone: zone}}, scalar.NewColumnType(column)
	if value, err = scalar.EvaluateAssignment(ctx, column, literal); err != nil || value.IsNull() {
		return table.Value{}, "", true
	}
	return value, columnType.FormatText(ctx, value), true
}

// formatDefaultValue is FormatDefault, except that it prints the literal default of a string or TIMESTAMP column
// from its value, as MySQL does. Migration tools recognize only that form.
func formatDefaultValue(column *table.Column, zone *time.Location) string {
	switch value, text, _ := EvaluateLiteralDefault(column, zone); {
	case value.IsNull() || value.Kind() != table.KindString && column.Type.Members == nil && column.Type.Kind != table.TypeTimestamp:
		return FormatDefault(column.Default)
	case !utf8.ValidString(text):
		return fmt.Sprintf("0x%X", text)
	default:
		return parse.QuoteString(text)
	}
}
