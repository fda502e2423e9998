package bind

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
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
	// formatters run after binding, when aliases is complete.
	formatters map[ast.SQLNode]textFormatter
	// aliases has a new alias for each table whose own alias does not identify it.
	aliases       map[*ast.AliasedTableExpr]string
	generateAlias func() string
}

type textFormatter func() string

func joinFormatters(parts []textFormatter, separator string) textFormatter {
	return func() string {
		texts := make([]string, len(parts))
		for index, formatPart := range parts {
			texts[index] = formatPart()
		}
		return strings.Join(texts, separator)
	}
}

// ResolveViewNames binds the query of a new view in viewDatabase, and returns the replacements that fix its meaning.
func (binder *Binder) ResolveViewNames(tree ast.SelectStatement, viewDatabase string) (parse.Replacements, error) {
	defer binder.enterView(binder.scalar.Collation)()
	return binder.recordNames(scope{database: binder.options.Database}, tree, viewDatabase)
}

// ResolveStoredViewNames takes the query of view, and returns the replacements with which CREATE VIEW gives it the same
// meaning. asOf selects the tables, and may be nil.
func (binder *Binder) ResolveStoredViewNames(tree ast.SelectStatement, view *catalog.View, asOf *scalar.Expr) (parse.Replacements, error) {
	if err := binder.chargeView(view); err != nil {
		return nil, err
	}
	defer binder.enterStoredView(view)()
	return binder.recordNames(scope{database: view.Database, asOf: asOf}, tree, view.Database)
}

func (binder *Binder) recordNames(outermost scope, tree ast.SelectStatement, viewDatabase string) (parse.Replacements, error) {
	binder.recorder = &nameRecorder{
		viewDatabase: viewDatabase, formatters: map[ast.SQLNode]textFormatter{},
		aliases: map[*ast.AliasedTableExpr]string{}, generateAlias: parse.NewAliasGenerator(tree),
	}
	if _, err := binder.bindQuery(outermost, tree); err != nil {
		return nil, err
	}
	replacements := parse.Replacements{}
	for node, formatText := range binder.recorder.formatters {
		replacements[node] = formatText()
	}
	for source, alias := range binder.recorder.aliases {
		if name := source.Expr.(ast.TableName); source.As.IsEmpty() {
			replacements[source] = cmp.Or(replacements[source], quoteName(name.DbQualifier.String(), name.Name.String())) + " AS " + quoteName(alias)
		} else {
			replacements[parse.TableAlias{AliasedTableExpr: source}] = quoteName(alias)
		}
	}
	return replacements, nil
}

// quoteName joins the parts of a qualified name. It omits an empty first part.
func quoteName(first string, others ...string) string {
	if len(others) == 0 {
		return parse.QuoteIdentifier(first)
	} else if first == "" {
		return quoteName(others[0], others[1:]...)
	}
	return parse.QuoteIdentifier(first) + "." + quoteName(others[0], others[1:]...)
}

func (recorder *nameRecorder) recordText(node ast.SQLNode, text string) {
	if recorder != nil {
		recorder.formatters[node] = func() string { return text }
	}
}

// tryRename gives named a unique alias, unless it has no table name or AS OF separates that from a missing alias.
func (recorder *nameRecorder) tryRename(named namedTable) bool {
	if named.source == nil || named.source.AsOf != nil && named.source.As.IsEmpty() {
		return false
	} else if recorder.aliases[named.source] == "" {
		recorder.aliases[named.source] = recorder.generateAlias()
	}
	return true
}

