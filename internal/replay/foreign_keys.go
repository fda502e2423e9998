package replay

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// resolveForeignKey finds the indexes on both sides of a foreign key. It aborts if one is missing or if
// equal values would have different key encodings. parentPrefix is zero for a key with an AbsentParent.
func resolveForeignKey(child, parent *table.Schema, key *table.ForeignKey) (childPrefix, parentPrefix indexPrefix, err error) {
	newDefinitionAbort := func(reason string) error {
		return newAbort(proof.OutcomeInvalidSchemaChange, "foreign key "+key.Name+" "+reason).withTable(child.ID)
	}
	if parent != nil {
		parentPrefix = findIndexPrefix(parent, key.ParentColumns, true)
	} else if key.AbsentParent == nil {
		return childPrefix, parentPrefix, newDefinitionAbort("needs its parent table")
	}
	childPrefix = findIndexPrefix(child, key.Columns, false)
	switch {
	case childPrefix.index == nil:
		err = newDefinitionAbort("needs an index that starts with its columns")
	case parent == nil:
	case parentPrefix.index == nil:
		err = newDefinitionAbort("needs a primary or unique key on exactly its parent columns")
	case !slices.EqualFunc(key.Columns, key.ParentColumns, func(childID, parentID table.ColumnID) bool {
		return hasSameKeyEncoding(&child.GetColumn(childID).Type, &parent.GetColumn(parentID).Type)
	}):
		err = newDefinitionAbort("needs columns of compatible types")
	}
	return childPrefix, parentPrefix, err
}

// findIndexPrefix returns an index that starts with the whole values of columns. If mustBeUnique,
// the index must be unique and have no other columns. A part of the primary key is the last choice, because
// before format version 3, scanning it visits deleted keys too.
func findIndexPrefix(schema *table.Schema, columns []table.ColumnID, mustBeUnique bool) indexPrefix {
	count := len(columns)
	matches := func(index *table.Index) bool {
		return len(index.Columns) >= count && slices.Equal(index.Columns[:count], columns) &&
			(index.PrefixLengths == nil || slices.Max(index.PrefixLengths[:count]) == 0) &&
			(!mustBeUnique || index.Unique && len(index.Columns) == count)
	}
	primary := schema.GetIndex(table.PrimaryIndex)
	if matches(primary) && len(primary.Columns) == count {
		return indexPrefix{schema, primary, count}
	}
	for i := range schema.Indexes {
		if matches(&schema.Indexes[i]) {
			return indexPrefix{schema, &schema.Indexes[i], count}
		}
	}
	if matches(primary) {
		return indexPrefix{schema, primary, count}
	}
	return indexPrefix{}
}

func hasSameKeyEncoding(left, right *table.Type) bool {
	switch {
	case left.IsInteger():
		return right.IsInteger()
	case left.ValueKind() == table.KindString:
		return right.ValueKind() == table.KindString && left.Collation == right.Collation
	case left.Kind == table.TypeDecimal:
		return right.Kind == table.TypeDecimal && left.Scale == right.Scale
	}
	return left.Kind == right.Kind
}

// getParent returns the parent of a foreign key of child, which may be the target of a job.
func (executor *executor) getParent(child *table.Schema, key *table.ForeignKey) *table.Schema {
	switch {
	case key.ParentTable == child.ID:
		return child
	case key.ParentTable < catalog.FirstUserTableID:
		return nil
	}
	return executor.catalog.GetSchema(key.ParentTable)
}

// checkParent aborts if change makes its row refer to a parent row that does not exist.
func (executor *executor) checkParent(change *rowChange, key *table.ForeignKey) error {
	if change.newRow == nil || !table.NewColumnSet(key.Columns...).Intersects(change.columns) {
		return nil
	}
	childPrefix, parentPrefix, err := resolveForeignKey(change.schema, executor.getParent(change.schema, key), key)
	if err != nil {
		return err
	}
	value, err := executor.findAddedPrefix(childPrefix, change)
	if err != nil || value == nil {
		return err
	}
	if hasParent, err := executor.hasParentRow(parentPrefix, value); err != nil || hasParent {
		return err
	}
	return newAbort(proof.OutcomeForeignKeyParentMissing, key.Name).withRow(change.schema.ID, change.key)
}

