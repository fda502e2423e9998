package replica

import (
	"context"
	"errors"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ledgerCounters implements autoincrement.Counters.
type ledgerCounters struct{ replica *replica }

func (counters ledgerCounters) ReadCounter(tableID table.ID) (uint64, error) {
	return catalog.ReadCounter(counters.replica.Store().Snapshot().GetData, tableID)
}

func (counters ledgerCounters) ReadMinimum(tableID table.ID) (uint64, error) {
	return catalog.ReadCounterMinimum(counters.replica.Store().Snapshot().GetData, tableID)
}

func (counters ledgerCounters) GetSchemaVersion(tableID table.ID) uint64 {
	schema := counters.replica.Store().Snapshot().Catalog().GetSchema(tableID)
	if schema == nil {
		return 0
	}
	return uint64(schema.Version)
}

func (counters ledgerCounters) GetRange(tableID table.ID) policy.AutoIncrementRange {
	schema := counters.replica.Store().Snapshot().Catalog().GetSchema(tableID)
	if schema == nil {
		return policy.AutoIncrementRange{}
	}
	return policy.GetAutoIncrementRange(schema)
}

func (counters ledgerCounters) CountVersions(tableID table.ID) uint64 {
	return counters.replica.Store().Snapshot().VersionCount(tableID)
}

func (counters ledgerCounters) ReserveValues(ctx context.Context, tableID table.ID, count, minimum uint64) (uint64, error) {
	first, err := counters.replica.commitCommand(ctx, txbody.ReserveAutoIncrement{Table: tableID, Count: count, Minimum: minimum})
	if abort, isAbort := errors.AsType[systemAbortError](err); isAbort && abort.outcome.Detail == replay.DetailAutoIncrement {
		err = sqlerror.NewError(sqlerror.CodeOutOfRange, "Out of range value: this party's share of the table's AUTO_INCREMENT values is too small; widen the column")
	} else if isAbort {
		store := counters.replica.Store()
		err = clienterror.NewAbort(store, abort.outcome, abort.position, store.Snapshot().Catalog().GetSchema(tableID), nil)
	}
	return first, clienterror.ConvertInternalFailure(ctx, "the reservation of AUTO_INCREMENT values", err)
}

func (counters ledgerCounters) FindLargestValue(tableID table.ID, first, end uint64) (uint64, error) {
	snapshot := counters.replica.Store().Snapshot()
	schema := snapshot.Catalog().GetSchema(tableID)
	if schema == nil {
		return 0, nil
	}
	for _, index := range schema.ListIndexes() {
		ordinal := index.Ordinals()[0]
		column := &schema.Columns[ordinal]
		if !column.AutoIncrement {
			continue
		}
		// encodeBound returns nil for a number above the column's range.
		encodeBound := func(number uint64) []byte {
			value, err := column.Convert(table.NewUint(number))
			if err != nil {
				return nil
			}
			return schema.AppendIndexKeyValue(nil, index, 0, value)
		}
		lower := encodeBound(first)
		if lower == nil {
			break
		}
		rows := snapshot.Scan(tableID, state.Range{Index: index.ID, Lower: lower, Upper: encodeBound(end), IsReverse: true})
		defer rows.Close()
		if !rows.Next() {
			return 0, rows.Err()
		}
		value, err := schema.DecodeValue(rows.Row().Data, ordinal)
		return value.Uint(), err
	}
	return 0, nil
}
