// Package sqllexer finds the boundaries of MySQL's words, quotations and comments. The server's parser, its statement
// templates and the clients' script splitter all read SQL through it, so they cannot disagree on what is quoted.
package sqllexer

import "strings"

// Kind classifies a Lexeme.
type Kind uint8

// The kinds of lexemes.
const (
	// Symbol is any single byte that starts no other lexeme.
	Symbol Kind = iota
	// Space is one byte of white space.
	Space
	// Word is a keyword, an unquoted identifier or digits.
	Word
	String
	QuotedIdentifier
	// LineComment ends before its line feed.
	LineComment
	// BlockComment includes hints and executable comments.
	BlockComment
)

// Lexeme describes the start of a text.
type Lexeme struct {
	Kind Kind
	// IsUnterminated says that the text ends within a quotation or a block comment.
	IsUnterminated bool
	// Length includes quotes and the delimiters of a comment. It is at least 1.
	Length int
}

var wordCharacters = func() (isWordCharacter [256]bool) {
	for character := range isWordCharacter {
		isWordCharacter[character] = character|0x20 >= 'a' && character|0x20 <= 'z' || character >= '0' && character <= '9' ||
			character == '_' || character == '$' || character >= 0x80
	}
	return isWordCharacter
}()

// FindWordEnd returns the first index from start on at which text has no character of a Word.
func FindWordEnd(text string, start int) int {
	for start < len(text) && wordCharacters[text[start]] {
		start++
	}
	return start
}

// ReadLexeme returns the first lexeme of text, which must not be empty. With ansiQuotes, double quotes delimit identifiers.
func ReadLexeme(text string, ansiQuotes bool) Lexeme {
	switch first := text[0]; {
	case wordCharacters[first]:
		return Lexeme{Kind: Word, Length: FindWordEnd(text, 1)}
	case first == ' ' || first >= '\t' && first <= '\r':
		return Lexeme{Kind: Space, Length: 1}
	case first == '`' || first == '"' && ansiQuotes:
		return readQuotation(text, QuotedIdentifier)
	case first == '\'' || first == '"':
		return readQuotation(text, String)
	case first == '#' || strings.HasPrefix(text, "--") && (len(text) == 2 || text[2] <= ' '):
		line, _, _ := strings.Cut(text, "\n")
		return Lexeme{Kind: LineComment, Length: len(line)}
	case strings.HasPrefix(text, "/*"):
		_, suffix, isTerminated := strings.Cut(text[len("/*"):], "*/")
		return Lexeme{Kind: BlockComment, IsUnterminated: !isTerminated, Length: len(text) - len(suffix)}
	}
	return Lexeme{Kind: Symbol, Length: 1}
}

// readQuotation searches for the quotes, which is much faster than reading a long value bytewise.
func readQuotation(text string, kind Kind) Lexeme {
	for start := 1; ; {
		offset := strings.IndexByte(text[start:], text[0])
		if offset < 0 {
			return Lexeme{Kind: kind, IsUnterminated: true, Length: len(text)}
		}
		backslashCount := offset - len(strings.TrimRight(text[start:start+offset], `\`))
		switch start += offset + 1; {
		case kind == String && backslashCount%2 == 1:
		case start < len(text) && text[start] == text[0]:
			start++
		default:
			return Lexeme{Kind: kind, Length: start}
		}
	}
}

var stringEscapes = map[byte]string{'0': "\x00", 'b': "\b", 'n': "\n", 'r': "\r", 't': "\t", 'Z': "\x1a", '%': `\%`, '_': `\_`}

// Unquote returns the value of quotation, which is a lexeme of the kind String or QuotedIdentifier. A value without escapes aliases it.
func Unquote(quotation string, kind Kind) string {
	if content := quotation[1:max(len(quotation)-1, 1)]; strings.IndexByte(content, '\\') < 0 && strings.IndexByte(content, quotation[0]) < 0 {
		return content
	}
	var value strings.Builder
	for index := 1; index < len(quotation)-1; index++ {
		isEscape := quotation[index] == '\\' && kind == String
		if isEscape || quotation[index] == quotation[0] {
			index++
		}
		if !isEscape {
			value.WriteByte(quotation[index])
		} else if replacement, isSpecial := stringEscapes[quotation[index]]; isSpecial {
			value.WriteString(replacement)
		} else {
			value.WriteByte(quotation[index])
		}
	}
	return value.String()
}
