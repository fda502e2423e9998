package dml

import (
	"cmp"
	"context"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof/table"
)

// AutoIncrementAllocator hands out values that no other node hands out.
type AutoIncrementAllocator interface {
	// AllocateAutoIncrement returns the first of count consecutive values.
	AllocateAutoIncrement(ctx context.Context, id table.ID, count uint64) (first uint64, err error)
	// ObserveAutoIncrement makes later values exceed one that a statement gave explicitly.
	ObserveAutoIncrement(ctx context.Context, id table.ID, value uint64) error
}

// FindAutoIncrement returns the ordinal of the AUTO_INCREMENT column, or -1.
func FindAutoIncrement(schema *table.Schema) int {
	for ordinal := range schema.Columns {
		if schema.Columns[ordinal].AutoIncrement {
			return ordinal
		}
	}
	return -1
}

// AssignAutoIncrement replaces each NULL in the AUTO_INCREMENT column of rows, and
// returns the first value that it generated, or 0.
func AssignAutoIncrement(ctx context.Context, allocator AutoIncrementAllocator, schema *table.Schema, rows [][]table.Value, reservesExplicitValues bool) (firstGenerated uint64, err error) {
	ordinal := FindAutoIncrement(schema)
	for ordinal >= 0 && len(rows) > 0 && err == nil {
		isGenerated, runLength := rows[0][ordinal].IsNull(), 1
		for runLength < len(rows) && rows[runLength][ordinal].IsNull() == isGenerated {
			runLength++
		}
		if isGenerated {
			err = generateValues(ctx, allocator, schema, ordinal, rows[:runLength])
			firstGenerated = cmp.Or(firstGenerated, rows[0][ordinal].Uint())
		} else if reservesExplicitValues {
			err = observeValues(ctx, allocator, schema, ordinal, rows[:runLength])
		}
		rows = rows[runLength:]
	}
	return firstGenerated, err
}

// observeValues ignores a value above the common limit, because skipping to it would use up other parties' values.
func observeValues(ctx context.Context, allocator AutoIncrementAllocator, schema *table.Schema, ordinal int, rows [][]table.Value) error {
	highest, limit := uint64(0), policy.GetAutoIncrementRange(schema).CommonLimit
	for _, row := range rows {
		if value := row[ordinal]; value.Sign() > 0 && value.Uint() <= limit {
			highest = max(highest, value.Uint())
		}
	}
	if highest == 0 {
		return nil
	}
	return allocator.ObserveAutoIncrement(ctx, schema.ID, highest)
}

func generateValues(ctx context.Context, allocator AutoIncrementAllocator, schema *table.Schema, ordinal int, rows [][]table.Value) error {
	first, err := allocator.AllocateAutoIncrement(ctx, schema.ID, uint64(len(rows)))
	for index := 0; index < len(rows) && err == nil; index++ {
		rows[index][ordinal], err = schema.Columns[ordinal].Convert(table.NewUint(first + uint64(index)))
	}
	return err
}
