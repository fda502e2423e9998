package parse

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// The grammar lacks some of MySQL's query syntax, so the text is edited before it is parsed. WITH ROLLUP becomes one more
// key, `_with_rollup()`, and `ANY (query)` becomes `_any() + (query)`.
const (
	rollupMarker = "_with_rollup"
	anyMarker    = "_any"
	allMarker    = "_all"
)

// selectListKeywords can precede the first element of a select list.
var selectListKeywords = strings.Fields("select do all distinct straight_join sql_cache sql_no_cache sql_calc_found_rows")

func (token token) matchesAny(texts ...string) bool { return slices.ContainsFunc(texts, token.matches) }

// appendQueryEdits appends the edits for the syntax that ends with current.
func appendQueryEdits(edits []edit, beforePrevious, previous, current token) []edit {
	switch {
	case previous.kind == tokenWord && current.kind == tokenString:
		// The grammar would read the national string N'a' as the column N with the alias a.
		if previous.matches("n") && previous.getEnd() == current.offset && current.text[0] == '\'' && !beforePrevious.matchesAny(".", "@") {
			return append(edits, edit{previous.offset, previous.getEnd(), " "})
		}
		// The grammar discards the type of a temporal literal.
		if previous.matchesAny("date", "time", "timestamp") && !beforePrevious.matchesAny(".", "@", "default") {
			return append(edits, edit{previous.getEnd(), previous.getEnd(), "("}, edit{current.getEnd(), current.getEnd(), ")"})
		}
		// The library drops the first character of a select list that directly follows its keyword, and panics if one quote remains.
		if previous.getEnd() == current.offset && previous.matchesAny(selectListKeywords...) {
			return append(edits, edit{current.offset, current.offset, " "})
		}
	case current.text == "(" && previous.matchesAny("any", "some", "all") && beforePrevious.matchesAny("=", "<", ">"):
		marker := anyMarker
		if previous.matches("all") {
			marker = allMarker
		}
		return append(edits, edit{previous.offset, previous.getEnd(), marker + "() +"})
	case previous.matches("with") && current.matches("rollup"):
		return append(edits, edit{previous.offset, previous.getEnd(), ","}, edit{current.offset, current.getEnd(), rollupMarker + "()"})
	case current.matches("key") && previous.matchesAny("use", "force", "ignore"):
		return append(edits, edit{current.offset, current.getEnd(), "INDEX"})
	case previous.matches("primary") && current.matchesAny(",", ")") && beforePrevious.matchesAny(",", "("):
		return append(edits, edit{previous.offset, previous.getEnd(), QuoteIdentifier(previous.text)})
	}
	return appendFunctionEdits(edits, previous, current)
}

func isMarker(source ast.Expr, marker string) bool {
	call, isCall := source.(*ast.FuncExpr)
	return isCall && len(call.Exprs) == 0 && call.Name.EqualString(marker)
}

// SplitRollup returns the keys of a GROUP BY clause, and whether WITH ROLLUP follows them.
func SplitRollup(clause ast.GroupBy) (keys ast.GroupBy, isRollup bool) {
	if last := len(clause) - 1; last > 0 && isMarker(clause[last], rollupMarker) {
		return clause[:last], true
	}
	return clause, false
}

// SplitQuantifier returns the query if the right operand of a comparison is ANY (query), SOME (query) or ALL (query), and otherwise nil.
func SplitQuantifier(operand ast.Expr) (query *ast.Subquery, isAll bool) {
	if sum, isSum := operand.(*ast.BinaryExpr); isSum && (isMarker(sum.Left, anyMarker) || isMarker(sum.Left, allMarker)) {
		query, _ = sum.Right.(*ast.Subquery)
		isAll = isMarker(sum.Left, allMarker)
	}
	return query, isAll
}

// RestoreQuerySyntax returns parsed or formatted text with MySQL's spelling of WITH ROLLUP, ANY, ALL and frame offsets.
func RestoreQuerySyntax(text string) string {
	if strings.Contains(text, assignmentMarker) {
		text = markedAssignment.ReplaceAllString(text, "$1 :=")
	}
	if !strings.Contains(text, "()") {
		return text
	}
	var edits []edit
	for cursor := newCursor(text, Options{}); !cursor.isAtEnd(); {
		switch start := cursor.current.offset; {
		case cursor.accept("INTERVAL"):
			if number, isMarked := strings.CutPrefix(cursor.current.text, "'"+offsetMarker); isMarked && number != "'" && isNumberPart(strings.TrimSuffix(number, "'")) {
				cursor.advance()
				edits = append(edits, edit{start, cursor.current.getEnd(), strings.TrimSuffix(number, "'")})
			}
		case cursor.accept(", " + rollupMarker + " ("):
			edits = append(edits, edit{start, cursor.current.getEnd(), " WITH ROLLUP"})
		case cursor.accept(anyMarker + " ( )"):
			edits = append(edits, edit{start, cursor.current.getEnd(), "ANY"})
		case cursor.accept(allMarker + " ( )"):
			edits = append(edits, edit{start, cursor.current.getEnd(), "ALL"})
		}
		cursor.advance()
	}
	return applyEdits(text, 0, len(text), edits)
}

// parenthesized is a pair of parentheses.
type parenthesized struct {
	opening token
	// allowsOnlyQuery says that the content cannot be an expression, and isQueryPosition the same of the pair itself.
	allowsOnlyQuery, isQueryPosition bool
	isQuery, hasOrderOrLimit         bool
}

// removeQueryParentheses edits each parenthesized query that is a whole query, which the grammar accepts only as an
// operand of a set operation.
func (statement *Statement) removeQueryParentheses(options Options) (isEdited bool) {
	var edits []edit
	stack, previous := []parenthesized{{allowsOnlyQuery: true}}, token{text: "("}
	for cursor := newCursor(statement.Text, options); !cursor.isAtEnd(); {
		current, top := cursor.advance(), &stack[len(stack)-1]
		switch isFirst := previous.text == "("; {
		case current.text == "(":
			isQueryPosition := isFirst && top.allowsOnlyQuery || previous.text == ")" && top.isQuery
			followsKeyword := previous.matchesAny("from", "join", "lateral", "exists", "as", "union", "all", "except", "intersect")
			stack = append(stack, parenthesized{opening: current, allowsOnlyQuery: isQueryPosition || followsKeyword, isQueryPosition: isQueryPosition})
		case current.text == ")" && len(stack) > 1:
			stack, edits = stack[:len(stack)-1], top.appendEdits(edits, current, cursor.current)
			stack[len(stack)-1].isQuery = stack[len(stack)-1].isQuery || top.isQuery && top.isQueryPosition
		case isFirst && current.matchesAny("select", "with"):
			top.isQuery = true
		case current.matchesAny("order", "limit"):
			top.hasOrderOrLimit = true
		}
		previous = current
	}
	return statement.editText(edits)
}

func (pair *parenthesized) appendEdits(edits []edit, closing, next token) []edit {
	opening, ending := " ", " "
	if !pair.isQuery || !pair.isQueryPosition || next.kind != tokenEnd && !next.matchesAny(")", "order", "limit", "for", "lock") {
		return edits
	} else if pair.hasOrderOrLimit && next.matchesAny("order", "limit") {
		opening, ending = " SELECT * FROM (", ") AS _query "
	}
	return append(edits, edit{pair.opening.offset, pair.opening.getEnd(), opening}, edit{closing.offset, closing.getEnd(), ending})
}
