package introspect

import (
	"cmp"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// listIndexes returns the declared indexes, with the primary key first.
func (described *relation) listIndexes() []*table.Index {
	switch {
	case described.schema == nil:
		return nil
	case described.schema.HasHiddenPrimaryKey():
		return described.schema.ListIndexes()[1:]
	}
	return described.schema.ListIndexes()
}

func addIndexColumns(scan *listing, described *relation) {
	for _, index := range described.listIndexes() {
		for position, id := range index.Columns {
			column := described.schema.GetColumn(id)
			values := described.getNames().with(record{
				"NON_UNIQUE": table.NewBool(!index.Unique), "INDEX_NAME": newText(index.Name), "SEQ_IN_INDEX": newNumber(position + 1),
				"COLUMN_NAME": newText(column.Name), "COLLATION": newText("A"), "NULLABLE": chooseText(column.Nullable, "YES", ""),
				"INDEX_TYPE": newText("BTREE"), "COMMENT": newText(""), "INDEX_COMMENT": newText(index.Comment), "IS_VISIBLE": newText("YES"),
			})
			if index.PrefixLengths != nil && index.PrefixLengths[position] > 0 {
				values["SUB_PART"] = newNumber(index.PrefixLengths[position])
			}
			// ORMs run SHOW INDEX inside transactions, in which a recorded row count would conflict with every insert.
			if index.Unique && position == len(index.Columns)-1 && scan.session.Transaction().IsReadOnly() {
				values["CARDINALITY"] = newNumber(scan.snapshot.RowCount(described.schema.ID))
			}
			scan.add(values)
		}
	}
}

type constraint struct {
	name, kind string
	columns    []table.ColumnID
	// parentColumns is set for a foreign key.
	parentColumns []string
	details       record
}

func (described *relation) listConstraints(objects *catalog.Catalog) (constraints []constraint) {
	if described.schema == nil {
		return nil
	}
	for _, index := range described.listIndexes() {
		if index.ID == table.PrimaryIndex {
			constraints = append(constraints, constraint{name: index.Name, kind: "PRIMARY KEY", columns: index.Columns})
		} else if index.Unique {
			constraints = append(constraints, constraint{name: index.Name, kind: "UNIQUE", columns: index.Columns})
		}
	}
	for _, key := range described.schema.ForeignKeys {
		constraints = append(constraints, describeForeignKey(&key, objects.GetSchema(key.ParentTable)))
	}
	for _, check := range described.schema.Checks {
		details := record{"CHECK_CLAUSE": newText(formatCheckClause(check.SQL)), "ENFORCED": chooseText(check.NotEnforced, "NO", "YES")}
		constraints = append(constraints, constraint{name: check.Name, kind: "CHECK", details: details})
	}
	return constraints
}

func describeForeignKey(key *table.ForeignKey, parent *table.Schema) constraint {
	name := ddl.GetParentName(key, parent)
	details := record{
		"REFERENCED_TABLE_SCHEMA": newText(name.Database), "UNIQUE_CONSTRAINT_SCHEMA": newText(name.Database),
		"REFERENCED_TABLE_NAME": newText(name.Table), "MATCH_OPTION": newText("NONE"), "ENFORCED": chooseText(key.IsUnvalidated, "NO", "YES"),
		"UPDATE_RULE": newText(cmp.Or(ddl.FormatAction(key.OnUpdate), "NO ACTION")),
		"DELETE_RULE": newText(cmp.Or(ddl.FormatAction(key.OnDelete), "NO ACTION")),
	}
	if parent != nil {
		if index := ddl.FindUniqueIndexOn(parent, key.ParentColumns); index != nil {
			details["UNIQUE_CONSTRAINT_NAME"] = newText(index.Name)
		}
	}
	return constraint{key.Name, "FOREIGN KEY", key.Columns, name.Columns, details}
}

// formatCheckClause quotes every column, as MySQL does. Django finds a constraint's columns by their quotes.
func formatCheckClause(text string) string {
	condition, err := parse.ParseExpression(text)
	if err != nil {
		return parse.QuoteString(text)
	}
	buffer := ast.NewTrackedBuffer(func(buffer *ast.TrackedBuffer, node ast.SQLNode) {
		if column, isColumn := node.(*ast.ColName); isColumn {
			buffer.WriteString(parse.QuoteIdentifier(column.Name.String()))
		} else {
			node.Format(buffer)
		}
	})
	buffer.Myprintf("(%v)", condition)
	return buffer.String()
}

func (described *relation) describeConstraint(listed *constraint) record {
	values := record{"CONSTRAINT_NAME": newText(listed.name), "CONSTRAINT_TYPE": newText(listed.kind), "ENFORCED": newText("YES")}
	return described.getNames().with(values).with(listed.details)
}

// listConstraintsOfType lists all constraints if kind is empty.
func listConstraintsOfType(kind string) func(*listing) {
	return listPerRelation(func(scan *listing, described *relation) {
		for _, listed := range described.listConstraints(scan.snapshot.Catalog()) {
			if kind == "" || listed.kind == kind {
				scan.add(described.describeConstraint(&listed))
			}
		}
	})
}

func addKeyColumns(scan *listing, described *relation) {
	for _, listed := range described.listConstraints(scan.snapshot.Catalog()) {
		values := described.describeConstraint(&listed)
		for index, name := range ddl.ListColumnNames(described.schema, listed.columns) {
			values["COLUMN_NAME"], values["ORDINAL_POSITION"] = newText(name), newNumber(index+1)
			if listed.parentColumns != nil {
				values["REFERENCED_COLUMN_NAME"], values["POSITION_IN_UNIQUE_CONSTRAINT"] = newText(listed.parentColumns[index]), newNumber(index+1)
			}
			scan.add(values)
		}
	}
}
