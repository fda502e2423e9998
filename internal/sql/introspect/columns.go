package introspect

import (
	"fmt"
	"slices"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (described *relation) listColumns(session Session) ([]table.Column, error) {
	switch {
	case described.view != nil:
		return session.DescribeView(described.database, described.name)
	case described.virtual != nil:
		return described.virtual.Columns, nil
	}
	return slices.DeleteFunc(slices.Clone(described.schema.Columns), func(column table.Column) bool { return column.Hidden }), nil
}

func addColumns(scan *listing, described *relation) {
	columns, err := described.listColumns(scan.session)
	if err != nil { // Another party's view must not fail the listing.
		scan.ctx.AddWarning(sqlerror.CodeInvalidView, fmt.Sprintf("View '%s.%s' cannot be read, so its columns are not listed: %.500v", described.database, described.name, err))
	}
	var privileges []string
	for _, privilege := range []account.Privileges{account.Select, account.Insert, account.Update, account.References} {
		if scan.session.User().CheckPrivileges(privilege, account.NewScope(described.database, described.name)) == nil {
			privileges = append(privileges, strings.ToLower(privilege.String()))
		}
	}
	names := described.getNames().with(record{"PRIVILEGES": newText(strings.Join(privileges, ",")), "GENERATION_EXPRESSION": newText("")})
	for index := range columns {
		column := &columns[index]
		defaultValue, isComputed := describeDefault(column, scan.ctx.Zone)
		scan.add(names.with(describeType(&column.Type)).with(record{
			"COLUMN_NAME": newText(column.Name), "ORDINAL_POSITION": newNumber(index + 1), "COLUMN_DEFAULT": defaultValue,
			"IS_NULLABLE": chooseText(column.Nullable, "YES", "NO"), "COLUMN_KEY": newText(described.describeKey(column.ID)),
			"EXTRA": newText(describeExtra(column, isComputed)), "COLUMN_COMMENT": newText(column.Comment),
		}))
	}
}

var numericPrecisions = map[table.TypeKind]int{
	table.TypeTinyInt: 3, table.TypeSmallInt: 5, table.TypeMediumInt: 7, table.TypeInt: 10, table.TypeBigInt: 19,
	table.TypeFloat: 12, table.TypeDouble: 22,
}

func describeType(columnType *table.Type) record {
	text := columnType.String()
	values := record{"COLUMN_TYPE": newText(text), "DATA_TYPE": newText(text[:strings.IndexAny(text+" ", "( ")])}
	switch kind := columnType.Kind; kind {
	case table.TypeTinyInt, table.TypeSmallInt, table.TypeMediumInt, table.TypeInt, table.TypeBigInt:
		precision := numericPrecisions[kind]
		if kind == table.TypeBigInt && columnType.Unsigned {
			precision++
		}
		values["NUMERIC_PRECISION"], values["NUMERIC_SCALE"] = newNumber(precision), newNumber(0)
	case table.TypeDecimal:
		values["NUMERIC_PRECISION"], values["NUMERIC_SCALE"] = newNumber(columnType.Precision), newNumber(columnType.Scale)
	case table.TypeFloat, table.TypeDouble:
		values["NUMERIC_PRECISION"] = newNumber(numericPrecisions[kind])
	case table.TypeBit:
		values["NUMERIC_PRECISION"] = newNumber(columnType.Length)
	case table.TypeTime, table.TypeDatetime, table.TypeTimestamp:
		values["DATETIME_PRECISION"] = newNumber(columnType.Scale)
	case 0, table.TypeDate, table.TypeYear, table.TypeJSON:
	default:
		length := (&scalar.Type{Type: *columnType}).CountCharacters()
		size, characterSet := length, scalar.GetCharacterSet(columnType.Collation)
		if kind != table.TypeText {
			size *= characterSets[characterSet].maxCharacterSize
		}
		values["CHARACTER_MAXIMUM_LENGTH"], values["CHARACTER_OCTET_LENGTH"] = newNumber(length), newNumber(size)
		if !columnType.IsBinaryString() {
			values["CHARACTER_SET_NAME"], values["COLLATION_NAME"] = newText(characterSet), newText(columnType.Collation.String())
		}
	}
	return values
}

func (described *relation) describeKey(id table.ColumnID) (key string) {
	for _, index := range described.listIndexes() {
		switch {
		case index.ID == table.PrimaryIndex && slices.Contains(index.Columns, id):
			return "PRI"
		case index.Columns[0] != id:
		case index.Unique && len(index.Columns) == 1:
			return "UNI"
		default:
			key = "MUL"
		}
	}
	return key
}

// describeDefault returns the value of a literal as the column stores it, or the text of an expression.
func describeDefault(column *table.Column, zone *time.Location) (description table.Value, isComputed bool) {
	source, err := parse.ParseExpression(column.Default)
	if column.Default == "" || err != nil {
		return table.Value{}, false
	} else if parenthesized, isParenthesized := source.(*ast.ParenExpr); isParenthesized {
		return newText(ddl.FormatExpression(ast.String(parenthesized.Expr))), true
	}
	switch value, text, isLiteral := ddl.EvaluateLiteralDefault(column, zone); {
	case !isLiteral:
		return newText(ddl.FormatDefault(column.Default)), true
	case value.IsNull():
		return table.Value{}, false
	case column.Type.Kind == table.TypeBit:
		return newText(fmt.Sprintf("b'%b'", value.Uint())), false
	case column.Type.IsBinaryString() && value.Text() != "":
		return newText(fmt.Sprintf("0x%X", value.Text())), false
	default:
		return newText(text), false
	}
}

func describeExtra(column *table.Column, hasComputedDefault bool) string {
	var attributes []string
	if column.AutoIncrement {
		attributes = append(attributes, "auto_increment")
	}
	if hasComputedDefault {
		attributes = append(attributes, "DEFAULT_GENERATED")
	}
	if column.OnUpdate != "" {
		attributes = append(attributes, "on update "+ddl.FormatDefault(column.OnUpdate))
	}
	return strings.Join(attributes, " ")
}
