package format

// ConvertsNumbersByValue reports whether ALTER TABLE converts a float, an ENUM or a SET to a numeric type by its
// numeric value. Version 1 parses the value's text.
func (rules Rules) ConvertsNumbersByValue() bool { return rules.Version() >= 2 }
