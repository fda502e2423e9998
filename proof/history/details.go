package history

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Quote returns "database.table" with unusual identifiers in quotes.
func (name Name) Quote() string {
	return display.QuoteName(name.Database) + "." + display.QuoteName(name.Table)
}

// ListDetails describes an operation on a table, with one phrase per difference.
func (change *Change) ListDetails(parties proof.PartyNames) (details []string) {
	switch {
	case change.IsRowChange():
		return nil
	case change.Schema == nil && change.IsRewrite:
		return []string{"rewrote all rows into another table"}
	case change.Schema == nil:
		return []string{"removed the table with all rows"}
	case change.IsRewrite:
		details = append(details, "rewrote all rows")
	case change.Operation == OperationReplaceTable:
		details = append(details, "removed all rows")
	}
	details = append(details, compareParts(listParts(change.OldSchema, parties), listParts(change.Schema, parties))...)
	if change.OldSchema != nil && !haveEqualColumnOrder(change.OldSchema, change.Schema) {
		details = append(details, "changed the order of the columns")
	}
	if len(details) == 0 {
		return []string{"kept the definition"}
	}
	return details
}

// conditionPrinter quotes every name that could pass for a literal.
var conditionPrinter = expr.Printer{QuoteIdentifier: func(name string) string {
	if name[0] <= '9' || slices.Contains([]string{"null", "true", "false"}, table.FoldName(name)) {
		return display.Quote(name)
	}
	return display.QuoteName(name)
}}

// DescribePolicy returns the policy in the syntax of the POLICY clause.
func DescribePolicy(schema *table.Schema, parties proof.PartyNames) string {
	formatter := table.PolicyFormatter{
		QuoteIdentifier: display.QuoteName, FormatCondition: display.Quote, PrintCondition: conditionPrinter.PrintCondition,
		QuoteParty: func(id table.PartyID) string { return "'" + parties.GetName(id) + "'" },
	}
	policy := formatter.FormatRules(schema, table.Policy{})
	if policy == "" {
		return "INSERT BY ALL, UPDATE BY ALL, DELETE BY ALL"
	}
	return policy
}

// part is an element of a schema. Its kind and id identify it in another version of the schema.
type part struct {
	kind, id, text string
	// content is compared too, but not shown.
	content string
}

func compareParts(oldParts, newParts []part) (details []string) {
	indexParts := func(parts []part) map[[2]string]part {
		indexed := map[[2]string]part{}
		for _, current := range parts {
			indexed[[2]string{current.kind, current.id}] = current
		}
		return indexed
	}
	oldByID, newByID := indexParts(oldParts), indexParts(newParts)
	for _, old := range oldParts {
		if _, isKept := newByID[[2]string{old.kind, old.id}]; !isKept {
			details = append(details, fmt.Sprintf("dropped %s %s", old.kind, old.text))
		}
	}
	for _, current := range newParts {
		switch old, existed := oldByID[[2]string{current.kind, current.id}]; {
		case oldParts == nil:
			details = append(details, fmt.Sprintf("with %s %s", current.kind, current.text))
		case !existed:
			details = append(details, fmt.Sprintf("added %s %s", current.kind, current.text))
		case old != current:
			details = append(details, fmt.Sprintf("changed %s from %s to %s", current.kind, old.text, current.text))
		}
	}
	return details
}

