package replay

import (
	"bytes"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DetailSubqueryRows is the detail of an OutcomeLimitExceeded for policy.MaxSubqueryRows and policy.MaxSubqueryBytes.
const DetailSubqueryRows = "rows of a subquery"

// subqueryReader implements policy.RowReader on the state after the staged changes. No more may be staged.
type subqueryReader executor

// AppendRows appends the staged rows in the order of their first writes, and then the others in the order of the index.
func (reader *subqueryReader) AppendRows(rows [][]byte, access policy.Access, key []byte, needsOnlyOne bool) ([][]byte, error) {
	executor, id := (*executor)(reader), access.Schema.ID
	if access.Index.ID == table.PrimaryIndex && access.IsUnique() {
		row, err := executor.getData(id, key)
		if row != nil {
			rows = append(rows, row)
		}
		return rows, err
	}
	prefix, byteCount := indexPrefix{access.Schema, access.Index, access.ColumnCount}, 0
	isOverLimit := func() bool {
		return len(rows) > policy.MaxSubqueryRows || len(rows) > 1 && byteCount > policy.MaxSubqueryBytes
	}
	addRow := func(row []byte) (needsMore bool) {
		rows, byteCount = append(rows, row), byteCount+len(row)
		return !needsOnlyOne && !isOverLimit()
	}
	needsMore, err := executor.visitStagedRows(prefix, key, addRow)
	if needsMore && err == nil {
		err = executor.visitCachedRows(prefix, key, func(row state.Row) bool { return executor.changes.findChange(id, row.Key) != nil || addRow(row.Data) })
	}
	if err == nil && isOverLimit() {
		err = newLimitAbort(DetailSubqueryRows).withTable(id)
	}
	return rows, err
}

// stagedRowIndex maps a value of an index prefix to the staged rows that have it.
type stagedRowIndex map[string][][]byte

// visitStagedRows calls visit for the staged new rows that have value as their prefix, until it returns false.
func (executor *executor) visitStagedRows(prefix indexPrefix, value []byte, visit func(row []byte) bool) (needsMore bool, _ error) {
	var fewRows [maxLinearChanges][]byte
	rows, err := fewRows[:0], error(nil)
	if len(executor.changes.rows) > maxLinearChanges {
		var index stagedRowIndex
		index, err = executor.indexStagedRows(prefix)
		rows = index[string(value)]
	} else {
		err = executor.forEachStagedPrefix(prefix, func(staged, row []byte) {
			if bytes.Equal(staged, value) {
				rows = append(rows, row)
			}
		})
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		if err = executor.chargeWork(workPerRead + len(rows[i])); err == nil && !visit(rows[i]) {
			return false, nil
		}
	}
	return true, err
}

func (executor *executor) indexStagedRows(prefix indexPrefix) (stagedRowIndex, error) {
	cache := &executor.prefixes
	if index, isCached := cache.stagedRows[prefix]; isCached {
		return index, nil
	} else if cache.stagedRows == nil {
		cache.stagedRows = map[indexPrefix]stagedRowIndex{}
	}
	index := stagedRowIndex{}
	cache.stagedRows[prefix] = index
	return index, executor.forEachStagedPrefix(prefix, func(value, row []byte) { index[string(value)] = append(index[string(value)], row) })
}
