package txbody

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

const tagRequestErasure = 34

// RequestErasure records that a party asks to erase the past payloads of one rule and primary key. Its body may have no other kind of command.
type RequestErasure struct {
	Rule table.RuleID
	Key  []byte
	// RemovedParty, unless it is 0, is a former party in whose name the command is a vote.
	RemovedParty proof.PartyID
}

func (command RequestErasure) appendEncoding(buffer []byte) []byte {
	buffer = canon.AppendUvarint(canon.AppendUvarint(append(buffer, tagRequestErasure), command.Rule.Position), command.Rule.Index)
	return canon.AppendUvarint(canon.AppendBytes(buffer, command.Key), command.RemovedParty)
}

func readRequestErasure(reader *canon.Reader) RequestErasure {
	return RequestErasure{table.RuleID{Position: reader.ReadUvarint(), Index: reader.ReadUvarint32()}, reader.ReadBytes(), proof.PartyID(reader.ReadUvarint32())}
}
