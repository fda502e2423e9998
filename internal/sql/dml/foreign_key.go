package dml

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

func selectValues(schema *table.Schema, values []table.Value, ids []table.ColumnID) []table.Value {
	return appendSelectedValues(make([]table.Value, 0, len(ids)), schema, values, ids)
}

func appendSelectedValues(selected []table.Value, schema *table.Schema, values []table.Value, ids []table.ColumnID) []table.Value {
	for _, id := range ids {
		selected = append(selected, values[schema.GetOrdinal(id)])
	}
	return selected
}

// findRows returns the primary keys of at most limit rows whose entries in index
// start with values. No row matches NULL.
func (writer Writer) findRows(schema *table.Schema, index *table.Index, values []table.Value, limit int) ([][]byte, error) {
	if slices.ContainsFunc(values, table.Value.IsNull) {
		return nil, nil
	}
	if index == nil {
		return nil, fmt.Errorf("table %s lacks the index of a foreign key", schema.QualifiedName())
	}
	const typicalKeyLength = 16
	prefix := make([]byte, 0, typicalKeyLength)
	for position, value := range values {
		prefix = schema.AppendIndexKeyValue(prefix, index, position, value)
	}
	if stored := writer.TemporaryTables.GetTable(schema); stored != nil {
		return findTemporaryRows(stored, index, prefix, limit), nil
	} else if index.ID == table.PrimaryIndex && len(values) == len(index.Columns) {
		if data, err := writer.Transaction.Get(schema, prefix, 0); data == nil {
			return nil, err
		}
		return [][]byte{prefix}, nil
	}
	return writer.scanKeys(schema, index, prefix, limit)
}

// scanKeys returns the primary keys of at most limit rows whose entries in index start with prefix.
func (writer Writer) scanKeys(schema *table.Schema, index *table.Index, prefix []byte, limit int) ([][]byte, error) {
	scan := writer.Transaction.Scan(schema, index.ID, prefix, table.AppendPrefixEnd(slices.Clip(prefix)), false, 0)
	defer scan.Close()
	var keys [][]byte
	for len(keys) < limit && scan.Next() {
		keys = append(keys, scan.Key())
	}
	return keys, scan.Err()
}

// checkParents checks that the parent rows exist for the foreign keys of a row that
// have an assigned column.
func (writer Writer) checkParents(schema *table.Schema, values []table.Value, assigned table.ColumnSet) error {
	for position := range schema.ForeignKeys {
		if key := &schema.ForeignKeys[position]; !writer.PostponesForeignKeys && assigned.Intersects(table.NewColumnSet(key.Columns...)) {
			if err := writer.checkParent(schema, key, values); err != nil {
				return err
			}
		}
	}
	return nil
}

func (writer Writer) checkParent(schema *table.Schema, key *table.ForeignKey, values []table.Value) error {
	const failure = "Cannot add or update a child row: a foreign key constraint fails (%s, CONSTRAINT '%s'): "
	referenced := appendSelectedValues(make([]table.Value, 0, 4), schema, values, key.Columns)
	if slices.ContainsFunc(referenced, table.Value.IsNull) {
		return nil
	} else if key.AbsentParent != nil {
		return sqlerror.NewError(sqlerror.CodeNoReferencedRow, failure+"create a matching table '%s', and run ALTER TABLE %[1]s ENABLE KEYS",
			schema.QualifiedName(), key.Name, key.AbsentParent.Table)
	}
	parent := writer.Transaction.Catalog().GetSchema(key.ParentTable)
	if parents, err := writer.findRows(parent, ddl.FindUniqueIndexOn(parent, key.ParentColumns), referenced, 1); err != nil || len(parents) > 0 {
		return err
	}
	return sqlerror.NewError(sqlerror.CodeNoReferencedRow, failure+"table '%s' has no row %v", schema.QualifiedName(), key.Name, parent.Name, selectValues(schema, values, key.Columns))
}

// applyActions applies the referential actions for a parent row that changed from
// before to after, or was deleted if after is nil.
func (writer Writer) applyActions(parent *table.Schema, before, after []table.Value) error {
	if writer.PostponesForeignKeys {
		return nil
	}
	for _, reference := range writer.Transaction.Catalog().ListReferences(parent.ID) {
		key := reference.ForeignKey
		oldValues, action := selectValues(parent, before, key.ParentColumns), key.OnDelete
		var newValues []table.Value
		if after != nil {
			newValues, action = selectValues(parent, after, key.ParentColumns), key.OnUpdate
		}
		if !slices.Equal(oldValues, newValues) {
			if err := writer.applyAction(reference, action, oldValues, newValues); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyAction deletes the children, or gives them newValues.
func (writer Writer) applyAction(reference catalog.Reference, action table.ReferentialAction, oldValues, newValues []table.Value) error {
	// Children are read in pages, so that the transaction's size limit ends a
	// cascade before the keys of all its children are in memory.
	const pageSize = 256
	child, key := reference.Child, reference.ForeignKey
	if action == table.ActionSetNull {
		newValues = make([]table.Value, len(key.Columns))
	}
	writer.cascadeDepth++
	for limit := pageSize; ; limit *= 2 {
		children, err := writer.findRows(child, ddl.FindIndexOn(child, key.Columns), oldValues, limit)
		switch {
		case err != nil || len(children) == 0:
			return err
		case !action.WritesChildren():
			return sqlerror.NewError(sqlerror.CodeRowIsReferenced, "Cannot delete or update a parent row: a foreign key constraint fails (%s, CONSTRAINT '%s') for %v",
				child.QualifiedName(), key.Name, oldValues)
		case writer.cascadeDepth > MaxCascadeDepth:
			return sqlerror.NewError(sqlerror.CodeCascadeTooDeep, "Foreign key cascade delete/update exceeds the maximum depth of %d", MaxCascadeDepth)
		}
		for _, childKey := range children {
			// A deeper cascade may have removed the child already.
			if err := writer.writeChild(reference, childKey, newValues); err != nil && !errors.Is(err, txn.ErrRowNotFound) {
				return err
			}
		}
		if len(children) < limit {
			return nil
		}
	}
}

func (writer Writer) writeChild(reference catalog.Reference, childKey []byte, newValues []table.Value) error {
	child, ids := reference.Child, reference.ForeignKey.Columns
	if newValues == nil {
		return writer.deleteRow(child, childKey)
	}
	values, err := writer.readRow(child, childKey, table.NewColumnSet(ids...))
	for position := 0; position < len(ids) && err == nil; position++ {
		values[child.GetOrdinal(ids[position])], err = child.GetColumn(ids[position]).Convert(newValues[position])
	}
	if err != nil {
		return err
	}
	return writer.updateRow(child, childKey, values, table.NewColumnSet(ids...))
}
