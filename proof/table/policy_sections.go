package table

import (
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// Limits of a policy. They are part of the format.
const (
	MaxPolicySources = 16
	MaxSourceColumns = 64
)

// PolicySource is a table that the subqueries of a policy read. It has names instead of IDs, so that a proof can
// print the policy from one schema. Replay keeps the names valid for as long as the policy exists.
type PolicySource struct {
	// Database and Table are empty for the policy's own table.
	Database, Table string
	// IsAbsent marks a table that does not exist yet. A check that reads it fails.
	IsAbsent bool
	Columns  []string
}

// IsOwnTable reports whether the source is the table that has the policy.
func (source *PolicySource) IsOwnTable() bool { return source.Table == "" }

// HasName reports whether the source is the other table with the given name.
func (source *PolicySource) HasName(database, name string) bool {
	return FoldName(source.Table) == FoldName(name) && FoldName(source.Database) == FoldName(database)
}

// TransactionCheck is a condition on the sums over the rows that one transaction writes. The zero value is no condition.
type TransactionCheck struct {
	// Expression is as in PolicyCheck. It is evaluated once for each combination of values of GroupBy.
	Expression string
	GroupBy    []ColumnID
}

// ColumnPermission names the columns that an update may change. The zero value allows all.
type ColumnPermission struct {
	Restricted bool
	// Columns is in ascending order, and empty unless Restricted.
	Columns []ColumnID
}

// Allows reports whether an update may change the column.
func (permission ColumnPermission) Allows(id ColumnID) bool {
	_, isListed := slices.BinarySearch(permission.Columns, id)
	return isListed || !permission.Restricted
}

// ImportGrant lets one party insert rows that the policy would refuse. Replay labels them. The zero value is no grant.
type ImportGrant struct {
	Party PartyID
	// EndTime is the ledger time, in Unix microseconds, from which the grant has no effect.
	EndTime int64
	// Expression, unless empty, replaces the INSERT CHECK for these rows.
	Expression string
}

// policySection encodes one optional part of a policy of format version 4. Its tag is its index in policySections plus 1.
type policySection struct {
	isPresent     func(*Policy) bool
	appendContent func(buffer []byte, policy *Policy) []byte
	readContent   func(*canon.Reader, *Policy)
}

var policySections = [...]policySection{
	newCheckSection(WriteInsert), newCheckSection(WriteUpdate), newCheckSection(WriteDelete),
	{
		func(policy *Policy) bool { return policy.Transaction.Expression != "" },
		func(buffer []byte, policy *Policy) []byte {
			return appendList(canon.AppendString(buffer, policy.Transaction.Expression), policy.Transaction.GroupBy, canon.AppendUvarint)
		},
		func(reader *canon.Reader, policy *Policy) {
			policy.Transaction = TransactionCheck{reader.ReadString(), readList(reader, MaxIndexColumns, ReadColumnID)}
		},
	},
	{
		func(policy *Policy) bool { return len(policy.Sources) > 0 },
		func(buffer []byte, policy *Policy) []byte { return appendList(buffer, policy.Sources, appendSource) },
		func(reader *canon.Reader, policy *Policy) {
			policy.Sources = readList(reader, MaxPolicySources, readSource)
		},
	},
	{
		func(policy *Policy) bool { return policy.UpdateColumns.Restricted },
		func(buffer []byte, policy *Policy) []byte {
			return appendList(buffer, policy.UpdateColumns.Columns, canon.AppendUvarint)
		},
		func(reader *canon.Reader, policy *Policy) {
			policy.UpdateColumns = ColumnPermission{true, readList(reader, MaxColumns, ReadColumnID)}
		},
	},
	{
		func(policy *Policy) bool { return len(policy.Approvers) > 0 },
		func(buffer []byte, policy *Policy) []byte {
			return appendList(buffer, policy.Approvers, canon.AppendUvarint)
		},
		func(reader *canon.Reader, policy *Policy) {
			policy.Approvers = readList(reader, math.MaxUint16, readPartyID)
		},
	},
	{
		func(policy *Policy) bool { return policy.Import.Party != 0 },
		func(buffer []byte, policy *Policy) []byte {
			grant := &policy.Import
			return canon.AppendString(canon.AppendVarint(canon.AppendUvarint(buffer, grant.Party), grant.EndTime), grant.Expression)
		},
		func(reader *canon.Reader, policy *Policy) {
			policy.Import = ImportGrant{readPartyID(reader), reader.ReadVarint(), reader.ReadString()}
		},
	},
	confidentialRulesSection, columnListSection,
}

func newCheckSection(kind WriteKind) policySection {
	return policySection{
		func(policy *Policy) bool { return policy.Checks[kind].IsPrinted },
		func(buffer []byte, policy *Policy) []byte {
			return canon.AppendString(buffer, policy.Checks[kind].Expression)
		},
		func(reader *canon.Reader, policy *Policy) {
			policy.Checks[kind] = PolicyCheck{Expression: reader.ReadString(), IsPrinted: true}
		},
	}
}

func appendSource(buffer []byte, source PolicySource) []byte {
	buffer = canon.AppendString(canon.AppendString(buffer, source.Database), source.Table)
	return appendList(canon.AppendBool(buffer, source.IsAbsent), source.Columns, canon.AppendString)
}

func readSource(reader *canon.Reader) PolicySource {
	return PolicySource{reader.ReadString(), reader.ReadString(), reader.ReadBool(), readList(reader, MaxSourceColumns, (*canon.Reader).ReadString)}
}

// HasPolicySections reports whether the policy has any part that needs format version 4.
func (schema *Schema) HasPolicySections() bool { return schema.hasPolicySections }

func (policy *Policy) countSections() (count int) {
	for _, section := range policySections {
		if section.isPresent(policy) {
			count++
		}
	}
	return count
}

func (policy *Policy) appendSections(buffer []byte) []byte {
	buffer = canon.AppendCount(buffer, policy.countSections())
	for index, section := range policySections {
		if section.isPresent(policy) {
			buffer = canon.AppendBytes(append(buffer, byte(index+1)), section.appendContent(nil, policy))
		}
	}
	return buffer
}

// readSections leaves it to DecodeSchema to reject sections that are empty, repeated or out of order.
func (policy *Policy) readSections(reader *canon.Reader) {
	for count := reader.ReadCount(2); count > 0 && reader.Err() == nil; count-- {
		tag, content := int(reader.ReadUint8()), canon.NewReader(reader.ReadBytes())
		if tag < 1 || tag > len(policySections) {
			reader.Failf("policy section tag=%d, expected 1 to %d", tag, len(policySections))
			return
		}
		policySections[tag-1].readContent(&content, policy)
		if err := content.Finish(); err != nil {
			reader.Failf("policy section %d: %v", tag, err)
		}
	}
}

func (schema *Schema) validatePolicySections() error {
	policy := &schema.Policy
	switch {
	case slices.ContainsFunc(policy.Checks[:], func(check PolicyCheck) bool { return check.IsPrinted && (check.Expression == "" || check.SQL != "") }):
		return newSchemaError("a printed check must have an expression and no SQL")
	case len(policy.Approvers) > 0 && (policy.QuorumControlled || policy.BindsOwner):
		return newSchemaError("a policy with ALTER BY ALL OF has another ALTER BY rule")
	case policy.Import.EndTime < 0 || policy.Import.EndTime > maxDatetime:
		return newSchemaError("the import's end time is %d microseconds, expected 0 to %d", policy.Import.EndTime, int64(maxDatetime))
	}
	if err := (Permission{Restricted: true, Parties: policy.Approvers}).Validate(); err != nil {
		return err
	}
	if groupBy := policy.Transaction.GroupBy; len(groupBy) > 0 {
		if err := schema.validateColumnList(groupBy); err != nil {
			return err
		}
	}
	var previous ColumnID
	for _, id := range policy.UpdateColumns.Columns {
		if id <= previous || schema.GetColumn(id) == nil {
			return newSchemaError("UPDATE COLUMNS lists column ID %d, which is unknown or out of ascending order", id)
		}
		previous = id
	}
	return validateSources(policy.Sources)
}

func validateSources(sources []PolicySource) error {
	if len(sources) > MaxPolicySources {
		return newSchemaError("the policy reads %d tables, the limit is %d", len(sources), MaxPolicySources)
	}
	for position, source := range sources {
		isRepeated := slices.ContainsFunc(sources[:position], func(other PolicySource) bool { return other.HasName(source.Database, source.Table) })
		switch {
		case isRepeated, source.IsOwnTable() && (source.IsAbsent || source.Database != ""):
			return newSchemaError("source %d of the policy is repeated, or is its own table and has a database or is absent", position)
		case len(source.Columns) > MaxSourceColumns:
			return newSchemaError("the policy reads %d columns of one table, the limit is %d", len(source.Columns), MaxSourceColumns)
		case !source.IsOwnTable() && (ValidateName("database", source.Database) != nil || ValidateName("table", source.Table) != nil):
			return newSchemaError("source %d of the policy has an invalid name", position)
		}
		names := nameSet{}
		for _, name := range source.Columns {
			if err := names.addName("column", name); err != nil {
				return err
			}
		}
	}
	return nil
}
