package scalar

import (
	"cmp"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DefaultCollation is the collation of connections and new databases, as in MySQL 8.
const DefaultCollation = table.Collation0900AICI

// Coercibility decides between the collations of two strings: the lower value wins.
type Coercibility int8

// MySQL's COERCIBILITY() counts these from 0.
const (
	CoercibilityExplicit Coercibility = iota - 2 // a COLLATE clause
	coercibilityNone                             // a concatenation of strings of different collations
	CoercibilityColumn
	CoercibilitySystem // USER(), VERSION() or a literal that a view returns
	CoercibilityLiteral
	coercibilityNumber
	coercibilityNull
)

// derivedCollation is the collation of a value's text.
type derivedCollation struct {
	collation    table.Collation
	coercibility Coercibility
}

func (valueType *Type) getCollation() derivedCollation {
	switch {
	case valueType.Kind == 0:
		return derivedCollation{table.CollationBinary, coercibilityNull}
	case valueType.Kind == table.TypeJSON:
		return derivedCollation{table.CollationBin, CoercibilityColumn}
	case valueType.Kind == table.TypeBit:
		return derivedCollation{table.CollationBinary, CoercibilityColumn}
	case valueType.isIn(familyString):
		return derivedCollation{valueType.Collation, valueType.Coercibility}
	}
	return derivedCollation{DefaultCollation, coercibilityNumber}
}

func (derived derivedCollation) newStringType(length int) Type {
	stringType := NewStringType(length, derived.collation)
	stringType.Coercibility = derived.coercibility
	return stringType
}

// characterSets is ordered so that each can hold the strings of those before it.
var characterSets = []string{"ascii", "utf8mb3", "utf8mb4", "binary"}

// GetCharacterSet returns the name of a collation's character set.
func GetCharacterSet(collation table.Collation) string {
	name, _, _ := strings.Cut(collation.String(), "_")
	return name
}

// LookUpCollation finds a collation by name. The prefix utf8 stands for utf8mb3.
func LookUpCollation(name string) (table.Collation, error) {
	if suffix, isAlias := strings.CutPrefix(strings.ToLower(name), "utf8_"); isAlias {
		name = "utf8mb3_" + suffix
	}
	collation, isSupported := table.LookUpCollation(name)
	if !isSupported {
		return 0, sqlerror.NewNotSupportedError("the collation %s", name)
	}
	return collation, nil
}

// LookUpCharacterSet returns the default collation of a character set.
func LookUpCharacterSet(name string) (table.Collation, error) {
	switch strings.ToLower(name) {
	case "utf8mb4":
		return DefaultCollation, nil
	case "utf8", "utf8mb3":
		return table.CollationUTF8MB3GeneralCI, nil
	case "ascii":
		return table.CollationASCIIGeneralCI, nil
	case "binary":
		return table.CollationBinary, nil
	}
	return 0, sqlerror.NewNotSupportedError("the character set %s", name)
}

// merge returns the collation of an operation on two strings.
func (derived derivedCollation) merge(other derivedCollation) (derivedCollation, error) {
	precedence := cmp.Compare(other.coercibility, derived.coercibility)
	if precedence == 0 && derived.collation != other.collation {
		precedence = slices.Index(characterSets, GetCharacterSet(derived.collation)) - slices.Index(characterSets, GetCharacterSet(other.collation))
	}
	switch {
	case precedence > 0:
		return derived, nil
	case precedence < 0:
		return other, nil
	case derived.collation.String() == other.collation.String(): // The newer revision of a collation wins.
		return derivedCollation{max(derived.collation, other.collation), derived.coercibility}, nil
	case derived.coercibility == CoercibilityExplicit:
		return derived, sqlerror.NewError(codeCollationMismatch, "Illegal mix of collations %s and %s", derived.collation, other.collation)
	case derived.collation.IsByteOrder():
		return derived, nil
	case other.collation.IsByteOrder():
		return other, nil
	case derived.coercibility == CoercibilitySystem: // Views of different creators must be comparable.
		return derivedCollation{max(derived.collation, other.collation), derived.coercibility}, nil
	}
	return derivedCollation{table.CollationBin, coercibilityNone}, nil
}

func mergeCollations(operands []*Expr) (merged derivedCollation, err error) {
	merged = NullType.getCollation()
	for _, operand := range operands {
		merged, err = merged.merge(operand.Type.getCollation())
		if err != nil {
			break
		}
	}
	return merged, err
}

// chooseComparisonCollation is mergeCollations for an operation that fails if no collation takes precedence.
func chooseComparisonCollation(operands []*Expr) (table.Collation, error) {
	merged, err := mergeCollations(operands)
	if err == nil && merged.coercibility == coercibilityNone {
		if column := findFirstTextColumn(operands); column != nil && column.AcceptsMixedCollations {
			return chooseViewCollation(operands, column)
		}
		first, last := operands[0].Type.getCollation(), operands[len(operands)-1].Type.getCollation()
		err = sqlerror.NewError(codeCollationMismatch, "Illegal mix of collations %s and %s in a comparison", first.collation, last.collation)
	}
	return merged.collation, err
}

// NameSubquery is the name of the OpCall that evaluates a subquery.
const NameSubquery = "subquery"

// NameRowSubquery replaces NameSubquery for each value of a subquery that returns a row.
const NameRowSubquery = "row subquery"

// getSubqueryName returns NameSubquery or NameRowSubquery if operand is a subquery or an OpShared for one, and otherwise "".
func getSubqueryName(operand *Expr) string {
	if (operand.Op == OpCall || operand.Op == OpShared) && (operand.Name == NameSubquery || operand.Name == NameRowSubquery) {
		return operand.Name
	}
	return ""
}

// deriveCollation returns the collation of a string that is computed from operands.
func (binder *Binder) deriveCollation(operands []*Expr) (derivedCollation, error) {
	merged, err := mergeCollations(operands)
	if merged.coercibility >= coercibilityNumber {
		return binder.getCollation(), err
	}
	return merged, err
}
