package table

import "strings"

// FormatPolicy returns the content of the table's POLICY clause, which is empty for the default policy.
// quoteParty returns the literal of a party's name, or "" to omit the party.
func (schema *Schema) FormatPolicy(quoteIdentifier func(string) string, quoteParty func(PartyID) string) string {
	policy := schema.Policy
	var rules []string
	for index, permission := range []Permission{policy.Insert, policy.Update, policy.Delete} {
		if permission.Restricted && (index == 0 || !policy.AppendOnly) {
			rules = append(rules, []string{"INSERT", "UPDATE", "DELETE"}[index]+" BY "+formatParties(permission.Parties, quoteParty))
		}
	}
	if policy.AppendOnly {
		rules = append(rules, "APPEND ONLY")
	}
	if policy.OwnerColumn != 0 {
		rules = append(rules, "OWNER COLUMN "+quoteIdentifier(schema.GetColumn(policy.OwnerColumn).Name))
	}
	if policy.QuorumControlled {
		rules = append(rules, "ALTER BY QUORUM")
	}
	return strings.Join(rules, ", ")
}

func formatParties(ids []PartyID, quoteParty func(PartyID) string) string {
	var names []string
	for _, id := range ids {
		if name := quoteParty(id); name != "" {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return "NONE"
	}
	return "(" + strings.Join(names, ", ") + ")"
}
