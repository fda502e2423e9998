package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ResolveCollation returns inherited if both characterSet and name are empty.
func ResolveCollation(characterSet, name string, inherited table.Collation) (table.Collation, error) {
	if characterSet == "" && name == "" {
		return inherited, nil
	}
	id, err := sql.ParseCollation(characterSet, name, false)
	collation, isSupported := sqltype.LookUpCollation(id.Name())
	if err != nil || !isSupported {
		return 0, wire.NewNotSupportedError("the character set or collation '%s'; the collations are %v",
			strings.TrimSpace(characterSet+" "+name), table.ListCollations())
	}
	return collation, nil
}

var typeKinds = map[query.Type]table.TypeKind{
	sqltypes.Int8: table.TypeTinyInt, sqltypes.Uint8: table.TypeTinyInt,
	sqltypes.Int16: table.TypeSmallInt, sqltypes.Uint16: table.TypeSmallInt,
	sqltypes.Int24: table.TypeMediumInt, sqltypes.Uint24: table.TypeMediumInt,
	sqltypes.Int32: table.TypeInt, sqltypes.Uint32: table.TypeInt,
	sqltypes.Int64: table.TypeBigInt, sqltypes.Uint64: table.TypeBigInt,
	sqltypes.Decimal: table.TypeDecimal, sqltypes.Float32: table.TypeFloat, sqltypes.Float64: table.TypeDouble,
	sqltypes.Char: table.TypeChar, sqltypes.VarChar: table.TypeVarChar, sqltypes.Text: table.TypeText,
	sqltypes.Binary: table.TypeBinary, sqltypes.VarBinary: table.TypeVarBinary, sqltypes.Blob: table.TypeBlob,
	sqltypes.Date: table.TypeDate, sqltypes.Time: table.TypeTime, sqltypes.Datetime: table.TypeDatetime,
	sqltypes.Timestamp: table.TypeTimestamp, sqltypes.Year: table.TypeYear,
	sqltypes.Enum: table.TypeEnum, sqltypes.Set: table.TypeSet, sqltypes.Bit: table.TypeBit, sqltypes.TypeJSON: table.TypeJSON,
}

// convertType lets the library resolve the synonyms and defaults of a type name.
func convertType(definition ast.ColumnType, tableCollation table.Collation) (table.Type, error) {
	collation, err := ResolveCollation(definition.Charset, definition.Collate, tableCollation)
	if err == nil && definition.BinaryCollate {
		collation, err = ResolveCollation("", sqltype.ToLibraryCollation(collation).CharacterSet().BinaryCollation().Name(), 0)
	}
	if err != nil {
		return table.Type{}, err
	}
	definition.Charset, definition.Collate, definition.BinaryCollate = "", "", false
	if !types.IsBinary(definition.SQLType()) {
		definition.Collate = collation.String()
	}
	var declaredLength uint64
	if definition.Length != nil {
		if declaredLength, err = strconv.ParseUint(string(definition.Length.Val), 10, 32); err != nil {
			return table.Type{}, err
		}
	}
	if strings.EqualFold(definition.Type, "time") { // The library knows only TIME(6).
		return table.Type{Kind: table.TypeTime, Scale: uint8(min(declaredLength, math.MaxUint8))}, nil
	}
	libraryType, err := types.ColumnTypeToType(&definition)
	if err != nil {
		return table.Type{}, err
	}
	converted := table.Type{Kind: typeKinds[libraryType.Type()], Unsigned: bool(definition.Unsigned) || types.IsUnsigned(libraryType)}
	switch converted.Kind {
	case 0:
		return table.Type{}, wire.NewNotSupportedError("the type %s", strings.ToUpper(definition.Type))
	case table.TypeTinyInt:
		if declaredLength == 1 || types.IsBoolean(libraryType) {
			converted.Length = 1
		}
	case table.TypeDecimal:
		converted.Precision, converted.Scale = libraryType.(sql.DecimalType).Precision(), libraryType.(sql.DecimalType).Scale()
	case table.TypeChar, table.TypeVarChar, table.TypeBinary, table.TypeVarBinary:
		converted.Length = uint32(libraryType.(sql.StringType).MaxCharacterLength())
	case table.TypeText, table.TypeBlob:
		converted.Length = table.TinyBlobLength
		for int64(converted.Length) < libraryType.(sql.StringType).MaxByteLength() && converted.Length < table.LongBlobLength {
			converted.Length = converted.Length<<8 | table.TinyBlobLength
		}
	case table.TypeDatetime, table.TypeTimestamp:
		converted.Scale = uint8(libraryType.(sql.DatetimeType).Precision())
	case table.TypeEnum, table.TypeSet:
		converted.Members = libraryType.(interface{ Values() []string }).Values()
	case table.TypeBit:
		converted.Length = uint32(libraryType.(types.BitType).NumberOfBits())
	}
	if converted.IsCharacterString() || converted.Members != nil {
		converted.Collation = collation
	}
	return converted, converted.Validate()
}

