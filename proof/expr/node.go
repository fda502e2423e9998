// Package expr encodes and evaluates the expressions of deferred operations and CHECK constraints.
//
// Replay evaluates them on every node, so evaluation is exact and deterministic: integer and decimal
// arithmetic is checked for overflow, floats are only compared, and the work per expression is bounded.
// The semantics are MySQL's in strict mode, without implicit conversions between families of kinds.
//
// Frozen per format version: a change to an outcome or a hashed byte needs a new rule in proof/format.
package expr

import "github.com/vinterhall/vinterdb/proof/table"

// Operator selects the meaning of a Node. The numbers are part of the encoding.
type Operator uint8

// Unless noted, the result is NULL if an operand is NULL. Predicates yield the integer 1 or 0.
const (
	OpConstant   Operator = iota + 1
	OpColumn              // a column of the current row
	OpProposed            // a column of the row that an upsert proposes: VALUES(column)
	OpMemberName          // the text of an ENUM or SET operand, which must be an OpColumn or OpProposed
	OpAdd
	OpSubtract
	OpMultiply
	OpDivide        // a decimal with four more fraction digits than the dividend; NULL for a zero divisor
	OpIntegerDivide // truncates; NULL for a zero divisor
	OpModulo        // has the dividend's sign; NULL for a zero divisor
	OpNegate
	OpAbsolute
	OpRound       // (number, scale)
	OpCastDecimal // (number, precision, scale); an error if the number does not fit
	OpEqual
	OpNotEqual
	OpLess
	OpLessOrEqual
	OpGreater
	OpGreaterOrEqual
	OpNullSafeEqual // never NULL
	OpIn            // (value, candidate...)
	OpGreatest
	OpLeast
	OpLike // (text, pattern), with a backslash as the escape character
	OpAnd  // three-valued; stops at the first false operand
	OpOr   // three-valued; stops at the first true operand
	OpNot
	OpIsNull   // never NULL
	OpCase     // (condition, result)..., else result; evaluates only the chosen result
	OpCoalesce // stops at the first operand that is not NULL
	OpByteLength
	OpCharacterLength
	OpTrim // removes leading and trailing spaces
	OpConcat
	OpIsValidJSON
	// OpLookup reads Evaluator.LookupValues, which hold columns of other rows.
	OpLookup

	// The operators from here on need format version 4, and are valid only in a policy.

	OpLedgerTime
	OpNumberText     // the decimal digits of an exact number
	OpHex            // in upper case
	OpUnhex          // NULL for a character that is no hexadecimal digit
	OpSHA2           // (text, bit count); in lower case; NULL unless the count is 0, 224, 256, 384 or 512
	OpUpper          // of ASCII letters
	OpLower          // of ASCII letters
	OpLeft           // (text, length); this and the next two count bytes under the binary collation, otherwise characters
	OpRight          // (text, length)
	OpSubstring      // (text, position from 1, length); a negative position counts from the end
	OpDate           // drops the time of day
	OpDateDifference // the days from the date of the second operand to that of the first
	OpAddInterval    // (datetime, count of the Unit in Slot); NULL outside the years 1 to 9999
	OpTimeDifference // the whole Units from the first operand to the second
	OpExtract        // the field for the Unit in Slot
	// A subquery reads the rows of the table.PolicySource in Slot for which its first operand is true. There and in
	// its second operand, OpLookup reads the columns of those rows.
	OpExists
	OpSelect // NULL without a row
	OpCount
	OpSum // NULL without a value, like the next two
	OpMin
	OpMax
	// OpTotal and OpTotalCount aggregate their operand over the old or the new rows of a transaction. They are never NULL.
	OpTotal
	OpTotalCount

	// OpParameter reads Evaluator.Parameters. It exists only in memory: encoding substitutes its value.
	OpParameter
)

const unboundedOperands = MaxEncodedLength

// getOperandRange returns the fewest and most operands that the operator takes.
func (operator Operator) getOperandRange() (minCount, maxCount int) {
	switch operator {
	case OpConstant, OpColumn, OpProposed, OpLookup, OpLedgerTime, OpParameter:
		return 0, 0
	case OpMemberName, OpNegate, OpAbsolute, OpNot, OpIsNull, OpByteLength, OpCharacterLength, OpTrim, OpIsValidJSON,
		OpNumberText, OpHex, OpUnhex, OpUpper, OpLower, OpDate, OpExtract, OpExists, OpTotal, OpTotalCount:
		return 1, 1
	case OpCastDecimal, OpSubstring:
		return 3, 3
	case OpCoalesce, OpConcat:
		return 1, unboundedOperands
	case OpIn, OpGreatest, OpLeast, OpAnd, OpOr:
		return 2, unboundedOperands
	case OpCase:
		return 3, unboundedOperands
	}
	return 2, 2
}

func (operator Operator) hasCollation() bool {
	return operator >= OpEqual && operator <= OpLike || operator >= OpLeft && operator <= OpSubstring
}

func (operator Operator) hasUnit() bool { return operator >= OpAddInterval && operator <= OpExtract }

func (operator Operator) hasSlotByte() bool {
	return operator == OpLookup || operator.hasUnit() || operator.IsSubquery()
}

// IsSubquery reports whether the operator is one of OpExists to OpMax.
func (operator Operator) IsSubquery() bool { return operator >= OpExists && operator <= OpMax }

// IsTotal reports whether the operator is OpTotal or OpTotalCount.
func (operator Operator) IsTotal() bool { return operator == OpTotal || operator == OpTotalCount }

// Node is an expression tree. It is immutable once built.
type Node struct {
	Operator Operator
	// Collation orders the string operands of OpEqual to OpLike.
	Collation table.Collation
	// Slot indexes Evaluator.Row for OpColumn, Evaluator.Proposed for OpProposed, Evaluator.LookupValues
	// for OpLookup and Evaluator.Parameters for OpParameter. It is also the Unit or the source of an operator that has one.
	Slot int
	// Column describes the column of OpColumn and OpProposed.
	Column   *table.Column
	Value    table.Value
	Operands []Node
}

// NewConstant returns a node that yields value.
func NewConstant(value table.Value) Node { return Node{Operator: OpConstant, Value: value} }

// NewColumn returns a node that reads a column of the current row.
func NewColumn(schema *table.Schema, ordinal int) Node {
	return Node{Operator: OpColumn, Slot: ordinal, Column: &schema.Columns[ordinal]}
}

// NewProposed returns a node that reads a column of the row that an upsert proposes.
func NewProposed(schema *table.Schema, ordinal int) Node {
	return Node{Operator: OpProposed, Slot: ordinal, Column: &schema.Columns[ordinal]}
}

// NewLookupValue returns a node that reads a value of a deferred write's lookups.
func NewLookupValue(slot int) Node { return Node{Operator: OpLookup, Slot: slot} }

// NewOperation returns a node that applies operator to operands. Strings compare in byte order unless Collation is set.
func NewOperation(operator Operator, operands ...Node) Node {
	return Node{Operator: operator, Operands: operands}
}

// Walk calls visit for the node and then for each descendant.
func (node *Node) Walk(visit func(*Node)) {
	visit(node)
	for index := range node.Operands {
		node.Operands[index].Walk(visit)
	}
}

// CollectColumns returns the columns of the current row that the expression reads.
func (node *Node) CollectColumns() (columns table.ColumnSet) {
	node.Walk(func(descendant *Node) {
		if descendant.Operator == OpColumn {
			columns = columns.With(descendant.Column.ID)
		}
	})
	return columns
}
