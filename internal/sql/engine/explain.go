package engine

import (
	"encoding/json"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/explain"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

func (execution *execution) executeExplain(cached *statement, tree *ast.Explain) error {
	if _, isQuery := tree.Statement.(ast.SelectStatement); tree.Analyze && (!isQuery || cached.parsed.LocksRows) {
		return sqlerror.NewNotSupportedError("EXPLAIN ANALYZE of a statement that writes or locks")
	}
	var lines []string
	if _, err := execution.runPlanned(cached, tree.Statement, false, func(planned *statementPlan) error {
		if tree.Analyze {
			statistics, err := planned.query.Analyze(execution.environment)
			lines = explain.FormatAnalyzedQuery(planned.query.Query(), execution.environment.Parameters, statistics)
			return err
		} else if planned.write == nil {
			lines = explain.FormatQuery(planned.query.Query(), execution.environment.Parameters)
		} else {
			execution.scalar.IsStrict = true
			lines = planned.write.Explain(execution.beginWrite())
		}
		return nil
	}); err != nil {
		return err
	}
	switch strings.ToLower(tree.ExplainFormat) {
	case "tree":
		lines = []string{strings.Join(lines, "\n")}
	case "json":
		document, err := json.MarshalIndent(map[string][]string{"plan": lines}, "", "  ")
		if err != nil {
			return err
		}
		lines = []string{string(document)}
	}
	return execution.session.replies.writeTextRows([]string{"plan"}, slices.Collect(slices.Chunk(lines, 1))...)
}