// ParseDefault parses the DEFAULT or ON UPDATE expression of a column. Another
// party may have written it, and it runs in the session that inserts a row, so it
// must not read that session's data or block it.
func ParseDefault(text string) (ast.Expr, error) {
	parsed, err := parse.ParseExpression(text)
	if err != nil {
		return nil, err
	}
	return parsed, parse.Walk(&parsed, parse.Visitor{Enter: func(node ast.SQLNode) error {
		switch node := node.(type) {
		case *ast.ColName, *ast.Subquery, *ast.Default:
			return wire.NewNotSupportedError("columns, variables and subqueries in the default %s", text)
		case *ast.FuncExpr:
			if name := node.Name.Lowered(); slices.Contains([]string{"sleep", "wait_for_height", "last_insert_id", "ledger_outcome"}, name) {
				return wire.NewNotSupportedError("%s() in a default", strings.ToUpper(name))
			}
		}
		return nil
	}})
}

func formatDefault(value ast.Expr) string {
	if _, isNull := value.(*ast.NullVal); value == nil || isNull {
		return ""
	}
	return ast.String(value)
}

func (planner *planner) convertColumn(definition *ast.ColumnDefinition, tableCollation table.Collation) (table.Column, error) {
	attributes := definition.Type
	if attributes.GeneratedExpr != nil {
		return table.Column{}, wire.NewNotSupportedError("generated columns")
	}
	if attributes.Zerofill {
		return table.Column{}, wire.NewNotSupportedError("ZEROFILL")
	}
	columnType, err := convertType(attributes, tableCollation)
	if err != nil {
		return table.Column{}, fmt.Errorf("column '%s': %w", definition.Name, err)
	}
	column := table.Column{
		Name: definition.Name.String(), Type: columnType,
		Nullable: bool(!attributes.NotNull && !attributes.Autoincrement), AutoIncrement: bool(attributes.Autoincrement),
		OnUpdate: formatDefault(attributes.OnUpdate),
	}
	if attributes.Comment != nil {
		column.Comment = string(attributes.Comment.Val)
	}
	if column.OnUpdate != "" && columnType.Kind != table.TypeDatetime && columnType.Kind != table.TypeTimestamp {
		return table.Column{}, wire.NewError(wire.CodeInvalidDefault, "Invalid ON UPDATE clause for column '%s'", column.Name)
	}
	err = planner.setDefault(&column, attributes.Default)
	return column, err
}

// setDefault removes the default if value is nil.
func (planner *planner) setDefault(column *table.Column, value ast.Expr) error {
	if column.Default = formatDefault(value); value == nil {
		return nil
	}
	evaluated, err := planner.EvaluateDefault(column)
	if err = cmp.Or(err, column.ValidateValue(evaluated)); err == nil && column.AutoIncrement {
		err = errors.New("the column is AUTO_INCREMENT")
	}
	if err == nil || wire.HasCode(err, wire.CodeNotSupported) {
		return err
	}
	return wire.NewError(wire.CodeInvalidDefault, "Invalid default value for '%s': %v", column.Name, err)
}

var perRowFunctions = regexp.MustCompile(`(?i)\b(uuid|uuid_short|rand|random_bytes)\(`)

// computeFill returns the value that existing rows get in an added column. If that
// is NULL for a NOT NULL column, replay accepts the change only for an empty table.
func (planner *planner) computeFill(column *table.Column) (table.Value, error) {
	switch {
	case !strings.HasPrefix(column.Default, "'") && perRowFunctions.MatchString(column.Default):
		return table.Value{}, wire.NewNotSupportedError("adding a column whose default differs for each row; add it, UPDATE it, and then SET DEFAULT")
	case column.Default != "":
		return planner.EvaluateDefault(column)
	case column.Nullable || column.AutoIncrement || column.Type.ValueKind() == table.KindDatetime:
		return table.Value{}, nil
	case column.Type.Kind == table.TypeEnum:
		return table.NewUint(1), nil
	case column.Type.Kind == table.TypeTime:
		return table.NewTime(0), nil
	case column.Type.Kind == table.TypeJSON:
		return table.NewString("null"), nil
	case column.Type.Kind == table.TypeSet || column.Type.ValueKind() == table.KindString:
		return column.Type.Parse("")
	default:
		return column.Type.Parse("0")
	}
}
