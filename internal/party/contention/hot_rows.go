package contention

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// hotRowLifetime is how long a conflict or a wait marks a row. A row that is still contended then causes a few aborts again.
	hotRowLifetime = 30 * time.Second
	// maxHotRowsPerParty bounds the rows that one party's aborts have marked.
	maxHotRowsPerParty = 4096
	// A lease costs a round trip. So a row is leased only while it has credit: a conflict between two nodes or a wait
	// at the leader adds leaseCreditPerEvent, and a grant without a wait takes 1.
	leaseCreditPerEvent = 16
	maxLeaseCredit      = 4 * leaseCreditPerEvent
)

// rowID is a hash of a table and a primary key. A collision only makes two rows wait for each other.
type rowID uint64

const oddMultiplier = 0x9e3779b97f4a7c15

func newRowID(tableID table.ID, key []byte) rowID {
	return rowID(xxhash.Sum64(key) + uint64(tableID)*oddMultiplier)
}

// appendColumnLeases appends one lease for each of columns.
func (id rowID) appendColumnLeases(leases []lease.ID, columns table.ColumnSet) []lease.ID {
	for ; columns != 0; columns &= columns - 1 {
		leases = append(leases, lease.ID(id)+lease.ID(columns&-columns))
	}
	return leases
}

// hotRow summarizes the recent conflicts on a row. Every node derives it from the same ledger, so no message announces it.
type hotRow struct {
	// lostColumns were read by aborted transactions. Their blind and deferred writes wait for a slot.
	lostColumns table.ColumnSet
	// modifiedColumns were read and written by aborted transactions, and observedColumns read by those that wrote none of their reads.
	modifiedColumns, observedColumns table.ColumnSet
	// hasSlotWriters says that a write from a slot has aborted a read-modify-write.
	hasSlotWriters bool
	leaseCredit    int
	party          proof.PartyID
	// expiry follows the last conflict, and lockExpiry the last wait for a lock or a lease.
	expiry, lockExpiry time.Time
}

func addLeaseCredit(credit, change int) int { return min(max(credit+change, 0), maxLeaseCredit) }

func (row hotRow) hasLeases(columns table.ColumnSet) bool {
	return row.leaseCredit > 0 && row.modifiedColumns.Intersects(columns)
}

// hotRows is safe for concurrent use.
type hotRows struct {
	mutex         sync.RWMutex
	rows          map[rowID]*hotRow
	countsByParty map[proof.PartyID]int
}

// getRow returns the zero value for a row without contention.
func (hot *hotRows) getRow(id rowID) hotRow {
	hot.mutex.RLock()
	defer hot.mutex.RUnlock()
	if row := hot.rows[id]; row != nil {
		return *row
	}
	return hotRow{}
}

func (hot *hotRows) recordConflict(lost *conflict, now time.Time) {
	hot.mutex.Lock()
	defer hot.mutex.Unlock()
	row := hot.rows[lost.row]
	if row == nil {
		if hot.countsByParty[lost.party] == maxHotRowsPerParty {
			return
		}
		row = &hotRow{party: lost.party}
		hot.rows[lost.row] = row
		hot.countsByParty[lost.party]++
	}
	row.lostColumns, row.expiry = row.lostColumns|lost.readColumns, now.Add(hotRowLifetime)
	if lost.modifiedColumns == 0 {
		row.observedColumns |= lost.readColumns
		return
	}
	row.modifiedColumns |= lost.modifiedColumns
	row.hasSlotWriters = row.hasSlotWriters || lost.isWinnerInSlot
	if !lost.isLocal && !lost.isWinnerInSlot {
		row.leaseCredit = addLeaseCredit(row.leaseCredit, leaseCreditPerEvent)
	}
}

// recordGrant keeps a row marked while its locks or leases make transactions wait.
func (hot *hotRows) recordGrant(id rowID, hasWaited bool, leaseCredit int) {
	hot.mutex.Lock()
	defer hot.mutex.Unlock()
	if row := hot.rows[id]; row != nil {
		row.leaseCredit = addLeaseCredit(row.leaseCredit, leaseCredit)
		if hasWaited {
			row.lockExpiry = time.Now().Add(hotRowLifetime)
		}
	}
}

func (hot *hotRows) removeExpired(now time.Time) {
	hot.mutex.Lock()
	defer hot.mutex.Unlock()
	for id, row := range hot.rows {
		switch {
		case now.Before(row.expiry):
		case now.Before(row.lockExpiry):
			row.lostColumns, row.observedColumns, row.hasSlotWriters = row.modifiedColumns, 0, false
		default:
			delete(hot.rows, id)
			hot.countsByParty[row.party]--
		}
	}
}
