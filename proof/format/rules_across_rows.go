package format

// HasRulesAcrossRows reports whether a policy can have subqueries, a transaction check, UPDATE COLUMNS, approvers and
// an import grant. A check that is set or changed then stores no SQL text.
func (rules Rules) HasRulesAcrossRows() bool { return rules.Version() >= 4 }

// ForbidsLoneTightening reports whether a bound owner needs a quorum to add a constraint or a rule, or to leave a new
// column outside an UPDATE CHECK's protection.
func (rules Rules) ForbidsLoneTightening() bool { return rules.Version() >= 4 }
