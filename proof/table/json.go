package table

import (
	"strings"
	"unicode/utf8"
)

// isValidJSON reports whether text is one RFC 8259 value in UTF-8, nested at most MaxJSONDepth deep. Duplicate
// member names and escapes of unpaired surrogates are valid. The result decides outcomes, so it does not come
// from encoding/json, whose rules a Go release may change.
func isValidJSON(text string) bool {
	scanner := jsonScanner{text}
	return utf8.ValidString(text) && scanner.skipElement(MaxJSONDepth) && scanner.unread == ""
}

// Each skip method of jsonScanner reports whether it consumed what it names.
type jsonScanner struct{ unread string }

// skipElement consumes a value and the whitespace around it.
func (scanner *jsonScanner) skipElement(maxDepth int) bool {
	scanner.trimWhitespace()
	isValid := scanner.unread != "" && scanner.skipValue(maxDepth)
	scanner.trimWhitespace()
	return isValid
}

func (scanner *jsonScanner) skipValue(maxDepth int) bool {
	switch scanner.unread[0] {
	case '{':
		return scanner.skipContainer("}", maxDepth)
	case '[':
		return scanner.skipContainer("]", maxDepth)
	case '"':
		return scanner.skipString()
	case 't', 'f', 'n':
		return scanner.skipPrefix("true") || scanner.skipPrefix("false") || scanner.skipPrefix("null")
	}
	return scanner.skipNumber()
}

func (scanner *jsonScanner) skipContainer(terminator string, maxDepth int) bool {
	if maxDepth == 0 {
		return false
	}
	scanner.unread = scanner.unread[1:]
	scanner.trimWhitespace()
	for separator := ""; !scanner.skipPrefix(terminator); separator = "," {
		if !scanner.skipPrefix(separator) || terminator == "}" && !scanner.skipMemberName() || !scanner.skipElement(maxDepth-1) {
			return false
		}
	}
	return true
}

func (scanner *jsonScanner) skipMemberName() bool {
	scanner.trimWhitespace()
	isString := scanner.skipString()
	scanner.trimWhitespace()
	return isString && scanner.skipPrefix(":")
}

func (scanner *jsonScanner) skipString() bool {
	isValid := scanner.skipPrefix(`"`)
	for isValid && scanner.unread != "" {
		character := scanner.unread[0]
		scanner.unread = scanner.unread[1:]
		if character == '"' {
			return true
		}
		isValid = character >= ' ' && (character != '\\' || scanner.skipEscape())
	}
	return false
}

func (scanner *jsonScanner) skipEscape() bool {
	if !scanner.skipPrefix("u") {
		return scanner.skipOneOf(`"\/bfnrt`)
	}
	for range 4 {
		if !scanner.skipOneOf("0123456789abcdefABCDEF") {
			return false
		}
	}
	return true
}

func (scanner *jsonScanner) skipNumber() bool {
	scanner.skipPrefix("-")
	if !scanner.skipPrefix("0") && !scanner.skipDigits() || scanner.skipPrefix(".") && !scanner.skipDigits() {
		return false
	}
	if !scanner.skipOneOf("eE") {
		return true
	}
	scanner.skipOneOf("+-")
	return scanner.skipDigits()
}

func (scanner *jsonScanner) skipDigits() bool {
	count := 0
	for count < len(scanner.unread) && scanner.unread[count]-'0' <= 9 {
		count++
	}
	scanner.unread = scanner.unread[count:]
	return count > 0
}

func (scanner *jsonScanner) skipPrefix(prefix string) (isFound bool) {
	scanner.unread, isFound = strings.CutPrefix(scanner.unread, prefix)
	return isFound
}

func (scanner *jsonScanner) skipOneOf(characters string) bool {
	if scanner.unread == "" || strings.IndexByte(characters, scanner.unread[0]) < 0 {
		return false
	}
	scanner.unread = scanner.unread[1:]
	return true
}

func (scanner *jsonScanner) trimWhitespace() {
	if scanner.unread != "" && scanner.unread[0] <= ' ' {
		scanner.unread = strings.TrimLeft(scanner.unread, " \t\r\n")
	}
}
