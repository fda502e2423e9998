package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (run *commandRun) createDatabase(command txbody.CreateDatabase) error {
	switch {
	case table.ValidateName("database", command.Name) != nil:
		return newSchemaAbort("invalid name")
	case catalog.IsReservedDatabase(command.Name), run.catalog.FindDatabase(command.Name) != nil:
		return newAbort(proof.OutcomeObjectExists, command.Name)
	}
	if err := run.checkObjectQuota(); err != nil {
		return err
	}
	database := catalog.Database{Name: command.Name, Owner: run.party.ID, Collation: command.Collation}
	return run.stageSystemRow(database.EncodeRow())
}

func (run *commandRun) authorizeDatabase(name string, commandImpact impact) (*catalog.Database, error) {
	database := run.catalog.FindDatabase(name)
	if database == nil {
		return nil, newAbort(proof.OutcomeObjectNotFound, name)
	}
	return database, run.authorizeDefinition(database.Owner, database.EncodeDeletion(), commandImpact)
}

func (run *commandRun) alterDatabase(command txbody.AlterDatabase) error {
	database, err := run.authorizeDatabase(command.Name, impactPreserving)
	if err != nil {
		return err
	}
	altered := *database
	altered.Collation = command.Collation
	return run.stageSystemRow(altered.EncodeRow())
}

func (run *commandRun) setDatabasePolicy(command txbody.SetDatabasePolicy) error {
	database, err := run.authorizeDatabase(command.Name, impactPreserving)
	if err != nil {
		return err
	}
	// A new version of the database's row voids votes, and aborts the statements that read the old defaults.
	return run.stageSystemRows(database.EncodeRow(), catalog.EncodeDatabasePolicyRow(command.Name, command.Policy))
}

func (run *commandRun) dropDatabase(name string) error {
	database, err := run.authorizeDatabase(name, impactDrop)
	if err != nil {
		return err
	}
	if err := run.stageSystemRow(database.EncodeDeletion()); err != nil {
		return err
	}
	if !run.catalog.GetDatabasePolicy(name).IsUnrestricted() {
		if err := run.stageSystemRow(catalog.EncodeDatabasePolicyRow(name, policy.Database{})); err != nil {
			return err
		}
	}
	for _, dropped := range run.catalog.ListTables(name) {
		if err := run.dropTable(dropped.Schema.ID); err != nil {
			return err
		}
	}
	for _, view := range run.catalog.ListViews(name) {
		if err := run.dropView(txbody.DropView{Database: name, Name: view.Name}, impactDrop); err != nil {
			return err
		}
	}
	return nil
}
