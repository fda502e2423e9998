package fastpath

import (
	"bytes"
	"encoding/hex"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxTupleShapes limits the distinct tuples in the template of an INSERT.
const maxTupleShapes = 16

// template is a text statement with placeholders for its literals. In the VALUES list of an INSERT, each
// distinct tuple appears once, so the template does not depend on the number of rows.
//
// The scanner recognizes only common syntax. It need not reject invalid SQL, because the template is parsed.
type template struct {
	text      []byte
	arguments []table.Value
	// rowShapes has, for each row of an INSERT, the index of its tuple in text.
	rowShapes []uint8

	input  string // the unread part
	clause clause
	depth  int
	// keepsLiterals is set inside parentheses such as those of DECIMAL(10, 2), where the grammar needs literals.
	keepsLiterals bool
	previousWord  string
	tupleStart    int
	shapes        [][]byte
}

type clause uint8

const (
	clauseStart clause = iota
	clauseSelectList
	clauseInsertTarget
	clauseValues
	clauseOther
)

// scanStatement reports whether text is one SELECT, INSERT, UPDATE or DELETE that has a template.
func (template *template) scanStatement(text string) bool {
	template.input = text
	for template.input != "" {
		if !template.scanToken() || len(template.text) > maxStatementLength {
			return false
		}
	}
	return template.clause != clauseStart
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

const whitespace = " \t\r\n"

func (template *template) scanToken() bool {
	switch first := template.input[0]; {
	case first == ' ' || first == '\t' || first == '\r' || first == '\n':
		template.input = template.input[1:]
		template.appendSpace()
	case strings.HasPrefix(template.input, "/*"):
		comment, suffix, isTerminated := strings.Cut(template.input[len("/*"):], "*/")
		template.input = suffix
		template.appendSpace()
		return isTerminated && !strings.HasPrefix(comment, "!") && !strings.HasPrefix(comment, "M!")
	case parse.IsWordCharacter(first) && !isDigit(first):
		return template.scanWord()
	case template.clause == clauseStart:
		return false
	case isDigit(first), first == '-' && template.isAtTupleElement():
		return template.scanNumber()
	case first == '\'':
		value, length := parse.ReadQuoted(template.input)
		template.addArgument(table.NewString(value), length)
		return length > 0
	case first == '`':
		_, length := parse.ReadQuoted(template.input)
		template.copyInput(length)
		return length > 0
	case first == ';':
		template.input = strings.TrimLeft(template.input[1:], whitespace)
		return template.input == ""
	case first == '(' || first == ')':
		return template.scanParenthesis()
	case strings.IndexByte(",.=<>!+-*", first) < 0 || strings.HasPrefix(template.input, "--"):
		return false
	default:
		template.copyInput(1)
	}
	return true
}

func (template *template) copyInput(length int) {
	template.text, template.input, template.previousWord = append(template.text, template.input[:length]...), template.input[length:], ""
}

// appendSpace separates two tokens, unless the first one ends unambiguously.
func (template *template) appendSpace() {
	if last := template.getLastByte(); last != ' ' && last != ',' && last != '(' {
		template.text = append(template.text, ' ')
	} else if template.clause == clauseSelectList && template.depth > 0 {
		template.text = append(template.text, ' ') // The spaces are part of the result column's name.
	}
}

func (template *template) getLastByte() byte {
	if len(template.text) == 0 {
		return ' '
	}
	return template.text[len(template.text)-1]
}

func (template *template) isAtTupleElement() bool {
	last := template.getLastByte()
	return template.clause == clauseValues && template.depth == 1 && (last == '(' || last == ',')
}

func (template *template) addArgument(value table.Value, length int) {
	template.text, template.input, template.previousWord = append(template.text, '?'), template.input[length:], ""
	template.arguments = append(template.arguments, value)
}

func (template *template) measureWord(start int) int {
	for start < len(template.input) && parse.IsWordCharacter(template.input[start]) {
		start++
	}
	return start
}

func isOneOf(word string, keywords ...string) bool {
	for _, keyword := range keywords {
		if len(word) == len(keyword) && strings.EqualFold(word, keyword) {
			return true
		}
	}
	return false
}

func (template *template) scanWord() bool {
	word := template.input[:template.measureWord(0)]
	switch {
	case template.clause == clauseStart && isOneOf(word, "select"):
		template.clause = clauseSelectList
	case template.clause == clauseStart && isOneOf(word, "insert"):
		template.clause = clauseInsertTarget
	case template.clause == clauseStart:
		if template.clause = clauseOther; !isOneOf(word, "update", "delete") {
			return false
		}
	case isOneOf(word, "x") && strings.HasPrefix(template.input[1:], "'"):
		digits, _, isTerminated := strings.Cut(template.input[len("x'"):], "'")
		return isTerminated && template.addHexadecimal(digits, len("x''")+len(digits))
	case isOneOf(word, "null") && template.isAtTupleElement():
		template.addArgument(table.Value{}, len(word))
		return true
	case template.depth > 0:
	case template.clause == clauseInsertTarget && isOneOf(word, "values"):
		template.clause = clauseValues
	case template.clause == clauseValues, template.clause == clauseSelectList && isOneOf(word, "from"):
		template.clause = clauseOther
	}
	template.copyInput(len(word))
	template.previousWord = word
	return true
}

func (template *template) scanNumber() bool {
	length := template.measureWord(1)
	if strings.HasPrefix(template.input[length:], ".") {
		length = template.measureWord(length + 1)
	}
	literal := template.input[:length]
	if template.keepsLiterals || template.clause == clauseSelectList && literal == "1" {
		template.copyInput(length)
		return true
	}
	if digits, isHexadecimal := strings.CutPrefix(literal, "0x"); isHexadecimal {
		return digits != "" && template.addHexadecimal(digits, length)
	}
	number, isValid := compile.ParseNumber(literal)
	template.addArgument(number, length)
	return isValid
}

func (template *template) addHexadecimal(digits string, length int) bool {
	content, err := hex.DecodeString(digits)
	if !isOneOf(template.previousWord, "_binary") {
		template.text = append(template.text, "_binary "...)
	}
	template.addArgument(table.NewBytes(content), length)
	return err == nil
}

func (template *template) scanParenthesis() bool {
	isOpening := template.input[0] == '('
	template.keepsLiterals = isOpening && isOneOf(template.previousWord, "decimal", "now", "current_timestamp")
	if template.depth == 0 {
		template.tupleStart = len(template.text)
	}
	if template.copyInput(1); isOpening {
		template.depth++
		return true
	}
	if template.depth--; template.depth == 0 && template.clause == clauseValues {
		return template.finishTuple()
	}
	return template.depth >= 0
}

// finishTuple removes the last tuple and its comma if the template already has an equal one.
func (template *template) finishTuple() bool {
	tuple := template.text[template.tupleStart:]
	for index, shape := range template.shapes {
		if bytes.Equal(shape, tuple) {
			prefix, hasComma := bytes.CutSuffix(template.text[:template.tupleStart], []byte(","))
			template.text, template.rowShapes = bytes.TrimRight(prefix, " "), append(template.rowShapes, uint8(index))
			return hasComma
		}
	}
	template.rowShapes, template.shapes = append(template.rowShapes, uint8(len(template.shapes))), append(template.shapes, tuple)
	return len(template.shapes) <= maxTupleShapes
}
