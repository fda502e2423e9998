package bind

import (
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (from *fromBinder) bindAliasedTable(source *ast.AliasedTableExpr) (relation, error) {
	if !source.Lateral {
		from.visible = namespace{}
	}
	switch operand := source.Expr.(type) {
	case *ast.Subquery:
		return from.bindDerivedTable(operand.Select, source.As.String(), operand.Columns)
	case *ast.ValuesStatement:
		return from.bindDerivedTable(operand, source.As.String(), operand.Columns)
	default:
		bound, err := from.bindNamedTable(source, operand.(ast.TableName))
		if err == nil {
			bound.tables[0].source = source
		}
		return bound, err
	}
}

func (from *fromBinder) bindDerivedTable(query ast.SQLNode, alias string, columnNames ast.Columns) (relation, error) {
	inner := from.getInnerScope()
	inner.isLocked, inner.isShareLocked = from.isLocked(alias), from.isShareLocked()
	from.recordLockMode()
	bound, err := from.binder.bindTableQuery(inner, query, columnNames)
	if err != nil {
		return relation{}, err
	}
	keepSealedColumns(bound)
	return from.addComputedTable(bound, "", alias), nil
}

// renameColumns applies a column list, which may be empty. It requires distinct names, except in a view of an
// earlier release. There only a reference to a repeated name fails.
func (binder *Binder) renameColumns(columns []plan.Column, names ast.Columns) error {
	if len(names) > 0 && len(names) != len(columns) {
		return sqlerror.NewError(sqlerror.CodeColumnListMismatch, "A view, derived table or common table expression has %d columns, but its column list has %d names", len(columns), len(names))
	}
	for index, name := range names {
		columns[index].Name = name.String()
	}
	isUsed := make(map[string]bool, len(columns))
	for _, column := range columns {
		folded := table.FoldName(column.Name)
		if isUsed[folded] && binder.unresolvedView == nil {
			return sqlerror.NewError(sqlerror.CodeDuplicateColumn, "Duplicate column name '%s'", column.Name)
		}
		isUsed[folded] = true
	}
	return nil
}

// addComputedTable is addTable for all but stored tables.
func (from *fromBinder) addComputedTable(bound result, database, alias string) relation {
	from.IsInnerJoin, bound.node = false, storeIfVolatile(bound.node)
	return from.addTable(bound, database, alias)
}

// storeIfVolatile makes a table produce the same rows each time that a join runs it.
func storeIfVolatile(node plan.Node) plan.Node {
	if plan.IsVolatile(node) {
		return &plan.Materialize{Input: node}
	}
	return node
}

// addTable makes the columns of bound belong to the block.
func (block *Block) addTable(bound result, database, alias string) relation {
	for index, column := range bound.columns {
		bound.columns[index].Table, block.binder.slotOwners[column.Value.Index] = alias, block
		bound.columns[index].Value = block.binder.markViewColumn(column.Value)
	}
	return relation{bound.node, namespace{tables: []namedTable{{database: database, alias: alias, columns: bound.columns}}, columns: bound.columns}}
}

func (from *fromBinder) isLocked(alias string) bool {
	lock := from.lock
	return from.scope.isLocked || from.binder.isExclusiveLock(lock) &&
		(len(lock.Tables) == 0 || slices.ContainsFunc(lock.Tables, func(name ast.TableName) bool { return isSameName(name.Name.String(), alias) }))
}

func (from *fromBinder) isShareLocked() bool {
	return from.scope.isShareLocked || from.binder.isSharedLock(from.lock)
}

// isExclusiveLock accepts a nil lock. It ignores FOR UPDATE in a view's definition, as MySQL does.
func (binder *Binder) isExclusiveLock(lock *ast.Lock) bool {
	return lock != nil && strings.HasPrefix(lock.Type, ast.ForUpdateStr) && !binder.isInView
}

// isSharedLock is isExclusiveLock for FOR SHARE.
func (binder *Binder) isSharedLock(lock *ast.Lock) bool {
	return lock != nil && lock.Type == ast.ShareModeStr && !binder.isInView
}

// recordLockMode ignores the option in a view's definition, as MySQL does. SKIP LOCKED would exempt the reader's scan from validation.
func (from *fromBinder) recordLockMode() {
	switch {
	case from.lock == nil || from.binder.isInView:
	case strings.HasSuffix(from.lock.Type, " skip locked"):
		from.binder.query.LockMode = txn.LockOrSkip
	case strings.HasSuffix(from.lock.Type, " nowait"):
		from.binder.query.LockMode = txn.LockOrFail
	}
}

func (from *fromBinder) bindNamedTable(source *ast.AliasedTableExpr, name ast.TableName) (_ relation, err error) {
	alias := cmp.Or(source.As.String(), name.Name.String())
	if common := from.scope.findCommonTable(name); common != nil {
		if source.AsOf != nil {
			return relation{}, sqlerror.NewNotSupportedError("AS OF on the common table expression '%s'; apply it to the tables inside", common.name)
		}
		return from.bindCommonTable(common, alias)
	}
	database, asOf := cmp.Or(name.DbQualifier.String(), from.scope.database), from.scope.asOf
	if database == "" {
		return relation{}, sqlerror.NewError(sqlerror.CodeNoDatabaseSelected, "No database selected")
	}
	if source.AsOf != nil {
		if asOf, err = from.binder.bindConstant(source.AsOf.Time); err != nil {
			return relation{}, err
		} else if err := from.binder.checkEvaluatedConstant(asOf); err != nil {
			return relation{}, err
		}
	}
	if name.DbQualifier.IsEmpty() {
		from.binder.recorder.recordTable(source, database, name.Name.String())
	}
	found, err := from.binder.catalog.FindRelation(database, name.Name.String(), asOf)
	switch {
	case err != nil:
		return relation{}, err
	case found.Virtual != nil:
		return from.addVirtualTable(found.Virtual, nil, alias), nil
	case found.Temporary != nil:
		stored := &plan.Table{Schema: found.Schema, Alias: alias, Temporary: found.Temporary, SizeClass: plan.ClassifySize(found.Temporary.CountRows())}
		stored.IgnoredIndexes, err = listIgnoredIndexes(found.Schema, source.Hints)
		return from.addStoredTable(stored), err
	case found.View != nil:
		return from.bindView(found.View, asOf, alias)
	}
	stored := &plan.Table{
		Schema: found.Schema, Alias: alias, AsOf: asOf, IsLocked: asOf == nil && from.isLocked(alias), IsShareLocked: asOf == nil && from.isShareLocked(),
		SizeClass: plan.ClassifySize(found.Snapshot.RowCount(found.Schema.ID)),
	}
	if stored.IsLocked {
		from.recordLockMode()
	}
	if stored.IgnoredIndexes, err = listIgnoredIndexes(found.Schema, source.Hints); err != nil {
		return relation{}, err
	}
	return from.binder.hideAddedColumns(from.addStoredTable(stored), found.Snapshot, database, name.Name.String())
}

func (from *fromBinder) addStoredTable(stored *plan.Table) relation {
	schema := stored.Schema
	stored.FirstSlot = from.binder.allocateSlots(from.Block, len(schema.Columns)+1)
	stored.KeySlot = stored.FirstSlot + len(schema.Columns)
	from.Tables, from.binder.query.Tables = append(from.Tables, stored), append(from.binder.query.Tables, stored)
	bound := result{node: plan.NewFullScan(stored), columns: make([]plan.Column, 0, len(schema.Columns))}
	for ordinal := range schema.Columns {
		if column := &schema.Columns[ordinal]; !column.Hidden {
			bound.columns = append(bound.columns, plan.Column{Name: column.Name, Value: stored.NewColumnReference(ordinal), Schema: schema, Stored: column})
		}
	}
	from.binder.sealColumns(stored, &bound)
	return from.addTable(bound, schema.Database, stored.Alias)
}

// listIgnoredIndexes returns the indexes that hints exclude. hints may be nil.
func listIgnoredIndexes(schema *table.Schema, hints *ast.IndexHints) (ignored []table.IndexID, _ error) {
	if hints == nil {
		return nil, nil
	}
	var named []table.IndexID
	for _, name := range hints.Indexes {
		index := schema.FindIndex(name.String())
		if index == nil {
			return nil, sqlerror.NewError(sqlerror.CodeUnknownIndex, "Key '%s' doesn't exist in table '%s'", name.String(), schema.Name)
		}
		named = append(named, index.ID)
	}
	for _, index := range schema.ListIndexes() {
		if slices.Contains(named, index.ID) == (hints.Type == ast.IgnoreStr) {
			ignored = append(ignored, index.ID)
		}
	}
	return ignored, nil
}

func (from *fromBinder) bindTableFunction(source *ast.TableFuncExpr) (relation, error) {
	arguments, err := from.bindArguments(source.Exprs)
	if err == nil && len(arguments) > 0 {
		err = cmp.Or(from.binder.checkEvaluatedConstant(arguments[0]), from.binder.recorder.recordTableFunction(source, from.scope.database))
	}
	if err != nil {
		return relation{}, err
	}
	from.binder.addSink("an argument of "+strings.ToUpper(source.Name)+"()", arguments...)
	virtual, err := from.binder.catalog.FindTableFunction(from.scope.database, source.Name, arguments)
	if err != nil {
		return relation{}, err
	}
	bound := from.addVirtualTable(virtual, arguments, cmp.Or(source.Alias.String(), source.Name))
	if literal := FindTableArgument(source); literal != nil {
		database, name := table.SplitQualifiedName(string(literal.Val), from.scope.database)
		return from.binder.hideAddedColumns(bound, nil, database, name)
	}
	return bound, nil
}

func (block *Block) bindArguments(sources ast.SelectExprs) (arguments []*scalar.Expr, _ error) {
	for _, source := range sources {
		aliased, isExpression := source.(*ast.AliasedExpr)
		if !isExpression {
			return nil, sqlerror.NewError(sqlerror.CodeSyntax, "Syntax error: expected an expression as an argument, actual %s", ast.String(source))
		}
		argument, err := block.BindExpression(aliased.Expr)
		if err != nil {
			return nil, err
		}
		arguments = append(arguments, argument)
	}
	return arguments, nil
}

func (from *fromBinder) addVirtualTable(virtual *plan.VirtualTable, arguments []*scalar.Expr, alias string) relation {
	scan := &plan.VirtualScan{Table: virtual, Arguments: arguments, FirstSlot: from.binder.allocateSlots(from.Block, len(virtual.Columns))}
	bound := result{node: scan}
	for ordinal := range virtual.Columns {
		column := &virtual.Columns[ordinal]
		columnType := scalar.NewColumnType(column)
		columnType.IsIdentifier = virtual.HasIdentifiers && columnType.Kind == table.TypeVarChar
		bound.columns = append(bound.columns, plan.Column{Name: column.Name, Value: scalar.NewColumn(scan.FirstSlot+ordinal, columnType)})
	}
	from.binder.sealVirtualColumns(virtual, &bound)
	return from.addComputedTable(bound, virtual.Database, alias)
}
