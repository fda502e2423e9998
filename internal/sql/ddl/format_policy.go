package ddl

import (
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/policycheck"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// newPolicyFormatter omits parties that have left the network.
func newPolicyFormatter(membership *proof.Membership) table.PolicyFormatter {
	return table.PolicyFormatter{QuoteIdentifier: parse.QuoteIdentifier, FormatCondition: FormatExpression, PrintCondition: policycheck.Printer.PrintCondition, QuoteParty: func(id proof.PartyID) string {
		if party, exists := membership.FindParty(id); exists {
			return parse.QuoteString(party.Name)
		}
		return ""
	}}
}

// FormatPolicy returns all restrictions of a table, whatever the defaults of its database are.
func FormatPolicy(schema *table.Schema, membership *proof.Membership) string {
	return newPolicyFormatter(membership).FormatRules(schema, table.Policy{})
}

// formatDeclaredPolicy returns the rules that give a table its policy under the defaults of its database, and
// its restrictions under any other defaults.
func formatDeclaredPolicy(schema *table.Schema, objects *catalog.Catalog, membership *proof.Membership) string {
	database := objects.GetDatabasePolicy(schema.Database)
	defaults := database.GetTableDefaults(schema.Owner)
	var rules []string
	for kind := range table.WriteKindCount {
		if permission := schema.Policy.GetPermission(kind); permission.Restricted && permission.Equal(defaults.GetWriters(kind)) &&
			(kind != table.WriteDelete || !schema.Policy.UpdateColumns.Restricted) {
			rules = append(rules, fmt.Sprintf("%v BY %s", kind, formatRule(database.Writes[kind], membership)))
		}
	}
	withoutImport := *schema
	withoutImport.Policy.Import = table.ImportGrant{} // GRANT IMPORT sets it.
	if differences := newPolicyFormatter(membership).FormatRules(&withoutImport, defaults); differences != "" {
		rules = append(rules, differences)
	}
	if schema.Policy.BindsOwner && schema.RestrictsOwner() && !schema.ProtectsOtherParties() {
		rules = append(rules, "BINDS OWNER")
	}
	return strings.Join(rules, ", ")
}

func formatRule(rule policy.Rule, membership *proof.Membership) string {
	if rule.IsOwnerOnly {
		return "OWNER"
	}
	return newPolicyFormatter(membership).FormatPermission(rule.Permission)
}

func formatDatabasePolicy(rules policy.Database, membership *proof.Membership) string {
	text := "SELECT BY ALL, CREATE BY " + formatRule(rules.Create, membership)
	for kind := range table.WriteKindCount {
		text += fmt.Sprintf(", %v BY %s", kind, formatRule(rules.Writes[kind], membership))
	}
	return text
}

// formatPolicyClause returns the clause with a leading space, in a comment that other servers skip, or "" without rules.
func formatPolicyClause(rules string) string {
	switch {
	case rules == "":
		return ""
	case strings.Contains(rules, "*/"):
		return " POLICY (" + rules + ")"
	}
	return fmt.Sprintf(" /*!%d POLICY (%s) */", parse.ExtensionVersion, rules)
}

// FormatCreateDatabase returns the statement that SHOW CREATE DATABASE shows.
func FormatCreateDatabase(database *catalog.Database, objects *catalog.Catalog, membership *proof.Membership, isConditional bool) string {
	condition := ""
	if isConditional {
		condition = "/*!32312 IF NOT EXISTS*/ "
	}
	characterSet, _, _ := strings.Cut(database.Collation.String(), "_")
	return fmt.Sprintf("CREATE DATABASE %s%s /*!40100 DEFAULT CHARACTER SET %s COLLATE %s */%s", condition, parse.QuoteIdentifier(database.Name),
		characterSet, database.Collation, formatPolicyClause(formatDatabasePolicy(objects.GetDatabasePolicy(database.Name), membership)))
}
