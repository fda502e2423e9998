// Package memorybudget derives a node's memory settings from its machine or container, so that the
// defaults suit a state of any size.
package memorybudget

import (
	"math"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// heapGrowthPercent halves the number of garbage collections against Go's default. Each one leaves a
// backlog on a busy node. The memory limit still bounds a large heap.
const heapGrowthPercent = 200

// Budget is the number of bytes of memory that the process can use, or 0 if that is unknown.
type Budget uint64

// Detect returns the memory of the machine or container. A GOMEMLIMIT below that memory's heap limit reduces the
// budget in proportion, so that the caches and pools fit.
func Detect() Budget {
	budget := detectMachine()
	if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 && !heap.isLimited() && (budget == 0 || limit < budget.getHeapLimit()) {
		return Budget(limit) / 3 * 4
	}
	return budget
}

// detectMachine returns the smaller of the physical memory and the limit of the process's control group.
func detectMachine() Budget {
	physicalBytes, _ := memlimit.FromSystem() // 0 after an error.
	if groupBytes, err := memlimit.FromCgroup(); err == nil && groupBytes < physicalBytes {
		return Budget(groupBytes)
	}
	return Budget(physicalBytes)
}

// ChooseCacheMiB returns the default of storage.cache_mib: a quarter of the budget, up to the size that
// 2 billion rows need. The caches grow to it only as the state does.
func (budget Budget) ChooseCacheMiB() int {
	const minMiB, maxMiB, unknownBudgetMiB = 32, 4096, 256
	if budget == 0 {
		return unknownBudgetMiB
	}
	return int(min(max(budget/4>>20, minMiB), maxMiB))
}

// MaxSQLPoolBytes is the result of ChooseSQLPoolBytes for 16 GiB or more, with the default caches.
const MaxSQLPoolBytes = 2 << 30

// ChooseSQLPoolBytes returns the limit for all statements, which is also that for all open transactions: a quarter of
// what caches of cacheMiB leave of the heap's limit. The rest covers client input, replay and garbage.
func (budget Budget) ChooseSQLPoolBytes(cacheMiB int) int64 {
	const maxTransactionBytes = 256 << 20
	if budget == 0 {
		return MaxSQLPoolBytes
	}
	// Large caches leave room for one transaction, unless the pools would then exceed the limit with the default caches.
	minBytes := min(maxTransactionBytes, budget.getHeapLimit()/4)
	return min(max((budget.getHeapLimit()-int64(cacheMiB)<<20)/4, minBytes), MaxSQLPoolBytes)
}

func (budget Budget) getHeapLimit() int64 { return int64(budget / 4 * 3) }

// ConfigureHeap prepares the heap for caches of cacheMiB. Call it once, at the start of the process. An
// error means only that the heap uses no huge pages.
func (budget Budget) ConfigureHeap(cacheMiB int) error {
	defer budget.limitHeap()
	if budget > 0 && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(heapGrowthPercent)
	}
	return prepareHeapGrowth(max(2<<30, 3*cacheMiB<<20))
}
