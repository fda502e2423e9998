package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
)

func (run *commandRun) putView(command txbody.PutView) error {
	if len(command.Definition)+len(command.SQLMode) > txbody.MaxDefinitionBytes {
		return newLimitAbort("view length")
	}
	if err := run.authorizeCreation(command.Database, run.party.ID); err != nil {
		return err
	}
	if command.AllowsReplace && run.catalog.FindView(command.Database, command.Name) != nil {
		if err := run.dropView(txbody.DropView{Database: command.Database, Name: command.Name}, impactDestructive); err != nil {
			return err
		}
	}
	database, err := run.checkFreeName(command.Database, command.Name, 0)
	if err != nil {
		return err
	}
	if err := run.checkViewName(database, command.Name); err != nil {
		return err
	}
	if err := run.checkObjectQuota(); err != nil {
		return err
	}
	view := catalog.View{Database: database, Name: command.Name, Owner: run.party.ID, Definition: command.Definition, SQLMode: command.SQLMode}
	return run.stageSystemRow(view.EncodeRow())
}

func (run *commandRun) dropView(command txbody.DropView, commandImpact impact) error {
	view := run.catalog.FindView(command.Database, command.Name)
	if view == nil {
		return newAbort(proof.OutcomeObjectNotFound, command.Database+"."+command.Name)
	}
	if err := run.authorizeDefinition(view.Owner, view.EncodeDeletion(), commandImpact); err != nil {
		return err
	}
	return run.stageSystemRow(view.EncodeDeletion())
}
