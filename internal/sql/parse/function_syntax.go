package parse

import "strings"

// compoundUnits are keywords that the grammar accepts in EXTRACT, but after INTERVAL only in quotes.
var compoundUnits = strings.Fields(`year_month day_hour day_minute day_second day_microsecond hour_minute hour_second
	hour_microsecond minute_second minute_microsecond second_microsecond`)

// appendFunctionEdits appends the edits for the syntax of intervals and of TRIM that ends with current.
func appendFunctionEdits(edits []edit, previous, current token) []edit {
	switch {
	case current.kind != tokenWord:
	case current.matches("from") && previous.matchesAny("leading", "trailing", "both"):
		return append(edits, edit{current.offset, current.offset, "' ' "})
	case strings.Contains(current.text, "_") && current.matchesAny(compoundUnits...) && !previous.matchesAny("(", "@"):
		return append(edits, edit{current.offset, current.getEnd(), QuoteIdentifier(current.text)})
	case current.matchesAny("preceding", "following") && previous.matchesAny(compoundUnits...) && len(edits) > 0 && edits[len(edits)-1].start == previous.offset:
		return edits[:len(edits)-1] // A frame takes the unit without quotes.
	}
	return edits
}

// replaceSubstringKeywords replaces FROM and FOR in SUBSTRING with commas. The grammar accepts them only
// together, and only after a column or a literal.
func (statement *Statement) replaceSubstringKeywords(options Options) (isEdited bool) {
	var edits []edit
	isInSubstring, previous := []bool{false}, token{}
	for cursor := newCursor(statement.Text, options); !cursor.isAtEnd(); {
		current, depth := cursor.advance(), len(isInSubstring)-1
		switch {
		case current.text == "(":
			isInSubstring = append(isInSubstring, previous.matchesAny("substring", "substr", "mid"))
		case current.text == ")" && depth > 0:
			isInSubstring = isInSubstring[:depth]
		case isInSubstring[depth] && current.matchesAny("from", "for"):
			edits = append(edits, edit{current.offset, current.getEnd(), ","})
		}
		previous = current
	}
	return statement.editText(edits)
}
