package scalar

import (
	"slices"
	"sort"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// chooseDomain returns the family in which two operands compare.
func chooseDomain(left, right *Expr) family {
	if left.IsRowIndependent() && (!right.IsRowIndependent() || left.Type.isIn(familyString)) {
		left, right = right, left
	}
	isExact := func(operand *Expr) bool { return operand.Type.isIn(familyExact) || operand.Type.isHexadecimal }
	switch families := left.Type.getFamily() | right.Type.getFamily(); {
	case families&familyJSON != 0:
		return familyJSON
	case families == familyString:
		return familyString
	case families.isWithin(familyExact), isExact(left) && isExact(right):
		return familyExact
	case families.isWithin(familyTime | familyString):
		return familyTime
	case families.isWithin(familyTemporal | familyString):
		return familyDatetime
	case left.IsColumn() && left.Type.isIn(familyDatetime) && right.IsRowIndependent():
		return familyDatetime
	case left.Type.isIn(familyExact) && right.Type.isIn(familyString) && right.IsRowIndependent():
		return familyExact
	}
	return familyFloat
}

// findCommonDomain returns the domain in which the first operand compares with each other one, if that is the same for all.
func findCommonDomain(operands []*Expr) (domain family, isCommon bool) {
	for _, operand := range operands[1:] {
		if operand.Type.Kind == 0 {
			continue
		}
		next := chooseDomain(operands[0], operand)
		if domain != familyNull && next != domain {
			return familyNull, false
		}
		domain = next
	}
	if domain == familyNull {
		domain = chooseDomain(operands[0], operands[1])
	}
	return domain, true
}

// convertJSONOperands prepares the operands of BETWEEN, FIELD or a simple CASE. There MySQL compares a JSON value
// as a DOUBLE if another operand is a number, and otherwise as its text.
func convertJSONOperands(operands ...*Expr) []*Expr {
	hasNumber := collectFamilies(operands)&familyNumber != 0
	return mapOperands(operands, func(operand *Expr) *Expr {
		if operand.Type.Kind != table.TypeJSON {
			return operand
		} else if hasNumber {
			return toDouble(operand)
		}
		return toString(operand)
	})
}

// newComparisonNode completes a node that compares its operands in a domain.
func newComparisonNode(node Expr, domain family) (*Expr, error) {
	node.comparator.domain = domain
	if domain == familyString {
		collation, err := chooseComparisonCollation(node.Args)
		if err != nil {
			return nil, err
		}
		node.comparator.Collation, node.comparator.comparesIdentifiers = collation, areIdentifiers(node.Args)
	}
	subject := findSubject(node.Args)
	// A constant first operand of IN or BETWEEN is also compared with other constants, which the subject's type
	// may not distinguish: all non-members of an ENUM have the number 0.
	isBinary, isSubjectFirst := node.Op <= OpNullSafeEqual, !node.Args[0].IsRowIndependent()
	testsEquality := node.Op == OpEqual || node.Op == OpNotEqual || node.Op == OpNullSafeEqual || node.Op == OpIn && isSubjectFirst
	// MySQL does not convert two-digit years in an IN list that has an integer.
	comparesYears := subject.Kind == table.TypeYear && domain&familyNumber != 0 &&
		(isBinary || isSubjectFirst && (node.Op == OpBetween || node.Op == OpIn && collectFamilies(node.Args[1:])&familyInteger == 0))
	comparesMembers := domain == familyString && testsEquality && subject.Kind == table.TypeEnum && subject.Collation == node.comparator.Collation
	if comparesMembers {
		node.comparator = Comparator{domain: familyExact}
	}
	node.Args = mapOperands(node.Args, func(operand *Expr) *Expr {
		switch isConstant := operand.IsRowIndependent(); {
		case operand.Type.Kind == 0:
			return operand
		case isConstant && comparesMembers:
			return toMemberNumber(operand, subject)
		case isConstant && comparesYears:
			return toComparedYear(operand)
		case domain == familyDatetime:
			return toComparedDatetime(operand, subject, isConstant && len(operand.Args) == 0 && isBinary)
		}
		return toComparand(operand, node.comparator.domain)
	})
	node.Type.Nullable = node.Op != OpNullSafeEqual && hasNullable(node.Args)
	return newNode(node), nil
}

// areIdentifiers reports whether a comparison has identifiers, and otherwise only constants without a COLLATE clause.
func areIdentifiers(operands []*Expr) (hasIdentifier bool) {
	for _, operand := range operands {
		if !operand.Type.IsIdentifier && (!operand.IsRowIndependent() || operand.Type.Coercibility == CoercibilityExplicit) {
			return false
		}
		hasIdentifier = hasIdentifier || operand.Type.IsIdentifier
	}
	return hasIdentifier
}

// findSubject returns the type of all operands that depend on the row, or NullType if they have none in common.
// Converting the other operands to it keeps an index usable.
func findSubject(operands []*Expr) *Type {
	subject := &NullType
	for _, operand := range operands {
		if operand.IsRowIndependent() {
			continue
		}
		areTimestamps := subject.Kind == table.TypeTimestamp && operand.Type.Kind == table.TypeTimestamp
		if subject.Kind != 0 && !areTimestamps && !subject.Equal(&operand.Type.Type) {
			return &NullType
		}
		subject = &operand.Type
	}
	return subject
}

// unscaledDecimalType describes an operand whose values are integers, or decimals of any scale.
var unscaledDecimalType = newDecimalType(table.MaxDecimalPrecision, table.MaxDecimalScale)

func toComparand(operand *Expr, domain family) *Expr {
	switch {
	case domain == familyString:
		return toString(operand)
	case domain == familyTime && operand.Type.Kind != table.TypeTime:
		return newUnaryCall("compared_time", preciseTimeType, operand, func(ctx *Context, node *Expr, value table.Value) table.Value {
			// An invalid time compares as 00:00:00.
			return table.NewTime(ctx.convertToTemporal(value, &node.Args[0].Type, &node.Type.Type).Int())
		})
	case domain == familyJSON:
		return Convert(operand, JSONType)
	case operand.guardScale != 0:
		// A hash join calls Evaluate, which must not round what the comparison does not.
		return newUnaryCall(NameUnrounded, unscaledDecimalType, operand, func(_ *Context, _ *Expr, value table.Value) table.Value { return value })
	case domain == familyTime, operand.Type.isIn(familyNumber), operand.Type.hasMembers():
		return operand
	case domain == familyFloat:
		return toDouble(operand)
	}
	return toUnscaledNumber(operand)
}

// toUnscaledNumber converts to an integer or a decimal without rounding to a fixed scale.
func toUnscaledNumber(operand *Expr) *Expr {
	if operand.Type.hasMembers() {
		return toUnscaledNumber(toDouble(operand)) // The number of a member is not unsigned.
	}
	return newUnaryCall("exact_number", unscaledDecimalType, operand, func(ctx *Context, node *Expr, value table.Value) table.Value {
		return ctx.convertToExact(value, &node.Args[0].Type)
	})
}

// NameUnrounded is the name of the OpCall that passes a quotient to a comparison with its guard digits.
const NameUnrounded = "unrounded"

// NameMemberNumber is the name of the OpCall that converts text for a comparison with an ENUM.
const NameMemberNumber = "member_number"

// toMemberNumber converts text to the number of the equal member of an ENUM, or to 0.
func toMemberNumber(operand *Expr, enumType *Type) *Expr {
	return newUnaryCall(NameMemberNumber, enumType.WithNullable(false), toString(operand), func(_ *Context, node *Expr, value table.Value) table.Value {
		isEqual := func(member string) bool { return node.Type.Collation.Compare(member, value.Text()) == 0 }
		return table.NewUint(uint64(slices.IndexFunc(node.Type.Members, isEqual) + 1))
	})
}

func toComparedYear(operand *Expr) *Expr {
	return newUnaryCall("compared_year", unscaledDecimalType, operand, func(ctx *Context, node *Expr, value table.Value) table.Value {
		source := &node.Args[0].Type
		if year, err := ctx.convertToCode(&table.Type{Kind: table.TypeYear}, value, source); err == nil {
			return year
		}
		return ctx.convertToExact(value, source)
	})
}

// zeroDatetime stands for 0000-00-00 in a comparison. It precedes every date in every zone.
const zeroDatetime = temporal.MinDatetime - 2*temporal.Day

const nameComparedDatetime = "compared_datetime"

// toComparedDatetime makes invalid text an error if rejectsInvalid is set, and otherwise a warning.
func toComparedDatetime(operand *Expr, subject *Type, rejectsInvalid bool) *Expr {
	target := preciseDatetimeType
	if subject.Kind == table.TypeTimestamp {
		target.Kind = table.TypeTimestamp
	}
	switch kind := operand.Type.Kind; {
	case kind == target.Kind, kind == table.TypeDate && target.Kind == table.TypeDatetime:
		return operand
	case operand.Type.isIn(familyTemporal):
		return newConversion(operand, target)
	}
	return newUnaryCall(nameComparedDatetime, target, operand, func(ctx *Context, node *Expr, value table.Value) table.Value {
		source := &node.Args[0].Type
		converted, isComplete := ctx.tryConvertToTemporal(value, source, &node.Type.Type)
		if isComplete {
			return converted
		} else if source.isIn(familyNumber) {
			return ctx.findDatetimeByDigits(getFloat(value))
		}
		text := source.FormatText(ctx, value)
		if converted.IsNull() && rejectsInvalid {
			return ctx.Fail(sqlerror.NewError(codeIncorrectConstant, "Incorrect DATETIME value: '%.128s'", text))
		}
		ctx.warnTruncated("datetime", text)
		if converted.IsNull() {
			return table.NewDatetime(zeroDatetime)
		}
		return converted
	})
}

// findDatetimeByDigits returns a datetime that compares with others as a number that is no valid date compares
// with their digits.
func (ctx *Context) findDatetimeByDigits(number float64) table.Value {
	digitsType := newTemporalType(table.TypeDatetime, 0)
	if number <= 9999_99_99 {
		digitsType = dateType
	}
	getDatetime := func(second int) int64 { return temporal.MinDatetime + int64(second)*temporal.Second }
	firstGreater := sort.Search(int((temporal.MaxDatetime-temporal.MinDatetime)/temporal.Second)+1, func(second int) bool {
		return getFloat(ctx.convertTemporalToNumber(table.NewDatetime(getDatetime(second)), &digitsType)) > number
	})
	return table.NewDatetime(getDatetime(firstGreater) - 1)
}
