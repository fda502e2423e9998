package ddl

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// commandFormatter prints commands as SQL, with the names that their objects have in a catalog.
type commandFormatter struct {
	objects    *catalog.Catalog
	membership *proof.Membership
	// renamed has the names that earlier commands have assigned.
	renamed map[table.ID]Name
}

// unknownCommandText stands for a command that no statement which needs votes produces.
const unknownCommandText = "/* a command without an SQL form */"

// formatCommands derives a statement from the commands of a vote, so that a voter cannot misdescribe them.
func formatCommands(commands []txbody.Command, objects *catalog.Catalog, membership *proof.Membership) string {
	formatter := commandFormatter{objects, membership, map[table.ID]Name{}}
	var text strings.Builder
	var previousVerb string
	for index, command := range commands {
		verb, operands := formatter.formatCommand(command)
		switch {
		case verb == previousVerb && slices.Contains([]string{"DROP TABLE ", "DROP VIEW ", "RENAME TABLE "}, verb):
			text.WriteString(", " + operands)
		case index > 0:
			text.WriteString("; " + verb + operands)
		default:
			text.WriteString(verb + operands)
		}
		previousVerb = verb
	}
	return text.String()
}

// FormatVotableCommands returns the statement of commands, or "" unless each is of a kind that can need votes.
func FormatVotableCommands(commands []txbody.Command, objects *catalog.Catalog, membership *proof.Membership) string {
	formatter := commandFormatter{objects, membership, map[table.ID]Name{}}
	for _, command := range commands {
		if _, operands := formatter.formatCommand(command); operands == unknownCommandText {
			return ""
		}
	}
	return formatCommands(commands, objects, membership)
}

func (formatter commandFormatter) formatCommand(command txbody.Command) (verb, operands string) {
	switch command := command.(type) {
	case txbody.AlterDatabase:
		return "ALTER DATABASE ", fmt.Sprint(parse.QuoteIdentifier(command.Name), " COLLATE ", command.Collation)
	case txbody.SetDatabasePolicy:
		return "ALTER DATABASE ", parse.QuoteIdentifier(command.Name) + " SET POLICY (" + formatDatabasePolicy(command.Policy, formatter.membership) + ")"
	case txbody.RequestErasure:
		return "ERASE HISTORY ", formatter.formatErasure(command)
	case txbody.DropDatabase:
		return "DROP DATABASE ", parse.QuoteIdentifier(command.Name)
	case txbody.DropView:
		return "DROP VIEW ", Name{command.Database, command.Name}.String()
	case txbody.PutView:
		return "", fmt.Sprintf("/* replace a view */ %v %s", Name{command.Database, command.Name}, parse.QuoteString(command.Definition))
	case txbody.DropTable:
		return "DROP TABLE ", formatter.formatTableName(command.Table)
	case txbody.TruncateTable:
		return "TRUNCATE TABLE ", formatter.formatTableName(command.Table)
	case txbody.RenameTable:
		from, to := formatter.formatTableName(command.Table), Name{command.Database, command.Name}
		formatter.renamed[command.Table] = to
		return "RENAME TABLE ", from + " TO " + to.String()
	case txbody.AlterTable:
		if current := formatter.objects.GetSchema(command.Schema.ID); current != nil {
			clauses := formatter.listAlterClauses(current, command.Schema)
			if command.NextAutoIncrement != 0 {
				clauses = append(clauses, fmt.Sprint("AUTO_INCREMENT = ", command.NextAutoIncrement))
			}
			alteration := formatter.formatTableName(current.ID) + " " + strings.Join(clauses, ", ")
			switch {
			case current.Policy.Import == command.Schema.Policy.Import:
				return "ALTER TABLE ", alteration
			case len(clauses) == 0:
				return "", formatter.formatImportChange(command.Schema)
			}
			return "ALTER TABLE ", alteration + "; " + formatter.formatImportChange(command.Schema)
		}
	}
	return "", unknownCommandText
}

func (formatter commandFormatter) formatTableName(id table.ID) string {
	if name, isRenamed := formatter.renamed[id]; isRenamed {
		return name.String()
	}
	if schema := formatter.objects.GetSchema(id); schema != nil {
		return getName(schema).String()
	}
	return fmt.Sprintf("/* table %d */", id)
}

// schemaPart is an index or a constraint, with the operands of ADD and DROP.
type schemaPart struct{ definition, name string }

