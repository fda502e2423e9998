package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DetailAutoIncrement is the detail of an OutcomeOutOfRange for a reservation beyond the values that remain for the party.
const DetailAutoIncrement = "AUTO_INCREMENT"

func (run *commandRun) reserveAutoIncrement(command txbody.ReserveAutoIncrement) error {
	reserved, err := run.getUserTable(command.Table)
	if err != nil {
		return err
	}
	run.affectedRows, err = run.advanceCounter(run.party.ID, reserved.Schema, command.Count, command.Minimum)
	return err
}

// startCounter applies txbody.CreateTable.NextAutoIncrement.
func (executor *executor) startCounter(id table.ID, firstValue uint64) error {
	if firstValue == 0 {
		return nil
	}
	if err := executor.stageSystemRow(catalog.EncodeCounterRow(id, firstValue)); err != nil || !executor.rules.StoresInitialCounterMinimum() {
		return err
	}
	return executor.stageSystemRow(catalog.EncodeCounterMinimumRow(id, firstValue))
}

// advanceCounter takes count values of the table, none below minimum, for party.
func (executor *executor) advanceCounter(party proof.PartyID, schema *table.Schema, count, minimum uint64) (first uint64, _ error) {
	isImporter := schema.Policy.Import.Party == party && int64(executor.header.Timestamp) < schema.Policy.Import.EndTime
	if !schema.Policy.Insert.Allows(party) && !isImporter && !controlsTable(party, schema) {
		return 0, newAbort(proof.OutcomePermissionDenied, "insert").withTable(schema.ID)
	}
	next, err := catalog.ReadCounter(executor.getData, schema.ID)
	if err != nil {
		return 0, err
	}
	first = max(next, min(minimum, catalog.MaxAutoIncrement+1))
	if count > catalog.MaxAutoIncrement+1-first {
		return 0, newAbort(proof.OutcomeOutOfRange, DetailAutoIncrement).withTable(schema.ID)
	}
	if err := executor.chargeAutoIncrementShare(party, schema, next, first+count); err != nil {
		return 0, err
	}
	return first, executor.stageSystemRow(catalog.EncodeCounterRow(schema.ID, first+count))
}

// raiseCounter applies txbody.AlterTable.NextAutoIncrement. It needs the permission and share of party,
// unless the counter has passed the value or a quorum authorizes it.
func (executor *executor) raiseCounter(party proof.PartyID, schema *table.Schema, raise catalog.CounterRaise) error {
	if raise.Minimum == 0 {
		return nil
	}
	next, err := catalog.ReadCounter(executor.getData, schema.ID)
	if err == nil {
		err = executor.raiseCounterMinimum(party, schema, raise, next)
	}
	if err != nil || next >= raise.Minimum {
		return err
	} else if raise.HasQuorum {
		return executor.stageSystemRow(catalog.EncodeCounterRow(schema.ID, raise.Minimum))
	}
	_, err = executor.advanceCounter(party, schema, 0, raise.Minimum)
	return err
}

// raiseCounterMinimum makes all nodes discard their reserved values below raise.Minimum. next is the table's counter.
// Only a quorum or a party that controls the table may discard values that can be charged to a share.
func (executor *executor) raiseCounterMinimum(party proof.PartyID, schema *table.Schema, raise catalog.CounterRaise, next uint64) error {
	previous, err := catalog.ReadCounterMinimum(executor.getData, schema.ID)
	if err != nil || previous >= raise.Minimum {
		return err
	}
	discardsShares := min(raise.Minimum, next) > max(previous, policy.GetAutoIncrementRange(schema).CommonLimit+1)
	if discardsShares && !raise.HasQuorum && !controlsTable(party, schema) {
		return newAbort(proof.OutcomeOutOfRange, DetailAutoIncrement).withTable(schema.ID)
	}
	return executor.stageSystemRow(catalog.EncodeCounterMinimumRow(schema.ID, raise.Minimum))
}

// takePendingCounter returns and deletes the NextAutoIncrement of the command that started job.
func (executor *executor) takePendingCounter(job *catalog.Job) (catalog.CounterRaise, error) {
	if !executor.rules.HasAtomicAutoIncrement() {
		return catalog.CounterRaise{}, nil
	}
	raise, err := catalog.ReadPendingCounter(executor.getData, job.Table)
	if raise.Minimum == 0 || err != nil {
		return raise, err
	}
	return raise, executor.stageSystemRow(catalog.EncodePendingCounterRow(job.Table, catalog.CounterRaise{}))
}

// controlsTable reports whether party may make any change to the table alone.
func controlsTable(party proof.PartyID, schema *table.Schema) bool {
	return schema.Owner == party && !schema.Policy.IsAlteredByVote() && !schema.Policy.BindsOwner
}

// chargeAutoIncrementShare aborts if the values [first, end) would overdraw the party's share.
func (executor *executor) chargeAutoIncrementShare(party proof.PartyID, schema *table.Schema, first, end uint64) error {
	values := policy.GetAutoIncrementRange(schema)
	first = max(first, values.CommonLimit+1)
	if !executor.rules.GuaranteesShares() || end <= first || controlsTable(party, schema) {
		return nil
	}
	usedCount, err := catalog.ReadAutoIncrementUsage(executor.getData, schema.ID, party)
	if err != nil {
		return err
	}
	var inserterCount uint64
	for _, member := range executor.membership.Parties {
		if schema.Policy.Insert.Allows(member.ID) {
			inserterCount++
		}
	}
	usedCount += end - first
	if usedCount > (values.Maximum-values.CommonLimit)/max(inserterCount, 1) {
		return newAbort(proof.OutcomeOutOfRange, DetailAutoIncrement).withTable(schema.ID)
	}
	return executor.stageSystemRow(catalog.EncodeAutoIncrementUsageRow(schema.ID, party, usedCount))
}
