package expr

import (
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Printer prints the conditions of format version 4 as SQL with the same meaning. Dispute bundles contain
// the text, and are compared byte for byte.
type Printer struct {
	// QuoteIdentifier must also quote a name that would read as a keyword or a number.
	QuoteIdentifier func(string) string
}

// PrintCondition returns the text of an encoded condition in the policy of schema. Replay stores no malformed one, which prints as NULL.
func (printer Printer) PrintCondition(schema *table.Schema, encoded string) string {
	return printer.PrintConjunct(schema, encoded, 0)
}

// PrintConjunct is PrintCondition for the element of Node.ListConjuncts with the given number, from 1. It prints all if there is no such element.
func (printer Printer) PrintConjunct(schema *table.Schema, encoded string, number int) string {
	root, err := DecodeCondition(schema, encoded, encoded == schema.Policy.Transaction.Expression)
	if err != nil {
		return "NULL"
	}
	if conjuncts := root.ListConjuncts(); number >= 1 && number <= len(conjuncts) {
		root = &conjuncts[number-1]
	}
	writer := &conditionWriter{Printer: printer, schema: schema}
	writer.writeNode(root, precedenceLowest)
	return writer.text.String()
}

// precedence orders the SQL operators. A node is in parentheses if its own is below that of its position.
type precedence uint8

const (
	precedenceLowest precedence = iota
	precedenceOr
	precedenceAnd
	precedenceNot
	precedenceComparison
	precedenceSum
	precedenceProduct
	precedenceUnary
	precedencePrimary
)

type infixSyntax struct {
	symbol     string
	precedence precedence
}

var infixOperators = map[Operator]infixSyntax{
	OpOr: {"OR", precedenceOr}, OpAnd: {"AND", precedenceAnd},
	OpEqual: {"=", precedenceComparison}, OpNotEqual: {"<>", precedenceComparison}, OpLess: {"<", precedenceComparison},
	OpLessOrEqual: {"<=", precedenceComparison}, OpGreater: {">", precedenceComparison}, OpGreaterOrEqual: {">=", precedenceComparison},
	OpNullSafeEqual: {"<=>", precedenceComparison}, OpLike: {"LIKE", precedenceComparison},
	OpAdd: {"+", precedenceSum}, OpSubtract: {"-", precedenceSum},
	OpMultiply: {"*", precedenceProduct}, OpDivide: {"/", precedenceProduct}, OpIntegerDivide: {"DIV", precedenceProduct}, OpModulo: {"%", precedenceProduct},
}

// FunctionNames has the SQL name of each operator whose operands are that function's arguments.
var FunctionNames = map[Operator]string{
	OpAbsolute: "ABS", OpRound: "ROUND", OpGreatest: "GREATEST", OpLeast: "LEAST", OpCoalesce: "COALESCE", OpByteLength: "LENGTH",
	OpCharacterLength: "CHAR_LENGTH", OpTrim: "TRIM", OpConcat: "CONCAT", OpIsValidJSON: "JSON_VALID", OpLedgerTime: "LEDGER_TIME",
	OpHex: "HEX", OpUnhex: "UNHEX", OpSHA2: "SHA2", OpUpper: "UPPER", OpLower: "LOWER", OpLeft: "LEFT", OpRight: "RIGHT",
	OpSubstring: "SUBSTRING", OpDate: "DATE", OpDateDifference: "DATEDIFF",
}

var aggregateNames = map[Operator]string{OpCount: "COUNT", OpSum: "SUM", OpMin: "MIN", OpMax: "MAX", OpTotal: "SUM", OpTotalCount: "COUNT"}

type conditionWriter struct {
	Printer
	schema *table.Schema
	text   strings.Builder
	// sources is as in conditionScope.
	sources []*table.PolicySource
}

func (writer *conditionWriter) writeText(parts ...string) {
	for _, part := range parts {
		writer.text.WriteString(part)
	}
}

// isMemberNumber reports whether node is the number of an ENUM or SET column. In SQL that takes an arithmetic context.
func isMemberNumber(node *Node) bool {
	return node.Operator == OpColumn && len(node.Column.Type.Members) > 0
}

// findNegatedPredicate returns the operand of an OpNot that SQL can negate with a keyword of its own, or nil.
func findNegatedPredicate(node *Node) *Node {
	if node.Operator == OpNot && slices.Contains([]Operator{OpIsNull, OpIn, OpLike}, node.Operands[0].Operator) {
		return &node.Operands[0]
	}
	return nil
}

func getPrecedence(node *Node) precedence {
	switch syntax, isInfix := infixOperators[node.Operator]; {
	case isInfix:
		return syntax.precedence
	case node.Operator == OpIsNull, node.Operator == OpIn, findNegatedPredicate(node) != nil:
		return precedenceComparison
	case node.Operator == OpNot:
		return precedenceNot
	case node.Operator == OpAddInterval, isMemberNumber(node):
		return precedenceSum
	case node.Operator == OpNegate, node.Operator == OpConstant && (node.Value.IsFloat() || node.Value.IsExactNumber() && node.Value.Sign() < 0):
		return precedenceUnary
	case node.Operator == OpExists: // The grammar takes it as a condition, not as a value.
		return precedenceComparison
	}
	return precedencePrimary
}

func (writer *conditionWriter) writeNode(node *Node, minPrecedence precedence) {
	if getPrecedence(node) < minPrecedence {
		writer.writeText("(")
		defer writer.writeText(")")
	}
	switch operator := node.Operator; {
	case findNegatedPredicate(node) != nil:
		writer.writePredicate(&node.Operands[0], "NOT ")
	case operator == OpIsNull || operator == OpIn || operator == OpLike:
		writer.writePredicate(node, "")
	case infixOperators[operator].symbol != "":
		writer.writeInfix(node)
	case FunctionNames[operator] != "":
		writer.writeText(FunctionNames[operator], "(")
		writer.writeList(node, 0)
		writer.writeText(")")
	case operator.IsSubquery():
		writer.writeSubquery(node)
	case operator.IsTotal():
		writer.writeCall(aggregateNames[operator]+"(", &node.Operands[0], ")")
	case operator.hasUnit():
		writer.writeUnitOperation(node)
	default:
		writer.writeSpecialForm(node)
	}
}

func (writer *conditionWriter) writeCall(prefix string, operand *Node, suffix string) {
	writer.writeText(prefix)
	writer.writeNode(operand, precedenceLowest)
	writer.writeText(suffix)
}

// writeOperand writes an operand of node. The first one shows the node's collation, unless that is the default.
func (writer *conditionWriter) writeOperand(node *Node, index int, minPrecedence precedence) {
	operand, countsCharacters := &node.Operands[index], node.Operator == OpLike || node.Operator >= OpLeft
	switch {
	case index > 0 || !node.Operator.hasCollation():
	case node.Collation == table.CollationBinary && countsCharacters:
		writer.writeCall("CAST(", operand, " AS BINARY)")
		return
	case !node.Collation.IsByteOrder() && node.Operator <= OpLike:
		writer.writeNode(operand, precedencePrimary)
		writer.writeText(" COLLATE ", node.Collation.String())
		return
	}
	if isMemberNumber(operand) && node.Operator >= OpAdd && node.Operator <= OpModulo {
		writer.writeColumn(operand)
	} else {
		writer.writeNode(operand, minPrecedence)
	}
}

func (writer *conditionWriter) writeList(node *Node, firstIndex int) {
	for index := firstIndex; index < len(node.Operands); index++ {
		if index > firstIndex {
			writer.writeText(", ")
		}
		writer.writeOperand(node, index, precedenceLowest)
	}
}

func (writer *conditionWriter) writeInfix(node *Node) {
	syntax := infixOperators[node.Operator]
	for index := range node.Operands {
		minPrecedence := syntax.precedence + 1
		if index > 0 {
			writer.writeText(" ", syntax.symbol, " ")
		} else if syntax.precedence > precedenceComparison {
			minPrecedence = syntax.precedence // Arithmetic is left-associative.
		}
		writer.writeOperand(node, index, minPrecedence)
	}
}

func (writer *conditionWriter) writePredicate(node *Node, negation string) {
	writer.writeOperand(node, 0, precedenceSum)
	switch node.Operator {
	case OpIsNull:
		writer.writeText(" IS ", negation, "NULL")
	case OpLike:
		writer.writeText(" ", negation, "LIKE ")
		writer.writeNode(&node.Operands[1], precedencePrimary)
	default:
		writer.writeText(" ", negation, "IN (")
		if len(node.Operands) == 2 && node.Operands[1].Operator.IsSubquery() {
			writer.writeCall("(", &node.Operands[1], ")") // Otherwise it would read as IN of a subquery's rows.
		} else {
			writer.writeList(node, 1)
		}
		writer.writeText(")")
	}
}

func (writer *conditionWriter) writeUnitOperation(node *Node) {
	unit := Unit(node.Slot)
	switch {
	case node.Operator == OpAddInterval:
		writer.writeNode(&node.Operands[0], precedenceSum)
		writer.writeText(" + INTERVAL ")
		writer.writeNode(&node.Operands[1], precedenceUnary)
		writer.writeText(" ", UnitNames[unit])
	case node.Operator == OpTimeDifference:
		writer.writeText("TIMESTAMPDIFF(", UnitNames[unit], ", ")
		writer.writeList(node, 0)
		writer.writeText(")")
	case unit == UnitWeek:
		writer.writeCall("WEEKDAY(", &node.Operands[0], ")")
	default:
		writer.writeCall(UnitNames[unit]+"(", &node.Operands[0], ")")
	}
}

func (writer *conditionWriter) writeSpecialForm(node *Node) {
	switch operands := node.Operands; node.Operator {
	case OpConstant:
		writer.writeText(formatLiteral(node.Value))
	case OpColumn:
		writer.writeColumn(node)
		if isMemberNumber(node) {
			writer.writeText(" + 0")
		}
	case OpMemberName:
		writer.writeColumn(&operands[0])
	case OpLookup:
		depth := node.Slot / table.MaxSourceColumns
		if depth < len(writer.sources)-1 {
			writer.writeText(formatAlias(depth), ".")
		}
		writer.writeText(writer.QuoteIdentifier(writer.sources[depth].Columns[node.Slot%table.MaxSourceColumns]))
	case OpNot:
		writer.writeText("NOT ")
		if operands[0].Operator == OpExists {
			writer.writeSubquery(&operands[0])
		} else {
			writer.writeNode(&operands[0], precedencePrimary)
		}
	case OpNegate:
		writer.writeText("-")
		writer.writeNode(&operands[0], precedencePrimary)
	case OpNumberText:
		writer.writeCall("CAST(", &operands[0], " AS CHAR)")
	case OpCastDecimal:
		writer.writeCall("CAST(", &operands[0], " AS DECIMAL(")
		writer.writeList(node, 1)
		writer.writeText("))")
	case OpCase:
		writer.writeText("CASE")
		for ; len(operands) > 1; operands = operands[2:] {
			writer.writeCall(" WHEN ", &operands[0], " THEN ")
			writer.writeNode(&operands[1], precedenceLowest)
		}
		if operands[0].Operator != OpConstant || !operands[0].Value.IsNull() {
			writer.writeCall(" ELSE ", &operands[0], "")
		}
		writer.writeText(" END")
	}
}

func (writer *conditionWriter) writeColumn(node *Node) {
	id := node.Column.ID
	switch {
	case id == 1:
		writer.writeText(table.PartyInputName)
		return
	case id%2 == 0:
		writer.writeText(table.OldInputPrefix)
	default:
		writer.writeText(table.NewInputPrefix)
	}
	writer.writeText(writer.QuoteIdentifier(writer.schema.GetColumn(id / 2).Name))
}

func formatAlias(depth int) string { return "t" + strconv.Itoa(depth+1) }

// needsAlias reports whether a subquery within the one at depth reads that one's row.
func needsAlias(subquery *Node, depth int) (isRead bool) {
	subquery.Walk(func(nested *Node) {
		if nested != subquery && nested.Operator.IsSubquery() {
			nested.Walk(func(node *Node) {
				isRead = isRead || node.Operator == OpLookup && node.Slot/table.MaxSourceColumns == depth
			})
		}
	})
	return isRead
}

func (writer *conditionWriter) writeSubquery(node *Node) {
	source, depth := &writer.schema.Policy.Sources[node.Slot], len(writer.sources)
	writer.sources = append(writer.sources, source)
	switch value := &node.Operands[len(node.Operands)-1]; {
	case node.Operator == OpExists:
		writer.writeText("EXISTS (SELECT 1")
	case node.Operator == OpSelect:
		writer.writeCall("(SELECT ", value, "")
	case node.Operator == OpCount && value.Operator == OpConstant && !value.Value.IsNull():
		writer.writeText("(SELECT COUNT(*)")
	default:
		writer.writeCall("(SELECT "+aggregateNames[node.Operator]+"(", value, ")")
	}
	name := source.Table
	if source.IsOwnTable() {
		name = writer.schema.Name
	}
	writer.writeText(" FROM ")
	if !source.IsOwnTable() && table.FoldName(source.Database) != table.FoldName(writer.schema.Database) {
		writer.writeText(writer.QuoteIdentifier(source.Database), ".")
	}
	writer.writeText(writer.QuoteIdentifier(name))
	// A table's name would hide the qualifier of an outer row.
	if folded := table.FoldName(name); needsAlias(node, depth) || slices.Contains([]string{"old", "new", "t1", "t2", "t3"}, folded) {
		writer.writeText(" AS ", formatAlias(depth))
	}
	writer.writeCall(" WHERE ", &node.Operands[0], ")")
	writer.sources = writer.sources[:depth]
}

var stringEscaper = strings.NewReplacer(`'`, `''`, `\`, `\\`)

func formatLiteral(value table.Value) string {
	switch text := value.Text(); value.Kind() {
	case table.KindString:
		if !utf8.ValidString(text) {
			return "x'" + hex.EncodeToString(value.Bytes()) + "'"
		} else if strings.ContainsFunc(text, display.IsInvisible) {
			return "_utf8mb4 x'" + hex.EncodeToString(value.Bytes()) + "'"
		}
		return "'" + stringEscaper.Replace(text) + "'"
	case table.KindUint:
		if value.Uint() <= math.MaxInt64 {
			return "CAST(" + value.String() + " AS UNSIGNED)"
		}
	case table.KindDecimal:
		if value.Scale() == 0 && value.FitsPrecision(len("18446744073709551615")) {
			return "CAST(" + value.String() + " AS DECIMAL(65, 0))"
		}
	case table.KindFloat32, table.KindFloat64:
		return strconv.FormatFloat(value.Float64(), 'e', -1, 64)
	case table.KindDatetime:
		return "TIMESTAMP('" + strings.TrimSuffix(value.String(), ".000000") + "+00:00')"
	case table.KindTime:
		return "TIME('" + strings.TrimSuffix(value.String(), ".000000") + "')"
	}
	return value.String()
}
