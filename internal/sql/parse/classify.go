package parse

import (
	"regexp"
	"slices"
)

var passwordClause = regexp.MustCompile(`(?i)\bidentified\b|\bset\s+password\b`)

var writeKeywords = []string{"INSERT", "REPLACE", "UPDATE", "DELETE", "LOAD", "BATCH", "CREATE", "ALTER", "DROP", "RENAME", "TRUNCATE"}

// IsWriteStatement reports whether the first keyword of text is that of a write. The rest of text may be invalid.
func IsWriteStatement(text string) bool {
	return slices.ContainsFunc(writeKeywords, newCursor(text, Options{}).current.matches)
}

// RedactFirstStatement returns the first statement of text, which may be invalid, or a placeholder if that can contain a password.
func RedactFirstStatement(text string, options Options) string {
	cursor := newCursor(text, options)
	canDefineAccount := cursor.current.matchesAny("create", "alter", "grant", "set", "prepare")
	for !cursor.isAtEnd() && cursor.current.text != ";" {
		cursor.advance()
	}
	if text = text[:cursor.current.offset]; canDefineAccount && passwordClause.MatchString(text) {
		return "(account statement)"
	}
	return text
}
