package parse

import "strings"

// maxMaskedLength limits the result of MaskFirstStatement, in bytes.
const maxMaskedLength = 1024

// MaskFirstStatement returns the first statement of text for a log: without comments, and with ? for each literal and its sign.
func MaskFirstStatement(text string, options Options) string {
	var masked strings.Builder
	lexer, previous, isAfterLiteral := lexer{text: text, ansiQuotes: options.AnsiQuotes}, token{}, false
	for current := lexer.readToken(); current.kind != tokenEnd && current.text != ";"; previous, current = current, lexer.readToken() {
		shown, isAdjacent := current.text, previous.getEnd() == current.offset
		continuesNumber := isAfterLiteral && isAdjacent && (current.text == "." || previous.text == ".")
		isLiteral := continuesNumber || isLiteralStart(previous, current, lexer)
		if isLiteral {
			shown = "?"
		}
		if !isLiteral || !isAfterLiteral {
			if masked.Len()+len(shown) >= maxMaskedLength {
				return masked.String() + "..."
			} else if masked.Len() > 0 && !isAdjacent {
				masked.WriteByte(' ')
			}
			masked.WriteString(shown)
		}
		isAfterLiteral = isLiteral
	}
	return masked.String()
}

// isLiteralStart reports whether current is a literal, or the sign or decimal point that starts one. lookahead follows current.
func isLiteralStart(previous, current token, lookahead lexer) bool {
	switch {
	case current.text[0] == '"': // A statement may have been prepared before sql_mode got ANSI_QUOTES.
		return true
	case current.kind == tokenString || startsWithDigit(current) || current.matchesAny("true", "false"):
		return true
	case current.matches("null"):
		return !previous.matchesAny("is", "not")
	case current.text == "." || current.text == "-":
		next := lookahead.readToken()
		isSubtraction := next.offset > current.getEnd() && (previous.kind != tokenSymbol || previous.matchesAny(")", "?"))
		return !isSubtraction && (startsWithDigit(next) || next.text == ".")
	}
	return false
}

func startsWithDigit(word token) bool {
	return word.kind == tokenWord && word.text[0] >= '0' && word.text[0] <= '9'
}
