package parse

import "strings"

// ReadQuoted reads the string or backquoted identifier at the start of text. length includes the quotes,
// and is 0 if the closing one is missing. A value without escapes aliases text.
func ReadQuoted(text string) (value string, length int) {
	value, suffix, isTerminated := strings.Cut(text[1:], text[:1])
	if isTerminated && strings.IndexByte(value, '\\') < 0 && !strings.HasPrefix(suffix, text[:1]) {
		return value, len(text) - len(suffix)
	}
	kind, lexer := tokenString, lexer{text: text}
	if text[0] == '`' {
		kind = tokenQuotedIdentifier
	}
	if quoted := lexer.readQuoted(kind); !lexer.hasUnterminatedText {
		return unquote(quoted), len(quoted.text)
	}
	return "", 0
}

// CountTokens returns the number of tokens in the first statement of text.
func CountTokens(text string, options Options) (count int) {
	for cursor := newCursor(text, options); !cursor.isAtEnd() && cursor.current.text != ";"; cursor.advance() {
		count++
	}
	return count
}
