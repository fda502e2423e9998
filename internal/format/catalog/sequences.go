package catalog

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

const sequencesPerGroup = 16

// SequenceGroups has the sequences of 16 nodes in each row, so that a batch adds few versions however many nodes submit.
var SequenceGroups = defineTable(SequenceGroupsID, "sequence_groups", 1, defineNumber("id"), defineBytes("sequences"))

// Sequence is the last accepted submission of a node. Both numbers are 0 before the first.
type Sequence struct{ Incarnation, Number uint64 }

// EncodeRow returns the node's row of Sequences.
func (sequence Sequence) EncodeRow(node proof.NodeID) Row {
	return encodeRow(Sequences, newNumber(node), newNumber(sequence.Incarnation), newNumber(sequence.Number))
}

// SequenceID is the ID of a node, plus proof.FirstSlotSequence for its second sequence.
type SequenceID uint64

// Locate returns the sequence's row of SequenceGroups, and its index in that SequenceGroup.
func (id SequenceID) Locate() (groupID uint64, index int) {
	return uint64(id / sequencesPerGroup), int(id % sequencesPerGroup)
}

// SequenceGroup is a row of SequenceGroups. A zero element stands for the node's row of Sequences, if it has one.
type SequenceGroup [sequencesPerGroup]Sequence

// EncodeRow returns a row of SequenceGroups.
func (group *SequenceGroup) EncodeRow(groupID uint64) Row {
	const typicalSequenceBytes = 13
	encoded := make([]byte, 0, typicalSequenceBytes*sequencesPerGroup)
	for _, sequence := range group {
		encoded = canon.AppendBool(encoded, sequence.Incarnation != 0)
		if sequence.Incarnation != 0 {
			encoded = canon.AppendUvarint(canon.AppendUint64(encoded, sequence.Incarnation), sequence.Number)
		}
	}
	return encodeRow(SequenceGroups, newNumber(groupID), table.NewBytes(encoded))
}

// ReadSequenceGroup returns a row of SequenceGroups, or else the zero value.
func ReadSequenceGroup(get Getter, groupID uint64) (group SequenceGroup, _ error) {
	values, isFound, err := readRow(get, SequenceGroups, newNumber(groupID))
	if !isFound {
		return group, err
	}
	reader := canon.NewReader(values[1].Bytes())
	for index := range group {
		if reader.ReadBool() {
			group[index] = Sequence{Incarnation: reader.ReadUint64(), Number: reader.ReadUvarint()}
		}
	}
	return group, reader.Finish()
}

// ReadSequence returns one of the group's sequences.
func (group *SequenceGroup) ReadSequence(get Getter, id SequenceID) (Sequence, error) {
	if _, index := id.Locate(); group[index].Incarnation != 0 {
		return group[index], nil
	}
	values, _, err := readRow(get, Sequences, newNumber(id))
	return Sequence{Incarnation: values[1].Uint(), Number: values[2].Uint()}, err
}

// ReadSequence returns the last accepted submission of node. A new incarnation must name its Incarnation
// as the previous one.
func ReadSequence(get Getter, node proof.NodeID) (Sequence, error) {
	groupID, _ := SequenceID(node).Locate()
	group, err := ReadSequenceGroup(get, groupID)
	if err != nil {
		return Sequence{}, err
	}
	return group.ReadSequence(get, SequenceID(node))
}
