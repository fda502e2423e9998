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
	if schema := reserved.Schema; !schema.Policy.Insert.Allows(run.party.ID) && !run.controlsTable(schema) {
		return newAbort(proof.OutcomePermissionDenied, "insert").withTable(command.Table)
	}
	next, err := catalog.ReadCounter(run.getData, command.Table)
	if err != nil {
		return err
	}
	first := max(next, min(command.Minimum, catalog.MaxAutoIncrement+1))
	if command.Count > catalog.MaxAutoIncrement+1-first {
		return newAbort(proof.OutcomeOutOfRange, DetailAutoIncrement).withTable(command.Table)
	}
	if err := run.chargeAutoIncrementShare(reserved.Schema, next, first+command.Count); err != nil {
		return err
	}
	run.affectedRows = first
	return run.stageSystemRow(catalog.EncodeCounterRow(command.Table, first+command.Count))
}

// controlsTable reports whether the party may make any change to the table alone.
func (run *commandRun) controlsTable(schema *table.Schema) bool {
	return schema.Owner == run.party.ID && !schema.Policy.QuorumControlled && !schema.Policy.BindsOwner
}

// chargeAutoIncrementShare aborts if the values [first, end) would overdraw the party's share.
func (run *commandRun) chargeAutoIncrementShare(schema *table.Schema, first, end uint64) error {
	values := policy.GetAutoIncrementRange(schema)
	first = max(first, values.CommonLimit+1)
	if !run.rules.GuaranteesShares() || end <= first || run.controlsTable(schema) {
		return nil
	}
	usedCount, err := catalog.ReadAutoIncrementUsage(run.getData, schema.ID, run.party.ID)
	if err != nil {
		return err
	}
	var inserterCount uint64
	for _, party := range run.membership.Parties {
		if schema.Policy.Insert.Allows(party.ID) {
			inserterCount++
		}
	}
	usedCount += end - first
	if usedCount > (values.Maximum-values.CommonLimit)/inserterCount {
		return newAbort(proof.OutcomeOutOfRange, DetailAutoIncrement).withTable(schema.ID)
	}
	return run.stageSystemRow(catalog.EncodeAutoIncrementUsageRow(schema.ID, run.party.ID, usedCount))
}
