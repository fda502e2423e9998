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
	// shadowing lists the common table expressions that would capture a table name once it is unqualified.
	shadowing  []*ast.CommonTableExpr
	references map[*ast.CommonTableExpr][]*ast.AliasedTableExpr
}

// removeOwnDatabase returns the replacements that make a copy of the view in another database read that database's tables.
func removeOwnDatabase(query ast.SelectStatement, database string) parse.Replacements {
	finder := &qualifierFinder{
		database: table.FoldName(database), replacements: parse.Replacements{}, isOtherTable: map[string]bool{},
		references: map[*ast.CommonTableExpr][]*ast.AliasedTableExpr{},
	}
	_ = parse.Walk(&query, parse.Visitor{Enter: finder.enterNode, Leave: finder.leaveNode}) // enterNode returns no error.
	for _, column := range finder.columns {
		if tableName := column.Qualifier.Name.String(); !finder.isOtherTable[table.FoldName(tableName)] {
			finder.replacements[column] = parse.QuoteIdentifier(tableName) + "." + parse.QuoteIdentifier(column.Name.String())
		}
	}
	generateAlias := parse.NewAliasGenerator(query)
	for _, common := range finder.shadowing {
		finder.renameCommonTable(common, parse.QuoteIdentifier(generateAlias()))
	}
	return finder.replacements
}

// renameCommonTable keeps the previous name as the alias of each reference that has none.
func (finder *qualifierFinder) renameCommonTable(common *ast.CommonTableExpr, quotedName string) {
	finder.replacements[parse.TableAlias{AliasedTableExpr: common.AliasedTableExpr}] = quotedName
	for _, reference := range finder.references[common] {
		finder.replacements[reference] = quotedName
		if reference.As.IsEmpty() {
			finder.replacements[reference] += " AS " + parse.QuoteIdentifier(common.As.String())
		}
	}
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
		if visible := finder.listCommonTables(folded); len(visible) > 0 {
			innermost := visible[len(visible)-1]
			finder.references[innermost] = append(finder.references[innermost], reference)
		}
	case table.FoldName(name.DbQualifier.String()) != finder.database:
		finder.isOtherTable[folded] = true
	default:
		for _, common := range finder.listCommonTables(folded) {
			if !slices.Contains(finder.shadowing, common) {
				finder.shadowing = append(finder.shadowing, common)
			}
		}
		finder.replacements[reference] = parse.QuoteIdentifier(name.Name.String())
	}
}

// listCommonTables returns the common table expressions with the folded name that are in scope at the current node, outermost first.
func (finder *qualifierFinder) listCommonTables(name string) (visible []*ast.CommonTableExpr) {
	for _, with := range finder.scopes {
		if with == nil {
			continue
		}
		for _, common := range with.Ctes {
			isEnclosing := slices.Contains(finder.definitions, common)
			if (with.Recursive || !isEnclosing) && table.FoldName(common.As.String()) == name {
				visible = append(visible, common)
			}
			if isEnclosing {
				break
			}
		}
	}
	return visible
}
