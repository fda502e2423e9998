package parse

import "slices"

var writeKeywords = []string{"INSERT", "REPLACE", "UPDATE", "DELETE", "LOAD", "BATCH", "CREATE", "ALTER", "DROP", "RENAME", "TRUNCATE"}

// IsWriteStatement reports whether the first keyword of text is that of a write. The rest of text may be invalid.
func IsWriteStatement(text string) bool {
	return slices.ContainsFunc(writeKeywords, newCursor(text, Options{}).current.matches)
}
