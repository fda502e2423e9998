package replay

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// indexPrefix stands for the leading columns of an index, by which a unique or foreign key finds rows.
type indexPrefix struct {
	schema      *table.Schema
	index       *table.Index
	columnCount int
}

func newFullPrefix(schema *table.Schema, index *table.Index) indexPrefix {
	return indexPrefix{schema, index, len(index.Columns)}
}

// isUniqueKey reports whether prefix is a whole unique secondary index.
func (prefix indexPrefix) isUniqueKey() bool {
	return prefix.index.ID != table.PrimaryIndex && prefix.index.Unique && prefix.columnCount == len(prefix.index.Columns)
}

// encodePrefix returns the key encoding of the prefix's columns in row. It returns nil if row is absent or
// one of them is NULL, which exempts a row from unique and foreign keys. The result is valid until the
// staged changes are committed or discarded.
func (executor *executor) encodePrefix(prefix indexPrefix, row []byte) ([]byte, error) {
	if row == nil {
		return nil, nil
	}
	if err := executor.chargeWork(workPerColumn * prefix.columnCount * len(prefix.schema.Columns)); err != nil {
		return nil, err
	}
	buffer := executor.prefixes.buffer
	start := len(buffer)
	for i, ordinal := range prefix.index.Ordinals()[:prefix.columnCount] {
		value, err := prefix.schema.DecodeValue(row, ordinal)
		if err != nil || value.IsNull() {
			return nil, err
		}
		if prefix.schema.Columns[ordinal].Type.Collation.HasExpansions() {
			executor.meter.used += uint64(workPerCollatedByte * len(value.Text()))
		}
		buffer = prefix.schema.AppendIndexKeyValue(buffer, prefix.index, i, value)
	}
	executor.prefixes.buffer = buffer
	return buffer[start:len(buffer):len(buffer)], executor.chargeWork(len(buffer) - start)
}

// encodeNewPrefix is encodePrefix for the new row of change.
func (executor *executor) encodeNewPrefix(prefix indexPrefix, change *rowChange) ([]byte, error) {
	value, collatedBytes := change.getDerived().findPrefix(prefix, change.key)
	if value == nil {
		return executor.encodePrefix(prefix, change.newRow)
	}
	if err := executor.chargeWork(workPerColumn * prefix.columnCount * len(prefix.schema.Columns)); err != nil {
		return nil, err
	}
	return value, executor.chargeWork(workPerCollatedByte*collatedBytes + len(value))
}

// findAddedPrefix is findGainedPrefix for the new row of change.
func (executor *executor) findAddedPrefix(prefix indexPrefix, change *rowChange) ([]byte, error) {
	if change.oldRow == nil {
		return executor.encodeNewPrefix(prefix, change)
	}
	return executor.findGainedPrefix(prefix, change.newRow, change.oldRow)
}

// findGainedPrefix returns the prefix that row has, unless otherRow has the same.
func (executor *executor) findGainedPrefix(prefix indexPrefix, row, otherRow []byte) ([]byte, error) {
	gained, err := executor.encodePrefix(prefix, row)
	if err != nil || gained == nil {
		return nil, err
	}
	other, err := executor.encodePrefix(prefix, otherRow)
	if err != nil || bytes.Equal(gained, other) {
		return nil, err
	}
	return gained, nil
}

// prefixCache holds, for each index prefix that was queried, the values of the staged rows.
type prefixCache struct {
	buffer []byte
	staged []stagedValues
	// ordinals indexes staged once that is longer than maxLinearKeys.
	ordinals map[indexPrefix]int
	// foundParents has the rows for which hasParentRow was true, by table, unique index and value.
	foundParents keyMap
	stagedRows   map[indexPrefix]stagedRowIndex
}

// stagedValues counts the staged rows by their value of prefix.
type stagedValues struct {
	prefix indexPrefix
	counts keyMap
}

func (values *stagedValues) countValue(value []byte) int {
	if count := values.counts.find(keyScope{}, value); count != nil {
		return *count
	}
	return 0
}

func (values *stagedValues) addValue(value, _ []byte) {
	if count := values.counts.find(keyScope{}, value); count != nil {
		*count++
	} else {
		values.counts.add(keyScope{}, value, 1)
	}
}

func (cache *prefixCache) reset() {
	for i := range cache.staged {
		cache.staged[i].counts.reset()
	}
	if cache.staged = cache.staged[:0]; cache.ordinals != nil {
		cache.staged = nil // So many would retain too much memory.
	}
	cache.buffer, cache.ordinals, cache.stagedRows = truncateScratch(cache.buffer), nil, nil
	cache.foundParents.reset()
}