func listParts(schema *table.Schema, parties proof.PartyNames) []part {
	if schema == nil {
		return nil
	}
	parts := []part{{kind: "name", text: GetName(schema).Quote()}, {kind: "owner", text: parties.GetName(schema.Owner)}}
	for ordinal := range schema.Columns {
		if column := &schema.Columns[ordinal]; !schema.IsCellColumn(column.ID) {
			parts = append(parts, part{kind: "column", id: fmt.Sprint(column.ID), text: describeColumn(column)})
		}
	}
	parts = append(parts, part{kind: "primary key", text: describeColumnList(schema, schema.PrimaryKey, nil), content: fmt.Sprint(schema.PrimaryKey)})
	for _, index := range schema.Indexes {
		text := display.QuoteName(index.Name) + " " + describeColumnList(schema, index.Columns, index.PrefixLengths) +
			formatOption(index.Unique, "UNIQUE") + formatComment(index.Comment)
		parts = append(parts, part{"index", fmt.Sprint(index.ID), text, fmt.Sprint(index.Columns)})
	}
	for _, check := range schema.Checks {
		text := fmt.Sprintf("%s CHECK %s%s", display.QuoteName(check.Name), display.Quote(check.SQL), formatOption(check.NotEnforced, "NOT ENFORCED"))
		parts = append(parts, part{"constraint", check.Name, text, string(check.Expression)})
	}
	for _, key := range schema.ForeignKeys {
		parts = append(parts, part{"foreign key", key.Name, describeForeignKey(schema, &key), fmt.Sprintf("%v %v %#v", key.Columns, key.ParentColumns, key.AbsentParent)})
	}
	if schema.Comment != "" {
		parts = append(parts, part{kind: "comment", text: display.Quote(schema.Comment)})
	}
	policy := part{kind: "policy", text: "(" + DescribePolicy(schema, parties) + ")", content: fmt.Sprintf("%d %#v", schema.Policy.OwnerColumn, schema.Policy.Checks)}
	return append(parts, part{kind: "default collation", text: schema.Collation.String()}, policy)
}

// describeColumn quotes SQL text, which is a party's own and could imitate a further phrase.
func describeColumn(column *table.Column) string {
	return display.QuoteName(column.Name) + " " + column.Type.String() +
		formatOption(column.Type.IsCharacterString(), "COLLATE "+column.Type.Collation.String()) +
		formatOption(!column.Nullable, "NOT NULL") + formatOption(column.AutoIncrement, "AUTO_INCREMENT") + formatOption(column.Hidden, "INVISIBLE") +
		formatOption(column.Default != "", "DEFAULT "+display.QuoteUnlessNumber(column.Default)) +
		formatOption(column.OnUpdate != "", "ON UPDATE "+display.Quote(column.OnUpdate)) + formatComment(column.Comment) +
		formatOption(!column.Fill.IsNull(), "(with "+display.QuoteValue(&column.Type, column.Fill)+" in earlier rows)")
}

func describeColumnList(schema *table.Schema, ids []table.ColumnID, prefixLengths []uint16) string {
	names := make([]string, len(ids))
	for position, id := range ids {
		names[position] = display.QuoteName(schema.GetColumn(id).Name)
		if prefixLengths != nil && prefixLengths[position] > 0 {
			names[position] += fmt.Sprintf("(%d)", prefixLengths[position])
		}
	}
	return "(" + strings.Join(names, ", ") + ")"
}

func describeForeignKey(schema *table.Schema, key *table.ForeignKey) string {
	actions := map[table.ReferentialAction]string{
		table.ActionRestrict: "RESTRICT", table.ActionNoAction: "NO ACTION", table.ActionCascade: "CASCADE", table.ActionSetNull: "SET NULL",
	}
	parent := fmt.Sprint("table ID ", key.ParentTable)
	if name := key.AbsentParent; name != nil {
		parent = "absent table " + display.QuoteName(name.Database) + "." + display.QuoteName(name.Table)
	}
	return fmt.Sprintf("%s %s REFERENCES %s", display.QuoteName(key.Name), describeColumnList(schema, key.Columns, nil), parent) +
		formatOption(key.OnDelete != table.ActionDefault, "ON DELETE "+actions[key.OnDelete]) +
		formatOption(key.OnUpdate != table.ActionDefault, "ON UPDATE "+actions[key.OnUpdate]) + formatOption(key.IsUnvalidated, "(not validated)")
}

func formatComment(comment string) string {
	return formatOption(comment != "", "COMMENT "+display.Quote(comment))
}

func formatOption(isPresent bool, text string) string {
	if !isPresent {
		return ""
	}
	return " " + text
}

func haveEqualColumnOrder(oldSchema, newSchema *table.Schema) bool {
	var oldOrdinals []int
	for _, column := range newSchema.Columns {
		if ordinal := oldSchema.GetOrdinal(column.ID); ordinal >= 0 {
			oldOrdinals = append(oldOrdinals, ordinal)
		}
	}
	return slices.IsSorted(oldOrdinals)
}
