package importer

import (
	"context"
	"database/sql"
	"hash/maphash"
	"slices"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rowTexts holds a result of formatComparable, or NULL, for each of source.columns.
type rowTexts []sql.NullString

// formatComparable returns the same text for a value from the file and for that value after the server has stored it.
func formatComparable(columnType *table.Type, value table.Value) string {
	if columnType.Kind == table.TypeJSON {
		document, _ := jsondoc.Parse(value.Text())
		return string(document)
	} else if value.IsFloat() && value.Float64() == 0 { // The sign of zero is not stored.
		return "0"
	}
	return columnType.FormatValue(value)
}

// normalizeTexts converts the server's texts in place, and returns them.
func (s *source) normalizeTexts(texts rowTexts) rowTexts {
	for index, text := range texts {
		columnType := &s.schema.Columns[s.columns[index]].Type
		if value, err := columnType.Parse(text.String); err == nil && text.Valid {
			texts[index].String = formatComparable(columnType, value)
		}
	}
	return texts
}

// boundField is the column that receives a field under one binding.
type boundField struct {
	column *table.Column
	// ordinal is an index of the binding's row. If it is negative, the binding ignores the field and column is the present one.
	ordinal int
	// emptyValue is what column stores for an empty cell, unless isGenerated says that only the server knows it.
	emptyValue  table.Value
	isGenerated bool
}

// bindFields returns the boundField under binding for each of s.columns.
func (s *source) bindFields(binding *source) (fields []boundField) {
	for _, ordinal := range s.columns {
		field := boundField{column: &s.schema.Columns[ordinal], ordinal: binding.header.ordinals[slices.Index(s.header.ordinals, ordinal)]}
		if field.ordinal >= 0 {
			field.column = &binding.schema.Columns[field.ordinal]
		}
		if !field.column.Nullable && hasDefault(field.column) {
			field.emptyValue = evaluateConstantDefault(*field.column)
			field.isGenerated = field.emptyValue.IsNull()
		}
		fields = append(fields, field)
	}
	return fields
}

// evaluateConstantDefault returns NULL unless the default of column is a literal, with or without parentheses.
// A TIMESTAMP in parentheses is not constant, because each inserting session evaluates it in its own time zone.
func evaluateConstantDefault(column table.Column) table.Value {
	expression, _ := parse.ParseExpression(column.Default)
	if parenthesized, isParenthesized := expression.(*ast.ParenExpr); isParenthesized && isLiteral(parenthesized.Expr) && column.Type.Kind != table.TypeTimestamp {
		column.Default = column.Default[1 : len(column.Default)-1]
	}
	// The definition, the file's values and the table's texts all have a TIMESTAMP in the session's zone, so it is not converted.
	value, _, _ := ddl.EvaluateLiteralDefault(&column, time.UTC)
	return value
}

func isLiteral(expression ast.Expr) bool {
	switch expression := expression.(type) {
	case *ast.UnaryExpr:
		return isLiteral(expression.Expr)
	case *ast.SQLVal, ast.BoolVal:
		return true
	}
	return false
}

// indexRows returns an index of the rows up to lastLine and, if indexesPending is set, one of the others. A row is indexed
// with the values that each binding would have stored, because ALTER TABLE keeps the old rounding, padding and defaults in existing rows.
func (s *source) indexRows(ctx context.Context, bindings []*source, lastLine int, indexesPending bool) (committed, pending *rowIndex, _ error) {
	fieldsByBinding, canBeGenerated := make([][]boundField, len(bindings)), make([]bool, len(s.columns))
	for bindingIndex, binding := range bindings {
		fieldsByBinding[bindingIndex] = s.bindFields(binding)
		for index, field := range fieldsByBinding[bindingIndex] {
			canBeGenerated[index] = canBeGenerated[index] || field.isGenerated
		}
	}
	seed := maphash.MakeSeed()
	committed, pending = newRowIndex(seed, canBeGenerated), newRowIndex(seed, canBeGenerated)
	texts, isGenerated := make(rowTexts, len(s.columns)), make([]bool, len(s.columns))
	var boundRow []table.Value
	err := s.scanRows(ctx, func(line int, fields []delimited.Field, row []table.Value) error {
		rows := committed
		if line > lastLine && !indexesPending {
			return nil
		} else if line > lastLine {
			rows = pending
		}
		rows.addLine(line)
		for bindingIndex, binding := range bindings {
			boundRow = slices.Grow(boundRow[:0], len(binding.schema.Columns))[:len(binding.schema.Columns)]
			if binding != s && len(binding.convertRecord(boundRow, line, fields)) > 0 {
				continue
			}
			for index, field := range fieldsByBinding[bindingIndex] {
				value := row[s.columns[index]]
				if binding != s && field.ordinal >= 0 {
					value = boundRow[field.ordinal]
				}
				if isGenerated[index] = value.IsNull() && field.isGenerated; value.IsNull() {
					value = field.emptyValue
				}
				texts[index] = describeValue(&s.schema.Columns[s.columns[index]], field.column, value)
			}
			rows.addEntry(texts, isGenerated)
		}
		return nil
	})
	committed.sortEntries()
	pending.sortEntries()
	return committed, pending, err
}

// describeValue returns the text in column of a value that was written to original.
func describeValue(column, original *table.Column, value table.Value) sql.NullString {
	if value.IsNull() {
		return sql.NullString{}
	} else if column.Type.Equal(&original.Type) {
		return sql.NullString{String: formatComparable(&column.Type, value), Valid: true}
	}
	text := original.Type.FormatValue(value)
	converted, err := column.Type.Parse(text)
	if value.IsFloat() && column.Type.Kind == table.TypeDouble { // The shortest text of a FLOAT denotes another DOUBLE.
		converted = table.NewFloat64(value.Float64())
	}
	if err == nil {
		text = formatComparable(&column.Type, converted)
	}
	return sql.NullString{String: text, Valid: true}
}
