package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A binding is a copy of the source whose fields are assigned to the columns of an earlier definition of the table.
// Bindings are candidates only. A wrong one has keys that never committed, and a missing one leaves the file to checkOverlap.

// listBindings returns l.source, followed by its distinct bindings for the definitions in a range of heights.
func (l *loader) listBindings(ctx context.Context, firstHeight, lastHeight proof.Height) ([]*source, error) {
	first, err := l.readDefinition(ctx, firstHeight)
	if err != nil {
		return nil, err
	}
	schemas, err := l.listSchemas(ctx, first, definition{lastHeight + 1, l.schema})
	if first.schema != nil {
		schemas = append(schemas, first.schema)
	}
	bindings := []*source{l.source}
	for _, schema := range schemas {
		bindings = l.appendBindings(bindings, schema)
	}
	return bindings, err
}

// appendRevertedBindings adds the bindings that listBindings has missed in a range of heights. It reads the table's change list.
// Unless hasSchemaEntries is set, any insert may have had another definition.
func (l *loader) appendRevertedBindings(ctx context.Context, bindings []*source, firstHeight, lastHeight proof.Height, hasSchemaEntries bool) ([]*source, error) {
	var heights []proof.Height
	err := l.scanChanges(ctx, firstHeight, lastHeight, false, func(current *change) {
		isCandidate := current.operation == history.OperationAlterTable || current.operation == history.OperationReplaceTable ||
			current.operation == history.OperationInsert && !hasSchemaEntries
		if isCandidate && (len(heights) == 0 || heights[len(heights)-1] != current.height) {
			heights = append(heights, current.height-1, current.height)
		}
	})
	if err != nil {
		return nil, err
	}
	for _, height := range slices.Compact(heights) {
		if earlier, err := l.readDefinition(ctx, height); err != nil {
			return nil, err
		} else if earlier.schema != nil {
			bindings = l.appendBindings(bindings, earlier.schema)
		}
	}
	return bindings, nil
}

// appendBindings adds the bindings for schema that are not yet in bindings.
func (s *source) appendBindings(bindings []*source, schema *table.Schema) []*source {
	for _, ordinals := range [][]int{s.assignByColumnName(schema), s.assignByHeader(schema)} {
		bound := s.bindSchema(schema, ordinals)
		if len(bound.columns) > 0 && !slices.ContainsFunc(bindings, bound.hasEqualLiterals) {
			bindings = append(bindings, bound)
		}
	}
	return bindings
}

// definition has a nil schema if no table had the name at height.
type definition struct {
	height proof.Height
	schema *table.Schema
}

func (l *loader) readDefinition(ctx context.Context, height proof.Height) (definition, error) {
	if height == 0 {
		return definition{}, nil
	}
	var text string
	rows, err := l.db.QueryAfter(ctx, height, fmt.Sprintf("SHOW CREATE TABLE %s AS OF %d", l.name, height))
	if err == nil {
		_, text, err = scanCreateStatement(rows, l.name)
	}
	if number := sqlclient.GetErrorNumber(err); number == unknownTableNumber || number == unknownDatabaseNumber || errors.Is(err, errIsView) {
		return definition{height: height}, nil
	} else if err != nil {
		return definition{}, fmt.Errorf("read the table's definition at height %d: %w", height, err)
	}
	schema, err := ddl.ParseColumnsAndKeys(text)
	return definition{height, schema}, err
}

// checkDefinition fails if the file's columns differ from those that determined the keys. It follows the INSERT of an import's
// first transaction, which any later schema change aborts. A run that starts under another definition has other keys, so it must
// either find that transaction's receipt, or be the only one that commits.
func (l *loader) checkDefinition(ctx context.Context, transaction *client.Transaction) error {
	_, text, err := readCreateStatement(ctx, transaction, l.name)
	if err != nil {
		return err
	}
	schema, err := ddl.ParseColumnsAndKeys(text)
	if err != nil || l.hasEqualLiterals(l.bindSchema(schema, l.assignByColumnName(schema))) {
		return err
	}
	return fmt.Errorf("the columns of %s changed after the import started; repeat the command", l.name)
}

// listSchemas finds the schemas between two heights by bisection, which needs no SELECT privilege. It can miss one that was reverted.
func (l *loader) listSchemas(ctx context.Context, low, high definition) ([]*table.Schema, error) {
	if high.height <= low.height+1 || hasEqualColumns(low.schema, high.schema) {
		return nil, nil
	}
	middle, err := l.readDefinition(ctx, low.height+(high.height-low.height)/2)
	if err != nil {
		return nil, err
	}
	schemas, err := l.listSchemas(ctx, middle, high)
	if err != nil {
		return nil, err
	} else if middle.schema != nil {
		schemas = append(schemas, middle.schema)
	}
	older, err := l.listSchemas(ctx, low, middle)
	return append(schemas, older...), err
}

func hasEqualColumns(left, right *table.Schema) bool {
	if left == nil || right == nil {
		return left == right
	}
	return slices.EqualFunc(left.Columns, right.Columns, isEqualColumn)
}

// isEqualColumn compares the properties that determine a field's literal and its stored value.
func isEqualColumn(left, right table.Column) bool {
	return left.Name == right.Name && left.Type.Equal(&right.Type) && left.Nullable == right.Nullable &&
		left.AutoIncrement == right.AutoIncrement && left.Default == right.Default
}

// assignByColumnName returns each field's ordinal in earlier. Names that only one of the schemas has are paired in order, as renames.
func (s *source) assignByColumnName(earlier *table.Schema) []int {
	var formerOrdinals []int
	for ordinal, column := range earlier.Columns {
		if !column.Hidden && s.schema.FindOrdinal(column.Name) < 0 {
			formerOrdinals = append(formerOrdinals, ordinal)
		}
	}
	ordinals := slices.Clone(s.header.ordinals)
	for ordinal, column := range s.schema.Columns {
		earlierOrdinal := earlier.FindOrdinal(column.Name)
		if earlierOrdinal < 0 && !column.Hidden && len(formerOrdinals) > 0 {
			earlierOrdinal, formerOrdinals = formerOrdinals[0], formerOrdinals[1:]
		}
		if index := slices.Index(s.header.ordinals, ordinal); index >= 0 {
			ordinals[index] = max(earlierOrdinal, ordinalIgnored)
		}
	}
	return ordinals
}

// assignByHeader returns each field's ordinal in earlier, as the header and the mappings that are valid for earlier determine it.
func (s *source) assignByHeader(earlier *table.Schema) (ordinals []int) {
	findColumn := newColumnFinder(earlier, s.options.Mapping)
	for _, name := range s.header.names {
		ordinal := findColumn(name)
		if ordinal < 0 || slices.Contains(ordinals, ordinal) {
			ordinal = ordinalIgnored
		}
		ordinals = append(ordinals, ordinal)
	}
	return ordinals
}

func (s *source) bindSchema(earlier *table.Schema, ordinals []int) *source {
	bound, destination := *s, *s.target
	destination.schema = earlier
	bound.target, bound.header.ordinals, bound.uniqueIndexes = &destination, ordinals, nil
	bound.columns = bound.header.listColumns()
	return &bound
}

// hasEqualLiterals reports whether both sources send the same fields, in the same order, to equal columns.
func (s *source) hasEqualLiterals(other *source) bool {
	return slices.EqualFunc(s.columns, other.columns, func(ordinal, otherOrdinal int) bool {
		return isEqualColumn(s.schema.Columns[ordinal], other.schema.Columns[otherOrdinal]) &&
			slices.Index(s.header.ordinals, ordinal) == slices.Index(other.header.ordinals, otherOrdinal)
	})
}
