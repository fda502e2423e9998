package engine

import (
	"context"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/proof/table"
)

// trialClockOffset changes every field of a date and time.
const trialClockOffset = (500*24+1)*time.Hour + time.Minute + 1_111_111*time.Microsecond

type proposedRow struct {
	values      []table.Value
	isGenerated bool
}

// insertsEveryRow reports whether tree is an INSERT or LOAD DATA that fails at a duplicate.
func insertsEveryRow(tree ast.Statement) bool {
	if load, isLoad := tree.(*ast.Load); isLoad {
		return load.IgnoreOrReplace == ""
	}
	insert, isInsert := tree.(*ast.Insert)
	return isInsert && insert.Action == ast.InsertStr && insert.Ignore == "" && len(insert.OnDup) == 0
}

// compareInsert finds each proposed row among those of the body by its content, because a row's index shifts
// with every duplicate and undone statement before it.
func (comparison bodyComparison) compareInsert(cached *statement, trial trialRun, committedSchema *table.Schema) (result dml.Result, isMatch bool, err error) {
	schema := comparison.session.transaction.Catalog().FindSchema(committedSchema.Database, committedSchema.Name)
	isPlain, isReproducible, readsTarget := insertsEveryRow(cached.parsed.Tree), len(comparison.session.recording.current.randomBytes) == 0, false
	for _, privilege := range trial.privileges {
		if privilege.required&account.Select != 0 {
			isReproducible, readsTarget = false, readsTarget || privilege.scope == account.NewScope(schema.Database, schema.Name)
		}
	}
	// The rows of a transaction's only statement are also identified by their order, if it skips none.
	var columnNames []string
	if ignoresContent := isPlain && !isReproducible && comparison.isAutocommit; !ignoresContent {
		shifted, err := comparison.runTrial(cached, trialClockOffset)
		if err != nil {
			return result, false, err
		}
		columnNames = listReproducibleColumns(committedSchema, schema, trial.rows, shifted.rows)
	}
	inserted, err := comparison.loadInsertedRows(committedSchema)
	if err != nil {
		return result, false, err
	}
	index := inserted.getContentIndex(committedSchema, columnNames)
	var taken []*insertedRow
	hasMissingRow := false
	for _, proposed := range trial.rows {
		row := index.takeRow(encodeContent(schema, columnNames, proposed.values), getAutoIncrementValue(schema, proposed.values), proposed.isGenerated)
		if row == nil {
			hasMissingRow = hasMissingRow || proposed.isGenerated || isReproducible
			continue
		}
		taken = append(taken, row)
		if result.GeneratedID == 0 {
			result.LastInsertID = row.id
		}
		if proposed.isGenerated {
			result.GeneratedID = result.LastInsertID
		}
	}
	// In a transaction, a statement that reads its target also proposes rows for those of its first attempt.
	if isPlain && hasMissingRow && (comparison.isAutocommit || !readsTarget || len(taken) == 0) {
		inserted.releaseRows(taken)
		return result, false, nil
	}
	result.AffectedRows = uint64(len(taken))
	return result, true, nil
}

// listReproducibleColumns returns the columns that are neither generated keys nor times, and equal in the rows of two trial runs.
func listReproducibleColumns(committedSchema, schema *table.Schema, rows, shiftedRows []proposedRow) (columnNames []string) {
	for index := range committedSchema.Columns {
		column := &committedSchema.Columns[index]
		ordinal := schema.FindOrdinal(column.Name)
		isTemporal := column.Type.ValueKind() == table.KindDatetime || column.Type.Kind == table.TypeTime
		isReproducible := !column.AutoIncrement && !column.Hidden && !isTemporal && ordinal >= 0
		for rowIndex := range min(len(rows), len(shiftedRows)) {
			isReproducible = isReproducible && rows[rowIndex].values[ordinal] == shiftedRows[rowIndex].values[ordinal]
		}
		if isReproducible {
			columnNames = append(columnNames, column.Name)
		}
	}
	return columnNames
}

// committedRows holds the rows that a commit inserted into each table.
type committedRows map[table.ID]*insertedRows

type insertedRows struct {
	rows []*insertedRow
	// indexes has an entry for each list of compared columns.
	indexes map[string]contentIndex
}

