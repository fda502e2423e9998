package parse

import "hash/maphash"

// maxPatternTokenCount limits the memory of a TextPattern. The tokens beyond it are not compared.
const maxPatternTokenCount = 512

var (
	tokenHashSeed   = maphash.MakeSeed()
	placeholderHash = hashToken("?")
	commaHash       = hashToken(",")
	semicolonHash   = hashToken(";")
)

func hashToken(text string) uint64 { return maphash.String(tokenHashSeed, text) }

// TextPattern recognizes the texts that a driver builds from a text with placeholders.
type TextPattern struct {
	tokenHashes []uint64
	isTruncated bool
}

// NewTextPattern does not retain text, which may be invalid or have several statements.
func NewTextPattern(text string, options Options) TextPattern {
	var hashes []uint64
	cursor := newCursor(text, options)
	for !cursor.isAtEnd() && len(hashes) < maxPatternTokenCount {
		if hash := hashToken(cursor.advance().text); hash != semicolonHash || !cursor.isAtEnd() {
			hashes = append(hashes, hash)
		}
	}
	return TextPattern{tokenHashes: hashes, isTruncated: !cursor.isAtEnd()}
}

// MatchesText reports whether text is the pattern with a literal for each placeholder.
// As in a rewritten batch, it may have further rows and further statements.
func (pattern TextPattern) MatchesText(text string, options Options) bool {
	cursor := newCursor(text, options)
	for _, expected := range pattern.tokenHashes {
		for expected != commaHash && cursor.accept(", (") {
			cursor.skipPastClosingParenthesis()
		}
		if expected == placeholderHash && cursor.acceptLiteral() {
			continue
		} else if hashToken(cursor.advance().text) != expected {
			return false
		}
	}
	return pattern.isTruncated || cursor.isAtEnd() || cursor.accept(";") || cursor.accept(", (")
}

// acceptLiteral consumes the tokens of a literal if one comes next.
func (cursor *cursor) acceptLiteral() bool {
	start := *cursor
	if cursor.current.matchesAny("_binary", "x", "b", "n", "date", "time", "timestamp", "-") {
		cursor.advance()
	}
	first := cursor.advance()
	if first.kind == tokenString || first.matchesAny("null", "true", "false") {
		return true
	} else if first.kind != tokenWord || first.text[0] < '0' || first.text[0] > '9' {
		*cursor = start
		return false
	}
	last := first
	if cursor.accept(".") {
		last = cursor.advance()
	}
	if last.kind == tokenWord && last.text[len(last.text)-1]|0x20 == 'e' && (cursor.accept("-") || cursor.accept("+")) {
		cursor.advance()
	}
	return true
}
