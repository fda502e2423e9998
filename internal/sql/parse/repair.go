package parse

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// offsetMarker starts the text of an interval that stands for a plain number, which the grammar accepts as a frame offset only if it is an integer.
const offsetMarker = "_offset() "

// UnwrapFrameOffset returns the offset of a frame bound as the client wrote it.
func UnwrapFrameOffset(offset ast.Expr) ast.Expr {
	if interval, isInterval := offset.(*ast.IntervalExpr); isInterval {
		if literal, isLiteral := interval.Expr.(*ast.SQLVal); isLiteral {
			if number, isMarked := strings.CutPrefix(string(literal.Val), offsetMarker); isMarked && isNumberPart(number) {
				return ast.NewFloatVal([]byte(number))
			}
		}
	}
	return offset
}

func isNumberPart(text string) bool { return strings.Trim(text, "0123456789.") == "" }

// markFractionalOffsets turns each frame offset with a decimal point into an interval with offsetMarker.
func (statement *Statement) markFractionalOffsets(options Options) (isEdited bool) {
	var edits []edit
	numberStart, hasPoint := 0, false
	for cursor := newCursor(statement.Text, options); !cursor.isAtEnd(); {
		current := cursor.advance()
		if isNumberPart(current.text) {
			hasPoint = hasPoint || current.text == "."
			continue
		} else if hasPoint && current.offset > numberStart+len(".") && current.matchesAny("preceding", "following") {
			number := strings.TrimSpace(statement.Text[numberStart:current.offset])
			edits = append(edits, edit{numberStart, current.offset, "INTERVAL " + QuoteString(offsetMarker+number) + " SECOND "})
		}
		numberStart, hasPoint = cursor.current.offset, false
	}
	return statement.editText(edits)
}

// openJoin is a join whose condition has not appeared yet.
type openJoin struct {
	operandStart  int
	hasNestedJoin bool
}

// parenthesizeNestedJoins turns `a JOIN b JOIN c ON x ON y` into `a JOIN (b JOIN c ON x) ON y`.
func (statement *Statement) parenthesizeNestedJoins(options Options) (isEdited bool) {
	var edits []edit
	var joins []openJoin
	var enclosingJoins [][]openJoin
	previous, isNatural := token{}, false
	for cursor := newCursor(statement.Text, options); !cursor.isAtEnd(); {
		current, last := cursor.advance(), len(joins)-1
		switch {
		case current.text == "(":
			enclosingJoins, joins = append(enclosingJoins, joins), nil
		case current.text == ")" && len(enclosingJoins) > 0:
			enclosingJoins, joins = enclosingJoins[:len(enclosingJoins)-1], enclosingJoins[len(enclosingJoins)-1]
		case previous.matchesAny(".", "@", "for"):
		case current.matchesAny(",", "select"):
			joins = nil
		case current.matches("natural"):
			isNatural = true
		case current.matchesAny("join", "straight_join"):
			if last >= 0 {
				joins[last].hasNestedJoin = true
			}
			if !isNatural {
				joins = append(joins, openJoin{operandStart: current.getEnd()})
			}
			isNatural = false
		case last >= 0 && current.matchesAny("on", "using") && !cursor.accept("DUPLICATE KEY"):
			if joins[last].hasNestedJoin {
				edits = append(edits, edit{joins[last].operandStart, joins[last].operandStart, " ("}, edit{current.offset, current.offset, ") "})
			}
			joins = joins[:last]
		}
		previous = current
	}
	return statement.editText(edits)
}

// parenthesizeExists encloses each EXISTS (query) in parentheses, without which the grammar refuses it as an operand.
func (statement *Statement) parenthesizeExists(options Options) (isEdited bool) {
	var edits []edit
	// precedingTokens has the two tokens before each open parenthesis.
	var precedingTokens [][2]token
	var beforePrevious, previous token
	for cursor := newCursor(statement.Text, options); !cursor.isAtEnd(); {
		current, last := cursor.advance(), len(precedingTokens)-1
		if current.text == "(" {
			precedingTokens = append(precedingTokens, [2]token{beforePrevious, previous})
		} else if current.text == ")" && last >= 0 {
			beforeKeyword, keyword := precedingTokens[last][0], precedingTokens[last][1]
			if keyword.matches("exists") && (beforeKeyword.text != "(" || cursor.current.text != ")") {
				edits = append(edits, edit{keyword.offset, keyword.offset, "("}, edit{current.getEnd(), current.getEnd(), ")"})
			}
			precedingTokens = precedingTokens[:last]
		}
		beforePrevious, previous = previous, current
	}
	return statement.editText(edits)
}

// removeLeadingIndexTypes removes USING BTREE and USING HASH before the columns of an index. InnoDB ignores them too.
func (statement *Statement) removeLeadingIndexTypes(options Options) (isEdited bool) {
	var edits []edit
	for cursor := newCursor(statement.Text, options); !cursor.isAtEnd(); {
		if keyword := cursor.advance(); keyword.matches("using") && (cursor.accept("BTREE") || cursor.accept("HASH")) && cursor.current.text == "(" {
			edits = append(edits, edit{keyword.offset, cursor.current.offset, " "})
		}
	}
	return statement.editText(edits)
}

func (statement *Statement) editText(edits []edit) (isEdited bool) {
	statement.Text = applyEdits(statement.Text, 0, len(statement.Text), edits)
	return len(edits) > 0
}
