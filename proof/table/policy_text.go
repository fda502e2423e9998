package table

import "strings"

// PolicyFormatter prints policies in the syntax of the POLICY clause.
type PolicyFormatter struct {
	QuoteIdentifier func(string) string
	// QuoteParty returns the literal of a party's name, or "" to omit the party.
	QuoteParty func(PartyID) string
	// FormatCondition makes the untrusted text of a check safe to print.
	FormatCondition func(string) string
}

// FormatRules returns the rules of the table's policy, except the permissions that equal those of defaults.
func (formatter PolicyFormatter) FormatRules(schema *Schema, defaults Policy) string {
	policy := &schema.Policy
	var rules []string
	for kind := range WriteKindCount {
		if writers := policy.GetWriters(kind); !writers.Equal(defaults.GetWriters(kind)) && (kind == WriteInsert || !policy.AppendOnly) {
			rules = append(rules, kind.String()+" BY "+formatter.FormatPermission(writers))
		}
	}
	if policy.AppendOnly {
		rules = append(rules, "APPEND ONLY")
	}
	if policy.OwnerColumn != 0 {
		rules = append(rules, "OWNER COLUMN "+formatter.QuoteIdentifier(schema.GetColumn(policy.OwnerColumn).Name))
	}
	for kind, check := range policy.Checks {
		if check.Expression != "" {
			rules = append(rules, WriteKind(kind).String()+" CHECK ("+formatter.FormatCondition(check.SQL)+")")
		}
	}
	if policy.References != nil {
		rules = append(rules, "REFERENCES BY "+formatter.FormatPermission(*policy.References))
	}
	if policy.QuorumControlled {
		rules = append(rules, "ALTER BY QUORUM")
	} else if !policy.BindsOwner && schema.ProtectsOtherParties() {
		rules = append(rules, "ALTER BY OWNER")
	}
	return strings.Join(rules, ", ")
}

// FormatPermission returns ALL, NONE or a list of parties.
func (formatter PolicyFormatter) FormatPermission(permission Permission) string {
	if !permission.Restricted {
		return "ALL"
	}
	var names []string
	for _, id := range permission.Parties {
		if name := formatter.QuoteParty(id); name != "" {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return "NONE"
	}
	return "(" + strings.Join(names, ", ") + ")"
}