type insertedRow struct {
	values []table.Value
	// id is the AUTO_INCREMENT value, or 0.
	id uint64
	// isTaken says that a statement of the repetition has matched the row.
	isTaken bool
}

// contentIndex maps a result of encodeContent to its rows, in the order of the body.
type contentIndex map[string][]*insertedRow

func (comparison bodyComparison) loadInsertedRows(schema *table.Schema) (*insertedRows, error) {
	earlier := comparison.earlier
	if inserted := earlier.rows[schema.ID]; inserted != nil {
		return inserted, nil
	}
	inserted := &insertedRows{indexes: map[string]contentIndex{}}
	for _, write := range listWrites(&earlier.body, schema.ID) {
		if write.Kind.HasKey() {
			continue
		}
		values := make([]table.Value, len(schema.Columns))
		if err := schema.DecodeRow(values, write.Row); err != nil {
			return nil, err
		}
		// A deferred write may have updated another row instead, or none.
		if row, isFound, err := comparison.committed.Get(schema.ID, schema.AppendPrimaryKey(nil, values)); err != nil {
			return nil, err
		} else if isFound && row.Height == earlier.Height || !write.Kind.IsDeferred() {
			inserted.rows = append(inserted.rows, &insertedRow{values: values, id: getAutoIncrementValue(schema, values)})
		}
	}
	if earlier.rows == nil {
		earlier.rows = committedRows{}
	}
	earlier.rows[schema.ID] = inserted
	return inserted, nil
}

func (inserted *insertedRows) getContentIndex(schema *table.Schema, columnNames []string) contentIndex {
	key := strings.Join(columnNames, "\x00")
	if inserted.indexes[key] == nil {
		index := contentIndex{}
		for _, row := range inserted.rows {
			content := encodeContent(schema, columnNames, row.values)
			index[content] = append(index[content], row)
		}
		inserted.indexes[key] = index
	}
	return inserted.indexes[key]
}

// releaseRows makes rows available to later statements again.
func (inserted *insertedRows) releaseRows(rows []*insertedRow) {
	for _, row := range rows {
		row.isTaken = false
		clear(inserted.indexes)
	}
}

func encodeContent(schema *table.Schema, columnNames []string, values []table.Value) string {
	var encoded []byte
	for _, name := range columnNames {
		encoded = values[schema.FindOrdinal(name)].AppendEncoding(encoded)
	}
	return string(encoded)
}

func getAutoIncrementValue(schema *table.Schema, values []table.Value) uint64 {
	if ordinal := dml.FindAutoIncrement(schema); ordinal >= 0 {
		return values[ordinal].Uint()
	}
	return 0
}

// takeRow returns the next row that has content and, unless isGenerated, proposedID. It returns nil if there is none.
func (index contentIndex) takeRow(content string, proposedID uint64, isGenerated bool) *insertedRow {
	for offset, row := range index[content] {
		if !row.isTaken && (isGenerated || row.id == proposedID) {
			row.isTaken, index[content] = true, index[content][offset+1:]
			return row
		}
	}
	return nil
}

// trialAllocator reserves nothing, because the table of a trial run may no longer exist. It counts from the
// first ID that the body inserts into the table, or else from the node's next one.
type trialAllocator struct {
	comparison bodyComparison
	next       uint64
}

func (allocator *trialAllocator) AllocateAutoIncrement(_ context.Context, id table.ID, count uint64) (_ uint64, err error) {
	if allocator.next == 0 {
		allocator.next, err = allocator.findFirstID(id)
	}
	allocator.next += count
	return allocator.next - count, err
}

func (allocator *trialAllocator) findFirstID(id table.ID) (uint64, error) {
	comparison := allocator.comparison
	if schema := comparison.original.Catalog().GetSchema(id); schema != nil {
		inserted, err := comparison.loadInsertedRows(schema)
		if err != nil {
			return 0, err
		}
		for _, row := range inserted.rows {
			if int64(row.id) > 0 {
				return row.id, nil
			}
		}
	}
	return comparison.session.engine.node.PeekAutoIncrement(id)
}

func (*trialAllocator) ObserveAutoIncrement(context.Context, table.ID, uint64) error { return nil }
