package exportdb

import (
	"context"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	maxBatchRowCount = 4096
	maxBatchBytes    = 4 << 20
)

// loadExport adds the table of export to store. After an error, store may hold unverified rows.
func loadExport(ctx context.Context, store *state.Store, disclosed *disclosedValues, export *offline.Export, progress offline.ProgressFunc) error {
	schema := export.Schema.Clone()
	schema.ForeignKeys = nil                  // Their parent tables may be absent.
	schema.Policy.HidesUnreadableRows = false // An export proves all rows.
	if err := schema.Finalize(); err != nil {
		return err
	}
	if err := createTable(store, schema); err != nil {
		return err
	}
	var writes []state.Write
	var byteCount int
	flushWrites := func() error {
		err := commitBatch(store, func(writer *state.Writer) error {
			for _, write := range writes {
				if _, err := writer.Put(schema.ID, schema, write); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
		writes, byteCount = writes[:0], 0
		progress("verifying and loading %q: %d rows", schema.QualifiedName(), store.Snapshot().RowCount(schema.ID))
		return err
	}
	err := export.ScanRows(func(values []table.Value) error {
		if err := disclosed.replaceCells(schema, values); err != nil {
			return err
		}
		write := state.Write{Key: schema.AppendPrimaryKey(nil, values), Data: schema.AppendRow(nil, values), Columns: table.AllColumns}
		writes, byteCount = append(writes, write), byteCount+len(write.Data)
		if len(writes) == maxBatchRowCount || byteCount >= maxBatchBytes {
			return flushWrites()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return flushWrites()
}

func createTable(store *state.Store, schema *table.Schema) error {
	objects, database := store.Snapshot().Catalog(), &catalog.Database{Name: schema.Database, Collation: schema.Collation}
	return commitBatch(store, func(writer *state.Writer) (err error) {
		for _, row := range []catalog.Row{database.EncodeRow(), (&catalog.Table{Schema: schema}).EncodeRow()} {
			if objects, err = objects.WithRow(row.Table, row.Key, row.Data); err != nil {
				return err
			}
			if _, err := writer.Put(row.Table, nil, state.Write{Key: row.Key, Data: row.Data, Columns: table.AllColumns}); err != nil {
				return err
			}
		}
		writer.SetCatalog(objects)
		return nil
	})
}

func commitBatch(store *state.Store, writeRows func(*state.Writer) error) error {
	writer, err := store.Begin()
	if err != nil {
		return err
	}
	if err := writeRows(writer); err != nil {
		writer.Abort(err)
		return err
	}
	_, err = writer.Commit(nil)
	return err
}
