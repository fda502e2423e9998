package dml

import (
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// CheckPostponedForeignKeys makes the checks that PostponesForeignKeys leaves to replay, for the writes after savepoint.
func (writer Writer) CheckPostponedForeignKeys(savepoint txn.Savepoint) error {
	if !writer.PostponesForeignKeys {
		return nil
	}
	return writer.Transaction.VisitWrittenRows(savepoint, func(schema *table.Schema, oldRow, newRow []byte) error {
		if err := writer.checkPostponedParents(schema, newRow); err != nil {
			return err
		}
		return writer.checkPostponedChildren(schema, oldRow)
	})
}

func (writer Writer) checkPostponedParents(child *table.Schema, newRow []byte) error {
	if newRow == nil || len(child.ForeignKeys) == 0 {
		return nil
	}
	values := make([]table.Value, len(child.Columns))
	if err := child.DecodeRow(values, newRow); err != nil {
		return err
	}
	for position := range child.ForeignKeys {
		if key := &child.ForeignKeys[position]; !key.IsUnvalidated || child.Owner != writer.PartyID {
			if err := writer.checkParent(child, key, values); err != nil {
				return err
			}
		}
	}
	return nil
}

func (writer Writer) checkPostponedChildren(parent *table.Schema, oldRow []byte) error {
	if oldRow == nil {
		return nil
	}
	values := make([]table.Value, len(parent.Columns))
	if err := parent.DecodeRow(values, oldRow); err != nil {
		return err
	}
	for _, reference := range writer.Transaction.Catalog().ListReferences(parent.ID) {
		columns := reference.ForeignKey.ParentColumns
		oldValues := selectValues(parent, values, columns)
		parents, err := writer.findRows(parent, ddl.FindUniqueIndexOn(parent, columns), oldValues, 1)
		if err == nil && len(parents) == 0 {
			err = writer.applyAction(reference, table.ActionRestrict, oldValues, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