// findValues returns nil if prefix was not queried.
func (cache *prefixCache) findValues(prefix indexPrefix) *stagedValues {
	for i := range min(len(cache.staged), maxLinearKeys) {
		if cache.staged[i].prefix == prefix {
			return &cache.staged[i]
		}
	}
	if ordinal, isFound := cache.ordinals[prefix]; isFound {
		return &cache.staged[ordinal]
	}
	return nil
}

// addValues returns empty values, which are valid until the next call.
func (cache *prefixCache) addValues(prefix indexPrefix) *stagedValues {
	ordinal := len(cache.staged)
	cache.staged = slices.Grow(cache.staged, 1)[:ordinal+1]
	cache.staged[ordinal].prefix = prefix
	if ordinal == maxLinearKeys {
		cache.ordinals = map[indexPrefix]int{}
	}
	if ordinal >= maxLinearKeys {
		cache.ordinals[prefix] = ordinal
	}
	return &cache.staged[ordinal]
}

// countStagedPrefixes requires that no more changes of the prefix's table will be staged.
func (executor *executor) countStagedPrefixes(prefix indexPrefix) (*stagedValues, error) {
	if values := executor.prefixes.findValues(prefix); values != nil {
		return values, nil
	}
	values := executor.prefixes.addValues(prefix)
	return values, executor.forEachStagedPrefix(prefix, values.addValue)
}

// forEachStagedPrefix calls visit with each staged new row of the prefix's table and its encodePrefix, unless that is nil.
func (executor *executor) forEachStagedPrefix(prefix indexPrefix, visit func(value, row []byte)) error {
	for i := range executor.changes.rows {
		if change := &executor.changes.rows[i]; change.schema.ID == prefix.schema.ID {
			value, err := executor.encodeNewPrefix(prefix, change)
			if err != nil {
				return err
			}
			if value != nil {
				visit(value, change.newRow)
			}
		}
	}
	return executor.chargeWork(len(executor.changes.rows))
}

// hasRows reports whether at least minCount rows have value as their prefix, once the staged changes apply.
func (executor *executor) hasRows(prefix indexPrefix, value []byte, minCount int) (bool, error) {
	id := prefix.schema.ID
	if prefix.index.ID == table.PrimaryIndex && prefix.columnCount == len(prefix.index.Columns) {
		row, err := executor.getData(id, value)
		return row != nil && minCount == 1, err
	}
	staged, err := executor.countStagedPrefixes(prefix)
	if err != nil {
		return false, err
	}
	minCount -= staged.countValue(value)
	if minCount <= 0 {
		return true, nil
	}
	err = executor.visitPrefixRows(prefix, value, func(row state.Row) bool {
		if executor.changes.findChange(id, row.Key) == nil {
			minCount--
		}
		return minCount > 0
	})
	return minCount == 0, err
}

// checkKeys checks the unique and foreign keys that the staged change at ordinal affects.
func (executor *executor) checkKeys(ordinal int, prechecks map[*table.Index]*uniquePrecheck) error {
	change := &executor.changes.rows[ordinal]
	schema := change.schema
	for i := range schema.Indexes {
		index := &schema.Indexes[i]
		if !index.Unique {
			continue
		}
		if err := executor.checkUniqueOnce(ordinal, index, prechecks[index]); executor.endsChecks(err) {
			return err
		}
	}
	for i := range schema.ForeignKeys {
		key := &schema.ForeignKeys[i]
		if key.IsUnvalidated && schema.Owner == executor.party.ID {
			continue // The origin checks the row, unless the owner is loading a dump.
		}
		if err := executor.checkParent(change, key); executor.endsChecks(err) {
			return err
		}
	}
	if change.oldRow == nil {
		return nil
	}
	for _, reference := range executor.catalog.ListReferences(schema.ID) {
		if err := executor.checkChildren(change, reference); executor.endsChecks(err) {
			return err
		}
	}
	return nil
}

// checkUnique requires that the new row of change is staged or indexed.
func (executor *executor) checkUnique(change *rowChange, index *table.Index) error {
	if !index.Unique || !index.ColumnSet().Intersects(change.columns) {
		return nil
	}
	prefix := newFullPrefix(change.schema, index)
	value, err := executor.findAddedPrefix(prefix, change)
	if err != nil || value == nil {
		return err
	}
	executor.absenceHeight = change.getDerived().getAbsenceHeight(index)
	isDuplicate, err := executor.hasRows(prefix, value, 2)
	if executor.absenceHeight = 0; err != nil || !isDuplicate {
		return err
	}
	return newDuplicateAbort(change.schema, index, value)
}

// newDuplicateAbort is the only abort whose key is an index key instead of a primary key.
func newDuplicateAbort(schema *table.Schema, index *table.Index, indexKey []byte) *abortError {
	return newAbort(proof.OutcomeDuplicateKey, index.Name).withRow(schema.ID, indexKey)
}
