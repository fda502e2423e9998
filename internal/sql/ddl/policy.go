package ddl

import (
	"cmp"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// applyPolicy replaces the policy of a table whose columns are final, and finalizes the schema.
func (editor *tableEditor) applyPolicy(definition *parse.Policy) (err error) {
	schema := editor.schema
	previous := schema.Policy
	wasOwnerBound := previous.BindsOwner
	schema.Policy, err = editor.resolveTablePolicy(definition)
	if err == nil {
		err = editor.applyConfidentialRules(definition, &previous)
	}
	if err != nil {
		return err
	}
	if err := schema.Finalize(); err != nil {
		return err
	}
	if err := editor.compilePolicyChecks(definition, previous); err != nil {
		return err
	}
	// A table keeps the rows of other parties when they lose the right to write.
	isProtective := schema.ProtectsOtherParties() || (wasOwnerBound || definition.BindsOwner) && schema.RestrictsOwner()
	if definition.BindsOwner && !isProtective {
		return sqlerror.NewNotSupportedError("BINDS OWNER in a policy that does not restrict the owner")
	}
	schema.Policy.BindsOwner = isProtective && !definition.IsAlteredByOwner && !schema.Policy.IsAlteredByVote()
	if schema.Policy.BindsOwner && !wasOwnerBound {
		editor.Notes = append(editor.Notes, sqlerror.NewError(sqlerror.CodeUnknown,
			"The policy of table '%s' protects other parties' rows and has no ALTER BY OWNER, so dropping or rewriting it, or changing its rules, needs a quorum", schema.Name))
	}
	if schema.HasPolicySections() {
		return editor.Membership.Rules().RequireVersion(4, "TRANSACTION CHECK, UPDATE COLUMNS or ALTER BY ALL OF")
	}
	return nil
}

// compilePolicyChecks sets the checks of a finalized schema. It keeps a check of previous that has the same, correct text.
func (editor *tableEditor) compilePolicyChecks(definition *parse.Policy, previous table.Policy) error {
	schema := editor.schema
	for kind, condition := range definition.Checks {
		if condition == nil {
			continue
		}
		schema.Policy.Checks[kind] = previous.Checks[kind]
		if err := schema.Finalize(); err != nil {
			return err
		}
		if text := parse.FormatNode(condition); text == previous.Checks[kind].SQL && DiagnosePolicyCheck(editor.Cancel, schema, table.WriteKind(kind)) == "" {
			continue
		}
		if err := editor.compilePolicyCheck(table.WriteKind(kind), condition, editor.TimeZone); err != nil {
			return err
		}
	}
	if definition.TransactionCheck == nil {
		return nil
	}
	return editor.compilePrintedCheck(policy.TransactionCheck, definition.TransactionCheck, editor.TimeZone)
}

func (editor *tableEditor) resolveColumns(names []string) (ids []table.ColumnID, _ error) {
	for _, name := range names {
		column, err := editor.findColumn(ast.NewColIdent(name))
		if err != nil {
			return nil, err
		} else if slices.Contains(ids, column.ID) {
			return nil, sqlerror.NewError(sqlerror.CodeDuplicateColumn, "Duplicate column name '%s'", name)
		}
		ids = append(ids, column.ID)
	}
	return ids, nil
}

// resolveSections resolves the names in the rules of format version 4.
func (editor *tableEditor) resolveSections(definition *parse.Policy, resolved *table.Policy) error {
	groupBy, groupErr := editor.resolveColumns(definition.GroupBy)
	updated, updateErr := editor.resolveColumns(definition.UpdateColumns)
	approvers, approverErr := editor.resolveRule(&parse.PartyRule{IsRestricted: true, Parties: definition.Approvers})
	resolved.Transaction.GroupBy, resolved.Approvers = groupBy, approvers.Permission.Parties
	if definition.UpdateColumns != nil {
		resolved.UpdateColumns, resolved.Delete = table.ColumnPermission{Restricted: true, Columns: slices.Sorted(slices.Values(updated))}, table.RestrictTo()
	}
	return cmp.Or(groupErr, updateErr, approverErr)
}

func (editor *tableEditor) resolveTablePolicy(definition *parse.Policy) (table.Policy, error) {
	owner := editor.schema.Owner
	resolved := editor.Catalog.GetDatabasePolicy(editor.schema.Database).GetTableDefaults(owner)
	resolved.QuorumControlled = definition.IsAlteredByQuorum
	if err := editor.resolveSections(definition, &resolved); err != nil {
		return resolved, err
	}
	for kind := range table.WriteKindCount {
		if definition.Writes[kind] == nil {
			continue
		}
		rule, err := editor.resolveRule(definition.Writes[kind])
		if err != nil {
			return resolved, err
		}
		*resolved.GetPermission(kind) = rule.Resolve(owner)
	}
	if nobody := table.RestrictTo(); resolved.Update.Equal(nobody) && resolved.Delete.Equal(nobody) {
		resolved.AppendOnly, resolved.Update, resolved.Delete = true, table.Permission{}, table.Permission{}
	}
	if definition.OwnerColumn != "" {
		column, err := editor.findColumn(ast.NewColIdent(definition.OwnerColumn))
		if err != nil {
			return resolved, err
		}
		resolved.OwnerColumn = column.ID
	}
	references, err := editor.resolveRule(definition.References)
	if !references.IsOwnerOnly {
		resolved.References = &references.Permission
	}
	return resolved, err
}

// resolveRule treats nil as OWNER.
func (planner *planner) resolveRule(rule *parse.PartyRule) (policy.Rule, error) {
	switch {
	case rule == nil || rule.IsOwnerOnly:
		return policy.Rule{IsOwnerOnly: true}, nil
	case !rule.IsRestricted:
		return policy.Rule{}, nil
	}
	var parties []proof.PartyID
	for _, name := range rule.Parties {
		party, exists := planner.Membership.FindPartyByName(name)
		if !exists {
			return policy.Rule{}, sqlerror.NewError(sqlerror.CodeWrongArguments, "The policy names the unknown party '%s'; see ledger.parties", name)
		}
		parties = append(parties, party.ID)
	}
	return policy.Rule{Permission: table.RestrictTo(parties...)}, nil
}

// getNewDatabasePolicy returns the POLICY clause of CREATE DATABASE, or else the session's default.
func (planner *planner) getNewDatabasePolicy() (definition *parse.Policy, err error) {
	definition = planner.statement.Policy
	if definition == nil {
		definition, err = parse.ParseDatabasePolicy(planner.DefaultDatabasePolicy)
	}
	if err == nil && !definition.IsPublic {
		err = sqlerror.NewNotSupportedError("private databases: all parties and the log's operator can read every database, except a table's confidential columns, " +
			"and no other value can be erased. To accept that, add POLICY (SELECT BY ALL) or SET default_database_policy = 'SELECT BY ALL'")
	}
	return definition, err
}

func (planner *planner) setDatabasePolicy(name string, definition *parse.Policy) (err error) {
	var resolved policy.Database
	resolved.Create, err = planner.resolveRule(definition.Create)
	for kind := 0; kind < len(resolved.Writes) && err == nil; kind++ {
		resolved.Writes[kind], err = planner.resolveRule(definition.Writes[kind])
	}
	if err != nil || resolved.IsUnrestricted() && planner.Catalog.GetDatabasePolicy(name).IsUnrestricted() {
		return err
	}
	planner.addCommand(txbody.SetDatabasePolicy{Name: name, Policy: resolved})
	return nil
}
