package parse

import (
	"strings"
	"unicode/utf8"
)

// The limits count the tokens of the lexer, so the library's tokenizer must read the same tokens. The edits in
// this file remove or refuse the text that it reads differently.

// wildcardEscaper doubles the backslash of \_ and \% in a string token. MySQL keeps that backslash in the value,
// and the library's tokenizer removes it.
var wildcardEscaper = strings.NewReplacer(`\\`, `\\`, `\_`, `\\_`, `\%`, `\\%`)

// variableCharacters are those that the tokenizer accepts in the quoted name of any variable.
const variableCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_."

// tokenizerEditor collects the edits for one statement.
type tokenizerEditor struct {
	text  string
	edits []edit
	// isInSystemVariable is set from @@ to the end of the name, in which the tokenizer takes quotes for letters.
	isInSystemVariable bool
}

func (editor *tokenizerEditor) replaceToken(replaced token, replacement string) {
	editor.edits = append(editor.edits, edit{replaced.offset, replaced.getEnd(), replacement})
}

// visitToken adds the edits for current and for the text between it and previous.
func (editor *tokenizerEditor) visitToken(beforePrevious, previous, current token) error {
	if previous.kind == tokenEnd {
		return nil
	}
	// Comments are removed, because the tokenizer executes those for MariaDB and for other versions.
	separator := editor.text[previous.getEnd():current.offset]
	if strings.TrimLeft(separator, " \t\r\n") != "" {
		editor.edits = append(editor.edits, edit{previous.getEnd(), current.offset, " "})
	}
	isAdjacent, isQuoted := separator == "", current.kind == tokenString || current.kind == tokenQuotedIdentifier
	continuesName := editor.isInSystemVariable && (current.kind != tokenSymbol || current.text == ".")
	editor.isInSystemVariable = isAdjacent && (continuesName || previous.text == "@" && current.text == "@")
	if current.kind == tokenWord && previous.text != "@" && !editor.isInSystemVariable && hasDollarAfterNonASCII(current.text) {
		editor.replaceToken(current, QuoteIdentifier(current.text))
	}
	if !isQuoted {
		return nil
	}
	switch content := current.text[1:max(len(current.text)-1, 1)]; {
	case editor.isInSystemVariable:
		if strings.Trim(content, variableCharacters) != "" {
			return newExpectationError(current, "the name of a system variable")
		}
	case isAdjacent && previous.text == "@":
		return editor.editQuotedName(current, content, beforePrevious.kind != tokenSymbol && beforePrevious.getEnd() == previous.offset)
	case isAdjacent && current.text[0] == '\'' && previous.matchesAny("x", "b"):
		if previous.matches("b") && strings.Trim(content, "01") != "" || strings.Trim(content, "0123456789abcdefABCDEF") != "" {
			return newExpectationError(current, "digits")
		}
	case current.kind == tokenString && (strings.Contains(content, `\_`) || strings.Contains(content, `\%`)):
		editor.replaceToken(current, wildcardEscaper.Replace(current.text))
	}
	return nil
}

// editQuotedName handles the name of a user variable, or the host of an account if canBeHost is set. The tokenizer
// accepts the former only in backquotes, and would read @'a' as the column @ with the alias a.
func (editor *tokenizerEditor) editQuotedName(name token, content string, canBeHost bool) error {
	switch {
	case content != "" && strings.Trim(content, variableCharacters+" ") == "":
		editor.replaceToken(name, QuoteIdentifier(content))
	case canBeHost:
		editor.replaceToken(name, QuoteString(unquote(name)))
	default:
		return newExpectationError(name, "a variable name of ASCII letters, digits, spaces, underscores and periods")
	}
	return nil
}

// hasDollarAfterNonASCII reports whether word is an identifier that the tokenizer would end at its dollar sign.
func hasDollarAfterNonASCII(word string) bool {
	return word[0] >= utf8.RuneSelf && strings.Contains(word, "$")
}
