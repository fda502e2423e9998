package policy

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ReaderChange is the effect of an insert or update on the reader columns of one rule.
type ReaderChange struct {
	Schema *table.Schema
	Rule   *table.ConfidentialRule
	// OldValues and NewValues are decoded rows, in which only the reader columns matter. OldValues is nil for an insert.
	OldValues, NewValues []table.Value
}

func (change *ReaderChange) isChanged(ordinal int) bool {
	return change.OldValues == nil || change.OldValues[ordinal] != change.NewValues[ordinal]
}

// HasChangedColumn reports whether a reader column is new or has another value.
func (change *ReaderChange) HasChangedColumn() bool {
	return slices.ContainsFunc(change.Rule.Readers.Columns, func(id table.ColumnID) bool { return change.isChanged(change.Schema.GetOrdinal(id)) })
}

// Reader is one party that may read a row.
type Reader struct {
	Party proof.PartyID
	// Column names the party. It is nil for a party that the rule names.
	Column *table.Column
}

// ListReaders returns the readers of the new row in ascending order, in the memory of buffer. invalid is a new or changed column
// that names no current party. oldMembers are those of the set of the old row's cell, and are empty if it has none.
//
// An unchanged column counts only for a member of that set. So a party that is admitted under a former member's name reads nothing
// until a reader names it again.
func (change *ReaderChange) ListReaders(buffer []Reader, membership *proof.Membership, oldMembers []confidential.SetMember) (readers []Reader, invalid *table.Column) {
	readers = buffer[:0]
	for _, id := range change.Rule.Readers.Parties {
		if _, isCurrent := membership.FindParty(id); isCurrent {
			readers = append(readers, Reader{Party: id})
		}
	}
	for _, id := range change.Rule.Readers.Columns {
		ordinal := change.Schema.GetOrdinal(id)
		if change.NewValues[ordinal].IsNull() {
			continue
		}
		party, column := findPartyID(membership, change.NewValues[ordinal].Text()), &change.Schema.Columns[ordinal]
		isCounted := change.isChanged(ordinal) || party != 0 &&
			(len(oldMembers) == 0 || slices.ContainsFunc(oldMembers, func(member confidential.SetMember) bool { return member.Party == party }))
		if isCounted && party == 0 {
			return readers, column
		}
		index, isListed := slices.BinarySearchFunc(readers, party, func(reader Reader, party proof.PartyID) int { return int(reader.Party) - int(party) })
		if isCounted && !isListed {
			readers = slices.Insert(readers, index, Reader{party, column})
		}
	}
	return readers, nil
}

// findPartyID returns 0 unless a current party has exactly that name.
func findPartyID(membership *proof.Membership, name string) proof.PartyID {
	for index := range membership.Parties {
		if party := &membership.Parties[index]; party.Name == name {
			return party.ID
		}
	}
	return 0
}
