package scalar

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// This file has the rules for two collations in a view of release 0.2.0 or 0.3.0. The catalog does not say which of the two
// stored a view, so an operation that they evaluated differently is an error.

// NewMixedViewError returns the error of such an operation.
func NewMixedViewError() error {
	return sqlerror.NewError(codeCollationMismatch, "Illegal mix of collations in a view from before format version 3, whose result differs between releases. Define the view again with COLLATE")
}

// HasMixedCollation reports whether the expression is a string of several collations, of which none takes precedence.
func (node *Expr) HasMixedCollation() bool {
	return node.Type.getCollation().coercibility == coercibilityNone
}

// SearchesMixedCollations reports whether the node is a function that compares strings, or a LIKE with a subquery, and no
// collation of its operands takes precedence.
func (node *Expr) SearchesMixedCollations() bool {
	definition, isFunction := node.Data.(*function)
	isSearch := isFunction && definition.comparesStrings || slices.Contains([]string{"locate", "greatest", "least"}, node.Name) ||
		node.Op == OpLike && slices.ContainsFunc(node.Args, isSubquery)
	if !isSearch {
		return false
	}
	merged, err := mergeCollations(node.Args)
	return err == nil && merged.coercibility == coercibilityNone
}

// chooseViewCollation returns the collation with which release 0.2.0 compared operands, of which findFirstTextColumn
// returned column. Release 0.3.0 refused such a comparison.
func chooseViewCollation(operands []*Expr, column *Type) (table.Collation, error) {
	if !column.IsOnlyDescribed && !keepsColumnCollation(operands[slices.IndexFunc(operands, hasColumnCollation)]) {
		return 0, NewMixedViewError()
	} else if slices.ContainsFunc(operands, isRowSubquery) {
		return table.CollationBinary, nil
	}
	return column.Collation, nil
}

// keepsColumnCollation reports whether release 0.2.0 is known to give operand the collation of its first column.
func keepsColumnCollation(operand *Expr) bool {
	if !hasColumnCollation(operand) || operand.IsColumn() {
		return true
	}
	isTransparent := operand.Op == OpShared || slices.Contains([]string{"lower", "upper", "concat", "trim"}, operand.Name)
	return isTransparent && !operand.HasMixedCollation() && !slices.ContainsFunc(operand.Args, func(argument *Expr) bool { return !keepsColumnCollation(argument) })
}

func isSubquery(operand *Expr) bool { return getSubqueryName(operand) != "" }

func isRowSubquery(operand *Expr) bool { return getSubqueryName(operand) == NameRowSubquery }

// hasColumnCollation is false for a subquery, whose collation release 0.2.0 ignored.
func hasColumnCollation(operand *Expr) bool {
	return operand.Type.isIn(familyString) && operand.Type.Coercibility <= CoercibilityColumn && !isSubquery(operand)
}

// findFirstTextColumn returns the type of the leftmost column that gives operands their collation, or nil.
func findFirstTextColumn(operands []*Expr) *Type {
	for _, operand := range operands {
		if !hasColumnCollation(operand) {
			continue
		} else if operand.Type.Coercibility == CoercibilityColumn && (operand.Type.AcceptsMixedCollations || operand.IsColumn()) {
			return &operand.Type
		} else if column := findFirstTextColumn(operand.Args); column != nil {
			return column
		}
	}
	return nil
}

// ListComparedArguments returns the arguments whose values the aggregate compares between rows.
func (aggregate *Aggregate) ListComparedArguments() []*Expr {
	if aggregate.IsDistinct || aggregate.Name == "min" || aggregate.Name == "max" {
		return aggregate.Args
	}
	return aggregate.Args[aggregate.countValues():]
}
