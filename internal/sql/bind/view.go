package bind

import (
	"slices"
	"strings"
	"unicode/utf8"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// MaxViewDepth limits views that are defined on other views.
	MaxViewDepth = 16
	// MaxViewExpansionCount limits the views that a statement expands, repetitions included.
	MaxViewExpansionCount = 256
	// MaxViewExpansionSize limits the total length of those views' definitions, in bytes.
	MaxViewExpansionSize = 1 << 20
	// maxViewNodeCount limits their expressions. Only the repeated use of a named window can reach it.
	maxViewNodeCount = MaxViewExpansionSize / 2
	// maxViewConstantLength limits the values in the expressions of a view that are evaluated while it is bound.
	maxViewConstantLength = 1024

	// collationSeparator precedes the creator's collation in the SQLMode of a view whose names ResolveViewNames has fixed.
	collationSeparator = ",COLLATION="
)

// FormatViewSettings returns the SQLMode to store with a view whose names ResolveViewNames has fixed.
func FormatViewSettings(sqlMode string, collation table.Collation) string {
	return sqlMode + collationSeparator + collation.String()
}

// GetViewCollation returns the collation of a view's literals.
func GetViewCollation(view *catalog.View) table.Collation {
	_, name, _ := strings.Cut(view.SQLMode, collationSeparator)
	if collation, exists := table.LookUpCollation(name); exists {
		return collation
	}
	return scalar.DefaultCollation
}

// viewContext is the state of a Binder that differs inside a view.
type viewContext struct {
	catalog         Catalog
	sessionResolver scalar.Resolver
	isInView        bool
	// hasQualifiedColumns says that an unqualified name is never a column of a table.
	hasQualifiedColumns bool
	// unresolvedView is the view being bound if it was stored without ResolveViewNames, as earlier releases did.
	unresolvedView *catalog.View
	// recorder is nil except in the query of recordNames.
	recorder *nameRecorder
}

// enterView restricts the access to the session and sets the collation of literals, until the returned function is called.
func (binder *Binder) enterView(collation *table.Collation) (leaveView func()) {
	previous, previousCollation := binder.viewContext, binder.scalar.Collation
	binder.viewContext = viewContext{catalog: binder.options.ViewCatalog, sessionResolver: binder.options.ViewResolver, isInView: true}
	binder.scalar.Collation = collation
	return func() { binder.viewContext, binder.scalar.Collation = previous, previousCollation }
}

func (binder *Binder) enterStoredView(view *catalog.View) (leaveView func()) {
	leaveView = binder.enterView(new(GetViewCollation(view)))
	if binder.hasQualifiedColumns = strings.Contains(view.SQLMode, collationSeparator); !binder.hasQualifiedColumns {
		binder.unresolvedView = view
	}
	return leaveView
}

// hideAddedColumns takes the relation of one table, and removes the columns that are newer than unresolvedView.
// snapshot has the table, and is nil for that of the statement.
func (binder *Binder) hideAddedColumns(bound relation, snapshot *state.Snapshot, database, name string) (relation, error) {
	if binder.unresolvedView == nil {
		return bound, nil
	}
	addedNames, err := binder.options.ListAddedColumns(binder.unresolvedView, snapshot, database, name)
	bound.columns = slices.DeleteFunc(bound.columns, func(column plan.Column) bool { return slices.Contains(addedNames, column.Name) })
	bound.tables[0].columns, bound.tables[0].hiddenNames = bound.columns, addedNames
	return bound, err
}

// markViewColumn returns a column of a table with AcceptsMixedCollations set if it is in unresolvedView, and cleared otherwise.
func (binder *Binder) markViewColumn(column *scalar.Expr) *scalar.Expr {
	if isAccepted := binder.unresolvedView != nil; column.Type.AcceptsMixedCollations != isAccepted && column.Type.Collation != 0 {
		columnType := column.Type
		columnType.AcceptsMixedCollations, columnType.IsOnlyDescribed = isAccepted, isAccepted && binder.options.OnlyDescribes
		return column.WithColumnType(columnType)
	}
	return column
}

// widenViewAnchor lets the text of a recursive table's column grow in unresolvedView. Release 0.2.0 did not limit its length.
func (binder *Binder) widenViewAnchor(column *scalar.Expr) *scalar.Expr {
	if binder.unresolvedView == nil || !column.Type.IsCharacterString() {
		return column
	}
	widened := column.Type
	widened.Type = scalar.NewStringType(max(widened.CountCharacters(), table.BlobLength/utf8.UTFMax), widened.Collation).Type
	return scalar.NewColumn(column.Index, widened)
}

