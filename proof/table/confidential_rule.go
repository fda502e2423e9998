package table

import (
	"math"
	"slices"
	"strconv"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// Limits of confidential columns. They are part of the format.
const (
	MaxConfidentialRules = 16
	MaxPartyColumns      = 16
)

// RuleID identifies a ConfidentialRule across renames, rewrites and TRUNCATE: the position of the transaction that
// declared it, and a counter within that transaction. It is zero until replay has accepted the rule.
type RuleID struct {
	Position uint64
	Index    uint32
}

// PartyList names parties for each row.
type PartyList struct {
	// Columns hold a party's name, or NULL for none. Both lists are in ascending order.
	Columns []ColumnID
	Parties []PartyID
}

// Equal reports whether both lists have the same elements.
func (list PartyList) Equal(other PartyList) bool {
	return slices.Equal(list.Columns, other.Columns) && slices.Equal(list.Parties, other.Parties)
}

func (list PartyList) isEmpty() bool { return len(list.Columns)+len(list.Parties) == 0 }

func (list PartyList) clone() PartyList {
	return PartyList{slices.Clone(list.Columns), slices.Clone(list.Parties)}
}

// ConfidentialRule is SELECT (columns) BY (readers). Its columns have no fields in a row. They form one encrypted payload,
// which the Cell in CellColumn identifies.
type ConfidentialRule struct {
	ID         RuleID
	CellColumn ColumnID
	// Columns is in ascending order.
	Columns []ColumnID
	// IsPublic is BY ALL, which excludes Readers.
	IsPublic bool
	Readers  PartyList
	// Erasers is nil without ERASE BY.
	Erasers *PartyList
}

// GetColumnSet returns the columns that a write of the rule's cell assigns: the rule's, and the cell column.
func (rule *ConfidentialRule) GetColumnSet() ColumnSet {
	return NewColumnSet(rule.Columns...).With(rule.CellColumn)
}

// GetLastColumn returns the highest ID of the rule's columns.
func (rule *ConfidentialRule) GetLastColumn() ColumnID { return rule.Columns[len(rule.Columns)-1] }

// ListPartyColumns returns the reader columns and then the eraser columns.
func (rule *ConfidentialRule) ListPartyColumns() []ColumnID {
	if rule.Erasers == nil {
		return rule.Readers.Columns
	}
	return slices.Concat(rule.Readers.Columns, rule.Erasers.Columns)
}

func (rule ConfidentialRule) clone() ConfidentialRule {
	rule.Columns, rule.Readers = slices.Clone(rule.Columns), rule.Readers.clone()
	if rule.Erasers != nil {
		rule.Erasers = new(rule.Erasers.clone())
	}
	return rule
}

var cellType = Type{Kind: TypeVarBinary, Length: 255}

// AddCellColumn appends the hidden column for the cells of a new ConfidentialRule and returns its ID.
func (schema *Schema) AddCellColumn() ColumnID {
	schema.raiseLastIDs()
	name := "_cell_" + strconv.Itoa(int(schema.LastColumnID)+1)
	return schema.AddColumn(Column{Name: name, Type: cellType, Nullable: true, Hidden: true})
}

// HasConfidentialColumns reports whether the policy has a ConfidentialRule.
func (schema *Schema) HasConfidentialColumns() bool { return len(schema.Policy.ConfidentialRules) > 0 }

// GetConfidentialColumns returns the columns of all rules of a finalized schema, without their cell columns.
func (schema *Schema) GetConfidentialColumns() ColumnSet { return schema.confidentialColumns }

// GetConfidentialRule returns the rule that lists the column, or nil for a public column. It also works before Finalize.
func (schema *Schema) GetConfidentialRule(id ColumnID) *ConfidentialRule {
	if int(id) < len(schema.ruleNumberByID) {
		if number := schema.ruleNumberByID[id]; number > 0 {
			return &schema.Policy.ConfidentialRules[number-1]
		}
		return nil
	}
	for index := range schema.Policy.ConfidentialRules {
		if rule := &schema.Policy.ConfidentialRules[index]; slices.Contains(rule.Columns, id) {
			return rule
		}
	}
	return nil
}

// ListRuleColumnNames returns the names of the columns of the rule with the given ID, or nil if the schema lacks it.
func (schema *Schema) ListRuleColumnNames(id RuleID) (names []string) {
	for _, rule := range schema.Policy.ConfidentialRules {
		for index := 0; rule.ID == id && index < len(rule.Columns); index++ {
			names = append(names, schema.GetColumn(rule.Columns[index]).Name)
		}
	}
	return names
}

// isConfidential is fast for a public column of a finalized schema.
func (schema *Schema) isConfidential(id ColumnID) bool {
	return schema.confidentialColumns.MayContain(id) && schema.GetConfidentialRule(id) != nil
}

// GetCellRule returns the rule whose cell column has the given ID, or nil. It also works before Finalize.
func (schema *Schema) GetCellRule(id ColumnID) *ConfidentialRule {
	for index := range schema.Policy.ConfidentialRules {
		if rule := &schema.Policy.ConfidentialRules[index]; rule.CellColumn == id {
			return rule
		}
	}
	return nil
}

// IsCellColumn reports whether the column holds the cells of a rule.
func (schema *Schema) IsCellColumn(id ColumnID) bool { return schema.GetCellRule(id) != nil }

// IsPublicColumn reports whether the column is neither confidential nor a cell column.
func (schema *Schema) IsPublicColumn(id ColumnID) bool {
	return !schema.HasConfidentialColumns() || schema.GetConfidentialRule(id) == nil && !schema.IsCellColumn(id)
}

// AllowsOtherWriters reports whether a party other than the owner may insert or update.
func (schema *Schema) AllowsOtherWriters() bool {
	owner := RestrictTo(schema.Owner)
	return !owner.Includes(schema.Policy.Insert) || !owner.Includes(schema.Policy.GetWriters(WriteUpdate))
}

var confidentialRulesSection = policySection{
	func(policy *Policy) bool { return len(policy.ConfidentialRules) > 0 },
	func(buffer []byte, policy *Policy) []byte {
		return canon.AppendBool(appendList(buffer, policy.ConfidentialRules, appendConfidentialRule), policy.HidesUnreadableRows)
	},
	func(reader *canon.Reader, policy *Policy) {
		policy.ConfidentialRules, policy.HidesUnreadableRows = readList(reader, MaxConfidentialRules, readConfidentialRule), reader.ReadBool()
	},
}

var columnListSection = policySection{
	func(policy *Policy) bool { return policy.NeedsColumnList },
	func(buffer []byte, _ *Policy) []byte { return buffer },
	func(_ *canon.Reader, policy *Policy) { policy.NeedsColumnList = true },
}

func appendPartyList(buffer []byte, list PartyList) []byte {
	return appendList(appendList(buffer, list.Columns, canon.AppendUvarint), list.Parties, canon.AppendUvarint)
}

func readPartyList(reader *canon.Reader) PartyList {
	return PartyList{readList(reader, MaxPartyColumns, ReadColumnID), readList(reader, math.MaxUint16, readPartyID)}
}

func appendConfidentialRule(buffer []byte, rule ConfidentialRule) []byte {
	buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, rule.ID.Position), rule.ID.Index)
	buffer = appendList(canon.AppendUvarint(buffer, rule.CellColumn), rule.Columns, canon.AppendUvarint)
	buffer = canon.AppendBool(appendPartyList(canon.AppendBool(buffer, rule.IsPublic), rule.Readers), rule.Erasers != nil)
	if rule.Erasers != nil {
		buffer = appendPartyList(buffer, *rule.Erasers)
	}
	return buffer
}

func readConfidentialRule(reader *canon.Reader) ConfidentialRule {
	rule := ConfidentialRule{
		ID: RuleID{reader.ReadUvarint(), reader.ReadUvarint32()}, CellColumn: ReadColumnID(reader), Columns: readList(reader, MaxColumns, ReadColumnID),
		IsPublic: reader.ReadBool(), Readers: readPartyList(reader),
	}
	if hasErasers := reader.ReadBool(); hasErasers {
		rule.Erasers = new(readPartyList(reader))
	}
	return rule
}