func (formatter commandFormatter) listParts(schema *table.Schema) (parts []schemaPart) {
	for _, index := range schema.ListIndexes() {
		if index.ID != table.PrimaryIndex {
			parts = append(parts, schemaPart{formatIndex(schema, index), "KEY " + parse.QuoteIdentifier(index.Name)})
		} else if !schema.HasHiddenPrimaryKey() {
			parts = append(parts, schemaPart{formatIndex(schema, index), "PRIMARY KEY"})
		}
	}
	for _, check := range schema.Checks {
		definition := formatCheck(check)
		if check.NotEnforced {
			definition += " NOT ENFORCED"
		}
		parts = append(parts, schemaPart{definition, "CHECK " + parse.QuoteIdentifier(check.Name)})
	}
	for _, key := range schema.ForeignKeys {
		definition, parent := unknownCommandText, formatter.objects.GetSchema(key.ParentTable)
		if key.ParentTable == schema.ID {
			parent = schema
		}
		// The parent may have changed since the vote.
		if key.AbsentParent != nil || parent != nil && !slices.ContainsFunc(key.ParentColumns, func(id table.ColumnID) bool { return parent.GetColumn(id) == nil }) {
			definition = describeForeignKey(schema, &key, parent).format("")
		}
		parts = append(parts, schemaPart{definition, "FOREIGN KEY " + parse.QuoteIdentifier(key.Name)})
	}
	return parts
}

func (formatter commandFormatter) listAlterClauses(current, target *table.Schema) (clauses []string) {
	if policy.OnlyValidatesForeignKeys(current, target) {
		return []string{"ENABLE KEYS"}
	}
	// An index or foreign key of a renamed column is unchanged.
	renamed := current.Clone()
	for ordinal := range renamed.Columns {
		if column := target.GetColumn(renamed.Columns[ordinal].ID); column != nil {
			renamed.Columns[ordinal].Name = column.Name
		}
	}
	for position := range renamed.Indexes {
		from := &renamed.Indexes[position]
		if to := target.GetIndex(from.ID); to != nil && to.Name != from.Name {
			clauses = append(clauses, "RENAME INDEX "+parse.QuoteIdentifier(from.Name)+" TO "+parse.QuoteIdentifier(to.Name))
			from.Name = to.Name
		}
	}
	currentParts, targetParts := formatter.listParts(renamed), formatter.listParts(target)
	for _, part := range currentParts {
		if !slices.Contains(targetParts, part) {
			clauses = append(clauses, "DROP "+part.name)
		}
	}
	clauses = append(clauses, listColumnClauses(current, target)...)
	for _, part := range targetParts {
		if !slices.Contains(currentParts, part) {
			clauses = append(clauses, "ADD "+part.definition)
		}
	}
	if current.Collation != target.Collation {
		clauses = append(clauses, "COLLATE "+target.Collation.String())
	}
	if current.Comment != target.Comment {
		clauses = append(clauses, "COMMENT = "+parse.QuoteString(target.Comment))
	}
	if getName(current) != getName(target) {
		clauses = append(clauses, "RENAME TO "+getName(target).String())
	}
	owned := *target
	owned.Owner = current.Owner // Replay ignores the owner in a command.
	rules := formatDeclaredPolicy(&owned, formatter.objects, formatter.membership)
	if owned.Policy.Import = current.Policy.Import; !reflect.DeepEqual(current.Policy, owned.Policy) {
		clauses = append(clauses, "SET POLICY ("+rules+")")
	}
	return clauses
}

func listColumnClauses(current, target *table.Schema) (clauses []string) {
	// unplaced has the remaining columns of current in their order, without those that have their final position.
	var unplaced []table.ColumnID
	for _, column := range current.Columns {
		switch {
		case column.Hidden:
		case target.GetColumn(column.ID) == nil:
			clauses = append(clauses, "DROP COLUMN "+parse.QuoteIdentifier(column.Name))
		default:
			unplaced = append(unplaced, column.ID)
		}
	}
	position := " FIRST"
	for _, column := range target.Columns {
		if column.Hidden {
			continue
		}
		definition, existing := formatColumn(column, current.Collation, FormatDefault(column.Default)), current.GetColumn(column.ID)
		if len(unplaced) > 0 && unplaced[0] != column.ID {
			definition += position
		}
		switch {
		case existing == nil && !column.Fill.IsNull():
			fill := strings.ReplaceAll(parse.QuoteString(string(column.Type.AppendPrintableText(nil, column.Fill))), "*/", `*\/`)
			clauses = append(clauses, "ADD COLUMN "+definition+" /* existing rows get "+fill+" */")
		case existing == nil:
			clauses = append(clauses, "ADD COLUMN "+definition)
		case definition != formatColumn(*existing, current.Collation, FormatDefault(existing.Default)):
			clauses = append(clauses, "CHANGE COLUMN "+parse.QuoteIdentifier(existing.Name)+" "+definition)
		}
		unplaced = slices.DeleteFunc(unplaced, func(id table.ColumnID) bool { return id == column.ID })
		position = " AFTER " + parse.QuoteIdentifier(column.Name)
	}
	return clauses
}
