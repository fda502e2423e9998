package ddl

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// qualifierFinder finds the names in a view's query that need not mention the view's own database.
type qualifierFinder struct {
	// database and the keys of the maps are folded names.
	database     string
	replacements parse.Replacements
	// scopes has the WITH clause, or nil, of each enclosing query, and definitions the enclosing elements of those clauses.
	scopes      []*ast.With
	definitions []*ast.CommonTableExpr
	// isOtherTable has the names that stand for anything but the table of that name in database.
	isOtherTable map[string]bool
	columns      []*ast.ColName
}

// removeOwnDatabase returns the replacements that make a copy of the view in another database read that database's tables.
func removeOwnDatabase(query ast.SelectStatement, database string) parse.Replacements {
	finder := &qualifierFinder{database: table.FoldName(database), replacements: parse.Replacements{}, isOtherTable: map[string]bool{}}
	_ = parse.Walk(&query, parse.Visitor{Enter: finder.enterNode, Leave: finder.leaveNode}) // enterNode returns no error.
	for _, column := range finder.columns {
		if tableName := column.Qualifier.Name.String(); !finder.isOtherTable[table.FoldName(tableName)] {
			finder.replacements[column] = parse.QuoteIdentifier(tableName) + "." + parse.QuoteIdentifier(column.Name.String())
		}
	}
	return finder.replacements
}

func (finder *qualifierFinder) enterNode(node ast.SQLNode) error {
	switch node := node.(type) {
	case *ast.Select:
		finder.scopes = append(finder.scopes, node.With)
	case *ast.SetOp:
		finder.scopes = append(finder.scopes, node.With)
	case *ast.CommonTableExpr:
		finder.definitions = append(finder.definitions, node)
	case *ast.AliasedTableExpr:
		finder.visitTable(node)
	case *ast.ColName:
		if table.FoldName(node.Qualifier.DbQualifier.String()) == finder.database {
			finder.columns = append(finder.columns, node)
		}
	case *ast.TableFuncExpr:
		if literal := bind.FindTableArgument(node); literal != nil {
			if qualifier, name := table.SplitQualifiedName(string(literal.Val), ""); table.FoldName(qualifier) == finder.database && name != "" && !strings.ContainsAny(name, ".`") {
				finder.replacements[literal] = parse.QuoteString(name)
			}
		}
	}
	return nil
}

func (finder *qualifierFinder) leaveNode(node ast.SQLNode) ast.SQLNode {
	switch node.(type) {
	case *ast.Select, *ast.SetOp:
		finder.scopes = finder.scopes[:len(finder.scopes)-1]
	case *ast.CommonTableExpr:
		finder.definitions = finder.definitions[:len(finder.definitions)-1]
	}
	return node
}

func (finder *qualifierFinder) visitTable(reference *ast.AliasedTableExpr) {
	finder.isOtherTable[table.FoldName(reference.As.String())] = true
	name, _ := reference.Expr.(ast.TableName)
	switch folded := table.FoldName(name.Name.String()); {
	case name.DbQualifier.IsEmpty():
	case table.FoldName(name.DbQualifier.String()) != finder.database:
		finder.isOtherTable[folded] = true
	case !finder.isCommonTable(folded):
		finder.replacements[reference] = parse.QuoteIdentifier(name.Name.String())
	}
}

// isCommonTable reports whether a common table expression with the folded name is visible at the current node.
func (finder *qualifierFinder) isCommonTable(name string) bool {
	for _, with := range finder.scopes {
		if with == nil {
			continue
		}
		for _, common := range with.Ctes {
			isEnclosing := slices.Contains(finder.definitions, common)
			if (with.Recursive || !isEnclosing) && table.FoldName(common.As.String()) == name {
				return true
			} else if isEnclosing {
				break
			}
		}
	}
	return false
}
