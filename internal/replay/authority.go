package replay

import (
	"cmp"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// impact classifies a command by who may run it.
type impact uint8

const (
	// impactPreserving keeps all stored values and rules.
	impactPreserving impact = iota
	// impactDestructive needs a quorum if the policy binds the owner.
	impactDestructive
	// impactDrop is destructive, and a quorum may also do it against the owner.
	impactDrop
	// impactValidation only validates foreign keys. The owner needs no quorum for it under any policy, and a quorum not the owner.
	impactValidation
	// impactImportEnd only removes the import grant of the party, which needs nobody's consent.
	impactImportEnd
)

// classifyAlteration returns the impact of replacing the schema of table id with target.
func (run *commandRun) classifyAlteration(id table.ID, target *table.Schema) impact {
	switch current := run.catalog.GetSchema(id); {
	case current == nil:
	case policy.OnlyValidatesForeignKeys(current, target):
		return impactValidation
	case current.Policy.Import.Party == run.party.ID && policy.OnlyEndsImport(current, target):
		return impactImportEnd
	case current.Policy.BindsOwner && !policy.KeepsProtection(run.rules, current, target):
		return impactDestructive
	}
	return impactPreserving
}

// ownedObject is a table, a database or a view.
type ownedObject struct {
	owner proof.PartyID
	// subject is the table itself, or the system table that describes the database or view.
	subject table.ID
	// version changes with the object.
	version uint64
	// requiresQuorum is set if the table's policy denies the command to the owner alone.
	requiresQuorum bool
	// approvers, unless empty, decide in place of the owner.
	approvers []proof.PartyID
}

// authorizeObject aborts unless the party may run a command on object, alone or by voting. An object whose
// owner is not a party, because it left or the object is in the genesis file, needs a quorum.
func (run *commandRun) authorizeObject(object ownedObject, commandImpact impact) error {
	_, hasOwner := run.membership.FindParty(object.owner)
	isOwner, letsQuorumDrop := object.owner == run.party.ID, run.rules.LetsQuorumDropAnyObject()
	isVote := !hasOwner || object.requiresQuorum || !isOwner && (commandImpact == impactDrop && letsQuorumDrop || commandImpact == impactValidation)
	switch {
	case commandImpact == impactImportEnd:
		isVote = false
	case len(object.approvers) > 0 && commandImpact != impactValidation:
		isVote = false
		if !run.proposal.approval.AddApprovers(run.membership, object.approvers, run.party.ID, commandImpact == impactDrop) {
			return newAbort(proof.OutcomePermissionDenied, "alter by all of").withTable(object.subject)
		}
	case !isVote && !isOwner:
		return newAbort(proof.OutcomePermissionDenied, "owner").withTable(object.subject)
	}
	// Which objects of a DROP need votes depends on the voter, but the proposal must not.
	if isVote || letsQuorumDrop {
		run.proposal.subject = cmp.Or(run.proposal.subject, object.subject)
		run.proposal.versions = canon.AppendUvarint(canon.AppendUvarint(run.proposal.versions, object.subject), object.version)
	}
	run.proposal.approval.NeedsQuorum = run.proposal.approval.NeedsQuorum || isVote
	return nil
}

// authorizeDefinition is authorizeObject for the database or view that has row.
func (run *commandRun) authorizeDefinition(owner proof.PartyID, row catalog.Row, commandImpact impact) error {
	object := ownedObject{owner: owner, subject: row.Table, version: 1}
	if run.rules.LetsQuorumDropAnyObject() {
		stored, _, err := run.reader.Get(row.Table, row.Key)
		if err != nil {
			return err
		}
		if err := run.chargeWork(workPerLookup + len(stored.Data)); err != nil {
			return err
		}
		object.version = uint64(stored.Position)
	}
	return run.authorizeObject(object, commandImpact)
}

// authorizeTable returns a table on which the party may run a command, alone or by voting.
func (run *commandRun) authorizeTable(id table.ID, commandImpact impact) (*catalog.Table, error) {
	current, err := run.getUserTable(id)
	if err != nil {
		return nil, err
	}
	run.changedTables = append(run.changedTables, id)
	schema := current.Schema
	requiresQuorum := commandImpact != impactValidation && (schema.Policy.QuorumControlled || schema.Policy.BindsOwner && commandImpact != impactPreserving)
	if err := run.authorizeObject(ownedObject{schema.Owner, id, uint64(schema.Version), requiresQuorum, schema.Policy.Approvers}, commandImpact); err != nil {
		return nil, err
	}
	// A command may copy the schema and then abort. Reading its row charges work in proportion.
	_, err = run.getData(catalog.TablesID, catalog.EncodeTableKey(id))
	return current, err
}

// authorizeCreation aborts unless a table or view of owner may enter a database.
func (run *commandRun) authorizeCreation(databaseName string, owner proof.PartyID) error {
	if run.catalog.AllowsCreation(databaseName, owner) {
		return nil
	}
	return newAbort(proof.OutcomePermissionDenied, "create in "+run.catalog.FindDatabase(databaseName).Name)
}

// authorizeMove is authorizeCreation for an existing table, which may stay in its database.
func (run *commandRun) authorizeMove(current *table.Schema, databaseName string) error {
	if table.FoldName(current.Database) == table.FoldName(databaseName) {
		return nil
	}
	return run.authorizeCreation(databaseName, current.Owner)
}
