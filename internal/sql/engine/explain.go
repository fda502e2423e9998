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
	if tree.Analyze {
		return sqlerror.NewNotSupportedError("EXPLAIN ANALYZE")
	}
	var lines []string
	if _, err := execution.runPlanned(cached, tree.Statement, false, func(planned *statementPlan) error {
		if planned.write == nil {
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
