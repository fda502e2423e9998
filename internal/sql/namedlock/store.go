// Package namedlock implements GET_LOCK across the nodes of a party.
//
// A lock is two party records. One names its holder, and every transaction of the holder reads it, so a former
// holder cannot commit. The other is its expiry, which the holder renews without conflicting with those
// transactions. Clocks decide only when an abandoned lock can be taken, not whether a transaction commits.
package namedlock

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DefaultLeaseDuration is how long a lock outlives its holder's node.
const DefaultLeaseDuration = 15 * time.Second

const maxNameLength = 64

// MySQL's numbers for an invalid name and for a lock that its holder must acquire again.
const (
	codeInvalidName sqlerror.Code = 3057
	codeLockLost    sqlerror.Code = 3058
)

// Store reads and writes the locks of a party.
type Store struct {
	Party proof.PartyID
	// Secret hides the names of locks from other parties.
	Secret        []byte
	LeaseDuration time.Duration
	Now           func() time.Time
	// RunTransaction calls run on the newest snapshot and commits its writes, and repeats both after a conflict.
	RunTransaction func(ctx context.Context, user string, run func(*txn.Transaction) error) error
}

// lockID is the keyed hash of a name, in hexadecimal.
type lockID string

func (id lockID) getHolderRecordName() string { return "sql_lock/" + string(id) }

func (id lockID) getExpiryRecordName() string { return "sql_lock_expiry/" + string(id) }

func (store *Store) deriveID(name string) (lockID, error) {
	if length := utf8.RuneCountInString(name); length == 0 || length > maxNameLength {
		return "", sqlerror.NewError(codeInvalidName, "A lock name has %d characters, expected 1 to %d", length, maxNameLength)
	}
	return store.hashName(name), nil
}

func (store *Store) hashName(name string) lockID {
	hash := hmac.New(sha256.New, store.Secret)
	hash.Write([]byte("vinterdb named lock " + table.FoldName(name)))
	return lockID(fmt.Sprintf("%.16x", hash.Sum(nil)))
}

// readRecord returns nil for an absent record.
func (store *Store) readRecord(transaction *txn.Transaction, name string) ([]byte, error) {
	return catalog.ReadPartyRecord(func(_ table.ID, key []byte) ([]byte, error) {
		return transaction.Get(catalog.PartyRecords, key, table.AllColumns)
	}, store.Party, name)
}

// writeRecord deletes the record if value is nil.
func (store *Store) writeRecord(transaction *txn.Transaction, name string, value []byte) error {
	row := []table.Value{table.NewUint(uint64(store.Party)), table.NewString(name), table.NewBytes(value)}
	key := catalog.PartyRecords.AppendPrimaryKey(nil, row)
	switch current, err := store.readRecord(transaction, name); {
	case err != nil || current == nil && value == nil:
		return err
	case current == nil:
		return transaction.Insert(catalog.PartyRecords, row)
	case value == nil:
		return transaction.Delete(catalog.PartyRecords, key)
	}
	return transaction.Update(catalog.PartyRecords, key, row, table.AllColumns)
}

func (store *Store) extendLease(transaction *txn.Transaction, id lockID) error {
	expiry := store.Now().Add(store.LeaseDuration)
	return store.writeRecord(transaction, id.getExpiryRecordName(), binary.BigEndian.AppendUint64(nil, uint64(expiry.UnixMilli())))
}

func (store *Store) deleteLock(transaction *txn.Transaction, id lockID) error {
	if err := store.writeRecord(transaction, id.getHolderRecordName(), nil); err != nil {
		return err
	}
	return store.writeRecord(transaction, id.getExpiryRecordName(), nil)
}

// findLiveHolder returns the holder's token, or nil if the lock is free or its lease has expired.
func (store *Store) findLiveHolder(transaction *txn.Transaction, id lockID) (token []byte, _ error) {
	ids, err := store.listForeignLocks(transaction)
	for ids = append(ids, id); len(ids) > 0 && token == nil && err == nil; ids = ids[1:] {
		token, err = store.readLiveToken(transaction, ids[0])
	}
	return token, err
}

func (store *Store) readLiveToken(transaction *txn.Transaction, id lockID) ([]byte, error) {
	expiry, err := store.readRecord(transaction, id.getExpiryRecordName())
	if len(expiry) != 8 || int64(binary.BigEndian.Uint64(expiry)) < store.Now().UnixMilli() {
		return nil, err
	}
	return store.readRecord(transaction, id.getHolderRecordName())
}

// FindConnection returns the ID that the holder's connection has on its node.
func (store *Store) FindConnection(ctx context.Context, name string) (connectionID uint32, isHeld bool, _ error) {
	id, err := store.deriveID(name)
	if err != nil {
		return 0, false, err
	}
	err = store.RunTransaction(ctx, "", func(transaction *txn.Transaction) error {
		token, err := store.findLiveHolder(transaction, id)
		if len(token) >= 4 {
			connectionID, isHeld = binary.BigEndian.Uint32(token), true
		}
		return err
	})
	return connectionID, isHeld, err
}
