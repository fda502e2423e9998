package engine

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
)

// viewParser gives stored views the same checks and rewriting as a client's statement.
type viewParser struct{ sql.Parser }

func (viewParser) ParseWithOptions(_ context.Context, text string, _ rune, _ bool, options parse.Options) (tree ast.Statement, parsed, remainder string, err error) {
	statement, err := parse.Parse(text, options)
	if err != nil {
		return nil, "", "", err
	}
	err = rewriteTree(statement)
	return statement.Tree, statement.Text, "", err
}
