// Package parse turns SQL text into statements. It uses the grammar of the SQL
// library and adds what that lacks: limits that hold before the parser recurses,
// VinterDB's own syntax, and the refusal by name of syntax that the grammar
// accepts and then discards.
package parse

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

const (
	// MySQLVersion is the newest version whose /*!NNNNN ... */ comments are executed.
	MySQLVersion = 80033
	// ExtensionVersion marks comments that VinterDB executes and that MySQL and
	// MariaDB skip, so that one dump loads into all three.
	ExtensionVersion = 99999

	// MaxParenthesisDepth limits nested parentheses.
	MaxParenthesisDepth = 100
	// MaxExpressionDepth limits the depth of the syntax tree. A chain of n
	// operators has depth n.
	MaxExpressionDepth = 2000
	// MaxSelectDepth limits nested subqueries.
	MaxSelectDepth = 16
	// MaxJoinTableCount limits the tables of one FROM clause.
	MaxJoinTableCount = 61
	// maxPathTokenCount bounds the recursion of the parser, which runs before the
	// tree can be measured. A stack overflow would end the process.
	maxPathTokenCount = 200_000
	// maxUninterruptedLength is the length up to which parsing a statement ignores its context.
	maxUninterruptedLength = 64 << 10
)

// Options are the parts of sql_mode that change the grammar.
type Options = ast.ParserOptions

// Statement is one parsed statement. Either Tree or Command is set.
type Statement struct {
	// Text is the statement without its semicolon and comments. The content of executable comments remains.
	Text           string
	Tree           ast.Statement
	Command        Command
	ParameterCount int

	// Batch is set if Tree follows BATCH LIMIT, which Text omits.
	Batch *Batch
	// Policy is the POLICY clause of CREATE TABLE or ALTER TABLE.
	Policy *Policy
	// ImportGrant is set for GRANT IMPORT and REVOKE IMPORT, whose Tree is an empty *ast.DDL.
	ImportGrant *ImportGrant
	// Erasure is set for ERASE HISTORY, whose Tree is an empty *ast.DDL.
	Erasure *Erasure
	// Conversion is the clause of Tree for ALTER TABLE ... CONVERT TO CHARACTER SET, or nil. The
	// grammar does not distinguish it from a change of the table's default.
	Conversion *ast.AlterCollationSpec
	// IsChained is set by AND CHAIN after COMMIT or ROLLBACK.
	IsChained bool
	// DiscardsResult marks DO, whose Tree is a SELECT.
	DiscardsResult bool
	// LocksRows is set if a SELECT has FOR UPDATE.
	LocksRows bool
	// ReadsHistory is set if a table has AS OF.
	ReadsHistory bool
	// HasVariableHint is set by a SET_VAR hint that should change the effect of the statement. Text omits it.
	HasVariableHint bool
	// TransactionHintCount is the number of comments that satisfy IsTransactionHint, in any position. Text omits them.
	TransactionHintCount int
	// Timeout, unless 0, is from a hint such as MAX_EXECUTION_TIME. It replaces the session's max_execution_time.
	Timeout time.Duration

	// conversionNumber is the position of Conversion among the clauses, starting at 1, or 0.
	conversionNumber int
}

// Parse parses text, which must hold exactly one statement.
func Parse(text string, options Options) (*Statement, error) {
	return ParseContext(context.Background(), text, options)
}

// ParseContext is Parse, except that it returns the error of ctx if that ends while a long statement is parsed.
func ParseContext(ctx context.Context, text string, options Options) (*Statement, error) {
	statement, remainder, err := ParseFirst(ctx, text, options)
	if err == nil && remainder != "" {
		return nil, sqlerror.NewError(sqlerror.CodeSyntax, "Syntax error at position %d: expected one statement", len(text)-len(remainder)+1)
	}
	return statement, err
}

