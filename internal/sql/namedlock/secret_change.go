package namedlock

import (
	"bytes"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// While a party replaces its secret, its nodes derive different IDs from one name. So all locks belong to the one
// secret that this record identifies, and a node with another takes any live lock for the one that it was asked for.
const secretRecordName = "sql_lock_secret"

// deriveSecretID hashes a name that no lock can have.
func (store *Store) deriveSecretID() []byte { return []byte(store.hashName("")) }

// listForeignLocks returns all locks if they belong to another secret.
func (store *Store) listForeignLocks(transaction *txn.Transaction) (ids []lockID, _ error) {
	secretID, err := store.readRecord(transaction, secretRecordName)
	if secretID == nil || bytes.Equal(secretID, store.deriveSecretID()) {
		return nil, err
	}
	encodeKey := func(id lockID) []byte {
		return catalog.EncodePartyRecord(store.Party, id.getHolderRecordName(), nil).Key
	}
	records := transaction.Scan(catalog.PartyRecords, table.PrimaryIndex, encodeKey(""), encodeKey("g"), false, table.AllColumns)
	defer records.Close()
	for records.Next() {
		name, err := catalog.PartyRecords.DecodeValue(records.Row(), 1)
		if err != nil {
			return nil, err
		}
		ids = append(ids, lockID(strings.TrimPrefix(name.Text(), lockID("").getHolderRecordName())))
	}
	return ids, records.Err()
}

// activateSecret deletes the locks of another secret, which must all have expired.
func (store *Store) activateSecret(transaction *txn.Transaction) error {
	if secretID, err := store.readRecord(transaction, secretRecordName); err != nil || bytes.Equal(secretID, store.deriveSecretID()) {
		return err
	}
	ids, err := store.listForeignLocks(transaction)
	for ; len(ids) > 0 && err == nil; ids = ids[1:] {
		err = store.deleteLock(transaction, ids[0])
	}
	if err != nil {
		return err
	}
	return store.writeRecord(transaction, secretRecordName, store.deriveSecretID())
}
