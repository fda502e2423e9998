package contention

import (
	"sync/atomic"

	"github.com/vinterhall/vinterdb/proof/table"
)

const slotUsageTableCount = 1 << 10

// slotUsage decides for each table whether write slots protect its readers. A transaction that has itself read a contended
// column bypasses the slots. Where most writers do, a reader would wait for a slot and still abort.
// As in statementHistory, collisions and lost updates only cause wrong predictions.
type slotUsage struct {
	scores [slotUsageTableCount]atomic.Int32
}

func (usage *slotUsage) recordWrite(id table.ID, bypassesSlot bool) {
	change := int32(1)
	if bypassesSlot {
		change = -1
	}
	addScore(&usage.scores[id%slotUsageTableCount], change)
}

func (usage *slotUsage) usesSlots(id table.ID) bool {
	return usage.scores[id%slotUsageTableCount].Load() >= 0
}