// hasParentRow requires that no more changes of the prefix's table will be staged.
func (executor *executor) hasParentRow(prefix indexPrefix, value []byte) (bool, error) {
	switch {
	case prefix.schema == nil:
		return false, nil
	case !executor.rules.ChargesParentsOnce():
		return executor.hasRows(prefix, value, 1)
	}
	found, scope := &executor.prefixes.foundParents, keyScope{uint64(prefix.schema.ID), uint64(prefix.index.ID)}
	if found.find(scope, value) != nil {
		return true, executor.chargeWork(workPerRead)
	}
	isFound, err := executor.hasRows(prefix, value, 1)
	if isFound {
		found.add(scope, value, 0)
	}
	return isFound, err
}

// checkChildren aborts if change leaves a child row without a parent. Replay performs no referential
// action: the origin turns CASCADE and SET NULL into explicit writes, whose work the body's size bounds.
func (executor *executor) checkChildren(change *rowChange, reference catalog.Reference) error {
	key := reference.ForeignKey
	if !table.NewColumnSet(key.ParentColumns...).Intersects(change.columns) {
		return executor.chargeWork(workPerColumn)
	}
	childPrefix, parentPrefix, err := resolveForeignKey(reference.Child, change.schema, key)
	if err != nil {
		return err
	}
	value, err := executor.findGainedPrefix(parentPrefix, change.oldRow, change.newRow)
	if err != nil || value == nil {
		return err
	}
	if hasChild, err := executor.hasRows(childPrefix, value, 1); err != nil || !hasChild {
		return err
	}
	// Another row of the same transaction may have taken over a unique value.
	if hasParent, err := executor.hasRows(parentPrefix, value, 1); err != nil || hasParent {
		return err
	}
	return newAbort(proof.OutcomeForeignKeyChildExists, key.Name).withRow(change.schema.ID, change.key)
}

// validateForeignKeys checks the definitions of the foreign keys of schema and of those whose parent is
// table id. schema is what replaces that table, or nil if it was dropped.
func (executor *executor) validateForeignKeys(id table.ID, schema *table.Schema) error {
	references := executor.catalog.ListReferences(id)
	if err := executor.chargeWork(workPerLookup * len(references)); err != nil {
		return err
	}
	for _, reference := range references {
		if reference.Child.ID == id {
			continue
		}
		if _, _, err := resolveForeignKey(reference.Child, schema, reference.ForeignKey); err != nil {
			return err
		}
	}
	if schema == nil {
		return nil
	}
	for i := range schema.ForeignKeys {
		key := &schema.ForeignKeys[i]
		if _, _, err := resolveForeignKey(schema, executor.getParent(schema, key), key); err != nil {
			return err
		}
	}
	return nil
}

// redirectForeignKeys replaces one parent table with another in a schema that is not shared yet.
func redirectForeignKeys(schema *table.Schema, oldParent, newParent table.ID) {
	for i := range schema.ForeignKeys {
		if key := &schema.ForeignKeys[i]; key.ParentTable == oldParent {
			key.ParentTable = newParent
		}
	}
}

// listChildren returns each child table of references once.
func listChildren(references []catalog.Reference) (children []*table.Schema) {
	for i, reference := range references {
		if i == 0 || references[i-1].Child != reference.Child {
			children = append(children, reference.Child)
		}
	}
	return children
}

// hasForeignKey reports whether schema has a foreign key between the same columns as key.
func hasForeignKey(schema *table.Schema, key *table.ForeignKey) bool {
	return slices.ContainsFunc(schema.ForeignKeys, func(other table.ForeignKey) bool { return joinsSameColumns(&other, key) })
}

// hasValidatedForeignKey reports whether the rows of schema are known to satisfy key.
func hasValidatedForeignKey(schema *table.Schema, key *table.ForeignKey) bool {
	return slices.ContainsFunc(schema.ForeignKeys, func(other table.ForeignKey) bool { return !other.IsUnvalidated && joinsSameColumns(&other, key) })
}

func joinsSameColumns(left, right *table.ForeignKey) bool {
	return left.ParentTable == right.ParentTable && slices.Equal(left.Columns, right.Columns) && slices.Equal(left.ParentColumns, right.ParentColumns)
}
