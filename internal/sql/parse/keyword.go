package parse

import (
	"cmp"
	"context"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/dolthub/vitess/go/vt/vterrors"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// nonReservedWords are likely names that MySQL accepts unquoted everywhere, but that the
// library's grammar treats as keywords in some positions.
var nonReservedWords = strings.Fields(`
	account action active admin after algorithm attribute audit_admin authentication avg chain channel checksum
	client close code columns comment connection copy count current data date day definition description directory
	encrypted end engine error errors escape event events exchange exclusive expire extract fields file filter first
	fixed format full general global handler hash history hosts hour import initial instant language last level list
	local locked log logs manual master max member memory min minute mode month name names national network next now
	number offline offset online open optional options organization owner password plan point position process query
	random reference remove role rule second security sequence serial session share shared signed source start status
	storage stream subject sum tables text time timestamp transaction type unknown user validation value variables
	variance version view visible warnings week work year`)

const (
	// maxQuotedWords and maxRepairedSize bound the repeated parsing of one statement.
	maxQuotedWords  = 16
	maxRepairedSize = 64 << 10
)

// parseTreeOrAbandon is parseTree, but does not wait for a long statement once ctx has ended. After an error, statement is unusable.
func (statement *Statement) parseTreeOrAbandon(ctx context.Context, options Options) error {
	if len(statement.Text) <= maxUninterruptedLength || ctx.Done() == nil {
		return statement.parseTree(options)
	}
	parseErr, err := notify.ComputeOrAbandon(ctx, func() error { return statement.parseTree(options) })
	return cmp.Or(err, parseErr)
}

// parseTree sets Tree. After a syntax error it edits Text and tries again: it removes redundant parentheses around
// queries, rewrites :=, SUBSTRING, frame offsets, nested joins, EXISTS or index types, or quotes the one of
// nonReservedWords at or just after which the parser has stopped.
func (statement *Statement) parseTree(options Options) error {
	var firstErr error
	for range maxQuotedWords {
		tree, err := ast.ParseWithOptions(context.Background(), statement.Text, options)
		statement.Tree = tree
		if err == nil && strings.Contains(statement.Text, assignmentMarker+"(@") {
			return statement.buildAssignments()
		} else if err == nil {
			return nil
		}
		syntaxError, _ := vterrors.AsSyntaxError(err)
		firstErr = cmp.Or(firstErr, err)
		isEdited := len(statement.Text) <= maxRepairedSize && (statement.markAssignments(options) || statement.removeQueryParentheses(options) ||
			statement.replaceSubstringKeywords(options) || statement.markFractionalOffsets(options) ||
			statement.parenthesizeNestedJoins(options) || statement.quoteWordBefore(syntaxError.Position-1, options) ||
			statement.parenthesizeExists(options) || statement.removeLeadingIndexTypes(options))
		if !isEdited {
			break
		}
	}
	return sqlerror.NewError(sqlerror.CodeSyntax, "%s", firstErr.Error())
}

// quoteWordBefore considers the last two tokens that start before offset.
func (statement *Statement) quoteWordBefore(offset int, options Options) (isQuoted bool) {
	var candidates [2]token
	for cursor := newCursor(statement.Text, options); !cursor.isAtEnd() && cursor.current.offset < offset; {
		candidates = [2]token{cursor.advance(), candidates[0]}
	}
	for _, word := range candidates {
		if slices.ContainsFunc(nonReservedWords, word.matches) {
			statement.Text = statement.Text[:word.offset] + QuoteIdentifier(word.text) + statement.Text[word.getEnd():]
			return true
		}
	}
	return false
}
