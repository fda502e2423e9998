package bind

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// confidentiality is what a Binder knows about the confidential values of its statement.
type confidentiality struct {
	// taint is nil until the statement names a table with confidential columns, or reads a confidential variable.
	taint *plan.Taint
	// sinks are the expressions whose values can leave the party.
	sinks []sink
}

type sink struct {
	description string
	values      []*scalar.Expr
}

// NewDisclosureError refuses a confidential value at a place that would publish it.
func NewDisclosureError(target string) error {
	return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "A value that derives from a confidential column cannot be %s; use DISCLOSE(value) to publish it", target)
}

func (binder *Binder) getTaint() *plan.Taint {
	if binder.taint == nil {
		binder.taint = plan.NewTaint()
	}
	return binder.taint
}

// sealColumns replaces the references to the confidential ones among the columns of a stored table.
func (binder *Binder) sealColumns(stored *plan.Table, bound *result) {
	if stored.Temporary != nil {
		binder.markTemporaryColumns(stored)
	}
	if !stored.Schema.HasConfidentialColumns() {
		return
	}
	for index, column := range bound.columns {
		if secrecy := plan.GetSecrecy(stored.Schema, column.Stored.ID); secrecy != plan.Public {
			binder.getTaint().MarkSlot(column.Value.Index, secrecy)
			sealed := &plan.SealedColumn{Schema: stored.Schema, Ordinal: column.Value.Index - stored.FirstSlot, Table: stored}
			bound.columns[index].Value = sealed.NewReference(column.Value)
		}
	}
	hideUnreadableRows(bound)
}

// sealVirtualColumns is sealColumns for a virtual table.
func (binder *Binder) sealVirtualColumns(virtual *plan.VirtualTable, bound *result) {
	for ordinal, confidential := range virtual.ConfidentialColumns {
		column := &bound.columns[ordinal]
		binder.getTaint().MarkSlot(column.Value.Index, confidential.Secrecy)
		if confidential.Sealed != nil {
			column.Value = confidential.Sealed.NewReference(column.Value)
		}
	}
	hideUnreadableRows(bound)
}

// hideUnreadableRows tests one column of each rule, if the table has HIDE UNREADABLE ROWS.
func hideUnreadableRows(bound *result) {
	var conditions []*scalar.Expr
	var tested []*table.ConfidentialRule
	for _, column := range bound.columns {
		sealed := plan.GetSealedColumn(column.Value)
		if sealed == nil || !sealed.Schema.Policy.HidesUnreadableRows {
			continue
		} else if rule := sealed.Schema.GetConfidentialRule(sealed.Schema.Columns[sealed.Ordinal].ID); !slices.Contains(tested, rule) {
			conditions, tested = append(conditions, plan.NewReadabilityTest(column.Value)), append(tested, rule)
		}
	}
	bound.node = plan.AddFilter(bound.node, conditions)
}

// keepSealedColumns makes the confidential columns that a derived table, view or common table selects unchanged stay sealed, so that the
// enclosing block decrypts them only after its own joins and conditions.
func keepSealedColumns(bound result) {
	project, isProject := bound.node.(*plan.Project)
	if !isProject || !slices.ContainsFunc(project.Values, func(value *scalar.Expr) bool { return plan.GetSealedColumn(value) != nil }) {
		return
	}
	written := plan.CollectWrittenSlots(project.Input)
	var keptSlots plan.SlotSet // Each slot is kept once, as in projectColumns.
	for index, column := range bound.columns {
		position := slices.Index(project.Slots, column.Value.Index)
		if position < 0 {
			continue
		} else if value := project.Values[position]; plan.GetSealedColumn(value) != nil && written.Contains(value.Index) && !keptSlots.Contains(value.Index) {
			keptSlots.Add(value.Index)
			bound.columns[index].Value = value.WithColumnType(column.Value.Type)
		}
	}
}

