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

func (ticket *Ticket) getTableLocks(id table.ID) *tableLocks {
	for index := range ticket.tables {
		if ticket.tables[index].id == id {
			return &ticket.tables[index]
		}
	}
	ticket.tables = append(ticket.tables, tableLocks{id: id})
	return &ticket.tables[len(ticket.tables)-1]
}

// AddPassiveLock implements txn.Ticket.
func (ticket *Ticket) AddPassiveLock(row txn.RowAccess, isShared bool) {
	ticket.addPassiveLockByID(row.Schema.ID, newRowID(row.Schema.ID, row.Key), isShared)
}

func (ticket *Ticket) addPassiveLockByID(tableID table.ID, id rowID, isShared bool) {
	if ticket.HasTableLock(tableID) {
		return
	}
	if lock := ticket.scheduler.locks.addPassiveLock(tableID, id, ticket, !isShared); lock != nil {
		ticket.addLock(lock)
	}
	if ticket.getTableLocks(tableID).rowCount > txn.MaxRowLocks {
		ticket.LockTable(tableID)
	}
}

// LockTable implements txn.Ticket.
func (ticket *Ticket) LockTable(id table.ID) {
	if held := ticket.getTableLocks(id); !held.isEscalated {
		held.isEscalated = true
		ticket.scheduler.locks.countTableLock(id, 1)
	}
}

// HasTableLock implements txn.Ticket.
func (ticket *Ticket) HasTableLock(id table.ID) bool { return ticket.getTableLocks(id).isEscalated }

func (ticket *Ticket) releaseTableLocks() {
	for _, held := range ticket.tables {
		if held.isEscalated {
			ticket.scheduler.locks.countTableLock(held.id, -1)
		}
	}
	ticket.tables = nil
}