// qualifyColumn returns the qualified name of one of the columns of names. If another table of names or of enclosed has the
// same alias, it adds the database or renames one of them. It avoids the view's own database, which a copy must not name.
func (recorder *nameRecorder) qualifyColumn(names namespace, column *plan.Column, columnName string, enclosed []namedTable) (textFormatter, error) {
	isOwner := func(named namedTable) bool {
		return named.alias == column.Table && slices.ContainsFunc(named.columns, func(other plan.Column) bool { return other.Value.Index == column.Value.Index })
	}
	owner, database := names.tables[slices.IndexFunc(names.tables, isOwner)], ""
	for _, other := range slices.Concat(names.tables, enclosed) {
		switch {
		case !isSameName(other.alias, owner.alias) || isOwner(other):
		case owner.database != "" && !isSameName(other.database, owner.database):
			if !isSameName(owner.database, recorder.viewDatabase) || !recorder.tryRename(owner) && !recorder.tryRename(other) {
				database = owner.database
			}
		case other.database != "" && !recorder.tryRename(other) && !recorder.tryRename(owner):
			return nil, sqlerror.NewNotSupportedError("a view whose column '%s' could later belong to another table named '%s'; give the tables distinct aliases", columnName, owner.alias)
		}
	}
	return func() string {
		if alias := recorder.aliases[owner.source]; alias != "" {
			return quoteName(alias, columnName)
		}
		return quoteName(database, owner.alias, columnName)
	}, nil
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
	recorder.formatters[name], err = recorder.qualifyColumn(owner.visible, column, name.Name.String(), enclosed)
	return err
}

// recordQualifiedName takes a name that matched an element of the select list or of GROUP BY of block. Its table may be renamed.
func (recorder *nameRecorder) recordQualifiedName(name *ast.ColName, value *scalar.Expr, block *Block) error {
	if recorder == nil || name.Qualifier.IsEmpty() {
		return nil
	}
	for _, column := range block.visible.listColumns(name.Qualifier) {
		if scalar.Equal(column.Value, value) {
			return recorder.recordColumn(name, &column, block, block)
		}
	}
	return nil
}

func (recorder *nameRecorder) recordStar(star *ast.StarExpr, visible namespace) error {
	if recorder == nil {
		return nil
	}
	var references []textFormatter
	for _, column := range visible.listColumns(star.TableName) {
		reference, err := recorder.qualifyColumn(visible, &column, column.Name, nil)
		if err != nil {
			return err
		}
		references = append(references, reference)
	}
	recorder.formatters[star] = joinFormatters(references, ", ")
	return nil
}

// keepExistenceStar leaves EXISTS (SELECT * ...) as it is, so that it depends on no column. The star is still expanded
// if GROUP BY, HAVING or ORDER BY can refer to its columns.
func (recorder *nameRecorder) keepExistenceStar(query ast.SelectStatement) {
	if tree, isSelect := query.(*ast.Select); recorder != nil && isSelect && len(tree.SelectExprs) == 1 &&
		len(tree.GroupBy) == 0 && tree.Having == nil && len(tree.OrderBy) == 0 {
		delete(recorder.formatters, tree.SelectExprs[0])
		if star, isStar := tree.SelectExprs[0].(*ast.StarExpr); isStar && !star.TableName.IsEmpty() {
			recorder.recordText(star, "*") // Its table may be renamed.
		}
	}
}

// recordSharedNames takes the columns that a natural join or USING equates. Each is unique in both operands.
func (recorder *nameRecorder) recordSharedNames(join *ast.JoinTableExpr, left, right namespace, sharedNames ast.Columns) error {
	if recorder == nil {
		return nil
	}
	var conditions []textFormatter
	for _, name := range sharedNames {
		var references [2]textFormatter
		for index, side := range []namespace{left, right} {
			column, err := side.findColumn(&ast.ColName{Name: name}, clauseFrom)
			if err == nil {
				references[index], err = recorder.qualifyColumn(left.concatenate(right), column, column.Name, nil)
			}
			if err != nil {
				return err
			}
		}
		conditions = append(conditions, joinFormatters(references[:], " = "))
	}
	recorder.formatters[join] = func() string { return "ON " + cmp.Or(joinFormatters(conditions, " AND ")(), "TRUE") }
	return nil
}

// recordGroupKey replaces a name in GROUP BY with the position of the element of items that has value.
func (recorder *nameRecorder) recordGroupKey(name *ast.ColName, value *scalar.Expr, items []selectItem) {
	if recorder != nil && value != nil {
		recorder.recordText(name, strconv.Itoa(1+slices.IndexFunc(items, func(item selectItem) bool { return item.Value == value })))
	}
}

func (recorder *nameRecorder) recordTable(source *ast.AliasedTableExpr, database, name string) {
	if recorder != nil && !isSameName(database, recorder.viewDatabase) {
		recorder.recordText(source, quoteName(database, name))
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
	recorder.recordText(literal, parse.QuoteString(table.FormatQualifiedName(table.SplitQualifiedName(string(literal.Val), defaultDatabase))))
	return nil
}