// sealCopiedColumns takes the result of copyColumns, whose slots receive the sealed values of originals.
func sealCopiedColumns(copies, originals []plan.Column) {
	for index, original := range originals {
		if sealed := plan.GetSealedColumn(original.Value); sealed != nil {
			copies[index].Value = (&plan.SealedColumn{Schema: sealed.Schema, Ordinal: sealed.Ordinal}).NewReference(copies[index].Value)
		}
	}
}

// observeSessionNode takes a node that the session has bound: a variable, or a function that may act on its arguments.
func (binder *Binder) observeSessionNode(node *scalar.Expr) {
	if _, isConfidential := node.Data.(plan.Secrecy); isConfidential {
		binder.getTaint()
	} else if node.Op == scalar.OpCall && node.HasExternalCall() && len(node.Args) > 0 {
		binder.addSink("an argument of "+strings.ToUpper(node.Name)+"()", node.Args...)
	}
}

func (binder *Binder) addSink(description string, values ...*scalar.Expr) {
	binder.sinks = append(binder.sinks, sink{description, values})
}

func (binder *Binder) observeView(view *catalog.View, bound result) {
	if view.Owner != binder.options.Party && binder.taint.IsUsedBy(bound.node, nil) {
		binder.query.ForeignConfidentialView = view
	}
}

// traceTaint completes the taint of root and expressions, and checks the sinks.
func (binder *Binder) traceTaint(root plan.Node, expressions []*scalar.Expr) error {
	if binder.query.Taint == nil && !binder.taint.IsUsedBy(root, expressions) {
		return nil
	}
	binder.query.Taint = binder.taint
	binder.taint.Trace(root, expressions)
	for _, candidate := range binder.sinks {
		isVariable := func(value *scalar.Expr) bool { return !value.IsRowIndependent() }
		if binder.taint.GetSecrecy(candidate.values...) != plan.Public || binder.query.ForeignConfidentialView != nil && slices.ContainsFunc(candidate.values, isVariable) {
			return NewDisclosureError(candidate.description)
		}
	}
	return nil
}

// MayUseConfidentialValues is false if TraceTaint is certain to return nil.
func (binder *Binder) MayUseConfidentialValues() bool { return binder.taint != nil }

// TraceTaint takes expressions that the block has bound. It returns nil if the statement has used no confidential value so far.
func (block *Block) TraceTaint(expressions []*scalar.Expr) (*plan.Taint, error) {
	err := block.binder.traceTaint(block.node, slices.Concat(expressions, plan.ListSortValues(block.order)))
	return block.binder.query.Taint, err
}

// MarkConfidential raises the secrecy of a column that the caller fills.
func (binder *Binder) MarkConfidential(column *scalar.Expr, secrecy plan.Secrecy) {
	if secrecy != plan.Public {
		binder.getTaint().MarkSlot(column.Index, secrecy)
	}
}

func (block *Block) bindReadabilityTest(source ast.Expr) (*scalar.Expr, error) {
	arguments, _ := scalar.ListArguments(source.(*ast.FuncExpr).Exprs)
	var name *ast.ColName
	if len(arguments) == 1 {
		name, _ = parse.StripParentheses(arguments[0]).(*ast.ColName)
	}
	if name == nil {
		return nil, sqlerror.NewError(sqlerror.CodeWrongArguments, "IS_READABLE takes the name of one column")
	}
	column, err := block.BindExpression(name)
	if err != nil {
		return nil, err
	}
	return plan.NewReadabilityTest(column), nil
}

func (block *Block) bindDisclosure(source ast.Expr) (*scalar.Expr, error) {
	arguments, err := block.bindArguments(source.(*ast.FuncExpr).Exprs)
	switch {
	case err != nil:
		return nil, err
	case len(arguments) != 1:
		return nil, sqlerror.NewError(sqlerror.CodeWrongArgumentCount, "Incorrect parameter count in the call to native function 'disclose'")
	case block.binder.isInView:
		return nil, sqlerror.NewError(sqlerror.CodeViewUsesSession, "A view cannot use DISCLOSE, which only the statement that publishes a value may")
	}
	return plan.NewIdentityCall(plan.NameDisclose, arguments[0]), nil
}
