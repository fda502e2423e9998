package parse

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// The hints that replace the statements SET idempotency_key, START TRANSACTION and COMMIT.
const (
	HintIdempotencyKey    = "IDEMPOTENCY_KEY"
	HintStartTransaction  = "START_TRANSACTION"
	HintCommitTransaction = "COMMIT_TRANSACTION"
)

// TransactionHints are the hints of a statement that act on its session. The zero value is none.
type TransactionHints struct {
	StartsTransaction, CommitsTransaction, HasKey bool
	// HasPlaceholder says that the key is the statement's first parameter, and not Key.
	HasPlaceholder bool
	// NeedsOwnTransaction marks a statement that cannot be part of an open transaction, such as BEGIN or CREATE.
	NeedsOwnTransaction bool
	// Key may alias the statement's text.
	Key string
	// keyStart and keyEnd delimit the key's source text.
	keyStart, keyEnd int
}

// CountComments returns the number of comments that hold the hints, which is at most 1.
func (hints *TransactionHints) CountComments() int {
	if hints.StartsTransaction || hints.CommitsTransaction || hints.HasKey {
		return 1
	}
	return 0
}

// RemoveKey takes the text from which hints were read, and returns a text that is equal for all keys.
func (hints *TransactionHints) RemoveKey(text string) string {
	if !hints.HasKey {
		return text
	}
	return text[:hints.keyStart] + "''" + text[hints.keyEnd:]
}

// IsTransactionHint reports whether the body of a comment names a transaction hint, wherever that comment is.
func IsTransactionHint(body string) bool {
	return strings.HasPrefix(body, "+") && (containsName(body, HintIdempotencyKey) || containsName(body, HintStartTransaction) || containsName(body, HintCommitTransaction))
}

// containsName reports whether text contains name in any case. name must have an underscore, which makes the search fast.
func containsName(text, name string) bool {
	prefixLength := strings.IndexByte(name, '_')
	for offset := prefixLength; offset < len(text); offset++ {
		distance := strings.IndexByte(text[offset:], '_')
		if distance < 0 {
			break
		}
		offset += distance
		if candidate := text[offset-prefixLength:]; len(candidate) >= len(name) && strings.EqualFold(candidate[:len(name)], name) {
			return true
		}
	}
	return false
}

// ErrMisplacedHint refuses a transaction hint that ReadTransactionHints has not read, because ignoring it would lose its guarantee.
var ErrMisplacedHint = sqlerror.NewError(sqlerror.CodeSyntax, "Syntax error: the hint %s must directly follow the first keyword of BEGIN, START TRANSACTION or a write. "+
	"The hint %s, with or without it, must follow that of a query or a write of rows, and the hint %s that of INSERT, REPLACE, UPDATE or DELETE",
	HintIdempotencyKey, HintStartTransaction, HintCommitTransaction)

// ReadTransactionHints reads the comment after the first keyword of text, whose remainder may be invalid.
// With an error, it returns the hints that it has found so far.
func ReadTransactionHints(text string, options Options) (hints TransactionHints, _ error) {
	statement := lexer{text: text, ansiQuotes: options.AnsiQuotes}
	keyword := statement.readToken()
	body, offset := readHintComment(text, keyword.getEnd())
	if body == "" && keyword.matches("START") {
		body, offset = readHintComment(text, statement.readToken().getEnd())
	}
	if !IsTransactionHint(body) {
		return hints, nil
	}
	comment := lexer{text: text[:offset+len(body)], offset: offset}
	for name := comment.readToken(); name.kind != tokenEnd; name = comment.readToken() {
		switch {
		case name.matchesAny(HintStartTransaction, HintCommitTransaction):
			hints.StartsTransaction = hints.StartsTransaction || name.matches(HintStartTransaction)
			hints.CommitsTransaction = hints.CommitsTransaction || name.matches(HintCommitTransaction)
			if comment.readToken().text != "(" || comment.readToken().text != ")" {
				return hints, newExpectationError(name, strings.ToUpper(name.text)+"()")
			}
		case name.matches(HintIdempotencyKey):
			if isRepeated := hints.HasKey; !hints.readKey(&comment) || isRepeated {
				return hints, newExpectationError(name, "one "+HintIdempotencyKey+"('key') whose key does not contain */")
			}
		}
	}
	return hints, hints.checkStatement(text, keyword)
}

// readHintComment returns the body of a hint comment at offset or after white space, and the offset of that body.
// The body is empty if there is none. It includes the plus sign, and is the rest of text if the comment does not end.
func readHintComment(text string, offset int) (body string, bodyOffset int) {
	for offset < len(text) && text[offset] <= ' ' {
		offset++
	}
	if !strings.HasPrefix(text[offset:], "/*+") {
		return "", 0
	}
	body, _, _ = strings.Cut(text[offset+len("/*"):], "*/")
	return body, offset + len("/*")
}

func (hints *TransactionHints) readKey(comment *lexer) (isValid bool) {
	opening, argument, closing := comment.readToken(), comment.readToken(), comment.readToken()
	hints.HasKey, hints.HasPlaceholder, hints.keyStart, hints.keyEnd = true, argument.text == "?", argument.offset, argument.getEnd()
	isValid = opening.text == "(" && (hints.HasPlaceholder || argument.kind == tokenString) && closing.text == ")"
	if isValid && !hints.HasPlaceholder {
		hints.Key = unquote(argument)
	}
	return isValid
}

// checkStatement sets NeedsOwnTransaction, and fails unless the statement that starts with keyword can have the hints.
func (hints *TransactionHints) checkStatement(text string, keyword token) error {
	if keyword.matches("WITH") {
		keyword = newCursor(text, Options{}).findMainKeyword()
	}
	switch {
	case hints.CommitsTransaction && (!keyword.matchesAny(rowWriteKeywords...) || keyword.matches("LOAD")):
		// A driver that fails to read the file of LOAD DATA ends it normally, and reports that only after the reply.
	case keyword.matchesAny(rowWriteKeywords...), hints.StartsTransaction && keyword.matchesAny("SELECT", "DO"):
		return nil
	case !hints.StartsTransaction && (keyword.matchesAny("BEGIN", "START", "GRANT", "REVOKE") || IsWriteStatement(text)):
		hints.NeedsOwnTransaction = true
		return nil
	}
	return ErrMisplacedHint
}
