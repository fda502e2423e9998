package catalog

import (
	"time"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// IDs of the system tables of confidential columns.
const (
	ReaderKeysID        table.ID = 32
	ReaderSetsID        table.ID = 33
	NewestReaderKeysID  table.ID = 38
	WrappedSetKeysID    table.ID = 39
	ConfidentialNamesID table.ID = 40
)

// Each write of a cell reads ReaderSets and NewestReaderKeys, so the long keys are in other tables.
var (
	// ReaderKeys has every key that a party has published. See ReaderKey.
	ReaderKeys = defineTable(ReaderKeysID, "reader_keys", 2,
		defineNumber("party"), defineNumber("key_number"), defineBytes("public_key"), defineBytes("encrypted_private_key"))
	// NewestReaderKeys has a row for each party with a key. See NewestReaderKey.
	NewestReaderKeys = defineTable(NewestReaderKeysID, "newest_reader_keys", 1, defineNumber("party"), defineNumber("key_number"), defineNumber("time"))
	// ReaderSets has the sets of readers, whose rows never change. See ReaderSet.
	ReaderSets = defineTable(ReaderSetsID, "reader_sets", 1, defineNumber("id"), defineNumber("creator"), defineBytes("members"))
	// WrappedSetKeys has the key of each set for each of its members.
	WrappedSetKeys = defineTable(WrappedSetKeysID, "wrapped_set_keys", 2, defineNumber("id"), defineNumber("party"), defineBytes("wrapped_key"))
)

// ReaderKey is a published key of a party.
type ReaderKey struct {
	PublicKey []byte
	// EncryptedPrivateKey is opaque to replay. Only nodes with the party's secret can decrypt it.
	EncryptedPrivateKey []byte
}

// EncodeRow returns the key's row of ReaderKeys.
func (key ReaderKey) EncodeRow(party proof.PartyID, number uint32) Row {
	return encodeRow(ReaderKeys, newNumber(party), newNumber(number), table.NewBytes(key.PublicKey), table.NewBytes(key.EncryptedPrivateKey))
}

// ReadReaderKey returns the zero value for a key that does not exist. The result aliases the row.
func ReadReaderKey(get Getter, party proof.PartyID, number uint32) (ReaderKey, error) {
	values, _, err := readRow(get, ReaderKeys, newNumber(party), newNumber(number))
	return ReaderKey{values[2].Bytes(), values[3].Bytes()}, err
}

// ReaderKeyOverlap is the time for which a key stays current beside its successor, and in which no third one may follow.
// So a party cannot abort the writes that name it by publishing keys. It is part of the format.
const ReaderKeyOverlap = time.Minute

// NewestReaderKey describes the last key of a party. Number is 0 if it has none.
type NewestReaderKey struct {
	Number uint32
	Time   proof.Timestamp
}

// AllowsSuccessor reports whether the party may publish another key at the given ledger time.
func (key NewestReaderKey) AllowsSuccessor(now proof.Timestamp) bool {
	return key.Number <= 1 || now >= key.Time.Add(ReaderKeyOverlap)
}

// IsCurrent reports whether a set may use the party's key with the given number at the given ledger time.
func (key NewestReaderKey) IsCurrent(number uint32, now proof.Timestamp) bool {
	return number != 0 && (number == key.Number || number+1 == key.Number && !key.AllowsSuccessor(now))
}

// EncodeRow returns the party's row of NewestReaderKeys.
func (key NewestReaderKey) EncodeRow(party proof.PartyID) Row {
	return encodeRow(NewestReaderKeys, newNumber(party), newNumber(key.Number), newNumber(key.Time))
}

// ReadNewestReaderKey is the inverse of NewestReaderKey.EncodeRow.
func ReadNewestReaderKey(get Getter, party proof.PartyID) (NewestReaderKey, error) {
	values, _, err := readRow(get, NewestReaderKeys, newNumber(party))
	return NewestReaderKey{uint32(values[1].Uint()), proof.Timestamp(values[2].Uint())}, err
}

// ReaderSet is a group of parties that share a key. Its ID is the position of the transaction that created it.
type ReaderSet struct {
	ID      proof.Position
	Creator proof.PartyID
	// Members are in ascending order of party. Only EncodeRows uses their wrapped keys.
	Members []confidential.SetMember
}

// FindMember returns the element of Members for party, or nil.
func (set *ReaderSet) FindMember(party proof.PartyID) *confidential.SetMember {
	for index := range set.Members {
		if set.Members[index].Party == party {
			return &set.Members[index]
		}
	}
	return nil
}

// AppendSetMembers appends the parties and key numbers of members, as a row of ReaderSets has them.
func AppendSetMembers(buffer []byte, members []confidential.SetMember) []byte {
	buffer = canon.AppendCount(buffer, len(members))
	for _, member := range members {
		buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, member.Party), member.KeyNumber)
	}
	return buffer
}

// EncodeRows returns the set's rows of ReaderSets and WrappedSetKeys.
func (set *ReaderSet) EncodeRows() []Row {
	rows := []Row{encodeRow(ReaderSets, newNumber(set.ID), newNumber(set.Creator), table.NewBytes(AppendSetMembers(nil, set.Members)))}
	for _, member := range set.Members {
		rows = append(rows, encodeRow(WrappedSetKeys, newNumber(set.ID), newNumber(member.Party), table.NewBytes(member.WrappedKey)))
	}
	return rows
}

// EncodeReaderSetKey returns the primary key of a row of ReaderSets.
func EncodeReaderSetKey(id proof.Position) []byte { return encodeKey(ReaderSets, newNumber(id)) }

// DecodeRow sets the fields from a row of ReaderSets, or to zero if data is nil. It reuses the memory of Members.
func (set *ReaderSet) DecodeRow(data []byte) error {
	values, err := decodeRow(ReaderSets, data)
	*set = ReaderSet{proof.Position(values[0].Uint()), proof.PartyID(values[1].Uint()), set.Members[:0]}
	if data == nil || err != nil {
		return err
	}
	reader := canon.NewReader(values[2].Bytes())
	for range reader.ReadCount(2) {
		set.Members = append(set.Members, confidential.SetMember{Party: proof.PartyID(reader.ReadUvarint32()), KeyNumber: reader.ReadUvarint32()})
	}
	return reader.Finish()
}

// Load is DecodeRow for the set with the given ID.
func (set *ReaderSet) Load(get Getter, id proof.Position) error {
	data, err := get(ReaderSetsID, EncodeReaderSetKey(id))
	if err != nil {
		return err
	}
	return set.DecodeRow(data)
}

// ReadWrappedSetKey returns the key of a set as it was encrypted to party. The result aliases the row.
func ReadWrappedSetKey(get Getter, id proof.Position, party proof.PartyID) ([]byte, error) {
	values, _, err := readRow(get, WrappedSetKeys, newNumber(id), newNumber(party))
	return values[2].Bytes(), err
}
