package contention

import (
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// tableLocks counts a transaction's locks in one table.
type tableLocks struct {
	id       table.ID
	rowCount int
	// isEscalated says that the transaction has locked the whole table.
	isEscalated bool
}

func (txnLocks *TransactionLocks) getTableLocks(id table.ID) *tableLocks {
	for index := range txnLocks.tables {
		if txnLocks.tables[index].id == id {
			return &txnLocks.tables[index]
		}
	}
	txnLocks.tables = append(txnLocks.tables, tableLocks{id: id})
	return &txnLocks.tables[len(txnLocks.tables)-1]
}

// AddPassiveLock implements txn.TransactionLocks.
func (txnLocks *TransactionLocks) AddPassiveLock(row txn.RowAccess, isShared bool) {
	txnLocks.addPassiveLockByID(row.Schema.ID, newRowID(row.Schema.ID, row.Key), isShared)
}

func (txnLocks *TransactionLocks) addPassiveLockByID(tableID table.ID, id rowID, isShared bool) {
	if txnLocks.HasTableLock(tableID) {
		return
	}
	if lock := txnLocks.scheduler.locks.addPassiveLock(tableID, id, txnLocks, !isShared); lock != nil {
		txnLocks.addLock(lock)
	}
	if txnLocks.getTableLocks(tableID).rowCount > txn.MaxRowLocks {
		txnLocks.LockTable(tableID)
	}
}

// LockTable implements txn.TransactionLocks.
func (txnLocks *TransactionLocks) LockTable(id table.ID) {
	if held := txnLocks.getTableLocks(id); !held.isEscalated {
		held.isEscalated = true
		txnLocks.scheduler.locks.countTableLock(id, 1)
	}
}

// HasTableLock implements txn.TransactionLocks.
func (txnLocks *TransactionLocks) HasTableLock(id table.ID) bool {
	return txnLocks.getTableLocks(id).isEscalated
}

func (txnLocks *TransactionLocks) releaseTableLocks() {
	for _, held := range txnLocks.tables {
		if held.isEscalated {
			txnLocks.scheduler.locks.countTableLock(held.id, -1)
		}
	}
	txnLocks.tables = nil
}
