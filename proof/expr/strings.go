package expr

import (
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/table"
)

// evaluateString returns a string operand, or NULL.
func (evaluator *Evaluator) evaluateString(node *Node, operandIndex int) table.Value {
	operand := evaluator.evaluateNode(&node.Operands[operandIndex])
	if operand.Kind() == table.KindUint && node.Operator == OpMemberName {
		operand = table.NewString(node.Operands[0].Column.Type.FormatValue(operand))
	}
	if !operand.IsNull() && operand.Kind() != table.KindString {
		return evaluator.recordTypeError(node, operand)
	}
	if node.Operator == OpByteLength {
		return operand
	}
	if !evaluator.chargeWork(workPerScannedByte * len(operand.Text())) {
		return table.Value{}
	}
	return operand
}

func (evaluator *Evaluator) evaluateStringOperation(node *Node) table.Value {
	first := evaluator.evaluateString(node, 0)
	if first.IsNull() {
		return first
	}
	switch node.Operator {
	case OpMemberName:
		return first
	case OpByteLength:
		return table.NewInt(int64(len(first.Text())))
	case OpCharacterLength:
		return table.NewInt(int64(utf8.RuneCountInString(first.Text())))
	case OpTrim:
		return table.NewString(strings.Trim(first.Text(), " "))
	case OpIsValidJSON:
		jsonType := table.Type{Kind: table.TypeJSON}
		return table.NewBool(jsonType.ValidateValue(first) == nil)
	case OpLike:
		pattern := evaluator.evaluateString(node, 1)
		if pattern.IsNull() {
			return pattern
		}
		chargeStep := func() bool { return evaluator.chargeWork(evaluator.getPatternStepWork()) }
		return table.NewBool(MatchPattern(first.Text(), pattern.Text(), node.Collation, chargeStep))
	case OpConcat:
		text := []byte(first.Text())
		for index := 1; index < len(node.Operands); index++ {
			operand := evaluator.evaluateString(node, index)
			if operand.IsNull() {
				return operand
			}
			text = append(text, operand.Text()...)
		}
		return table.NewBytes(text)
	}
	return evaluator.recordTypeError(node, first)
}

// MatchPattern implements LIKE. After a mismatch it backtracks only to the most recent percent sign.
// It calls takeStep, unless that is nil, before each character, and stops with a meaningless result if that returns false.
func MatchPattern(text, pattern string, collation table.Collation, takeStep func() bool) bool {
	var retryText, retryPattern string
	canRetry := false
	for text != "" && (takeStep == nil || takeStep()) {
		if canRetry && len(pattern) == len(retryPattern) && pattern != "" && areDifferentLetters(pattern[0], text[0]) {
			// This is the common step, in a search for the first character after a percent sign.
			length := 1
			for takeStep == nil && length < len(text) && areDifferentLetters(pattern[0], text[length]) {
				length++
			}
			text, retryText = text[length:], text[length:]
			continue
		}
		expected, patternSuffix := cutCharacter(pattern, collation)
		if expected == "%" {
			canRetry, retryText, retryPattern, pattern = true, text, patternSuffix, patternSuffix
			continue
		}
		isWildcard := expected == "_"
		if expected == `\` && patternSuffix != "" {
			expected, patternSuffix = cutCharacter(patternSuffix, collation)
		}
		switch actual, textSuffix := cutCharacter(text, collation); {
		case isWildcard || collation.Compare(expected, actual) == 0:
			text, pattern = textSuffix, patternSuffix
		case canRetry:
			_, retryText = cutCharacter(retryText, collation)
			text, pattern = retryText, retryPattern
		default:
			return false
		}
	}
	return strings.TrimLeft(pattern, "%") == ""
}

func cutCharacter(text string, collation table.Collation) (character, suffix string) {
	length := min(len(text), 1)
	if collation != table.CollationBinary {
		_, length = utf8.DecodeRuneInString(text)
	}
	return text[:length], text[length:]
}

func (evaluator *Evaluator) getPatternStepWork() int {
	if evaluator.Rules.MetersIndirectCosts() {
		return workPerPatternStep
	}
	return workPerCollatedByte
}

// areDifferentLetters reports whether expected is an ASCII letter or digit that no collation equates with actual.
func areDifferentLetters(expected, actual byte) bool {
	const caseBit = 'a' - 'A'
	isAlphanumeric := expected|caseBit-'a' < 26 || expected-'0' < 10
	return isAlphanumeric && actual < utf8.RuneSelf && expected|caseBit != actual|caseBit
}
