package replay

import (
	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/proof"
)

func (run *commandRun) reserveAutoIncrement(command txbody.ReserveAutoIncrement) error {
	reserved, err := run.getUserTable(command.Table)
	if err != nil {
		return err
	}
	if schema := reserved.Schema; !schema.Policy.Insert.Allows(run.party.ID) && (schema.Owner != run.party.ID || schema.Policy.QuorumControlled) {
		return newAbort(proof.OutcomePermissionDenied, "insert").withTable(command.Table)
	}
	next, err := catalog.ReadCounter(run.getData, command.Table)
	if err != nil {
		return err
	}
	first := max(next, min(command.Minimum, catalog.MaxAutoIncrement+1))
	if command.Count > catalog.MaxAutoIncrement+1-first {
		return newAbort(proof.OutcomeOutOfRange, "AUTO_INCREMENT").withTable(command.Table)
	}
	run.affectedRows = first
	return run.stageSystemRow(catalog.EncodeCounterRow(command.Table, first+command.Count))
}
