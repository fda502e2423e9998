package parse

import (
	"context"
	"strconv"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// Batch is BATCH LIMIT n with a write statement, whose text is split around its WHERE clause.
type Batch struct {
	RowCount int
	// Options select the grammar of the fragments.
	Options Options
	// Table supplies the rows, and SelectList is that of INSERT ... SELECT.
	Table      ast.TableName
	SelectList ast.SelectExprs
	// Head precedes the WHERE clause and contains Source, the reference to Table. Tail follows the clause.
	Head, Source, Condition, Tail Fragment
}

// Fragment is a part of a statement's text, with the range of the placeholders in it.
type Fragment struct {
	Text                         string
	FirstParameter, EndParameter int
}

var errBatchForm = sqlerror.NewNotSupportedError("this statement after BATCH LIMIT; expected UPDATE, DELETE or INSERT ... SELECT " +
	"on one table, without WITH, joins, DISTINCT, GROUP BY, HAVING, ORDER BY, LIMIT or executable comments")

// parseBatch is ParseFirst for a cursor that is after the words BATCH LIMIT.
func parseBatch(ctx context.Context, cursor *cursor) (statement *Statement, remainder string, err error) {
	rowCount, err := strconv.Atoi(cursor.current.text)
	if err != nil || rowCount < 1 {
		cursor.failSyntax("a positive number of rows")
		return nil, "", cursor.err
	}
	cursor.advance()
	verb, hintCount := cursor.current, cursor.lexer.transactionHintCount
	if !verb.matches("UPDATE") && !verb.matches("DELETE") && !verb.matches("INSERT") && !verb.matches("REPLACE") {
		return nil, "", errBatchForm
	}
	statement, remainder, err = ParseFirst(ctx, cursor.lexer.text[verb.offset:], cursor.options)
	if err != nil {
		return nil, "", err
	}
	statement.TransactionHintCount += hintCount
	statement.Batch = &Batch{RowCount: rowCount, Options: cursor.options}
	if !statement.Batch.findTable(statement.Tree) || !statement.Batch.splitText(cursor) {
		return nil, "", errBatchForm
	}
	return statement, remainder, nil
}

// findTable reports whether the statement treats each row of one table independently of the others.
func (batch *Batch) findTable(tree ast.Statement) (isSupported bool) {
	var sources ast.TableExprs
	switch tree := tree.(type) {
	case *ast.Update:
		sources, isSupported = tree.TableExprs, tree.OrderBy == nil && tree.Limit == nil
	case *ast.Delete:
		sources, isSupported = tree.TableExprs, tree.OrderBy == nil && tree.Limit == nil && len(tree.Targets) == 0
	case *ast.Insert:
		if query, isSelect := tree.Rows.(*ast.Select); isSelect {
			sources, batch.SelectList = query.From, query.SelectExprs
			isSupported = query.OrderBy == nil && query.Limit == nil && query.GroupBy == nil && query.Having == nil && query.With == nil && !query.QueryOpts.Distinct
		}
	}
	if !isSupported || len(sources) != 1 {
		return false
	}
	source, isSupported := sources[0].(*ast.AliasedTableExpr)
	if isSupported {
		batch.Table, isSupported = source.Expr.(ast.TableName)
	}
	return isSupported
}

// textPosition is an offset in a statement, with the number of placeholders before it.
type textPosition struct{ offset, parameterCount int }

// clauseScanner finds the keywords outside parentheses.
type clauseScanner struct {
	*cursor
	// end follows the last consumed token, so a fragment that ends there has no trailing comment.
	end textPosition
}

// skipTo stops before the first of phrases, or at the end of the statement.
func (scanner *clauseScanner) skipTo(phrases ...string) textPosition {
	for depth, isQualified := 0, false; !scanner.isAtEnd() && !scanner.current.matches(";"); {
		for _, phrase := range phrases {
			if lookahead := *scanner.cursor; depth == 0 && !isQualified && lookahead.accept(phrase) {
				return scanner.end
			}
		}
		current := scanner.advance()
		scanner.end.offset, isQualified = current.getEnd(), current.matches(".") || current.matches("@")
		switch {
		case current.matches("("):
			depth++
		case current.matches(")"):
			depth--
		case current.matches("?"):
			scanner.end.parameterCount++
		}
	}
	return scanner.end
}

// readFragment returns the text from the current token up to the first of phrases.
func (scanner *clauseScanner) readFragment(phrases ...string) Fragment {
	start := textPosition{scanner.current.offset, scanner.end.parameterCount}
	return scanner.sliceFragment(start, scanner.skipTo(phrases...))
}

func (scanner *clauseScanner) sliceFragment(start, end textPosition) Fragment {
	return Fragment{scanner.lexer.text[min(start.offset, end.offset):end.offset], start.parameterCount, end.parameterCount}
}

func (batch *Batch) splitText(cursor *cursor) (isSupported bool) {
	const tailStart = "ON DUPLICATE KEY"
	scanner, start := clauseScanner{cursor: cursor}, textPosition{offset: cursor.current.offset}
	if cursor.accept("UPDATE") {
		cursor.accept("IGNORE")
	} else {
		scanner.skipTo("FROM")
		cursor.accept("FROM")
	}
	batch.Source = scanner.readFragment("SET", "WHERE", tailStart)
	batch.Head, batch.Condition.Text = scanner.sliceFragment(start, scanner.skipTo("WHERE", tailStart)), "TRUE"
	if cursor.accept("WHERE") {
		batch.Condition = scanner.readFragment(tailStart)
	}
	batch.Tail = scanner.readFragment()
	return batch.Source.Text != "" && !cursor.lexer.hasConditionalComment
}
