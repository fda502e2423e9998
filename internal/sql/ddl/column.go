package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// privateFunctions block a session or return its private data.
var privateFunctions = strings.Fields("sleep current_role wait_for_height last_insert_id found_rows row_count last_receipt ledger_receipt ledger_outcome ledger_is_slow import_progress set_import_progress")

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
		case *ast.ColName, *ast.Subquery, *ast.Default, *ast.ValuesFuncExpr:
			return sqlerror.NewNotSupportedError("columns, variables and subqueries in the default %s", text)
		case *ast.SQLVal:
			if node.Type == ast.ValArg {
				return sqlerror.NewNotSupportedError("placeholders in the default %s", text)
			}
		case *ast.FuncExpr:
			if name := node.Name.Lowered(); slices.Contains(privateFunctions, name) || strings.Contains(name, "_lock") {
				return sqlerror.NewNotSupportedError("%s() in a default", strings.ToUpper(name))
			}
		}
		return nil
	}})
}

func formatDefault(value ast.Expr) string {
	if _, isNull := value.(*ast.NullVal); value == nil || isNull {
		return ""
	}
	return formatTree(value)
}

func (planner *planner) convertColumn(definition *ast.ColumnDefinition, tableCollation table.Collation) (table.Column, error) {
	attributes := definition.Type
	if attributes.GeneratedExpr != nil {
		return table.Column{}, sqlerror.NewNotSupportedError("generated columns")
	}
	if attributes.Zerofill {
		return table.Column{}, sqlerror.NewNotSupportedError("ZEROFILL")
	}
	if modes := strings.Split(planner.SQLMode, ","); strings.EqualFold(attributes.Type, "real") && (slices.Contains(modes, "REAL_AS_FLOAT") || slices.Contains(modes, "ANSI")) {
		attributes.Type = "float"
	}
	columnType, err := ConvertType(&attributes, tableCollation)
	if err != nil {
		return table.Column{}, fmt.Errorf("column '%s': %w", definition.Name, err)
	}
	columnType.Collation = planner.chooseRevision(columnType.Collation, tableCollation)
	column := table.Column{
		Name: definition.Name.String(), Type: columnType,
		Nullable: bool(!attributes.NotNull && !attributes.Autoincrement), AutoIncrement: bool(attributes.Autoincrement),
		OnUpdate: formatDefault(attributes.OnUpdate),
	}
	if attributes.Comment != nil {
		column.Comment = string(attributes.Comment.Val)
	}
	if column.OnUpdate != "" && columnType.Kind != table.TypeDatetime && columnType.Kind != table.TypeTimestamp {
		return table.Column{}, sqlerror.NewError(sqlerror.CodeInvalidDefault, "Invalid ON UPDATE clause for column '%s'", column.Name)
	}
	err = planner.setDefault(&column, attributes.Default)
	return column, err
}

// setDefault removes the default if value is nil.
func (planner *planner) setDefault(column *table.Column, value ast.Expr) error {
	column.Default = formatDefault(value)
	if value == nil {
		return nil
	}
	if err := planner.validateDefault(column); sqlerror.HasCode(err, sqlerror.CodeNotSupported) {
		return err
	} else if err != nil && (!planner.LoadsDump || !hasTextDefault(column)) { // checkDefinition judges the latter.
		return newInvalidDefaultError(column, err)
	}
	// A literal is in the zone of this session. MySQL evaluates an expression in parentheses in that of each INSERT.
	if _, isExpression := value.(*ast.ParenExpr); !isExpression && column.Type.ValueKind() >= table.KindDatetime {
		column.Default = formatDefault(planner.normalizeTemporalConstant(value, column.Type.Kind, planner.TimeZone))
	}
	return nil
}

func (planner *planner) validateDefault(column *table.Column) error {
	evaluated, err := planner.EvaluateDefault(column)
	if err = cmp.Or(err, column.ValidateValue(evaluated)); err == nil && column.AutoIncrement {
		return errors.New("the column is AUTO_INCREMENT")
	}
	return err
}

func newInvalidDefaultError(column *table.Column, cause error) *sqlerror.Error {
	return sqlerror.NewError(sqlerror.CodeInvalidDefault, "Invalid default value for '%s': %v", column.Name, cause)
}

// hasTextDefault reports whether the validity of the column's default depends on a character set or collation.
func hasTextDefault(column *table.Column) bool {
	return column.Default != "" && (column.Type.IsCharacterString() || column.Type.Members != nil)
}

var perRowFunctions = regexp.MustCompile(`(?i)\b(uuid|uuid_short|rand|random_bytes)\(`)

// computeFill returns the value that existing rows get in an added column. If that
// is NULL for a NOT NULL column, replay accepts the change only for an empty table.
func (planner *planner) computeFill(column *table.Column) (table.Value, error) {
	switch {
	case !strings.HasPrefix(column.Default, "'") && perRowFunctions.MatchString(column.Default):
		return table.Value{}, sqlerror.NewNotSupportedError("adding a column whose default differs for each row; add it, UPDATE it, and then SET DEFAULT")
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
