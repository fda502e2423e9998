package parse

import (
	"strconv"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/proof/table"
)

// NewAliasGenerator returns a function that generates distinct names, none of which is a table name or alias in query.
func NewAliasGenerator(query ast.SelectStatement) (generateAlias func() string) {
	isUsed, number := map[string]bool{}, 0
	_ = Walk(&query, Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no error.
		switch node := node.(type) {
		case *ast.AliasedTableExpr:
			name, _ := getNodeName(node)
			isUsed[table.FoldName(name)], isUsed[table.FoldName(node.As.String())] = true, true
		case *ast.TableFuncExpr:
			isUsed[table.FoldName(node.Alias.String())] = true
		case *ast.JSONTableExpr:
			isUsed[table.FoldName(node.Alias.String())] = true
		}
		return nil
	}})
	return func() string {
		for {
			number++
			if alias := "table_" + strconv.Itoa(number); !isUsed[alias] {
				return alias
			}
		}
	}
}
