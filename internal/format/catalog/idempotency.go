package catalog

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// numberBytes is the usual size of a key or row of IdempotencyKeys without its text.
const numberBytes = 18

// bucketRowBytes is the usual size of a row of a key bucket, which omits the columns of its primary key.
const bucketRowBytes = 10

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
	text  []byte
}

// NewIdempotencyKey takes key as a permanent one unless canExpire is set. The result aliases key.
func NewIdempotencyKey(party proof.PartyID, key []byte, canExpire bool) IdempotencyKey {
	return BuildIdempotencyKey(make([]byte, 0, CountIdempotencyKeyBytes(key)), party, key, canExpire)
}

// CountIdempotencyKeyBytes returns the usual size of both primary keys of key.
func CountIdempotencyKeyBytes(key []byte) int { return 2*len(key) + numberBytes }

// BuildIdempotencyKey is NewIdempotencyKey, with the primary keys in buffer as far as they fit.
func BuildIdempotencyKey(buffer []byte, party proof.PartyID, key []byte, canExpire bool) IdempotencyKey {
	values := []table.Value{newNumber(party), table.NewBytes(key)}
	buffer = IdempotencyKeys.AppendPrimaryKey(buffer[:0], values)
	result := IdempotencyKey{PermanentRowKey: slices.Clip(buffer), party: party, text: key}
	if day, isExpiring := proof.ParseExpiringKey(key); isExpiring && canExpire {
		result.Day, values[1] = day, table.NewBytes(proof.GetExpiringKeySuffix(key))
		result.BucketRowKey = keyBucket.AppendPrimaryKey(buffer[len(buffer):], values)
	}
	return result
}

// IsExpiring reports whether the key's record belongs in the bucket of its Day.
func (key *IdempotencyKey) IsExpiring() bool { return key.BucketRowKey != nil }

// AppendBucketRow appends the row that stores the record of an expiring key.
func (record IdempotencyRecord) AppendBucketRow(buffer []byte) []byte {
	buffer = table.AppendField(buffer, keyBucket.Columns[2].ID, newNumber(record.Position))
	return table.AppendField(buffer, keyBucket.Columns[3].ID, newNumber(record.FenceHeight))
}

// EncodeRow returns a row of IdempotencyKeys, or of the key's bucket.
func (key *IdempotencyKey) EncodeRow(record IdempotencyRecord) Row {
	if key.IsExpiring() {
		return Row{Table: GetKeyBucketID(key.Day), Key: key.BucketRowKey, Data: record.AppendBucketRow(make([]byte, 0, bucketRowBytes))}
	}
	values := []table.Value{newNumber(key.party), table.NewBytes(key.text), newNumber(record.Position), newNumber(record.FenceHeight)}
	return Row{Table: IdempotencyKeysID, Key: key.PermanentRowKey, Data: IdempotencyKeys.AppendRow(make([]byte, 0, len(key.text)+numberBytes), values)}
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
	return LookUpIdempotencyKeyAt(get, func() (proof.Timestamp, error) { return ReadTransactionTime(get) }, party, text)
}

// LookUpIdempotencyKeyAt is LookUpIdempotencyKey for a caller that caches the result of ReadTransactionTime.
func LookUpIdempotencyKeyAt(get Getter, readTime func() (proof.Timestamp, error), party proof.PartyID, text []byte) (proof.Position, bool, error) {
	key := NewIdempotencyKey(party, text, true)
	if key.IsExpiring() {
		if now, err := readTime(); err != nil {
			return 0, false, err
		} else if key.Day.HasExpiredAt(now) {
			key.BucketRowKey = nil
		}
	}
	record, err := key.ReadRecord(get)
	return record.Position, record.Position != 0, err
}

// ReadTransactionTime returns the time of the last batch with a transaction.
func ReadTransactionTime(get Getter) (proof.Timestamp, error) {
	usage, _, err := readRow(get, Usage, table.NewUint(0))
	return proof.Timestamp(usage[1].Uint()), err
}
