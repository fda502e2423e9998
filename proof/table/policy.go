package table

import (
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// Permission names the parties that may perform one kind of operation. The zero value allows all.
type Permission struct {
	Restricted bool
	// Parties is in ascending order, and empty unless Restricted.
	Parties []PartyID
}

// RestrictTo returns the permission of exactly the given parties.
func RestrictTo(parties ...PartyID) Permission {
	return Permission{Restricted: true, Parties: slices.Compact(slices.Sorted(slices.Values(parties)))}
}

// Allows reports whether party has the permission.
func (permission Permission) Allows(party PartyID) bool {
	if !permission.Restricted {
		return true
	}
	_, isListed := slices.BinarySearch(permission.Parties, party)
	return isListed
}

// Includes reports whether every party that has other also has the permission.
func (permission Permission) Includes(other Permission) bool {
	return !permission.Restricted || other.Restricted && !slices.ContainsFunc(other.Parties, func(party PartyID) bool { return !permission.Allows(party) })
}

// Equal reports whether both permissions allow the same parties.
func (permission Permission) Equal(other Permission) bool {
	return permission.Restricted == other.Restricted && slices.Equal(permission.Parties, other.Parties)
}

// Validate checks the invariant of Parties.
func (permission Permission) Validate() error {
	var previous PartyID
	for _, party := range permission.Parties {
		if party <= previous || !permission.Restricted {
			return newSchemaError("policy lists party %d out of ascending order or in an unrestricted permission", party)
		}
		previous = party
	}
	return nil
}

// AppendEncoding appends the canonical encoding.
func (permission Permission) AppendEncoding(buffer []byte) []byte {
	return appendList(canon.AppendBool(buffer, permission.Restricted), permission.Parties, canon.AppendUvarint)
}

// ReadPermission is the inverse of Permission.AppendEncoding. The caller must validate the result.
func ReadPermission(reader *canon.Reader) Permission {
	return Permission{Restricted: reader.ReadBool(), Parties: readList(reader, math.MaxUint16, readPartyID)}
}

// WriteKind is the effect of a write on a row.
type WriteKind uint8

// The kinds, in the order of the schema encoding.
const (
	WriteInsert WriteKind = iota
	WriteUpdate
	WriteDelete
	WriteKindCount
)

// String returns the SQL keyword.
func (kind WriteKind) String() string { return [...]string{"INSERT", "UPDATE", "DELETE"}[kind] }

// PolicyCheck is a condition that each write of one kind must satisfy. The zero value is no condition.
type PolicyCheck struct {
	// Expression is an encoded expression over Schema.GetPolicyInputs. SQL is the text that it was compiled from.
	Expression, SQL string
	// IsPrinted marks a check of format version 4. It stores no SQL, so its text cannot differ from what replay evaluates.
	IsPrinted bool
}

// Policy restricts writes to a table. Replay enforces it. The zero value lets every party write every row.
type Policy struct {
	Insert, Update, Delete Permission
	// OwnerColumn, unless 0, is a NOT NULL CHAR or VARCHAR column that holds a party's name. A party may
	// write only rows that hold its own name, both before and after the write.
	OwnerColumn ColumnID
	// AppendOnly forbids updates and deletes.
	AppendOnly bool
	// QuorumControlled requires a quorum of parties, instead of Schema.Owner, to alter or drop the table.
	QuorumControlled bool

	// These fields need format version 2.

	// BindsOwner requires a quorum for the changes that remove or rewrite stored values or loosen a rule.
	BindsOwner bool
	// References names the parties whose tables may have a foreign key to this one. nil is the owner alone.
	References *Permission
	Checks     [WriteKindCount]PolicyCheck

	// The remaining fields need format version 4.

	Transaction TransactionCheck
	// Sources are the tables that the subqueries of all checks read.
	Sources       []PolicySource
	UpdateColumns ColumnPermission
	// Approvers, unless empty, must all vote for each schema change, and the owner has no right of its own. They are in ascending order.
	Approvers []PartyID
	Import    ImportGrant

	ConfidentialRules []ConfidentialRule
	// HidesUnreadableRows is HIDE UNREADABLE ROWS. Replay ignores it.
	HidesUnreadableRows bool
	// NeedsColumnList says that a confidential or reader column has moved or is gone, so an origin refuses an INSERT without
	// a column list. Replay sets it, whatever a command has.
	NeedsColumnList bool
}

// GetPermission returns the field for one kind of write.
func (policy *Policy) GetPermission(kind WriteKind) *Permission {
	return [...]*Permission{&policy.Insert, &policy.Update, &policy.Delete}[kind]
}

// GetWriters returns the parties that may perform one kind of write, considering AppendOnly.
func (policy *Policy) GetWriters(kind WriteKind) Permission {
	if policy.AppendOnly && kind != WriteInsert {
		return RestrictTo()
	}
	return *policy.GetPermission(kind)
}

// HasChecks reports whether the policy has any condition.
func (policy *Policy) HasChecks() bool {
	return policy.Checks != [WriteKindCount]PolicyCheck{} || policy.Transaction.Expression != "" || policy.Import.Expression != ""
}

// IsAlteredByVote reports whether every schema change needs the votes of a quorum or of the approvers.
func (policy *Policy) IsAlteredByVote() bool {
	return policy.QuorumControlled || len(policy.Approvers) > 0
}

// GetReferrers returns the parties whose tables may have a foreign key to this one.
func (schema *Schema) GetReferrers() Permission {
	if schema.Policy.References == nil {
		return RestrictTo(schema.Owner)
	}
	return *schema.Policy.References
}

// RestrictsOwner reports whether the policy keeps the owner from changing some rows.
func (schema *Schema) RestrictsOwner() bool {
	policy := &schema.Policy
	return policy.OwnerColumn != 0 || policy.HasChecks() || policy.UpdateColumns.Restricted || schema.HasConfidentialColumns() ||
		!policy.GetWriters(WriteUpdate).Allows(schema.Owner) || !policy.GetWriters(WriteDelete).Allows(schema.Owner)
}

// ProtectsOtherParties reports whether the policy restricts the owner, and other parties may write values.
func (schema *Schema) ProtectsOtherParties() bool {
	return schema.RestrictsOwner() && schema.AllowsOtherWriters()
}

func (policy Policy) clone() Policy {
	for kind := range WriteKindCount {
		permission := policy.GetPermission(kind)
		permission.Parties = slices.Clone(permission.Parties)
	}
	if references := policy.References; references != nil {
		policy.References = &Permission{references.Restricted, slices.Clone(references.Parties)}
	}
	policy.Transaction.GroupBy, policy.UpdateColumns.Columns = slices.Clone(policy.Transaction.GroupBy), slices.Clone(policy.UpdateColumns.Columns)
	policy.Approvers, policy.Sources = slices.Clone(policy.Approvers), slices.Clone(policy.Sources)
	for position := range policy.Sources {
		policy.Sources[position].Columns = slices.Clone(policy.Sources[position].Columns)
	}
	policy.ConfidentialRules = slices.Clone(policy.ConfidentialRules)
	for index, rule := range policy.ConfidentialRules {
		policy.ConfidentialRules[index] = rule.clone()
	}
	return policy
}

func (policy *Policy) getFormatVersion() uint32 {
	switch {
	case policy.countSections() > 0:
		return 4
	case policy.BindsOwner || policy.References != nil || policy.HasChecks():
		return 2
	}
	return 1
}

// The last byte of a version 1 policy is QuorumControlled. With extendedPolicyFlag the fields of version 2 follow
// it, and with policySectionsFlag those of version 4 as well.
const extendedPolicyFlag, policySectionsFlag = 2, 4

func (policy *Policy) appendEncoding(buffer []byte) []byte {
	for kind := range WriteKindCount {
		buffer = policy.GetPermission(kind).AppendEncoding(buffer)
	}
	buffer = canon.AppendUvarint(buffer, policy.OwnerColumn)
	buffer = canon.AppendBool(canon.AppendBool(buffer, policy.AppendOnly), policy.QuorumControlled)
	version, flagsOffset := policy.getFormatVersion(), len(buffer)-1
	if version == 1 {
		return buffer
	}
	buffer[flagsOffset] |= extendedPolicyFlag
	buffer = canon.AppendBool(canon.AppendBool(buffer, policy.BindsOwner), policy.References != nil)
	if policy.References != nil {
		buffer = policy.References.AppendEncoding(buffer)
	}
	for _, check := range policy.Checks {
		if check.IsPrinted {
			check = PolicyCheck{}
		}
		buffer = canon.AppendString(canon.AppendString(buffer, check.Expression), check.SQL)
	}
	if version == 2 {
		return buffer
	}
	buffer[flagsOffset] |= policySectionsFlag
	return policy.appendSections(buffer)
}

// readPolicy leaves it to DecodeSchema to reject an encoding that is not canonical.
func readPolicy(reader *canon.Reader) (policy Policy) {
	for kind := range WriteKindCount {
		*policy.GetPermission(kind) = ReadPermission(reader)
	}
	policy.OwnerColumn, policy.AppendOnly = ReadColumnID(reader), reader.ReadBool()
	flags := reader.ReadUint8()
	policy.QuorumControlled = flags&1 != 0
	if flags&extendedPolicyFlag == 0 {
		return policy
	}
	policy.BindsOwner = reader.ReadBool()
	if hasReferences := reader.ReadBool(); hasReferences {
		policy.References = new(ReadPermission(reader))
	}
	for kind := range policy.Checks {
		policy.Checks[kind] = PolicyCheck{Expression: reader.ReadString(), SQL: reader.ReadString()}
	}
	if flags&policySectionsFlag != 0 {
		policy.readSections(reader)
	}
	return policy
}

func (schema *Schema) finalizePolicy() error {
	policy := &schema.Policy
	for _, permission := range []*Permission{&policy.Insert, &policy.Update, &policy.Delete, policy.References} {
		if permission == nil {
			continue
		}
		if err := permission.Validate(); err != nil {
			return err
		}
	}
	if id := policy.OwnerColumn; id != 0 {
		column := schema.GetColumn(id)
		if column == nil {
			return newSchemaError("the policy's owner column (ID %d) does not exist", id)
		}
		if column.Nullable || column.Type.Kind != TypeChar && column.Type.Kind != TypeVarChar {
			return newSchemaError("owner column %q must be CHAR or VARCHAR and NOT NULL", column.Name)
		}
	}
	if err := schema.finalizeConfidentialRules(); err != nil {
		return err
	}
	schema.policyInputs, schema.hasPolicySections = nil, policy.countSections() > 0
	if policy.HasChecks() {
		schema.policyInputs = schema.BuildPolicyInputs()
	}
	return schema.validatePolicySections()
}
