package parse

import (
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/sqllexer"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	// tokenWord is a keyword, an unquoted identifier or digits.
	tokenWord
	tokenQuotedIdentifier
	tokenString
	tokenSymbol
)

type token struct {
	kind tokenKind
	// text is the source text, with quotes.
	text   string
	offset int
}

func (token token) getEnd() int { return token.offset + len(token.text) }

// matches reports whether the token is the keyword or symbol.
func (token token) matches(text string) bool { return strings.EqualFold(token.text, text) }

// lexer splits text into tokens as far as is needed to find the end of a
// statement, measure it, and recognize syntax that the library's grammar lacks
// or discards. It skips comments, except for executable ones.
type lexer struct {
	text       string
	offset     int
	ansiQuotes bool
	// hasConditionalComment is set by any /*! comment, whatever its version.
	hasConditionalComment bool
	isInsideExecutable    bool
	hasUnterminatedText   bool
	// transactionHintCount is the number of skipped comments that satisfy IsTransactionHint.
	transactionHintCount int
}

func (lexer *lexer) readToken() token {
	for lexer.offset < len(lexer.text) {
		rest := lexer.text[lexer.offset:]
		lexeme := sqllexer.ReadLexeme(rest, lexer.ansiQuotes)
		lexer.hasUnterminatedText = lexer.hasUnterminatedText || lexeme.IsUnterminated
		switch {
		case lexeme.Kind == sqllexer.Word:
			return lexer.takeToken(tokenWord, lexeme.Length)
		case lexeme.Kind == sqllexer.String:
			return lexer.takeToken(tokenString, lexeme.Length)
		case lexeme.Kind == sqllexer.QuotedIdentifier:
			return lexer.takeToken(tokenQuotedIdentifier, lexeme.Length)
		case lexeme.Kind == sqllexer.BlockComment && !lexeme.IsUnterminated:
			lexer.skipComment(rest[:lexeme.Length])
		case lexeme.Kind != sqllexer.Symbol:
			lexer.offset += lexeme.Length
		case lexer.isInsideExecutable && strings.HasPrefix(rest, "*/"):
			lexer.isInsideExecutable = false
			lexer.offset += len("*/")
		default:
			return lexer.takeToken(tokenSymbol, 1)
		}
	}
	return token{kind: tokenEnd, offset: len(lexer.text)}
}

func (lexer *lexer) takeToken(kind tokenKind, size int) token {
	lexer.offset += size
	return token{kind: kind, text: lexer.text[lexer.offset-size : lexer.offset], offset: lexer.offset - size}
}

// skipComment enters comment instead if it is executable.
func (lexer *lexer) skipComment(comment string) {
	body, size := comment[len("/*"):len(comment)-len("*/")], len(comment)
	code, isConditional := strings.CutPrefix(body, "!")
	if !isConditional {
		if IsTransactionHint(body) {
			lexer.transactionHintCount++
		}
		lexer.offset += size
		return
	}
	digits := code[:len(code)-len(strings.TrimLeft(code, "0123456789"))]
	if len(digits) < len("50001") {
		digits = "" // A shorter number is code, not a version.
	}
	if version, _ := strconv.Atoi(digits); version <= MySQLVersion || version == ExtensionVersion {
		lexer.isInsideExecutable, size = true, len("/*!")+len(digits)
	}
	lexer.offset, lexer.hasConditionalComment = lexer.offset+size, true
}

// cursor is a position in a statement's tokens, for recursive-descent parsing.
// After the first syntax error it matches nothing, so callers check err once.
type cursor struct {
	options Options
	lexer   lexer
	current token
	err     error
}

func newCursor(text string, options Options) *cursor {
	cursor := &cursor{options: options, lexer: lexer{text: text, ansiQuotes: options.AnsiQuotes}}
	cursor.advance()
	return cursor
}

func (cursor *cursor) advance() token {
	previous := cursor.current
	cursor.current = cursor.lexer.readToken()
	return previous
}

func (cursor *cursor) isAtEnd() bool { return cursor.current.kind == tokenEnd }

// accept consumes the space-separated keywords and symbols if they come next.
func (cursor *cursor) accept(phrase string) bool {
	start := *cursor
	for word := range strings.SplitSeq(phrase, " ") {
		if !cursor.current.matches(word) {
			*cursor = start
			return false
		}
		cursor.advance()
	}
	return true
}

func (cursor *cursor) expect(phrase string) {
	if !cursor.accept(phrase) {
		cursor.failSyntax(phrase)
	}
}

// newExpectationError reports an offset instead of the text of actual, which may be a password.
func newExpectationError(actual token, expected string) error {
	return sqlerror.NewError(sqlerror.CodeSyntax, "Syntax error at position %d: expected %s", actual.offset+1, expected)
}

func (cursor *cursor) failSyntax(expected string) {
	cursor.fail(newExpectationError(cursor.current, expected))
}

func (cursor *cursor) fail(err error) {
	if cursor.err == nil {
		cursor.err, cursor.lexer.offset = err, len(cursor.lexer.text)
		cursor.advance()
	}
}

func (cursor *cursor) finish() error {
	if !cursor.isAtEnd() {
		cursor.failSyntax("the end of the statement")
	}
	return cursor.err
}

// readName consumes an identifier or a string and returns its value.
func (cursor *cursor) readName() string {
	if cursor.current.kind == tokenEnd || cursor.current.kind == tokenSymbol {
		cursor.failSyntax("a name")
		return ""
	}
	return unquote(cursor.advance())
}

// unquote copies the value of a quoted token, so that it does not keep the statement's text in memory.
func unquote(token token) string {
	switch token.kind {
	case tokenWord:
		return token.text
	case tokenString:
		return strings.Clone(sqllexer.Unquote(token.text, sqllexer.String))
	case tokenQuotedIdentifier:
		return strings.Clone(sqllexer.Unquote(token.text, sqllexer.QuotedIdentifier))
	}
	return ""
}

var stringQuoter = strings.NewReplacer(`\`, `\\`, `'`, `''`, "\x00", `\0`, "\n", `\n`, "\r", `\r`)

// QuoteString returns value as an SQL string literal.
func QuoteString(value string) string { return "'" + stringQuoter.Replace(value) + "'" }

// QuoteIdentifier returns name as a quoted SQL identifier.
func QuoteIdentifier(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }
