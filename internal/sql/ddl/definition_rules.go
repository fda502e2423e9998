package ddl

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// violation is a relation between parts of a definition that MySQL refuses and replay accepts.
type violation struct {
	subject violationSubject
	err     *sqlerror.Error
}

// violationSubject identifies a violation across the renaming of columns and indexes.
type violationSubject struct {
	column table.ColumnID
	index  table.IndexID
	// foreignKey, childTable and isSetNull are zero unless the violation concerns a foreign key.
	foreignKey string
	childTable table.ID
	isSetNull  bool
	isDefault  bool
}

// checkDefinition validates the finalized result of CREATE TABLE or ALTER TABLE. previous is the altered schema, or nil.
// The ALTER TABLE of earlier releases left violations, so those of previous may stay, and a dump may create them.
func (editor *tableEditor) checkDefinition(previous *table.Schema) error {
	var existing []violation
	if previous != nil {
		existing = editor.listViolations(previous)
	}
	for _, found := range editor.listViolations(editor.schema) {
		if slices.ContainsFunc(existing, func(other violation) bool { return other.subject == found.subject }) {
			continue
		} else if err := editor.tolerateIf(editor.isCreatingFromDump(), found.err); err != nil {
			return err
		}
	}
	if err := editor.checkConfidentialChange(previous); err != nil {
		return err
	}
	return editor.checkPolicyReads(previous)
}

func (editor *tableEditor) isCreatingFromDump() bool {
	return editor.LoadsDump && editor.schema.ID == 0
}

func (planner *planner) listViolations(schema *table.Schema) (violations []violation) {
	for ordinal := range schema.Columns {
		column := &schema.Columns[ordinal]
		if !hasTextDefault(column) {
			continue
		} else if err := planner.validateDefault(column); err != nil {
			violations = append(violations, violation{violationSubject{column: column.ID, isDefault: true}, newInvalidDefaultError(column, err)})
		}
	}
	for _, index := range schema.ListIndexes() {
		for position, id := range index.Columns {
			if column := schema.GetColumn(id); isBlob(column) && (index.PrefixLengths == nil || index.PrefixLengths[position] == 0) {
				violations = append(violations, violation{violationSubject{column: id, index: index.ID},
					sqlerror.NewError(sqlerror.CodeBlobKeyWithoutLength, "BLOB/TEXT column '%s' used in key specification without a key length", column.Name)})
			}
		}
	}
	for position := range schema.ForeignKeys {
		key, parent := &schema.ForeignKeys[position], schema
		if key.AbsentParent != nil {
			parent = nil
		} else if key.ParentTable != schema.ID {
			parent = planner.Catalog.GetSchema(key.ParentTable)
		}
		violations = append(violations, listKeyViolations(catalog.Reference{Child: schema, ForeignKey: key}, parent)...)
	}
	for _, reference := range planner.Catalog.ListReferences(schema.ID) {
		if reference.Child.ID != schema.ID {
			violations = append(violations, listKeyViolations(reference, schema)...)
		}
	}
	return violations
}

// listKeyViolations takes a nil parent if that table is absent.
func listKeyViolations(reference catalog.Reference, parent *table.Schema) (violations []violation) {
	key := reference.ForeignKey
	for position, id := range key.Columns {
		column, subject := reference.Child.GetColumn(id), violationSubject{column: id, foreignKey: key.Name, childTable: reference.Child.ID}
		if parent != nil {
			if referenced := parent.GetColumn(key.ParentColumns[position]); !column.Type.CanWidenTo(&referenced.Type) && !referenced.Type.CanWidenTo(&column.Type) {
				violations = append(violations, violation{subject, sqlerror.NewError(sqlerror.CodeIncompatibleForeignKey,
					"The columns '%s' (%v, %v) and '%s' (%v, %v) of the foreign key '%s' are incompatible",
					column.Name, column.Type, column.Type.Collation, referenced.Name, referenced.Type, referenced.Type.Collation, key.Name)})
			}
		}
		if !column.Nullable && (key.OnDelete == table.ActionSetNull || key.OnUpdate == table.ActionSetNull) {
			subject.isSetNull = true
			violations = append(violations, violation{subject,
				sqlerror.NewError(sqlerror.CodeIncompatibleForeignKey, "Column '%s' cannot be NOT NULL: the foreign key '%s' has SET NULL", column.Name, key.Name)})
		}
	}
	return violations
}

func isBlob(column *table.Column) bool {
	return column.Type.Kind == table.TypeText || column.Type.Kind == table.TypeBlob
}
