package exportdb

import (
	"bytes"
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

// loader adds the rows of one table after another to store.
type loader struct {
	store     *state.Store
	disclosed *disclosedValues
	progress  offline.ProgressFunc

	// writes belong to the table with tableID.
	tableID   table.ID
	writes    []state.Write
	byteCount int
}

// loadSource adds the tables of source. After an error, the store may hold unverified rows.
func (loader *loader) loadSource(ctx context.Context, source *Source) error {
	if len(source.schemas) == 0 && loader.store.Snapshot().Catalog().FindDatabase(source.database) == nil {
		if err := putCatalogRows(loader.store, (&catalog.Database{Name: source.database, Collation: table.CollationBinary}).EncodeRow()); err != nil {
			return err
		}
	}
	for _, exported := range source.schemas {
		schema := exported.Clone()
		schema.ForeignKeys = nil                  // Their parent tables may be absent.
		schema.Policy.HidesUnreadableRows = false // An export proves all rows.
		if err := schema.Finalize(); err != nil {
			return err
		}
		database := &catalog.Database{Name: schema.Database, Collation: schema.Collation}
		if err := putCatalogRows(loader.store, database.EncodeRow(), (&catalog.Table{Schema: schema}).EncodeRow()); err != nil {
			return err
		}
	}
	if err := source.scanRows(ctx, loader); err != nil {
		return err
	}
	return loader.flushWrites(ctx)
}

// addRow takes a row under any schema that its table has had up to the loaded one. It modifies values, and copies key.
func (loader *loader) addRow(ctx context.Context, schema *table.Schema, key []byte, values []table.Value) error {
	if schema.ID != loader.tableID || len(loader.writes) == maxBatchRowCount || loader.byteCount >= maxBatchBytes {
		if err := loader.flushWrites(ctx); err != nil {
			return err
		}
	}
	if err := loader.disclosed.replaceCells(schema, values); err != nil {
		return err
	}
	write := state.Write{Key: bytes.Clone(key), Data: schema.AppendRow(nil, values), Columns: table.AllColumns}
	loader.tableID, loader.writes, loader.byteCount = schema.ID, append(loader.writes, write), loader.byteCount+len(write.Data)
	return nil
}

func (loader *loader) flushWrites(ctx context.Context) error {
	if len(loader.writes) == 0 {
		return ctx.Err()
	}
	schema := loader.store.Snapshot().Catalog().GetSchema(loader.tableID)
	err := commitBatch(loader.store, func(writer *state.Writer) error {
		for _, write := range loader.writes {
			if _, err := writer.Put(schema.ID, schema, write); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	loader.writes, loader.byteCount = loader.writes[:0], 0
	loader.progress("verifying and loading %q: %d rows", schema.QualifiedName(), loader.store.Snapshot().RowCount(schema.ID))
	return err
}

func putCatalogRows(store *state.Store, rows ...catalog.Row) error {
	objects := store.Snapshot().Catalog()
	return commitBatch(store, func(writer *state.Writer) (err error) {
		for _, row := range rows {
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
