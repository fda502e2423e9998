package ddl

import (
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
	wasOwnerBound := schema.Policy.BindsOwner
	schema.Policy, err = editor.resolveTablePolicy(definition)
	if err != nil {
		return err
	}
	if err := schema.Finalize(); err != nil {
		return err
	}
	// A table keeps the rows of other parties when they lose the right to write.
	isProtective := schema.ProtectsOtherParties() || (wasOwnerBound || definition.BindsOwner) && schema.RestrictsOwner()
	if definition.BindsOwner && (!isProtective || !editor.Membership.Rules().CanBindOwners()) {
		return sqlerror.NewNotSupportedError("BINDS OWNER in format version 1, or in a policy that does not restrict the owner")
	}
	schema.Policy.BindsOwner = isProtective && !definition.IsAlteredByOwner && !definition.IsAlteredByQuorum && editor.Membership.Rules().CanBindOwners()
	if schema.Policy.BindsOwner && !wasOwnerBound {
		editor.Notes = append(editor.Notes, sqlerror.NewError(sqlerror.CodeUnknown,
			"The policy of table '%s' protects other parties' rows and has no ALTER BY OWNER, so dropping, rewriting or loosening it needs a quorum", schema.Name))
	}
	for kind := range table.WriteKindCount {
		if err := editor.updatePolicyCheck(kind, editor.TimeZone); err != nil {
			return err
		}
	}
	return nil
}

func (editor *tableEditor) resolveTablePolicy(definition *parse.Policy) (table.Policy, error) {
	owner := editor.schema.Owner
	resolved := editor.Catalog.GetDatabasePolicy(editor.schema.Database).GetTableDefaults(owner)
	resolved.QuorumControlled = definition.IsAlteredByQuorum
	for kind := range table.WriteKindCount {
		resolved.Checks[kind].SQL = definition.Checks[kind]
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
		err = sqlerror.NewNotSupportedError("private databases: all parties and the log's operator can read every database, and nothing can be erased. " +
			"To accept that, add POLICY (SELECT BY ALL) or SET default_database_policy = 'SELECT BY ALL'")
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
	return planner.Membership.Rules().RequireVersion(2, "a database policy without CREATE BY ALL, INSERT BY ALL, UPDATE BY ALL and DELETE BY ALL")
}
