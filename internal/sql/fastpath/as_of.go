package fastpath

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/state"
)

// addAsOf accepts a placeholder in a query, provided that all tables or none have the clause. clause may be nil.
func (planner *planner) addAsOf(clause *ast.AsOf) error {
	if clause == nil && len(planner.plan.asOfArguments) == 0 {
		return nil
	}
	if clause == nil || planner.plan.isWrite || len(planner.plan.asOfArguments) != len(planner.Tables) {
		return errUnsupported
	}
	index, isPlaceholder := compile.FindArgumentIndex(clause.Time)
	if !isPlaceholder {
		return errUnsupported
	}
	planner.plan.asOfArguments = append(planner.plan.asOfArguments, index)
	return nil
}

// findPastSnapshot falls back unless all tables are read as of one valid height or time.
func (execution *execution) findPastSnapshot(argumentIndexes []int) (*state.Snapshot, error) {
	arguments := execution.template.arguments
	for _, index := range argumentIndexes {
		if index >= len(arguments) || arguments[index] != arguments[argumentIndexes[0]] {
			return nil, engine.ErrFallback
		}
	}
	snapshot, err := execution.session.FindSnapshotAsOf(arguments[argumentIndexes[0]])
	if err != nil {
		return nil, engine.ErrFallback
	}
	return snapshot, nil
}
