package bind

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// nameRecorder collects the text that makes each name of a new view independent of the session's database and of
// columns that are added later. Its methods do nothing if it is nil.
type nameRecorder struct {
	viewDatabase string
	replacements parse.Replacements
}

// ResolveViewNames binds the query of a new view in viewDatabase, and returns the replacements that fix its meaning.
func (binder *Binder) ResolveViewNames(tree ast.SelectStatement, viewDatabase string) (parse.Replacements, error) {
	recorder := &nameRecorder{viewDatabase: viewDatabase, replacements: parse.Replacements{}}
	defer binder.enterView(binder.scalar.Collation, recorder)()
	_, err := binder.BindQuery(tree)
	return recorder.replacements, err
}

// formatReference returns the qualified name of one of the columns of names. It includes the database only if another table
// of names or of enclosed has the same alias.
func (names namespace) formatReference(column *plan.Column, columnName string, enclosed []namedTable) (string, error) {
	isOwner := func(named namedTable) bool {
		return named.alias == column.Table && slices.ContainsFunc(named.columns, func(other plan.Column) bool { return other.Value.Index == column.Value.Index })
	}
	owner, prefix := names.tables[slices.IndexFunc(names.tables, isOwner)], ""
	for _, other := range slices.Concat(names.tables, enclosed) {
		switch {
		case !isSameName(other.alias, owner.alias) || isOwner(other):
		case owner.database != "" && !isSameName(other.database, owner.database):
			prefix = parse.QuoteIdentifier(owner.database) + "."
		case other.database != "":
			return "", sqlerror.NewNotSupportedError("a view whose column '%s' could later belong to another table named '%s'; give the tables distinct aliases", columnName, owner.alias)
		}
	}
	return prefix + parse.QuoteIdentifier(owner.alias) + "." + parse.QuoteIdentifier(columnName), nil
}

// recordColumn takes a name in origin that refers to column of owner, which is origin or encloses it.
func (recorder *nameRecorder) recordColumn(name *ast.ColName, column *plan.Column, origin, owner *Block) (err error) {
	if recorder == nil || column.Table == "" {
		return nil
	}
	var enclosed []namedTable
	for block := origin; block != owner; block = block.scope.outer {
		enclosed = append(enclosed, block.visible.tables...)
	}
	recorder.replacements[name], err = owner.visible.formatReference(column, name.Name.String(), enclosed)
	return err
}

func (recorder *nameRecorder) recordStar(star *ast.StarExpr, visible namespace) error {
	if recorder == nil {
		return nil
	}
	var references []string
	for _, column := range visible.listColumns(star.TableName) {
		reference, err := visible.formatReference(&column, column.Name, nil)
		if err != nil {
			return err
		}
		references = append(references, reference)
	}
	recorder.replacements[star] = strings.Join(references, ", ")
	return nil
}

// keepExistenceStar leaves EXISTS (SELECT * ...) as it is, so that it depends on no column. The star is still expanded
// if GROUP BY, HAVING or ORDER BY can refer to its columns.
func (recorder *nameRecorder) keepExistenceStar(query ast.SelectStatement) {
	if tree, isSelect := query.(*ast.Select); recorder != nil && isSelect && len(tree.SelectExprs) == 1 &&
		len(tree.GroupBy) == 0 && tree.Having == nil && len(tree.OrderBy) == 0 {
		delete(recorder.replacements, tree.SelectExprs[0])
	}
}

// recordSharedNames takes the columns that a natural join or USING equates. Each is unique in both operands.
func (recorder *nameRecorder) recordSharedNames(join *ast.JoinTableExpr, left, right namespace, sharedNames ast.Columns) error {
	if recorder == nil {
		return nil
	}
	var conditions []string
	for _, name := range sharedNames {
		var references [2]string
		for index, side := range []namespace{left, right} {
			column, err := side.findColumn(&ast.ColName{Name: name}, clauseFrom)
			if err == nil {
				references[index], err = left.concatenate(right).formatReference(column, column.Name, nil)
			}
			if err != nil {
				return err
			}
		}
		conditions = append(conditions, references[0]+" = "+references[1])
	}
	recorder.replacements[join] = "ON " + cmp.Or(strings.Join(conditions, " AND "), "TRUE")
	return nil
}

// recordGroupKey replaces a name in GROUP BY with the position of the element of items that has value.
func (recorder *nameRecorder) recordGroupKey(name *ast.ColName, value *scalar.Expr, items []selectItem) {
	if recorder != nil && value != nil {
		recorder.replacements[name] = strconv.Itoa(1 + slices.IndexFunc(items, func(item selectItem) bool { return item.Value == value }))
	}
}

func (recorder *nameRecorder) recordTable(source *ast.AliasedTableExpr, database, name string) {
	if recorder != nil && !isSameName(database, recorder.viewDatabase) {
		recorder.replacements[source] = parse.QuoteIdentifier(database) + "." + parse.QuoteIdentifier(name)
	}
}

// FindTableArgument returns the literal that names the table of a table function, or nil.
func FindTableArgument(call *ast.TableFuncExpr) *ast.SQLVal {
	if arguments, _ := scalar.ListArguments(call.Exprs); len(arguments) > 0 {
		if literal, isLiteral := arguments[0].(*ast.SQLVal); isLiteral && literal.Type == ast.StrVal {
			return literal
		}
	}
	return nil
}

func (recorder *nameRecorder) recordTableFunction(call *ast.TableFuncExpr, defaultDatabase string) error {
	if recorder == nil || isSameName(defaultDatabase, recorder.viewDatabase) {
		return nil
	}
	literal := FindTableArgument(call)
	if literal == nil {
		return sqlerror.NewNotSupportedError("a computed table name in %s of a view outside the default database", strings.ToUpper(call.Name))
	}
	recorder.replacements[literal] = parse.QuoteString(table.FormatQualifiedName(table.SplitQualifiedName(string(literal.Val), defaultDatabase)))
	return nil
}
