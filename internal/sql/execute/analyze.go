package execute

import (
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Analyze runs the program's query on one goroutine, discards its rows, and returns what each operator did.
func (program *Program) Analyze(environment Environment) (map[plan.Node]*plan.Statistics, error) {
	measured := NewProgram(program.query)
	measured.statistics, environment.IsSerial = map[plan.Node]*plan.Statistics{}, true
	_, err := measured.Run(environment, func([]table.Value) error { return nil })
	return measured.statistics, err
}

// build returns the function that runs node, and calls emit for each of its rows.
func (executor *executor) build(node plan.Node, emit func() error) func() error {
	all := executor.program.statistics
	if all == nil {
		return executor.buildOperator(node, emit)
	} else if all[node] == nil {
		all[node] = new(plan.Statistics)
	}
	statistics := all[node]
	run := executor.buildOperator(node, func() error {
		statistics.RowCount++
		start := time.Now()
		err := emit()
		statistics.Duration -= time.Since(start)
		return err
	})
	return func() error {
		statistics.RunCount++
		start := time.Now()
		err := run()
		statistics.Duration += time.Since(start)
		return err
	}
}
