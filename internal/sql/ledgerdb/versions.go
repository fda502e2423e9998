package ledgerdb

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/rowjson"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/relation"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// describeVersionColumns returns the columns of the rows that emitChange builds.
func describeVersionColumns(output *relation.Definition) sql.Schema {
	columns := sql.Schema{
		{Name: "ledger_height", Type: numberType}, {Name: "ledger_position", Type: numberType}, {Name: "ledger_time", Type: timeType},
		{Name: "ledger_party", Type: NameType, Nullable: true}, {Name: "ledger_user", Type: NameType, Nullable: true},
		{Name: "ledger_operation", Type: NameType},
	}
	for _, ordinal := range output.VisibleOrdinals {
		columns = append(columns, &sql.Column{Name: output.Columns[ordinal].Name, Type: output.Columns[ordinal].Type, Nullable: true})
	}
	return append(columns, &sql.Column{Name: "ledger_old_row", Type: types.JSON, Nullable: true}, &sql.Column{Name: "ledger_new_row", Type: types.JSON, Nullable: true})
}

// versionReader turns row versions into the rows of a table function.
type versionReader struct {
	source
	lineage []*table.Schema
	output  *relation.Definition
	emit    func(sql.Row) error

	// batch and objects are those of the height of the last version.
	batch   *proof.Batch
	objects *catalog.Catalog
}

// readHistory emits the versions of one key, newest first, so that a LIMIT reads only what it returns.
func (reader *versionReader) readHistory(keyValues []table.Value) error {
	if expectedCount := len(reader.output.Schema.PrimaryKey); len(keyValues) != expectedCount {
		return wire.NewError(wire.CodeWrongArguments, "The primary key of table '%s' has %d columns, not %d", reader.output.Schema.Name, expectedCount, len(keyValues))
	}
	for _, schema := range slices.Backward(reader.lineage) {
		key, err := reader.encodeKey(schema, keyValues)
		if err != nil && schema == reader.output.Schema {
			return err
		} else if err != nil {
			continue // The earlier table had another primary key.
		}
		if err := reader.readVersionChain(schema, key); err != nil {
			return err
		}
	}
	return nil
}

func (reader *versionReader) encodeKey(schema *table.Schema, values []table.Value) (key []byte, err error) {
	if len(values) != len(schema.PrimaryKey) {
		return nil, table.ErrInvalidValue
	}
	for position, id := range schema.PrimaryKey {
		value, err := dml.ConvertValue(reader.ctx, schema.GetColumn(id), types.LongText, sqltype.BoxValue(values[position]))
		if err != nil {
			return nil, err
		}
		key = schema.GetColumn(id).Type.AppendKeyValue(key, value)
	}
	return key, nil
}

func (reader *versionReader) readVersionChain(schema *table.Schema, key []byte) error {
	version, exists, err := reader.snapshot.GetVersion(schema.ID, key)
	for exists && err == nil {
		change := state.Change{Table: schema.ID, Version: version}
		if exists = version.HasPrevious; exists {
			if version, err = reader.Store().ReadVersion(schema.ID, version.Previous); err != nil {
				return err
			}
			change.OldRow = version.Row
		}
		err = reader.emitChange(change, schema)
	}
	return err
}

// readChanges emits the versions in a range of heights, oldest first.
func (reader *versionReader) readChanges(arguments []table.Value) (err error) {
	heights := [2]proof.Height{1: reader.snapshot.Height()}
	for index, argument := range arguments {
		if heights[index], err = ConvertNumber[proof.Height]("height", argument); err != nil {
			return err
		}
	}
	first, last := max(heights[0], 1), min(heights[1], reader.snapshot.Height())
	if first > last {
		return nil
	}
	ids := make([]table.ID, len(reader.lineage))
	for index, schema := range reader.lineage {
		ids[index] = schema.ID
	}
	for change, err := range reader.Store().ReadChanges(ids, first, last) {
		if err != nil {
			return err
		}
		if err := reader.emitChange(change, reader.lineage[slices.Index(ids, change.Table)]); err != nil {
			return err
		}
	}
	return nil
}