// chargeView applies the limits on size and memory to one more expansion of view.
func (binder *Binder) chargeView(view *catalog.View) error {
	binder.viewExpansionSize += len(view.Definition)
	if binder.viewExpansionSize > MaxViewExpansionSize {
		return sqlerror.NewError(sqlerror.CodeRecursiveView, "The views of the statement expand to more than %d bytes", MaxViewExpansionSize)
	}
	return binder.options.ReserveView(view)
}

func (binder *Binder) countViewNode() error {
	if binder.isInView {
		binder.viewNodeCount++
	}
	if binder.viewNodeCount > maxViewNodeCount {
		return sqlerror.NewError(sqlerror.CodeRecursiveView, "The views of the statement expand to more than %d operators", maxViewNodeCount)
	}
	return nil
}

// checkEvaluatedConstant checks an expression that the Catalog evaluates. In a view it must be cheap, because information_schema binds every view.
func (binder *Binder) checkEvaluatedConstant(constant *scalar.Expr) (err error) {
	constant.Walk(func(node *scalar.Expr) bool {
		if binder.isInView && node.Type.CountCharacters() > maxViewConstantLength {
			err = sqlerror.NewNotSupportedError("values of more than %d characters in the AS OF or the table name of a view", maxViewConstantLength)
		}
		return err == nil
	})
	return err
}

func (from *fromBinder) bindView(view *catalog.View, asOf *scalar.Expr, alias string) (relation, error) {
	binder := from.binder
	inner := scope{database: view.Database, asOf: asOf, viewDepth: from.scope.viewDepth + 1, isLocked: from.isLocked(alias), isShareLocked: from.isShareLocked()}
	if inner.isLocked {
		from.recordLockMode()
	}
	binder.viewExpansionCount++
	if inner.viewDepth > MaxViewDepth || binder.viewExpansionCount > MaxViewExpansionCount {
		return relation{}, sqlerror.NewError(sqlerror.CodeRecursiveView, "View '%s.%s' is recursive, is nested more than %d deep or expands to more than %d views",
			view.Database, view.Name, MaxViewDepth, MaxViewExpansionCount)
	}
	if err := binder.chargeView(view); err != nil {
		return relation{}, err
	}
	statement, err := ParseView(view)
	if err != nil {
		return relation{}, err
	}
	if !slices.Contains(binder.query.Views, view) {
		binder.query.Views = append(binder.query.Views, view)
	}
	leaveView, specification := binder.enterStoredView(view), GetViewSpecification(statement)
	bound, err := binder.bindTableQuery(inner, specification.ViewExpr, specification.Columns)
	if err == nil && binder.unresolvedView != nil && !binder.options.OnlyDescribes {
		err = checkViewCollations(bound.node)
	}
	leaveView()
	if err != nil {
		return relation{}, err
	}
	hasTextLiterals := binder.scalar.GetLiteralCollation() != table.CollationBinary
	for index, column := range bound.columns {
		// The view's literals take precedence over the reader's text literals, which may have another collation.
		if columnType := column.Value.Type; hasTextLiterals && columnType.IsCharacterString() && columnType.Coercibility == scalar.CoercibilityLiteral {
			columnType.Coercibility = scalar.CoercibilitySystem
			bound.columns[index].Value = scalar.NewColumn(column.Value.Index, columnType)
		}
	}
	binder.observeView(view, bound)
	keepSealedColumns(bound)
	return from.addComputedTable(bound, view.Database, alias), nil
}

// ParseView returns the CREATE VIEW statement of a view. Any party can store any text as a view's definition.
func ParseView(view *catalog.View) (*parse.Statement, error) {
	statement, err := parse.Parse(view.Definition, parse.NewOptions(view.SQLMode))
	if err != nil {
		return nil, err
	}
	tree, isDDL := statement.Tree.(*ast.DDL)
	if !isDDL || tree.ViewSpec == nil || statement.ParameterCount > 0 || tree.ViewSpec.ViewExpr.GetInto() != nil ||
		!isSameName(tree.ViewSpec.ViewName.Name.String(), view.Name) {
		return nil, sqlerror.NewError(sqlerror.CodeWrongObjectType, "View '%s.%s' must be a query without placeholders and INTO", view.Database, view.Name)
	}
	return statement, nil
}

// GetViewSpecification returns the query and the column names of a CREATE VIEW statement.
func GetViewSpecification(statement *parse.Statement) *ast.ViewSpec {
	return statement.Tree.(*ast.DDL).ViewSpec
}
