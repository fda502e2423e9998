package template

import (
	"encoding/hex"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

const whitespace = " \t\r\n"

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

// trimBlanks removes leading white space and complete comments, except for those that MySQL executes.
func trimBlanks(text string) string {
	for {
		if text == "" || text[0] > ' ' && text[0] != '/' && text[0] != '#' && text[0] != '-' {
			return text
		}
		text = strings.TrimLeft(text, whitespace)
		suffix, isComment := "", false
		if strings.HasPrefix(text, "/*") && !strings.HasPrefix(text, "/*!") {
			_, suffix, isComment = strings.Cut(text[len("/*"):], "*/")
		} else if strings.HasPrefix(text, "#") || strings.HasPrefix(text, "-- ") {
			_, suffix, isComment = strings.Cut(text, "\n")
		}
		if !isComment {
			return text
		}
		text = suffix
	}
}

func (template *Template) scanToken() bool {
	switch first := template.input[0]; {
	case first == ' ' || first == '\t' || first == '\r' || first == '\n':
		template.skipInput(1)
	case parse.IsWordCharacter(first) && !isDigit(first):
		return template.scanWord()
	case strings.HasPrefix(template.input, "/*"):
		comment, suffix, isTerminated := strings.Cut(template.input[len("/*"):], "*/")
		template.skipInput(len(template.input) - len(suffix))
		if parse.IsTransactionHint(comment) {
			template.TransactionHintCount++
		}
		return isTerminated && !strings.HasPrefix(comment, "!") && !parse.IsVariableHint(comment)
	case first == '#' || strings.HasPrefix(template.input, "-- "):
		line, _, _ := strings.Cut(template.input, "\n")
		template.skipInput(len(line))
	case len(template.Text) == 0:
		return false
	case isDigit(first):
		return template.scanNumber(0)
	case first == '-' && template.isAtCellStart():
		if digits := trimBlanks(template.input[1:]); digits != "" && isDigit(digits[0]) {
			return template.scanNumber(len(template.input) - len(digits))
		}
		return template.scanSymbol(first)
	case first == '\'' || first == '"' || first == '`':
		return template.scanQuoted()
	default:
		return template.scanSymbol(first)
	}
	return true
}

func (template *Template) scanSymbol(symbol byte) bool {
	switch symbol {
	case '(':
		return template.openParenthesis()
	case ')':
		return template.closeParenthesis()
	case ',':
		template.copyComma()
		return true
	case '@':
		template.copyInput(template.measureWord(1))
		return true
	case ';':
		template.finishSelectElement()
		template.Remainder, template.input, template.clause = strings.TrimLeft(template.input[1:], whitespace), "", clauseOther
		return template.Remainder == "" || parse.IsWordCharacter(template.Remainder[0])
	}
	isKnown := strings.IndexByte(".=<>!+-*/%&|^~", symbol) >= 0 && !strings.HasPrefix(template.input, "--")
	template.copyInput(1)
	return isKnown
}

func (template *Template) copyInput(length int) {
	template.Text, template.input, template.previousKeyword = append(template.Text, template.input[:min(length, MaxLength+1)]...), template.input[length:], 0
}

// skipInput separates two tokens by a space, unless the first one ends unambiguously.
func (template *Template) skipInput(length int) {
	template.input = template.input[length:]
	if last := template.getLastByte(); last != ' ' && last != ',' && last != '(' {
		template.Text = append(template.Text, ' ')
	}
}

func (template *Template) getLastByte() byte {
	if len(template.Text) == 0 {
		return ' '
	}
	return template.Text[len(template.Text)-1]
}

func (template *Template) measureWord(start int) int {
	for input := template.input; start < len(input) && parse.IsWordCharacter(input[start]); {
		start++
	}
	return start
}

// addLiteral consumes a literal of length bytes.
func (template *Template) addLiteral(literal scalar.Parameter, length int) {
	if template.keepsLiterals || template.clause == clauseKeys {
		template.copyInput(length)
		return
	}
	suffix := template.input[length:]
	if next := trimBlanks(suffix); template.isAtCellStart() && next != "" && (next[0] == ',' || next[0] == ')') {
		suffix = next
	} else {
		template.hasNestedParameter = true
	}
	template.Text, template.input, template.previousKeyword = append(template.Text, '?'), suffix, 0
	template.Parameters = append(template.Parameters, literal)
}

func (template *Template) scanWord() bool {
	word := template.input[:template.measureWord(0)]
	keyword := findKeyword(word)
	switch suffix := template.input[len(word):]; {
	case len(template.Text) == 0:
		return template.scanVerb(word, keyword)
	case keyword.isIn(keywordHexadecimalPrefix) && strings.HasPrefix(suffix, "'"):
		digits, _, isTerminated := strings.Cut(suffix[1:], "'")
		if !isTerminated {
			return false
		}
		return template.addHexadecimal(digits, len("x''")+len(digits))
	case keyword.isIn(keywordBinaryIntroducer) && strings.HasPrefix(strings.TrimPrefix(suffix, " "), "'"):
		suffix = strings.TrimPrefix(suffix, " ")
		content, length := parse.ReadQuoted(suffix)
		template.addLiteral(scalar.Parameter{Value: table.NewString(content), Form: scalar.FormBinary}, len(template.input)-len(suffix)+length)
		return length > 0
	case template.isAtSavepointName():
		template.takeSavepointName(word, len(word))
	case keyword.isIn(keywordNull) && template.isAtCellStart():
		template.addLiteral(scalar.Parameter{}, len(word))
	default:
		template.copyKeyword(word, keyword)
	}
	return true
}

func (template *Template) scanVerb(verb string, keyword keywordSet) bool {
	template.copyKeyword(verb, keyword)
	if keyword.isIn(insertVerbs) {
		template.clause, template.isInsert = clauseInsertTarget, true
	}
	template.namesSavepoint = keyword.isIn(savepointVerbs)
	return template.isInsert || template.namesSavepoint || keyword.isIn(otherVerbs)
}

func (template *Template) scanQuoted() bool {
	quote := template.input[0]
	value, length := parse.ReadQuoted(template.input)
	isIdentifier := quote == '`' || quote == '"' && template.ansiQuotes
	if isIdentifier && quote == '"' && strings.Contains(template.input[:length], `\`) {
		return false // ReadQuoted takes it for an escape character.
	}
	if isIdentifier && template.isAtSavepointName() {
		template.takeSavepointName(value, length)
		return value != ""
	}
	isJSONPath := strings.HasSuffix(strings.TrimRight(table.NewBytes(template.Text).Text(), "> "), "-")
	if isIdentifier || isJSONPath || template.previousKeyword.isIn(keywordsBeforeLiteralString) {
		template.copyInput(length)
	} else {
		template.addLiteral(scalar.Parameter{Value: table.NewString(value)}, length)
	}
	return length > 0
}

// scanNumber consumes a number whose digits begin at start. If that is not 0, a minus sign precedes them.
func (template *Template) scanNumber(start int) bool {
	length := template.measureWord(start)
	if digits, isHexadecimal := strings.CutPrefix(template.input[:length], "0x"); isHexadecimal {
		if digits == "" {
			return false
		}
		return template.addHexadecimal(digits, length)
	}
	if strings.HasPrefix(template.input[length:], ".") {
		length = template.measureWord(length + 1)
	}
	if suffix := template.input[length:]; template.input[length-1]|0x20 == 'e' && suffix != "" && (suffix[0] == '+' || suffix[0] == '-') {
		length = template.measureWord(length + 1)
	}
	text := template.input[:length]
	if start > 1 {
		text = "-" + text[start:]
	}
	number, isValid := scalar.ParseNumericLiteral(text)
	template.addLiteral(number, length)
	return isValid
}

func (template *Template) addHexadecimal(digits string, length int) bool {
	content, err := hex.DecodeString(digits)
	template.addLiteral(scalar.Parameter{Value: table.NewBytes(content), Form: scalar.FormHexadecimal}, length)
	return err == nil
}

func (template *Template) isAtSavepointName() bool {
	return template.namesSavepoint && template.previousKeyword.isIn(keywordSavepoint)
}

func (template *Template) takeSavepointName(name string, length int) {
	template.Text, template.input, template.previousKeyword, template.SavepointName = append(template.Text, 's'), template.input[length:], 0, strings.Clone(name)
}
