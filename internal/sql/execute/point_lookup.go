package execute

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// isPointLookup reports whether node reads one primary key that is known before the query runs.
func isPointLookup(node *plan.Scan) bool {
	path := &node.Paths[0]
	return len(node.Paths) == 1 && path.Index.ID == table.PrimaryIndex && path.Index.PrefixLengths == nil && path.IsSingleRow() &&
		!slices.ContainsFunc(path.Prefix, func(list plan.ValueList) bool { return !list.Values[0].IsRowIndependent() })
}

// buildPointKey sets builder.key, unless a value is NULL or has no exact key.
func (scan *scanOperator) buildPointKey() (isExact bool) {
	path, key := &scan.node.Paths[0], scan.builder.key[:0]
	for position := range path.Prefix {
		value, keyType := path.Prefix[position].Values[0].Evaluate(&scan.ctx), &scan.schema.Columns[path.Ordinals[position]].Type
		if value.IsNull() {
			return false
		} else if value, _, isExact = scalar.FindKeyBounds(keyType, value); !isExact {
			return false
		}
		key = keyType.AppendKeyValue(key, value)
	}
	scan.builder.key = key
	return scan.ctx.Err() == nil
}

func (scan *scanOperator) readPoint() error {
	scan.index, scan.filter = scan.node.Paths[0].Index, scan.exactFilter
	err := scan.readSpan(&span{lower: scan.builder.key, isUnique: true})
	scan.builder.key = scan.builder.key[:0]
	return err
}
