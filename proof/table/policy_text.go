package table

import "strings"

// PolicyFormatter prints policies in the syntax of the POLICY clause.
type PolicyFormatter struct {
	QuoteIdentifier func(string) string
	// QuoteParty returns the literal of a party's name, or "" to omit the party.
	QuoteParty func(PartyID) string
	// FormatCondition makes the untrusted text of a check safe to print.
	FormatCondition func(string) string
	// PrintCondition returns the text of an encoded condition of the schema's policy.
	PrintCondition func(schema *Schema, encoded string) string
}

// FormatRules returns the rules of the table's policy, except the permissions that equal those of defaults.
func (formatter PolicyFormatter) FormatRules(schema *Schema, defaults Policy) string {
	policy := &schema.Policy
	var rules []string
	for kind := range WriteKindCount {
		// UPDATE COLUMNS changes the default of DELETE BY.
		isDefault := policy.GetWriters(kind).Equal(defaults.GetWriters(kind)) && (kind != WriteDelete || !policy.UpdateColumns.Restricted)
		if writers := policy.GetWriters(kind); !isDefault && (kind == WriteInsert || !policy.AppendOnly) {
			rules = append(rules, kind.String()+" BY "+formatter.FormatPermission(writers))
		}
	}
	if policy.AppendOnly {
		rules = append(rules, "APPEND ONLY")
	}
	if policy.OwnerColumn != 0 {
		rules = append(rules, "OWNER COLUMN "+formatter.QuoteIdentifier(schema.GetColumn(policy.OwnerColumn).Name))
	}
	if policy.UpdateColumns.Restricted {
		rules = append(rules, "UPDATE COLUMNS ("+formatter.formatColumns(schema, policy.UpdateColumns.Columns)+")")
	}
	rules = append(append(rules, formatter.ListConfidentialRules(schema)...), formatter.listChecks(schema)...)
	if policy.References != nil {
		rules = append(rules, "REFERENCES BY "+formatter.FormatPermission(*policy.References))
	}
	switch approvers := formatter.FormatPermission(RestrictTo(policy.Approvers...)); {
	case policy.QuorumControlled, len(policy.Approvers) > 0 && approvers == "NONE": // A quorum acts for the approvers that have left.
		rules = append(rules, "ALTER BY QUORUM")
	case len(policy.Approvers) > 0:
		rules = append(rules, "ALTER BY ALL OF "+approvers)
	case !policy.BindsOwner && schema.ProtectsOtherParties():
		rules = append(rules, "ALTER BY OWNER")
	}
	if grant := formatter.FormatImport(schema); grant != "" {
		rules = append(rules, grant)
	}
	return strings.Join(rules, ", ")
}

// ListConfidentialRules returns the text of each ConfidentialRule, and then HIDE UNREADABLE ROWS if the policy has it.
func (formatter PolicyFormatter) ListConfidentialRules(schema *Schema) (rules []string) {
	for _, rule := range schema.Policy.ConfidentialRules {
		text := "SELECT (" + formatter.formatColumns(schema, rule.Columns) + ") BY "
		if rule.IsPublic {
			text += "ALL"
		} else {
			text += formatter.formatPartyList(schema, rule.Readers)
		}
		if rule.Erasers != nil {
			text += " ERASE BY " + formatter.formatPartyList(schema, *rule.Erasers)
		}
		rules = append(rules, text)
	}
	if schema.Policy.HidesUnreadableRows {
		rules = append(rules, "HIDE UNREADABLE ROWS")
	}
	return rules
}

func (formatter PolicyFormatter) formatPartyList(schema *Schema, list PartyList) string {
	var names []string
	if len(list.Columns) > 0 {
		names = append(names, formatter.formatColumns(schema, list.Columns))
	}
	return formatter.formatNames(names, list.Parties)
}

func (formatter PolicyFormatter) listChecks(schema *Schema) (rules []string) {
	for kind, check := range schema.Policy.Checks {
		if check.IsPrinted {
			rules = append(rules, WriteKind(kind).String()+" CHECK ("+formatter.PrintCondition(schema, check.Expression)+")")
		} else if check.Expression != "" {
			rules = append(rules, WriteKind(kind).String()+" CHECK ("+formatter.FormatCondition(check.SQL)+")")
		}
	}
	check := &schema.Policy.Transaction
	if check.Expression == "" {
		return rules
	}
	text := formatter.PrintCondition(schema, check.Expression)
	if len(check.GroupBy) > 0 {
		text += " GROUP BY " + formatter.formatColumns(schema, check.GroupBy)
	}
	return append(rules, "TRANSACTION CHECK ("+text+")")
}

func (formatter PolicyFormatter) formatColumns(schema *Schema, ids []ColumnID) string {
	names := make([]string, len(ids))
	for position, id := range ids {
		names[position] = formatter.QuoteIdentifier(schema.GetColumn(id).Name)
	}
	return strings.Join(names, ", ")
}

// FormatImport returns the rule for the policy's ImportGrant, or "" if it has none or the party is omitted.
func (formatter PolicyFormatter) FormatImport(schema *Schema) string {
	grant := &schema.Policy.Import
	if grant.Party == 0 || formatter.QuoteParty(grant.Party) == "" {
		return ""
	}
	text := "IMPORT BY " + formatter.QuoteParty(grant.Party) + " UNTIL '" + strings.TrimSuffix(NewDatetime(grant.EndTime).String(), ".000000") + "'"
	if grant.Expression != "" {
		text += " CHECK (" + formatter.PrintCondition(schema, grant.Expression) + ")"
	}
	return text
}

// FormatPermission returns ALL, NONE or a list of parties.
func (formatter PolicyFormatter) FormatPermission(permission Permission) string {
	if !permission.Restricted {
		return "ALL"
	}
	return formatter.formatNames(nil, permission.Parties)
}

// formatNames returns NONE, or a list of names and then parties.
func (formatter PolicyFormatter) formatNames(names []string, parties []PartyID) string {
	for _, id := range parties {
		if name := formatter.QuoteParty(id); name != "" {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return "NONE"
	}
	return "(" + strings.Join(names, ", ") + ")"
}
