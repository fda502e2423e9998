package ledgerdb

import (
	"cmp"
	"math/big"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/rowjson"
	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// firstStoredOrdinal is the number of columns that precede those of the table.
const firstStoredOrdinal = 6

// The columns [firstOriginOrdinal, endOriginOrdinal) come from the batch of a change.
const firstOriginOrdinal, endOriginOrdinal = 2, 5

// describeVersionColumns returns the columns of the rows that emitChange builds.
func describeVersionColumns(output *table.Schema) []table.Column {
	columns := []table.Column{
		{Name: "ledger_height", Type: numberType}, {Name: "ledger_position", Type: numberType}, {Name: "ledger_time", Type: timeType},
		{Name: "ledger_party", Type: NameType, Nullable: true}, {Name: "ledger_user", Type: NameType, Nullable: true},
		{Name: "ledger_operation", Type: NameType},
	}
	for _, column := range listVisibleColumns(output) {
		columns = append(columns, table.Column{Name: column.Name, Type: column.Type, Nullable: true})
	}
	return append(columns,
		table.Column{Name: "ledger_old_row", Type: jsonType, Nullable: true}, table.Column{Name: "ledger_new_row", Type: jsonType, Nullable: true},
		table.Column{Name: "ledger_table", Type: TextType}, table.Column{Name: "ledger_details", Type: TextType, Nullable: true})
}

func listVisibleColumns(schema *table.Schema) (columns []*table.Column) {
	for ordinal := range schema.Columns {
		if !schema.Columns[ordinal].Hidden {
			columns = append(columns, &schema.Columns[ordinal])
		}
	}
	return columns
}

// versionReader turns a change list into the rows of a table function.
type versionReader struct {
	source
	name     ddl.Name
	timeline *history.Timeline
	output   *table.Schema
	origins  changelist.OriginReader
	// isRead is plan.VirtualRequest.IsRead.
	isRead []bool
	// keyTypes are the types of the key arguments of LEDGER_HISTORY.
	keyTypes []*scalar.Type
	// lineage caches sharesColumnIDs.
	lineage map[table.ID]bool
}

// readHistory emits the changes of one key, by default newest first.
func (reader *versionReader) readHistory(request *plan.VirtualRequest) error {
	keyValues := request.Arguments[1:]
	reader.keyTypes = request.ArgumentTypes[1:]
	keys, err := reader.timeline.EncodeKeysWith(func(schema *table.Schema) ([]byte, error) { return reader.encodeKey(schema, keyValues) })
	if err != nil {
		return err
	}
	if err := reader.recordRead(keyValues); err != nil {
		return err
	}
	if len(reader.timeline.ListKeyChanges()) > 0 {
		reader.ctx.Warn(sqlerror.CodeUnknown, "A replace_table operation changed the primary key, so this history can lack changes under another key; use LEDGER_CHANGES")
	}
	return reader.emitChanges(changelist.NewRowSource(reader.Store(), keys), 1, reader.snapshot.Height(), request)
}

// recordRead makes the transaction conflict with any later change of the row with keyValues, or of any row if they are nil.
func (reader *versionReader) recordRead(keyValues []table.Value) error {
	transaction, schema := reader.session.Transaction(), reader.snapshot.Catalog().FindSchema(reader.name.Database, reader.name.Table)
	if schema == nil {
		transaction.ReadCatalog() // Another table can take the name.
		if schema = reader.snapshot.Catalog().GetSchema(reader.output.ID); schema == nil {
			return nil
		}
	}
	bounds := state.Range{Index: table.PrimaryIndex}
	if key, err := reader.encodeKey(schema, keyValues); err == nil && !reader.session.HidesLookups() {
		bounds.Lower, bounds.Upper = key, append(slices.Clone(key), 0)
	}
	return transaction.RecordRange(schema, bounds, table.AllColumns)
}

func (reader *versionReader) encodeKey(schema *table.Schema, values []table.Value) (key []byte, err error) {
	if len(values) != len(schema.PrimaryKey) {
		return nil, sqlerror.NewError(sqlerror.CodeWrongArguments, "The primary key of table '%s' has %d columns, not %d", schema.Name, len(schema.PrimaryKey), len(values))
	}
	for position, id := range schema.PrimaryKey {
		value, err := scalar.Assign(reader.ctx, schema.GetColumn(id), values[position], reader.keyTypes[position])
		if err != nil {
			return nil, err
		}
		key = schema.GetColumn(id).Type.AppendKeyValue(key, value)
	}
	return key, nil
}

// readChanges emits the changes in a range of heights, oldest first.
func (reader *versionReader) readChanges(request *plan.VirtualRequest) (err error) {
	heights := [2]proof.Height{1: reader.snapshot.Height()}
	for index, argument := range request.Arguments[1:] {
		heights[index], err = ConvertNumber[proof.Height]("height", argument)
		if err != nil {
			return err
		}
	}
	if hasLastHeight := len(request.Arguments) > len(heights); !hasLastHeight || heights[1] > reader.snapshot.Height() {
		if err := reader.recordRead(nil); err != nil {
			return err
		}
	}
	return reader.emitChanges(changelist.NewTableSource(reader.Store()), heights[0], heights[1], request)
}

func (reader *versionReader) readOrigin(change history.Change) (history.Origin, error) {
	if !slices.Contains(reader.isRead[firstOriginOrdinal:endOriginOrdinal], true) { // Its batch may be in an archive.
		return history.Origin{}, nil
	}
	read := func() (history.Origin, error) { return reader.origins.ReadOrigin(&change) }
	if change.IsRowChange() && change.Height > reader.Ledger().PrunedHeight() {
		return read()
	}
	return readthrough.RunCancelable(reader.cancel, read)
}

func (reader *versionReader) emitChange(change *history.Change) error {
	origin, err := reader.readOrigin(*change)
	if err != nil {
		return err
	}
	var party, user, details any
	if change.HasAuthor() {
		party, user = origin.Party, origin.User
	}
	if !change.IsRowChange() {
		details = strings.Join(change.ListDetails(reader.Ledger().Membership().ListPartyNames()), "; ")
	} else if change.IsImported() {
		details = "imported"
	}
	shown := change.Row
	if change.Operation == history.OperationDelete {
		shown = change.OldRow
	}
	row := record{int64(change.Height), int64(change.Position), origin.Timestamp, party, user, string(change.Operation)}
	row, err = reader.appendColumns(row, change.Schema, shown)
	oldRow, oldErr := reader.formatJSON(len(row), change.Schema, change.OldRow)
	newRow, newErr := reader.formatJSON(len(row)+1, change.Schema, change.Row)
	if err = cmp.Or(err, oldErr, newErr); err != nil {
		return err
	}
	return reader.emitRecord(append(row, oldRow, newRow, change.Table, details))
}

// appendColumns appends a stored row, or NULLs for a nil one, under the output's columns. A value is also NULL
// if its column did not exist yet, or if the column's present type cannot hold it.
func (reader *versionReader) appendColumns(row record, schema *table.Schema, data []byte) (record, error) {
	if data == nil {
		return append(row, make(record, len(listVisibleColumns(reader.output)))...), nil
	}
	values := make([]table.Value, len(schema.Columns))
	err := schema.DecodeRow(values, data)
	for _, column := range listVisibleColumns(reader.output) {
		var value table.Value
		switch storedOrdinal := reader.findStoredOrdinal(schema, column); {
		case storedOrdinal < 0 || err != nil:
		case !values[storedOrdinal].IsSealed():
			value = reader.convertValue(values[storedOrdinal], &schema.Columns[storedOrdinal].Type, column)
		case reader.isRead[len(row)]:
			value, err = reader.convertSealedValue(values[storedOrdinal], schema, storedOrdinal, column)
		}
		row = append(row, value)
	}
	return row, err
}

// findStoredOrdinal returns the ordinal in stored of the value that column of output shows, or -1. A value
// appears under the name that it was written with. Only if output lacks that name does it follow a rename.
func (reader *versionReader) findStoredOrdinal(stored *table.Schema, column *table.Column) int {
	sameID := stored.GetColumn(column.ID)
	if sameID != nil && sameID.Name == column.Name {
		return stored.GetOrdinal(column.ID)
	}
	ordinal := stored.FindOrdinal(column.Name)
	if ordinal < 0 && sameID != nil && reader.sharesColumnIDs(stored.ID) && reader.output.FindOrdinal(sameID.Name) < 0 {
		return stored.GetOrdinal(column.ID)
	}
	return ordinal
}

// sharesColumnIDs reports whether the output's table is the table id, or replaced it by rewrites and truncations.
func (reader *versionReader) sharesColumnIDs(id table.ID) bool {
	if reader.lineage == nil {
		reader.lineage = map[table.ID]bool{reader.output.ID: true}
		for _, definition := range slices.Backward(reader.timeline.Definitions) {
			if reader.lineage[definition.Schema.ID] {
				reader.lineage[definition.Predecessor] = true
			}
		}
	}
	return reader.lineage[id]
}

// convertValue returns NULL with a warning unless the type of column holds value exactly.
func (reader *versionReader) convertValue(value table.Value, storedType *table.Type, column *table.Column) table.Value {
	if value.IsNull() || storedType.CanWidenTo(&column.Type) {
		return value
	}
	storedText := storedType.FormatValue(value)
	converted, err := column.Type.Parse(storedText)
	if err != nil || !isExactConversion(storedType, storedText, &column.Type, column.Type.FormatValue(converted)) {
		reader.ctx.Warn(sqlerror.CodeDataTruncated, "A past value of column '%s' does not fit its present type; see ledger_new_row", column.Name)
		return table.Value{}
	}
	return converted
}

// isExactConversion reports whether target.Parse, which rounds, kept the value of storedText when it gave convertedText.
func isExactConversion(storedType *table.Type, storedText string, target *table.Type, convertedText string) bool {
	isString := func(valueType *table.Type) bool { return valueType.IsCharacterString() || valueType.IsBinaryString() }
	switch {
	case convertedText == storedText:
		return true
	case isString(target) || !isString(storedType) && storedType.Members == nil:
		restored, err := storedType.Parse(convertedText)
		return err == nil && storedType.FormatValue(restored) == storedText
	case target.Kind == table.TypeFloat || target.Kind == table.TypeDouble:
		stored, isStoredValid := new(big.Rat).SetString(storedText)
		converted, isConvertedValid := new(big.Rat).SetString(convertedText)
		return isStoredValid && isConvertedValid && stored.Cmp(converted) == 0
	}
	// A text has several spellings of one value, such as '1.5' and '1.50', so converting back would change it.
	_, err := target.ParsePrintableText(storedText)
	return err == nil
}

// formatJSON returns a row as a JSON object, without a hidden key, for the column at ordinal. It returns nil for no row.
func (reader *versionReader) formatJSON(ordinal int, schema *table.Schema, data []byte) (any, error) {
	if data == nil || !reader.isRead[ordinal] {
		return nil, nil
	}
	formatter := rowjson.Formatter{OmitsHiddenKey: true, OpenValue: reader.session.Transaction().OpenValueOrExplain}
	text, err := formatter.AppendObject(nil, schema, data)
	document, _ := jsondoc.Parse(string(text))
	return string(document), err
}
