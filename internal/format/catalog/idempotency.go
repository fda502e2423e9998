package catalog

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// numberBytes is the usual size of a key or row of IdempotencyKeys without its text.
const numberBytes = 18

// IdempotencyRecord is the state of an idempotency key. Aborted transactions leave no trace in it.
type IdempotencyRecord struct {
	// Position, unless 0, is that of the transaction that committed with the key.
	Position proof.Position
	// FenceHeight is the height of the last txbody.FenceIdempotencyKey while Position is 0.
	FenceHeight proof.Height
}

// IdempotencyKey is a party's key, with the primary keys under which its record can be stored.
type IdempotencyKey struct {
	// An expiring key has a PermanentRowKey too, because format version 1 stored every key permanently.
	PermanentRowKey, BucketRowKey []byte
	Day                           proof.Day

	party proof.PartyID
	// storedText is the suffix of an expiring key, and otherwise the key.
	storedText []byte
}

// NewIdempotencyKey takes key as a permanent one unless canExpire is set. The result aliases key.
func NewIdempotencyKey(party proof.PartyID, key []byte, canExpire bool) IdempotencyKey {
	values := []table.Value{newNumber(party), table.NewBytes(key)}
	buffer := IdempotencyKeys.AppendPrimaryKey(make([]byte, 0, 2*len(key)+numberBytes), values)
	result := IdempotencyKey{PermanentRowKey: slices.Clip(buffer), party: party, storedText: key}
	if day, isExpiring := proof.ParseExpiringKey(key); isExpiring && canExpire {
		result.Day, result.storedText = day, proof.GetExpiringKeySuffix(key)
		values[1] = table.NewBytes(result.storedText)
		result.BucketRowKey = keyBucket.AppendPrimaryKey(buffer[len(buffer):], values)
	}
	return result
}

// IsExpiring reports whether the key's record belongs in the bucket of its Day.
func (key *IdempotencyKey) IsExpiring() bool { return key.BucketRowKey != nil }

// EncodeRow returns a row of IdempotencyKeys, or of the key's bucket.
func (key *IdempotencyKey) EncodeRow(record IdempotencyRecord) Row {
	values := []table.Value{newNumber(key.party), table.NewBytes(key.storedText), newNumber(record.Position), newNumber(record.FenceHeight)}
	data := IdempotencyKeys.AppendRow(make([]byte, 0, len(key.storedText)+numberBytes), values)
	if key.IsExpiring() {
		return Row{Table: GetKeyBucketID(key.Day), Key: key.BucketRowKey, Data: data}
	}
	return Row{Table: IdempotencyKeysID, Key: key.PermanentRowKey, Data: data}
}

func readIdempotencyRecord(get Getter, id table.ID, rowKey []byte) (IdempotencyRecord, error) {
	data, err := get(id, rowKey)
	if data == nil || err != nil {
		return IdempotencyRecord{}, err
	}
	values, err := decodeRow(IdempotencyKeys, data)
	return IdempotencyRecord{Position: proof.Position(values[2].Uint()), FenceHeight: proof.Height(values[3].Uint())}, err
}

// ReadPermanentRecord is ReadRecord without the key's bucket.
func (key *IdempotencyKey) ReadPermanentRecord(get Getter) (IdempotencyRecord, error) {
	return readIdempotencyRecord(get, IdempotencyKeysID, key.PermanentRowKey)
}

// ReadRecord returns the state of the key, which is zero if it is unused. Its bucket must not have expired.
func (key *IdempotencyKey) ReadRecord(get Getter) (IdempotencyRecord, error) {
	permanent, err := key.ReadPermanentRecord(get)
	if err != nil || permanent.Position != 0 || !key.IsExpiring() {
		return permanent, err
	}
	record, err := readIdempotencyRecord(get, GetKeyBucketID(key.Day), key.BucketRowKey)
	record.FenceHeight = max(record.FenceHeight, permanent.FenceHeight)
	return record, err
}

// LookUpIdempotencyKey returns the position of the transaction of party that committed with text, unless that has expired.
func LookUpIdempotencyKey(get Getter, party proof.PartyID, text []byte) (proof.Position, bool, error) {
	key := NewIdempotencyKey(party, text, true)
	if key.IsExpiring() {
		// Every batch with a transaction stores its time in Usage.
		usage, _, err := readRow(get, Usage, table.NewUint(0))
		if err != nil {
			return 0, false, err
		}
		if key.Day.HasExpiredAt(proof.Timestamp(usage[1].Uint())) {
			key.BucketRowKey = nil
		}
	}
	record, err := key.ReadRecord(get)
	return record.Position, record.Position != 0, err
}
