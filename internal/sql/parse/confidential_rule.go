package parse

// ConfidentialRule is SELECT (columns) BY (readers), as written.
type ConfidentialRule struct {
	Columns []string
	// Readers is nil for BY ALL, and Erasers without an ERASE BY of this rule.
	Readers, Erasers *PartyList
}

// PartyList has the names of the columns that hold a party's name, and the strings that name a party.
type PartyList struct{ Columns, Parties []string }

// parseConfidentialRule parses what follows SELECT.
func parseConfidentialRule(cursor *cursor) (rule ConfidentialRule) {
	if !cursor.accept("(") {
		cursor.failSyntax("a parenthesized list of the confidential columns")
		return rule
	}
	rule.Columns = parseList(cursor, cursor.readName)
	cursor.expect(") BY")
	if !cursor.accept("ALL") {
		rule.Readers = parsePartyList(cursor)
	}
	if cursor.accept("ERASE BY") {
		rule.Erasers = parsePartyList(cursor)
	}
	return rule
}

// parsePartyList accepts NONE, which describes a list whose parties have all left the network.
func parsePartyList(cursor *cursor) *PartyList {
	list := &PartyList{}
	if cursor.accept("NONE") {
		return list
	} else if !cursor.accept("(") {
		cursor.failSyntax("a parenthesized list of columns and quoted party names")
	}
	for hasName := true; hasName; hasName = cursor.accept(",") {
		if cursor.current.kind == tokenString {
			list.Parties = append(list.Parties, cursor.readName())
		} else {
			list.Columns = append(list.Columns, cursor.readName())
		}
	}
	cursor.expect(")")
	return list
}