// ParseFirst parses the first statement of text. remainder is empty if no other
// statement follows. ctx is as for ParseContext.
func ParseFirst(ctx context.Context, text string, options Options) (statement *Statement, remainder string, err error) {
	if strings.TrimSpace(text) == "" {
		return nil, "", sqlerror.NewError(sqlerror.CodeEmptyQuery, "Query was empty")
	}
	if cursor := newCursor(text, options); cursor.accept("BATCH LIMIT") {
		return parseBatch(ctx, cursor)
	}
	statement = &Statement{}
	if remainder, err = statement.scanText(ctx, text, options); err != nil {
		return nil, "", err
	}
	statement.separateTableOptions(options)
	statement.removeTemporaryEngine(options)
	cursor := newCursor(statement.Text, options)
	if statement.ImportGrant = parseImportGrant(cursor); statement.ImportGrant != nil {
		statement.Tree = &ast.DDL{}
		return statement, remainder, cursor.finish()
	}
	if statement.Erasure = parseErasure(cursor); statement.Erasure != nil {
		statement.Tree = &ast.DDL{}
		return statement, remainder, cursor.finish()
	}
	statement.Command = parseCommand(cursor)
	if statement.Command != nil {
		return statement, remainder, cursor.finish()
	}
	if err := statement.parseExtensions(cursor); err != nil {
		return nil, "", err
	}
	if err := statement.parseTreeOrAbandon(ctx, options); err != nil {
		return nil, "", err
	}
	if err := cmp.Or(statement.findConversion(), statement.refuseInvisible(options)); err != nil {
		return nil, "", err
	}
	if err := statement.validateTree(ctx); err != nil {
		return statement, remainder, err
	}
	return statement, remainder, statement.markQuotedNames(options)
}

// ParseExpression parses a stored expression, such as a column's default.
func ParseExpression(text string) (ast.Expr, error) {
	return parseExpressionWithOptions(text, Options{})
}

func parseExpressionWithOptions(text string, options Options) (ast.Expr, error) {
	statement, err := Parse("SELECT "+text, options)
	if err != nil {
		return nil, err
	}
	if query, isSelect := statement.Tree.(*ast.Select); isSelect && len(query.SelectExprs) == 1 && len(query.From) == 0 {
		if aliased, isExpression := query.SelectExprs[0].(*ast.AliasedExpr); isExpression {
			return aliased.Expr, nil
		}
	}
	return nil, sqlerror.NewError(sqlerror.CodeSyntax, "Expected one expression, actual %q", text)
}

// pathSize counts the tokens of one comma-separated element of a parenthesized
// list, which bounds the depth of its syntax tree.
type pathSize struct{ own, deepestChild, deepestSibling int }

func (size pathSize) getTotal() int { return max(size.own+size.deepestChild, size.deepestSibling) }

// edit replaces the source text from start to end.
type edit struct {
	start, end  int
	replacement string
}

