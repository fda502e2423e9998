package expr

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"math"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/table"
)

// workPerTextFunction covers the allocation of a result, or the last block of a hash.
const workPerTextFunction = 256

// evaluateInteger returns an operand that must be an exact number, rounded and saturated to the range of an int64.
func (evaluator *Evaluator) evaluateInteger(node *Node, operandIndex int) (integer int64, isNull bool) {
	operand := evaluator.evaluateNode(&node.Operands[operandIndex])
	if !operand.IsNull() && !operand.IsExactNumber() {
		operand = evaluator.recordTypeError(node, operand)
	}
	if operand.IsNull() {
		return 0, true
	}
	evaluator.chargeNumber(operand)
	if coefficient, fits := operand.Rescale(0).Coefficient(); fits {
		return max(coefficient, -math.MaxInt64), false
	}
	return int64(operand.Sign()) * math.MaxInt64, false
}

func (evaluator *Evaluator) evaluateTextFunction(node *Node) table.Value {
	evaluator.chargeWork(workPerTextFunction)
	if node.Operator == OpNumberText {
		return evaluator.evaluateNumberText(node)
	}
	operand := evaluator.evaluateString(node, 0)
	if operand.IsNull() {
		return operand
	}
	var counts [2]int64
	for index := 1; index < len(node.Operands); index++ {
		count, isNull := evaluator.evaluateInteger(node, index)
		if isNull {
			return table.Value{}
		}
		counts[index-1] = count
	}
	switch node.Operator {
	case OpHex:
		return table.NewBytes(shiftLetters(hex.AppendEncode(nil, operand.Bytes()), 'a', 'A'))
	case OpUnhex:
		return decodeHex(operand.Text())
	case OpSHA2:
		return computeSHA2(operand.Bytes(), counts[0])
	case OpUpper:
		return table.NewBytes(shiftLetters([]byte(operand.Text()), 'a', 'A'))
	case OpLower:
		return table.NewBytes(shiftLetters([]byte(operand.Text()), 'A', 'a'))
	}
	return table.NewString(cutSubstring(node, operand.Text(), counts))
}

func (evaluator *Evaluator) evaluateNumberText(node *Node) table.Value {
	number := evaluator.evaluateNode(&node.Operands[0])
	switch {
	case number.IsNull():
		return number
	case !number.IsExactNumber():
		return evaluator.recordTypeError(node, number)
	}
	evaluator.chargeNumber(number)
	return table.NewString(number.String())
}

// shiftLetters replaces, in place, the 26 letters that start at from with those that start at to.
func shiftLetters(text []byte, from, to byte) []byte {
	for index, character := range text {
		if character-from < 26 {
			text[index] = character - from + to
		}
	}
	return text
}

func decodeHex(digits string) table.Value {
	if len(digits)%2 == 1 {
		digits = "0" + digits
	}
	decoded, err := hex.DecodeString(digits)
	if err != nil {
		return table.Value{}
	}
	return table.NewBytes(decoded)
}

func computeSHA2(content []byte, bitCount int64) table.Value {
	var digest []byte
	switch bitCount {
	case 224:
		digest = new(sha256.Sum224(content))[:]
	case 0, 256:
		digest = new(sha256.Sum256(content))[:]
	case 384:
		digest = new(sha512.Sum384(content))[:]
	case 512:
		digest = new(sha512.Sum512(content))[:]
	default:
		return table.Value{}
	}
	return table.NewBytes(hex.AppendEncode(nil, digest))
}

// cutSubstring applies OpLeft, OpRight or OpSubstring. counts are the operands after text.
func cutSubstring(node *Node, text string, counts [2]int64) string {
	countsBytes, totalLength := node.Collation == table.CollationBinary, int64(len(text))
	if !countsBytes {
		totalLength = int64(utf8.RuneCountInString(text))
	}
	start, length := int64(0), counts[0]
	switch position := counts[0]; {
	case node.Operator == OpRight:
		start = totalLength - min(max(length, 0), totalLength)
	case node.Operator == OpSubstring && position > 0:
		start, length = position-1, counts[1]
	case node.Operator == OpSubstring:
		start, length = totalLength+position, counts[1]
	}
	if start < 0 || start >= totalLength || length <= 0 {
		return ""
	}
	length = min(length, totalLength-start)
	if countsBytes || totalLength == int64(len(text)) {
		return text[start : start+length]
	}
	text = text[measureCharacters(text, start):]
	return text[:measureCharacters(text, length)]
}

// measureCharacters returns the byte length of the first count characters of text.
func measureCharacters(text string, count int64) int {
	for offset := range text {
		if count == 0 {
			return offset
		}
		count--
	}
	return len(text)
}
