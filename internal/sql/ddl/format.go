package ddl

import (
	"encoding/hex"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/temporary"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// FormatCreateTable returns the statement that SHOW CREATE TABLE shows.
// nextAutoIncrement is omitted if it is at most 1. zone is that of the defaults of TIMESTAMP columns.
func FormatCreateTable(schema *table.Schema, objects *catalog.Catalog, membership *proof.Membership, nextAutoIncrement uint64, zone *time.Location) string {
	var lines []string
	for _, column := range schema.Columns {
		if !column.Hidden {
			lines = append(lines, formatColumn(column, schema.Collation, formatDefaultValue(&column, zone)))
		}
	}
	for _, index := range schema.ListIndexes() {
		if index.ID != table.PrimaryIndex || !schema.HasHiddenPrimaryKey() {
			lines = append(lines, formatIndex(schema, index))
		}
	}
	for _, key := range schema.ForeignKeys {
		lines = append(lines, describeForeignKey(schema, &key, objects.GetSchema(key.ParentTable)).format(schema.Database))
	}
	for _, check := range schema.Checks {
		lines = append(lines, formatCheck(check))
	}
	text := fmt.Sprintf("CREATE TABLE %s (\n  %s\n) ENGINE=InnoDB", parse.QuoteIdentifier(schema.Name), strings.Join(lines, ",\n  "))
	if nextAutoIncrement > 1 {
		text += fmt.Sprintf(" AUTO_INCREMENT=%d", nextAutoIncrement)
	}
	text += fmt.Sprintf(" DEFAULT CHARSET=%s COLLATE=%s", scalar.GetCharacterSet(schema.Collation), schema.Collation)
	if schema.Comment != "" {
		text += " COMMENT=" + parse.QuoteString(schema.Comment)
	}
	if schema.ID == temporary.TableID {
		return "CREATE TEMPORARY" + strings.TrimPrefix(text, "CREATE")
	}
	text += formatPolicyClause(formatDeclaredPolicy(schema, objects, membership))
	if schema.Policy.HidesUnreadableRows {
		text += " /* A dump of this table is partial: it has only the rows that its party can read. */"
	}
	return text
}

// FormatExpression prints a stored expression from its syntax tree. The text comes
// from the table's owner, so it must not reach another party's dump unparsed.
func FormatExpression(text string) string {
	parsed, err := parse.ParseExpression(text)
	if err != nil {
		return parse.QuoteString(text)
	}
	// The library's formatter does not quote every name and string.
	formatted := parse.NormalizeText(formatTree(parsed), parse.Options{})
	if _, err := parse.ParseExpression(formatted + " AS formatted"); err != nil {
		return parse.QuoteString(text)
	}
	return formatted
}

// formatTree prints an expression as valid UTF-8. It changes each string literal with other bytes to a hexadecimal one.
func formatTree(tree ast.Expr) string {
	_ = parse.Walk(&tree, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no error.
		if literal, isLiteral := node.(*ast.SQLVal); isLiteral && literal.Type == ast.StrVal && !utf8.Valid(literal.Val) {
			*literal = *ast.NewHexVal(hex.AppendEncode(nil, literal.Val))
		}
		return nil
	}})
	return parse.FormatNode(tree)
}

func formatColumn(column table.Column, tableCollation table.Collation, defaultText string) string {
	text := parse.QuoteIdentifier(column.Name) + " " + column.Type.String()
	if collation := column.Type.Collation; collation != tableCollation && (column.Type.IsCharacterString() || column.Type.Members != nil) {
		text += fmt.Sprintf(" CHARACTER SET %s COLLATE %s", scalar.GetCharacterSet(collation), collation)
	}
	if !column.Nullable {
		text += " NOT NULL"
	} else if column.Type.Kind == table.TypeTimestamp {
		text += " NULL"
	}
	if column.Default != "" {
		text += " DEFAULT " + defaultText
	} else if column.Nullable {
		text += " DEFAULT NULL"
	}
	if column.OnUpdate != "" {
		text += " ON UPDATE " + FormatDefault(column.OnUpdate)
	}
	if column.AutoIncrement {
		text += " AUTO_INCREMENT"
	}
	return text + formatComment(column.Comment)
}

