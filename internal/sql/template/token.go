package template

import (
	"encoding/hex"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/sqllexer"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

const whitespace = " \t\r\n"

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

// isPlainBlank reports whether lexeme, the start of text, is white space or a comment that a template may omit. The set must not
// change, because the fingerprint of a request, which another release may compare, depends on whether it has a template.
func isPlainBlank(text string, lexeme sqllexer.Lexeme) bool {
	switch lexeme.Kind {
	case sqllexer.Space:
		return text[0] != '\v' && text[0] != '\f'
	case sqllexer.LineComment:
		return text[0] == '#' || strings.HasPrefix(text, "-- ")
	}
	return lexeme.Kind == sqllexer.BlockComment && !lexeme.IsUnterminated && !strings.HasPrefix(text, "/*!")
}

// trimBlanks removes the leading lexemes that satisfy isPlainBlank.
func trimBlanks(text string) string {
	for text != "" && text[0] != ',' && text[0] != ')' { // These follow most literals.
		lexeme := sqllexer.ReadLexeme(text, false)
		if !isPlainBlank(text, lexeme) {
			break
		}
		text = text[lexeme.Length:]
	}
	return text
}

func (template *Template) scanToken() bool {
	input := template.input
	if input[0] == ' ' {
		template.skipInput(1)
		return true
	}
	switch first, lexeme := input[0], sqllexer.ReadLexeme(input, template.ansiQuotes); {
	case lexeme.Kind == sqllexer.Word && !isDigit(first):
		return template.scanWord(input[:lexeme.Length])
	case isPlainBlank(input, lexeme):
		template.skipInput(lexeme.Length)
		return lexeme.Kind != sqllexer.BlockComment || template.scanComment(input[len("/*"):lexeme.Length-len("*/")])
	case len(template.Text) == 0 || lexeme.IsUnterminated:
		return false
	case lexeme.Kind == sqllexer.Word:
		return template.scanNumber(0)
	case lexeme.Kind == sqllexer.String || lexeme.Kind == sqllexer.QuotedIdentifier:
		return template.scanQuoted(lexeme)
	case lexeme.Kind != sqllexer.Symbol:
		return false
	case first == '-' && template.isAtCellStart():
		if digits := trimBlanks(input[1:]); digits != "" && isDigit(digits[0]) {
			return template.scanNumber(len(input) - len(digits))
		}
	}
	return template.scanSymbol(input[0])
}

func (template *Template) scanComment(body string) bool {
	if parse.IsTransactionHint(body) {
		template.TransactionHintCount++
	}
	return !parse.IsVariableHint(body)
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
		return template.Remainder == "" || sqllexer.ReadLexeme(template.Remainder, template.ansiQuotes).Kind == sqllexer.Word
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
	return sqllexer.FindWordEnd(template.input, start)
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

func (template *Template) scanWord(word string) bool {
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
		quotation := sqllexer.ReadLexeme(suffix, false)
		content := sqllexer.Unquote(suffix[:quotation.Length], quotation.Kind)
		template.addLiteral(scalar.Parameter{Value: table.NewString(content), Form: scalar.FormBinary}, len(template.input)-len(suffix)+quotation.Length)
		return !quotation.IsUnterminated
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

func (template *Template) scanQuoted(lexeme sqllexer.Lexeme) bool {
	length, isIdentifier := lexeme.Length, lexeme.Kind == sqllexer.QuotedIdentifier
	quotation := template.input[:length]
	if isIdentifier && quotation[0] == '"' && strings.Contains(quotation, `\`) {
		return false // As in isPlainBlank, no release has a template for it.
	}
	if isIdentifier && template.isAtSavepointName() {
		template.takeSavepointName(sqllexer.Unquote(quotation, lexeme.Kind), length)
		return template.SavepointName != ""
	}
	isJSONPath := strings.HasSuffix(strings.TrimRight(table.NewBytes(template.Text).Text(), "> "), "-")
	if isIdentifier || isJSONPath || template.previousKeyword.isIn(keywordsBeforeLiteralString) {
		template.copyInput(length)
	} else {
		template.addLiteral(scalar.Parameter{Value: table.NewString(sqllexer.Unquote(quotation, lexeme.Kind))}, length)
	}
	return true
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
