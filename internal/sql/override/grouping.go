package override

import (
	"encoding/binary"
	"errors"
	"io"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

// appendValueKey appends bytes that are equal exactly if the values are, under collation.
func appendValueKey(ctx *sql.Context, key []byte, boxed any, collation sql.CollationID) ([]byte, error) {
	value, err := sqltype.FromLibraryValue(ctx, types.LongBlob, boxed)
	if err != nil {
		return nil, err
	}
	switch value.Kind() {
	case table.KindString:
		if _, isText := boxed.(string); isText && collation != sql.Collation_binary {
			getWeight := collation.Sorter()
			key = binary.AppendUvarint(append(key, byte(table.KindString)), uint64(utf8.RuneCountInString(value.Text())))
			for _, character := range value.Text() {
				key = binary.AppendUvarint(key, uint64(getWeight(character)))
			}
			return key, nil
		}
	case table.KindInt, table.KindUint, table.KindDecimal:
		for value = value.ToDecimal(); value.Scale() > 0; {
			shorter := value.Rescale(value.Scale() - 1)
			if table.Compare(shorter, value, table.CollationBinary) != 0 {
				break
			}
			value = shorter
		}
	case table.KindFloat32, table.KindFloat64:
		if value = table.NewFloat64(value.Float64()); value.Float64() == 0 {
			value = table.NewFloat64(0) // without the sign of a negative zero
		}
	}
	return value.AppendEncoding(key), nil
}

func appendExpressionKey(ctx *sql.Context, key []byte, expressions []sql.Expression, row sql.Row) (_ []byte, hasNull bool, _ error) {
	for _, operand := range expressions {
		if elements, isTuple := operand.(expression.Tuple); isTuple {
			extended, hasNullElement, err := appendExpressionKey(ctx, key, elements, row)
			if key, hasNull = extended, hasNull || hasNullElement; err != nil {
				return nil, false, err
			}
			continue
		}
		boxed, err := operand.Eval(ctx, row)
		if err != nil {
			return nil, false, err
		}
		collation := sql.Collation_binary
		if _, isText := boxed.(string); isText {
			collation, _ = sql.GetCoercibility(ctx, operand)
		}
		if key, err = appendValueKey(ctx, key, boxed, collation); err != nil {
			return nil, false, err
		}
		hasNull = hasNull || boxed == nil
	}
	return key, hasNull, nil
}

// keySet holds whole keys, not hashes, so that different values never merge.
type keySet struct {
	reservation
	keys map[string]struct{}
}

func (set *keySet) addKey(ctx *sql.Context, key []byte) (isNew bool, err error) {
	if _, exists := set.keys[string(key)]; exists {
		return false, nil
	}
	if set.keys == nil {
		set.keys = map[string]struct{}{}
	}
	set.keys[string(key)] = struct{}{}
	return true, set.reserveMemory(ctx, entryOverhead+len(key))
}

// addRow adds the values of expressions, unless one is NULL.
func (set *keySet) addRow(ctx *sql.Context, expressions []sql.Expression, row sql.Row) (isNew bool, err error) {
	key, hasNull, err := appendExpressionKey(ctx, nil, expressions, row)
	if err != nil || hasNull {
		return false, err
	}
	return set.addKey(ctx, key)
}

type distinctIterator struct {
	child      sql.RowIter
	collations []sql.CollationID
	seen       keySet
	key        []byte
}

// readKeyedRow returns the next row, and its key appended to key.
func readKeyedRow(ctx *sql.Context, rows sql.RowIter, collations []sql.CollationID, key []byte) (sql.Row, []byte, error) {
	row, err := rows.Next(ctx)
	for index := 0; index < len(collations) && err == nil; index++ {
		// In a subquery, the columns of the outer row come first.
		key, err = appendValueKey(ctx, key, row[len(row)-len(collations)+index], collations[index])
	}
	return row, key, err
}

func (iterator *distinctIterator) Next(ctx *sql.Context) (row sql.Row, err error) {
	for isNew := false; !isNew && err == nil; {
		if row, iterator.key, err = readKeyedRow(ctx, iterator.child, iterator.collations, iterator.key[:0]); err == nil {
			isNew, err = iterator.seen.addKey(ctx, iterator.key)
		}
	}
	return row, err
}

func (iterator *distinctIterator) Close(ctx *sql.Context) error {
	iterator.seen.releaseMemory(ctx)
	return iterator.child.Close(ctx)
}

// groupIterator computes GROUP BY on the statement's own goroutine, and returns
// the groups in the order of their first rows.
type groupIterator struct {
	reservation
	node       *plan.GroupBy
	child      sql.RowIter
	groups     [][]sql.AggregationBuffer
	isComputed bool
}

func (iterator *groupIterator) Next(ctx *sql.Context) (sql.Row, error) {
	if !iterator.isComputed {
		iterator.isComputed = true
		if err := iterator.computeGroups(ctx); !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	if len(iterator.groups) == 0 {
		return nil, io.EOF
	}
	row := make(sql.Row, len(iterator.groups[0]))
	for index, buffer := range iterator.groups[0] {
		var err error
		if row[index], err = buffer.Eval(ctx); err != nil {
			return nil, err
		}
		buffer.Dispose(ctx)
	}
	iterator.groups[0], iterator.groups = nil, iterator.groups[1:]
	return row, nil
}

// computeGroups returns io.EOF after the last row.
func (iterator *groupIterator) computeGroups(ctx *sql.Context) error {
	groupsByKey := map[string][]sql.AggregationBuffer{}
	var key []byte
	for {
		row, err := iterator.child.Next(ctx)
		if err != nil {
			return err
		}
		if key, _, err = appendExpressionKey(ctx, key[:0], iterator.node.GroupByExprs, row); err != nil {
			return err
		}
		group, exists := groupsByKey[string(key)]
		if !exists {
			if group, err = iterator.addGroup(ctx, len(key)+EstimateRowSize(row)); err != nil {
				return err
			}
			groupsByKey[string(key)] = group
		}
		for _, buffer := range group {
			if err := buffer.Update(ctx, row); err != nil {
				return err
			}
		}
	}
}

func (iterator *groupIterator) addGroup(ctx *sql.Context, size int) ([]sql.AggregationBuffer, error) {
	group := make([]sql.AggregationBuffer, len(iterator.node.SelectDeps))
	for index, selected := range iterator.node.SelectDeps {
		function, isAggregate := selected.(sql.Aggregation)
		if !isAggregate {
			group[index] = &firstValueBuffer{operand: selected}
			continue
		}
		var err error
		if group[index], err = function.NewBuffer(ctx); err != nil {
			return nil, err
		}
	}
	iterator.groups = append(iterator.groups, group)
	return group, iterator.reserveMemory(ctx, size+2*entryOverhead*len(group))
}

func (iterator *groupIterator) Close(ctx *sql.Context) error {
	iterator.releaseMemory(ctx)
	return iterator.child.Close(ctx)
}

// firstValueBuffer holds the value that an expression has in a group's first row.
type firstValueBuffer struct {
	operand sql.Expression // nil after the first row
	value   any
}

func (buffer *firstValueBuffer) Update(ctx *sql.Context, row sql.Row) (err error) {
	if buffer.operand != nil {
		buffer.value, err = buffer.operand.Eval(ctx, row)
		buffer.operand = nil
	}
	return err
}

func (buffer *firstValueBuffer) Eval(*sql.Context) (any, error) { return buffer.value, nil }

func (buffer *firstValueBuffer) Dispose(*sql.Context) {}

// membershipIterator computes INTERSECT or EXCEPT.
type membershipIterator struct {
	reservation
	node        *plan.SetOp
	left, right sql.RowIter
	collations  []sql.CollationID
	// counts holds the rows of right that no row of left has matched yet.
	counts map[string]int
}

func (iterator *membershipIterator) Next(ctx *sql.Context) (sql.Row, error) {
	if iterator.counts == nil {
		if err := iterator.countRight(ctx); !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	for {
		row, key, err := readKeyedRow(ctx, iterator.left, iterator.collations, nil)
		if err != nil {
			return nil, err
		}
		isMatched := iterator.counts[string(key)] > 0
		if isMatched {
			iterator.counts[string(key)]--
		}
		if isMatched == (iterator.node.SetOpType == plan.IntersectType) {
			return row, nil
		}
	}
}

// countRight returns io.EOF after the last row.
func (iterator *membershipIterator) countRight(ctx *sql.Context) error {
	iterator.counts = map[string]int{}
	for {
		_, key, err := readKeyedRow(ctx, iterator.right, iterator.collations, nil)
		if err == nil && iterator.counts[string(key)] == 0 {
			err = iterator.reserveMemory(ctx, entryOverhead+len(key))
		}
		if err != nil {
			return err
		}
		iterator.counts[string(key)]++
	}
}

func (iterator *membershipIterator) Close(ctx *sql.Context) error {
	iterator.releaseMemory(ctx)
	return errors.Join(iterator.left.Close(ctx), iterator.right.Close(ctx))
}
