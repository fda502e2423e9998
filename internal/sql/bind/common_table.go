package bind

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// commonTable is an element of a WITH clause. It is bound at its first reference.
type commonTable struct {
	name        string
	columnNames ast.Columns
	source      ast.SQLNode
	// scope is that of the definition. It has the common tables that were defined earlier.
	scope       scope
	isRecursive bool

	isBeingBound bool
	bound        *plan.CommonTable
	columns      []plan.Column
	// addedDepth is what a reference adds to the nesting depth of its query.
	addedDepth int
	recursionState
}

// addCommonTables returns the scope inside a WITH clause, which may be nil.
func (enclosing scope) addCommonTables(with *ast.With) (scope, error) {
	if with == nil {
		return enclosing, nil
	}
	isDefined := map[string]bool{}
	for _, definition := range with.Ctes {
		common := &commonTable{name: definition.As.String(), columnNames: definition.Columns, scope: enclosing, isRecursive: with.Recursive}
		if isDefined[table.FoldName(common.name)] {
			return scope{}, sqlerror.NewError(sqlerror.CodeDuplicateAlias, "Not unique table/alias: '%s'", common.name)
		}
		if subquery, isSubquery := definition.Expr.(*ast.Subquery); isSubquery {
			common.source = subquery.Select
		} else {
			common.source = definition.Expr.(*ast.ValuesStatement)
		}
		enclosing.commonTables, isDefined[table.FoldName(common.name)] = common, true
	}
	return enclosing, checkListLength(len(with.Ctes))
}

// findCommonTable returns nil if name refers to no common table.
func (enclosing scope) findCommonTable(name ast.TableName) *commonTable {
	for common := enclosing.commonTables; common != nil && name.DbQualifier.IsEmpty(); common = common.scope.commonTables {
		if isSameName(common.name, name.Name.String()) {
			return common
		}
	}
	return nil
}

func (from *fromBinder) bindCommonTable(common *commonTable, alias string) (_ relation, err error) {
	if common.isBeingBound {
		return from.bindRecursiveReference(common, alias)
	} else if common.bound == nil {
		common.addedDepth, err = from.binder.measureDepth(func() error { return common.bindDefinition(from.binder) })
	} else {
		err = from.binder.checkDepth(common.addedDepth)
	}
	if err != nil {
		return relation{}, err
	}
	common.bound.ReferenceCount++
	reference := result{columns: from.copyColumns(common.columns)}
	reference.node = &plan.CommonTableScan{Table: common.bound, Columns: reference.listValues()}
	sealCopiedColumns(reference.columns, common.columns)
	return from.addComputedTable(reference, "", alias), nil
}

// copyColumns returns columns with new slots.
func (block *Block) copyColumns(columns []plan.Column) []plan.Column {
	columns = slices.Clone(columns)
	for index := range columns {
		columns[index].Value = block.binder.allocateReference(block, columns[index].Value)
	}
	return columns
}

func (common *commonTable) bindDefinition(binder *Binder) (err error) {
	inner := common.scope
	if common.isRecursive {
		inner.commonTables = common
	}
	common.isBeingBound = true
	var bound result
	if operation, isSetOperation := common.source.(*ast.SetOp); isSetOperation && common.isRecursive {
		defer binder.enterQuery(operation)()
		binder.queryDepth++
		bound, err = binder.bindSetOperation(inner, operation, common)
		binder.queryDepth--
	} else {
		bound, err = binder.bindTableQuery(inner, common.source, common.columnNames)
	}
	if err != nil {
		return err
	}
	keepSealedColumns(bound)
	common.isBeingBound, common.columns = false, bound.columns
	common.bound = &plan.CommonTable{Name: common.name, Input: storeIfVolatile(bound.node), Slots: plan.ListSlots(bound.listValues()), OuterColumns: plan.ListOuterColumns(bound.node)}
	return binder.renameColumns(common.columns, common.columnNames)
}
