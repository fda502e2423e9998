package parse

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// escapeSyntax has the replacements for the start and the end of each kind of ODBC escape sequence, such as {d '2027-01-08'}.
// Drivers leave those to the server.
var escapeSyntax = map[string][2]string{
	"fn": {" (", ") "}, "oj": {" (", ") "}, "escape": {" ESCAPE ", " "}, "d": {" DATE(", ")"}, "t": {" TIME(", ")"}, "ts": {" TIMESTAMP(", ")"},
}

// escapeEditor collects the edits for the escape sequences of one statement.
type escapeEditor struct {
	edits []edit
	// endings has the replacement for the closing brace of each open sequence.
	endings []string
}

func (editor *escapeEditor) visitToken(beforePrevious, previous, current token) error {
	const unitPrefix = "SQL_TSI_"
	if beforePrevious.text == "{" && current.offset == previous.getEnd()+1 {
		editor.edits[len(editor.edits)-1].end++ // The space after the keyword would be part of a result column's name.
	}
	switch last := len(editor.endings) - 1; {
	case previous.text == "{":
		syntax, isKnown := escapeSyntax[strings.ToLower(current.text)]
		if !isKnown {
			return newExpectationError(current, "fn, oj, escape, d, t or ts after {")
		} else if len(editor.endings) == MaxParenthesisDepth {
			return sqlerror.NewError(sqlerror.CodeNestingTooDeep, "Escape sequences are nested more than %d deep", MaxParenthesisDepth)
		}
		editor.edits = append(editor.edits, edit{previous.offset, previous.getEnd(), ""}, edit{current.offset, current.getEnd(), syntax[0]})
		editor.endings = append(editor.endings, syntax[1])
	case current.text == "}" && last >= 0:
		editor.edits, editor.endings = append(editor.edits, edit{current.offset, current.getEnd(), editor.endings[last]}), editor.endings[:last]
	case previous.text == "(" && len(current.text) > len(unitPrefix) && beforePrevious.matchesAny("timestampadd", "timestampdiff") &&
		strings.EqualFold(current.text[:len(unitPrefix)], unitPrefix):
		editor.edits = append(editor.edits, edit{current.offset, current.offset + len(unitPrefix), ""})
	}
	return nil
}

func (editor *escapeEditor) checkEnd() error {
	if len(editor.endings) > 0 {
		return sqlerror.NewError(sqlerror.CodeSyntax, "Syntax error: an escape sequence lacks its }")
	}
	return nil
}
