package parse

import (
	"regexp"
	"slices"
)

var passwordClause = regexp.MustCompile(`(?i)\bidentified\b|\bset\s+password\b`)

var (
	rowWriteKeywords = []string{"INSERT", "REPLACE", "UPDATE", "DELETE", "LOAD"}
	writeKeywords    = slices.Concat(rowWriteKeywords, []string{"BATCH", "CREATE", "ALTER", "DROP", "RENAME", "TRUNCATE"})
)

// IsWriteStatement reports whether the main keyword of text is that of a write. The rest of text may be invalid.
func IsWriteStatement(text string) bool {
	return newCursor(text, Options{}).findMainKeyword().matchesAny(writeKeywords...)
}

// IsRowWriteStatement is IsWriteStatement for the writes that can be part of a transaction.
func IsRowWriteStatement(text string) bool {
	return newCursor(text, Options{}).findMainKeyword().matchesAny(rowWriteKeywords...)
}

// IsSelectStatement reports whether the main keyword of text is SELECT.
func IsSelectStatement(text string) bool {
	return newCursor(text, Options{}).findMainKeyword().matches("SELECT")
}

// HasWriteStatement is IsWriteStatement for any of the statements in text.
func HasWriteStatement(text string, options Options) bool {
	for cursor := newCursor(text, options); !cursor.isAtEnd(); cursor.advance() {
		if cursor.findMainKeyword().matchesAny(writeKeywords...) {
			return true
		}
		cursor.skipToStatementEnd()
	}
	return false
}

// findMainKeyword advances to the first token of a statement after its WITH clause.
func (cursor *cursor) findMainKeyword() token {
	if !cursor.current.matches("WITH") {
		return cursor.current
	}
	for !cursor.isAtStatementEnd() {
		if cursor.advance().text != "(" {
			continue
		}
		if cursor.skipPastClosingParenthesis(); !cursor.current.matchesAny("AS", ",") {
			break
		}
	}
	return cursor.current
}

func (cursor *cursor) isAtStatementEnd() bool { return cursor.isAtEnd() || cursor.current.text == ";" }

func (cursor *cursor) skipToStatementEnd() {
	for !cursor.isAtStatementEnd() {
		cursor.advance()
	}
}

// skipPastClosingParenthesis starts after the opening one.
func (cursor *cursor) skipPastClosingParenthesis() {
	for depth := 1; depth > 0 && !cursor.isAtStatementEnd(); {
		switch cursor.advance().text {
		case "(":
			depth++
		case ")":
			depth--
		}
	}
}

// RedactFirstStatement returns the first statement of text, which may be invalid, or a placeholder if that can contain a password.
func RedactFirstStatement(text string, options Options) string {
	cursor := newCursor(text, options)
	canDefineAccount := cursor.current.matchesAny("create", "alter", "grant", "set", "prepare")
	cursor.skipToStatementEnd()
	if text = text[:cursor.current.offset]; canDefineAccount && passwordClause.MatchString(text) {
		return "(account statement)"
	}
	return text
}
