package table

import (
	"regexp"
	"strings"
)

// quotedNamePattern matches a leading identifier in backquotes, in which a backquote is doubled.
var quotedNamePattern = regexp.MustCompile("^`(?:[^`]|``)+`")

// FormatQualifiedName returns "database.name", with backquotes around a part that SplitQualifiedName would otherwise misread.
func FormatQualifiedName(database, name string) string {
	quoteName := func(text string) string { return "`" + strings.ReplaceAll(text, "`", "``") + "`" }
	if strings.Contains(database, ".") || strings.HasPrefix(database, "`") {
		database = quoteName(database)
	}
	if strings.HasPrefix(name, "`") {
		name = quoteName(name)
	}
	return database + "." + name
}

// SplitQualifiedName is the inverse of FormatQualifiedName. It splits text at the first dot outside a leading pair
// of backquotes. Without such a dot, it returns defaultDatabase.
func SplitQualifiedName(text, defaultDatabase string) (database, name string) {
	quotedLength := len(quotedNamePattern.FindString(text))
	offset := strings.IndexByte(text[quotedLength:], '.')
	if offset < 0 {
		return defaultDatabase, unquoteName(text)
	}
	return unquoteName(text[:quotedLength+offset]), unquoteName(text[quotedLength+offset+1:])
}

func unquoteName(text string) string {
	if text == "" || quotedNamePattern.FindString(text) != text {
		return text
	}
	return strings.ReplaceAll(text[1:len(text)-1], "``", "`")
}
