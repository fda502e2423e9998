package catalog

import (
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// EncodePartyRecord returns a row of PartyRecords.
func EncodePartyRecord(party proof.PartyID, name string, value []byte) Row {
	return encodeRow(PartyRecords, newNumber(party), table.NewString(name), table.NewBytes(value))
}

// ReadPartyRecord returns a copy of the value of a record, or nil if there is none.
func ReadPartyRecord(get Getter, party proof.PartyID, name string) ([]byte, error) {
	values, isFound, err := readRow(get, PartyRecords, newNumber(party), table.NewString(name))
	if !isFound {
		return nil, err
	}
	return append([]byte{}, values[2].Text()...), nil
}

// MaxAutoIncrement is the largest AUTO_INCREMENT value.
const MaxAutoIncrement = policy.MaxAutoIncrement

// EncodeCounterRow returns a row of Counters.
func EncodeCounterRow(id table.ID, next uint64) Row {
	return encodeRow(Counters, newNumber(id), newNumber(next))
}

// ReadCounter returns the lowest AUTO_INCREMENT value of a table that no node has reserved or, for
// TablesID, the next table ID.
func ReadCounter(get Getter, id table.ID) (uint64, error) {
	values, _, err := readRow(get, Counters, newNumber(id))
	if id == TablesID {
		return max(values[1].Uint(), uint64(FirstUserTableID)), err
	}
	return max(values[1].Uint(), 1), err
}

// counterMinimumBase plus a table's ID is the key in Counters of the value of ReadCounterMinimum.
const counterMinimumBase = 1 << 61

// EncodeCounterMinimumRow returns a row of Counters.
func EncodeCounterMinimumRow(id table.ID, minimum uint64) Row {
	return EncodeCounterRow(counterMinimumBase+id, minimum)
}

// ReadCounterMinimum returns the largest option AUTO_INCREMENT of the table's alterations and, from format version 4, of its
// creation, or 0. No node generates a lower value, even from a block that it has reserved. It changes only together with
// the table's schema version.
func ReadCounterMinimum(get Getter, id table.ID) (uint64, error) {
	values, _, err := readRow(get, Counters, newNumber(counterMinimumBase+id))
	return values[1].Uint(), err
}

// pendingCounterBase plus a table's ID is the key in Counters of the value that the table's job applies when it completes.
const pendingCounterBase = 1 << 62

// quorumFlag is added to the stored value of a CounterRaise with HasQuorum.
const quorumFlag = 1 << 62

// CounterRaise is the option AUTO_INCREMENT of a command that alters a table.
type CounterRaise struct {
	// Minimum is 0 if the command has no such option.
	Minimum uint64
	// HasQuorum is set if the command applies only with a quorum's votes.
	HasQuorum bool
}

// EncodePendingCounterRow returns a row of Counters, or its deletion if raise.Minimum is 0.
func EncodePendingCounterRow(id table.ID, raise CounterRaise) Row {
	value := raise.Minimum
	if value == 0 {
		return encodeDeletion(Counters, newNumber(pendingCounterBase+id))
	} else if raise.HasQuorum {
		value |= quorumFlag
	}
	return EncodeCounterRow(pendingCounterBase+id, value)
}

// ReadPendingCounter returns the value of EncodePendingCounterRow, or the zero value.
func ReadPendingCounter(get Getter, id table.ID) (CounterRaise, error) {
	values, _, err := readRow(get, Counters, newNumber(pendingCounterBase+id))
	return CounterRaise{Minimum: values[1].Uint() &^ quorumFlag, HasQuorum: values[1].Uint()&quorumFlag != 0}, err
}

// EncodeVoteRow returns a row of Votes.
func EncodeVoteRow(id table.ID, party proof.PartyID, proposal proof.Hash) Row {
	return encodeRow(Votes, newNumber(id), newNumber(party), table.NewBytes(proposal[:]))
}

// EncodeVoteDeletion returns the deletion of a row of Votes.
func EncodeVoteDeletion(id table.ID, party proof.PartyID) Row {
	return encodeDeletion(Votes, newNumber(id), newNumber(party))
}

// DecodeVote decodes a row of Votes.
func DecodeVote(data []byte) (party proof.PartyID, proposal proof.Hash, err error) {
	values, err := decodeRow(Votes, data)
	copy(proposal[:], values[2].Text())
	return proof.PartyID(values[1].Uint()), proposal, err
}

// ReadVote returns the proposal on a table that party approved last, or the zero hash.
func ReadVote(get Getter, id table.ID, party proof.PartyID) (proposal proof.Hash, err error) {
	values, _, err := readRow(get, Votes, newNumber(id), newNumber(party))
	copy(proposal[:], values[2].Text())
	return proposal, err
}

// WindowLayout divides the conflict window into generations: runs of batches that leave it together.
type WindowLayout struct {
	// Height is the height up to which the weight of the last generation is counted.
	Height proof.Height
	// Generations is in ascending order and never empty.
	Generations []WindowGeneration
}

// WindowGeneration covers the heights above BaseHeight, up to the BaseHeight of the next generation.
type WindowGeneration struct {
	BaseHeight proof.Height
	Weight     uint64
}

// EncodeRow returns the only row of Window.
func (layout WindowLayout) EncodeRow() Row {
	encoded := canon.AppendCount(nil, len(layout.Generations))
	for _, generation := range layout.Generations {
		encoded = canon.AppendUvarint(canon.AppendUvarint(encoded, generation.BaseHeight), generation.Weight)
	}
	return encodeRow(Window, table.NewUint(0), newNumber(layout.Height), table.NewBytes(encoded))
}

// ReadWindowLayout returns the stored layout, or else one empty generation at height 0.
func ReadWindowLayout(get Getter) (WindowLayout, error) {
	values, isFound, err := readRow(get, Window, table.NewUint(0))
	if !isFound {
		return WindowLayout{Generations: make([]WindowGeneration, 1)}, err
	}
	reader := canon.NewReader(values[2].Bytes())
	layout := WindowLayout{Height: proof.Height(values[1].Uint()), Generations: make([]WindowGeneration, reader.ReadCount(2))}
	for i := range layout.Generations {
		layout.Generations[i] = WindowGeneration{BaseHeight: proof.Height(reader.ReadUvarint()), Weight: reader.ReadUvarint()}
	}
	if len(layout.Generations) == 0 {
		reader.Failf("the conflict window has no generation")
	}
	return layout, reader.Finish()
}

// IsSnapshotOld reports whether snapshotHeight lies before the newer half of the conflict window of the state at height.
// To save most transactions the lookup, the last few heights are never old.
func IsSnapshotOld(get Getter, snapshotHeight, height proof.Height) (bool, error) {
	const minHeightDifference = 8
	if height < snapshotHeight+minHeightDifference {
		return false, nil
	}
	layout, err := ReadWindowLayout(get)
	return err == nil && snapshotHeight < layout.Generations[len(layout.Generations)/2].BaseHeight, err
}

// WorkBudget is a party's leaky bucket of replay work: Used units were outstanding at Time.
type WorkBudget struct {
	Used uint64
	Time proof.Timestamp
}

// EncodeRow returns the party's row of WorkBudgets.
func (budget WorkBudget) EncodeRow(party proof.PartyID) Row {
	return encodeRow(WorkBudgets, newNumber(party), newNumber(budget.Used), newNumber(budget.Time))
}

// ReadWorkBudget returns the budget of party. It is zero if the party has never drawn on it.
func ReadWorkBudget(get Getter, party proof.PartyID) (WorkBudget, error) {
	values, _, err := readRow(get, WorkBudgets, newNumber(party))
	return WorkBudget{Used: values[1].Uint(), Time: proof.Timestamp(values[2].Uint())}, err
}
