package ddl

import (
	"errors"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// NameResolver returns the replacements for the names in the query of a view.
type NameResolver func(ast.SelectStatement) (parse.Replacements, error)

// FormatView returns the two parts of a view's CREATE VIEW statement, which has the same meaning in every SQL mode.
// Any party can store any text, so only normalized tokens reach another party's dump.
func FormatView(view *catalog.View, resolveNames NameResolver) (header, query string, _ error) {
	statement, err := bind.ParseView(view)
	if err != nil {
		return "", "", err
	}
	header, sqlMode := formatViewHeader(view.Name, bind.GetViewSpecification(statement).Columns), view.SQLMode
	// A view that gives an SQL error, as it does without one of its tables, is printed with the names that it has.
	if query, err = rewriteViewQuery(statement, sqlMode, resolveNames); err == nil {
		statement, err = parseViewQuery(query, parse.Options{})
		sqlMode = ""
	} else if _, isSQLError := errors.AsType[*sqlerror.Error](err); isSQLError {
		err = nil
	}
	if err != nil {
		return "", "", err
	}
	query, err = rewriteViewQuery(statement, sqlMode, func(tree ast.SelectStatement) (parse.Replacements, error) {
		return removeOwnDatabase(tree, view.Database), nil
	})
	return header, parse.RestoreQuerySyntax(query), err
}

func formatViewHeader(name string, columns ast.Columns) string {
	header := "CREATE ALGORITHM=UNDEFINED SQL SECURITY INVOKER VIEW " + parse.QuoteIdentifier(name)
	if len(columns) > 0 {
		header += " " + formatNames(listNames(columns))
	}
	return header + " AS "
}

func parseViewQuery(query string, options parse.Options) (*parse.Statement, error) {
	return parse.Parse("CREATE VIEW copied AS "+query, options)
}

// rewriteViewQuery returns the query of a CREATE VIEW statement in normalized form, with the replacements that listReplacements
// returns for its tree. No other goroutine may use original.
func rewriteViewQuery(original *parse.Statement, sqlMode string, listReplacements NameResolver) (string, error) {
	options := parse.NewOptions(sqlMode)
	normalized, err := parseViewQuery(parse.NormalizeText(original.ExtractViewQuery(options), options), parse.Options{})
	if err != nil || !normalized.HasSameStructure(original) {
		return "", sqlerror.NewNotSupportedError("a view whose text depends on sql_mode='%.200s'; use CONCAT instead of ||", sqlMode)
	}
	replacements, err := listReplacements(bind.GetViewSpecification(normalized).ViewExpr)
	if err != nil {
		return "", err
	}
	text, err := normalized.ReplaceNodes(replacements)
	if err != nil {
		return "", err
	}
	rewritten, err := parse.Parse(text, parse.Options{})
	if err != nil {
		return "", err
	}
	originalColumns, rewrittenColumns, aliases := listUnnamedColumns(original), listUnnamedColumns(rewritten), map[int]string{}
	for index := range min(len(originalColumns), len(rewrittenColumns)) {
		if name := bind.NameColumn(originalColumns[index]); name != bind.NameColumn(rewrittenColumns[index]) {
			aliases[rewrittenColumns[index].EndParsePos] = name
		}
	}
	rewritten.Text = rewritten.AddAliases(aliases)
	return rewritten.ExtractViewQuery(parse.Options{}), nil
}

// listUnnamedColumns returns the elements of all select lists that are named after their text.
func listUnnamedColumns(statement *parse.Statement) (columns []*ast.AliasedExpr) {
	_ = parse.Walk(&statement.Tree, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no error.
		if query, isSelect := node.(*ast.Select); isSelect {
			for _, element := range query.SelectExprs {
				if selected, isExpression := element.(*ast.AliasedExpr); isExpression && selected.As.IsEmpty() {
					if _, isColumn := selected.Expr.(*ast.ColName); !isColumn {
						columns = append(columns, selected)
					}
				}
			}
		}
		return nil
	}})
	return columns
}