func (reader *versionReader) moveToHeight(height proof.Height) error {
	if reader.batch != nil && reader.batch.Header.Height == height {
		return nil
	}
	snapshot, err := reader.Store().SnapshotAt(height)
	if err != nil {
		return err
	}
	reader.objects = snapshot.Catalog()
	reader.batch, err = reader.Ledger().ReadBatch(height)
	return err
}

// emitChange decodes a change with the schema of its height, or with lastSchema if the
// table was dropped at that height.
func (reader *versionReader) emitChange(change state.Change, lastSchema *table.Schema) error {
	if err := reader.moveToHeight(change.Height); err != nil {
		return err
	}
	// A version whose transaction is not in its batch was copied by a table rewrite.
	var party, user any
	operation, shown := "copy", change.Row
	if submissionIndex, transactionIndex, isInBatch := reader.batch.LocateTransaction(change.Position); isInBatch {
		transaction := &reader.batch.Submissions[submissionIndex].Transactions[transactionIndex]
		party, user, operation = reader.getPartyName(transaction.Party, change.Height), transaction.User, "update"
		if change.IsTombstone {
			operation, shown = "delete", change.OldRow
		} else if change.OldRow == nil {
			operation = "insert"
		}
	}
	schema := cmp.Or(reader.objects.GetSchema(change.Table), lastSchema)
	row := sql.Row{int64(change.Height), int64(change.Position), reader.convertTime(reader.batch.Header.Timestamp), party, user, operation}
	row, err := reader.appendColumns(row, schema, shown)
	oldRow, oldErr := formatJSON(schema, change.OldRow)
	newRow, newErr := formatJSON(schema, change.Row)
	if err = cmp.Or(err, oldErr, newErr); err != nil {
		return err
	}
	return reader.emit(append(row, oldRow, newRow))
}

// appendColumns appends a stored row under the output's columns. A value is NULL if its
// column did not exist yet, or if the column's present type cannot hold it.
func (reader *versionReader) appendColumns(row sql.Row, schema *table.Schema, data []byte) (sql.Row, error) {
	values := make([]table.Value, len(schema.Columns))
	err := schema.DecodeRow(values, data)
	for _, ordinal := range reader.output.VisibleOrdinals {
		column := &reader.output.Schema.Columns[ordinal]
		storedOrdinal := schema.FindOrdinal(column.Name)
		if schema.ID == reader.output.Schema.ID {
			storedOrdinal = schema.GetOrdinal(column.ID)
		}
		var value table.Value
		if storedOrdinal >= 0 {
			value = reader.convertValue(values[storedOrdinal], &schema.Columns[storedOrdinal].Type, column)
		}
		row = append(row, reader.output.BoxValue(ordinal, value, reader.session.TimeZoneOffset()))
	}
	return row, err
}

func (reader *versionReader) convertValue(value table.Value, storedType *table.Type, column *table.Column) table.Value {
	if value.IsNull() || storedType.CanWidenTo(&column.Type) {
		return value
	}
	converted, err := column.Type.Parse(storedType.FormatValue(value))
	if err != nil {
		reader.ctx.Warn(int(wire.CodeDataTruncated), "A past value of column '%s' does not fit its present type; see ledger_new_row", column.Name)
		return table.Value{}
	}
	return converted
}

// formatJSON returns a row as a JSON object, without a hidden key, or nil for no row.
func formatJSON(schema *table.Schema, data []byte) (any, error) {
	if data == nil {
		return nil, nil
	}
	values, fields := make([]table.Value, len(schema.Columns)), map[string]any{}
	err := schema.DecodeRow(values, data)
	for column, text := range new(rowjson.Formatter).FormatFields(schema, values) {
		switch {
		case column.Hidden:
		case text == nil:
			fields[column.Name] = nil
		default:
			fields[column.Name] = string(text)
		}
	}
	return types.JSONDocument{Val: fields}, err
}
