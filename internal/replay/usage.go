package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Stored bytes are an estimate that is the same on every node, before compression and pruning. The numbers are part of the format.
const (
	storedBytesPerVersion = 48
	// A table ID stays in the state digest and in every node's memory after its table is dropped.
	storedBytesPerTableID = 1 << 20
)

// DetailStorageQuota is the detail of an OutcomeLimitExceeded that is temporary: the party has added more than
// Limits.MaxPartyMiBPerHour allows.
const DetailStorageQuota = "max_party_mib_per_hour"

// usageMeter mirrors the row of catalog.Usage, with the current batch's additions.
type usageMeter struct {
	catalog.NetworkUsage
	isLoaded, isChanged bool
	// recent is nil or the element of Parties that was used last.
	recent *catalog.PartyUsage
}

// countWrittenBytes returns the length of the new row, without the values that it shares with the old one.
func (executor *executor) countWrittenBytes(change *rowChange) int {
	byteCount := len(change.newRow)
	if executor.rules.DiscountsSharedValues() {
		for _, value := range table.ListSharedValues(change.newRow, change.columns) {
			byteCount -= value.End - value.Start
		}
	}
	return byteCount
}

func (executor *executor) loadUsage() (err error) {
	if usage := &executor.usage; !usage.isLoaded {
		usage.NetworkUsage, err = catalog.ReadUsage(executor.writer.GetData)
		usage.isLoaded = err == nil
	}
	return err
}

// updateUsage returns a party's counters, which the batch will store.
func (executor *executor) updateUsage(party proof.PartyID) *catalog.PartyUsage {
	usage := &executor.usage
	if !usage.isChanged {
		usage.isChanged = true
		usage.AdvanceTime(executor.header.Timestamp, executor.membership.Limits.GetPartyBytesPerHour())
	}
	if usage.recent == nil || usage.recent.Party != party {
		usage.recent = usage.GetOrAddParty(party)
	}
	return usage.recent
}

// checkStorageQuota aborts if party is above its quota. One transaction or job step can overdraw it.
func (executor *executor) checkStorageQuota(party proof.PartyID) error {
	if executor.rules.CountsUsage() {
		updatedUsage := executor.updateUsage(party)
		if updatedUsage.QuotaUsedBytes > executor.membership.Limits.GetPartyBytesPerHour() {
			return newLimitAbort(DetailStorageQuota)
		}
	}
	return nil
}

func (executor *executor) recordUsage(party proof.PartyID, work, storedBytes uint64) {
	if !executor.rules.CountsUsage() {
		return
	}
	usage := executor.updateUsage(party)
	usage.Work += work
	usage.StoredBytes += storedBytes
	// Retries that the quota aborts must not keep the party above it.
	if usage.QuotaUsedBytes <= executor.membership.Limits.GetPartyBytesPerHour() {
		usage.QuotaUsedBytes += storedBytes
	}
}

func (executor *executor) storeUsage() error {
	if !executor.usage.isChanged {
		return nil
	}
	executor.usage.isChanged = false
	executor.beginChanges(0)
	if err := executor.stageSystemRow(executor.usage.EncodeRow()); err != nil {
		return err
	}
	return executor.commitChanges()
}