func formatCheck(check table.Check) string {
	return fmt.Sprintf("CONSTRAINT %s CHECK (%s)", parse.QuoteIdentifier(check.Name), FormatExpression(check.SQL))
}

func formatComment(comment string) string {
	if comment == "" {
		return ""
	}
	return " COMMENT " + parse.QuoteString(comment)
}

func formatIndex(schema *table.Schema, index *table.Index) string {
	fields := ListColumnNames(schema, index.Columns)
	for position, name := range fields {
		fields[position] = parse.QuoteIdentifier(name)
		if index.PrefixLengths != nil && index.PrefixLengths[position] > 0 {
			fields[position] += fmt.Sprintf("(%d)", index.PrefixLengths[position])
		}
	}
	kind := "KEY " + parse.QuoteIdentifier(index.Name)
	if index.ID == table.PrimaryIndex {
		kind = "PRIMARY KEY"
	} else if index.Unique {
		kind = "UNIQUE " + kind
	}
	return kind + " (" + strings.Join(fields, ",") + ")" + formatComment(index.Comment)
}

// ListColumnNames returns the names of columns of a finalized schema.
func ListColumnNames(schema *table.Schema, ids []table.ColumnID) []string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = schema.GetColumn(id).Name
	}
	return names
}

func formatNames(names []string) string {
	quoted := make([]string, len(names))
	for index, name := range names {
		quoted[index] = parse.QuoteIdentifier(name)
	}
	return "(" + strings.Join(quoted, ", ") + ")"
}

// describeForeignKey takes a nil parent for a key with an AbsentParent.
func describeForeignKey(child *table.Schema, key *table.ForeignKey, parent *table.Schema) foreignKeyDefinition {
	name := GetParentName(key, parent)
	return foreignKeyDefinition{
		name: key.Name, parent: Name{name.Database, name.Table}, onDelete: key.OnDelete, onUpdate: key.OnUpdate,
		columns: ListColumnNames(child, key.Columns), parentColumns: name.Columns, isUnvalidated: key.IsUnvalidated,
	}
}

// GetParentName returns the names that key refers to. parent is nil for a key with an AbsentParent.
func GetParentName(key *table.ForeignKey, parent *table.Schema) table.ParentName {
	if key.AbsentParent != nil {
		return *key.AbsentParent
	}
	return table.ParentName{Database: parent.Database, Table: parent.Name, Columns: ListColumnNames(parent, key.ParentColumns)}
}

// FormatAction returns the SQL of a referential action, or "" if none was declared.
func FormatAction(action table.ReferentialAction) string {
	return [...]string{table.ActionRestrict: "RESTRICT", table.ActionNoAction: "NO ACTION", table.ActionCascade: "CASCADE", table.ActionSetNull: "SET NULL"}[action]
}

// format omits the parent's database if it is defaultDatabase.
func (definition foreignKeyDefinition) format(defaultDatabase string) string {
	parent := definition.parent.String()
	if definition.parent.Database == defaultDatabase {
		parent = parse.QuoteIdentifier(definition.parent.Table)
	}
	text := fmt.Sprintf("FOREIGN KEY %s REFERENCES %s %s", formatNames(definition.columns), parent, formatNames(definition.parentColumns))
	if definition.name != "" {
		text = "CONSTRAINT " + parse.QuoteIdentifier(definition.name) + " " + text
	}
	if definition.onDelete != table.ActionDefault {
		text += " ON DELETE " + FormatAction(definition.onDelete)
	}
	if definition.onUpdate != table.ActionDefault {
		text += " ON UPDATE " + FormatAction(definition.onUpdate)
	}
	if definition.isUnvalidated {
		text += " /* not validated */"
	}
	return text
}