// scanText sets Text and ParameterCount from the first statement of text.
func (statement *Statement) scanText(ctx context.Context, text string, options Options) (remainder string, err error) {
	lexer := lexer{text: text, ansiQuotes: options.AnsiQuotes}
	path := make([]pathSize, 1, 8)
	editor := tokenizerEditor{text: text}
	var escapes escapeEditor
	var edits []edit
	var beforePrevious, previous token
	first := lexer.readToken()
	for current := first; current.kind != tokenEnd && current.text != ";"; beforePrevious, previous, current = previous, current, lexer.readToken() {
		top := &path[len(path)-1]
		top.own++
		edits = appendQueryEdits(edits, beforePrevious, previous, current)
		if err := cmp.Or(editor.visitToken(beforePrevious, previous, current), escapes.visitToken(beforePrevious, previous, current)); err != nil {
			return "", err
		}
		if !first.matchesAny("create", "alter") { // MySQL ignores the hints of a view.
			statement.readHint(text, previous, current, len(path) == 1 || previous == first && first.text == "(")
		}
		isAdjacent := previous.getEnd() == current.offset
		switch {
		case current.offset > maxUninterruptedLength && ctx.Err() != nil:
			return "", ctx.Err()
		case top.getTotal() > maxPathTokenCount:
			return "", sqlerror.NewError(sqlerror.CodeNestingTooDeep, "An expression has more than %d tokens", maxPathTokenCount)
		case current.text == "(":
			if previous.matches("year") && strings.HasPrefix(text[current.offset:], "(4)") && (first.matches("create") || first.matches("alter")) {
				// MariaDB's dumps spell the type YEAR(4), which the grammar lacks.
				edits = append(edits, edit{current.offset, current.offset + len("(4)"), " "})
			}
			path = append(path, pathSize{})
			if len(path) > MaxParenthesisDepth+1 {
				return "", sqlerror.NewError(sqlerror.CodeNestingTooDeep, "Parentheses are nested more than %d deep", MaxParenthesisDepth)
			}
		case current.text == ")" && len(path) > 1:
			path = path[:len(path)-1]
			path[len(path)-1].deepestChild = max(path[len(path)-1].deepestChild, top.getTotal())
		case current.text == ",":
			*top = pathSize{deepestSibling: top.getTotal()}
		case current.text == "?":
			statement.ParameterCount++
		case current.text == "\x00":
			return "", sqlerror.NewError(sqlerror.CodeSyntax, "Syntax error at position %d: NUL outside a string", current.offset+1)
		case isAdjacent && previous.text == current.text && (current.text == "-" || current.text == "/"):
			// The library would read 5--3 and 5//3 as 5 and a comment.
			edits = append(edits, edit{current.offset, current.offset, " "})
		case beforePrevious.matches("names") && first.matches("set") && current.matches("collate"):
			// The grammar discards the collation of SET NAMES.
			edits = append(edits, edit{current.offset, current.getEnd(), ", collation_connection ="})
		case first.matches("set") && previous.matches("collate") && current.matches("binary"):
			edits = append(edits, edit{current.offset, current.getEnd(), "'binary'"})
		case first.matches("set") && (previous.text != "@" || beforePrevious.text == "@") &&
			current.matchesAny("character_set_client", "character_set_connection", "character_set_results", "character_set_filesystem", "collation_connection"):
			edits = quoteAssignedBinary(edits, lexer)
		case previous.matches("for") && current.matches("share"):
			edits = append(edits, edit{previous.offset, previous.getEnd(), "LOCK IN"}, edit{current.getEnd(), current.getEnd(), " MODE"})
		case current == first && first.matches("do"):
			statement.DiscardsResult, edits = true, append(edits, edit{current.offset, current.getEnd(), "SELECT"})
		}
	}
	if lexer.hasUnterminatedText {
		return "", sqlerror.NewError(sqlerror.CodeSyntax, "Syntax error: a string, identifier or comment is not terminated")
	} else if err := escapes.checkEnd(); err != nil {
		return "", err
	}
	statement.Text = applyEdits(text, first.offset, max(first.offset, previous.getEnd()), slices.Concat(edits, editor.edits, escapes.edits))
	statement.markPlaceholderView(text[:first.offset])
	statement.TransactionHintCount = lexer.transactionHintCount
	end := lexer.offset
	for next := lexer.readToken(); next.kind != tokenEnd; next = lexer.readToken() {
		if next.text != ";" {
			return text[end:], nil
		}
		end = lexer.offset
	}
	return "", nil
}

// quoteAssignedBinary quotes BINARY if it is the whole value of an assignment, because the grammar knows it only as an operator.
// lookahead is a copy of the lexer after the variable's name.
func quoteAssignedBinary(edits []edit, lookahead lexer) []edit {
	operator := lookahead.readToken()
	if operator.text == ":" {
		operator = lookahead.readToken()
	}
	value, next := lookahead.readToken(), lookahead.readToken()
	if operator.text == "=" && value.matches("binary") && (next.kind == tokenEnd || next.matchesAny(",", ";")) {
		return append(edits, edit{value.offset, value.getEnd(), "'binary'"})
	}
	return edits
}

func applyEdits(text string, start, end int, edits []edit) string {
	if len(edits) == 0 {
		return text[start:end]
	}
	slices.SortStableFunc(edits, func(left, right edit) int { return left.start - right.start })
	var edited strings.Builder
	for _, edit := range edits {
		edited.WriteString(text[start:edit.start])
		edited.WriteString(edit.replacement)
		start = edit.end
	}
	edited.WriteString(text[start:end])
	return edited.String()
}
