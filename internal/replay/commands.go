package replay

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// commandRun stages the commands of one transaction.
type commandRun struct {
	*executor
	affectedRows uint64
	// changedTables have their foreign keys validated after the last command, so that one transaction can
	// drop a parent and its child in any order.
	changedTables []table.ID
	proposal      proposal
	hasStartedJob bool
}

func (executor *executor) stageCommands(commands []txbody.Command) (affectedRows uint64, err error) {
	run := commandRun{executor: executor}
	for _, command := range commands {
		if err := run.stageCommand(command); err != nil {
			return 0, err
		}
	}
	for _, id := range run.changedTables {
		if err := executor.validateForeignKeys(id, executor.catalog.GetSchema(id)); err != nil {
			return 0, err
		}
	}
	if run.proposal.subject != 0 {
		return executor.castVote(run.proposal, commands)
	}
	return run.affectedRows, nil
}

func (run *commandRun) stageCommand(command txbody.Command) error {
	switch command := command.(type) {
	case txbody.CreateDatabase:
		return run.createDatabase(command)
	case txbody.AlterDatabase:
		return run.alterDatabase(command)
	case txbody.DropDatabase:
		return run.dropDatabase(command.Name)
	case txbody.CreateTable:
		return run.createTable(command.Schema.Clone())
	case txbody.AlterTable:
		return run.alterTable(command.Schema.Clone())
	case txbody.RenameTable:
		return run.renameTable(command)
	case txbody.TruncateTable:
		return run.truncateTable(command.Table)
	case txbody.DropTable:
		return run.dropTable(command.Table)
	case txbody.CancelJob:
		return run.cancelJob(command.Table)
	case txbody.PutView:
		return run.putView(command)
	case txbody.DropView:
		return run.dropView(command)
	case txbody.ReserveAutoIncrement:
		return run.reserveAutoIncrement(command)
	case txbody.FenceIdempotencyKey:
		return run.fenceIdempotencyKey(command.Key)
	}
	return fmt.Errorf("command of type %T has no replay rule", command)
}

func newSchemaAbort(reason string) *abortError {
	return newAbort(proof.OutcomeInvalidSchemaChange, reason)
}

// checkObjectQuota aborts if the party may not create another object. One party may use half of the
// network's limit, so that it cannot keep the others from creating tables.
func (run *commandRun) checkObjectQuota() error {
	limit := run.membership.Limits.MaxTables
	if err := run.chargeWork(workPerColumn * run.catalog.CountObjects()); err != nil {
		return err
	}
	if run.catalog.CountObjects() >= limit || 2*run.catalog.CountOwnedObjects(run.party.ID) >= limit {
		return newLimitAbort("max_tables")
	}
	return nil
}

// checkFreeName aborts unless a table or view may take a name that only table owner may already have.
// It returns the database's name as declared.
func (executor *executor) checkFreeName(databaseName, name string, owner table.ID) (string, error) {
	database := executor.catalog.FindDatabase(databaseName)
	existing := executor.catalog.FindSchema(databaseName, name)
	switch {
	case database == nil:
		return "", newAbort(proof.OutcomeObjectNotFound, databaseName)
	case table.ValidateName("table", name) != nil:
		return "", newSchemaAbort("invalid name")
	case existing != nil && existing.ID != owner, executor.catalog.FindView(databaseName, name) != nil:
		return "", newAbort(proof.OutcomeObjectExists, database.Name+"."+name)
	}
	return database.Name, nil
}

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

func (run *commandRun) authorizeDatabase(name string) (*catalog.Database, error) {
	database := run.catalog.FindDatabase(name)
	if database == nil {
		return nil, newAbort(proof.OutcomeObjectNotFound, name)
	}
	return database, run.authorizeOwner(database.Owner, catalog.Databases)
}

func (run *commandRun) alterDatabase(command txbody.AlterDatabase) error {
	database, err := run.authorizeDatabase(command.Name)
	if err != nil {
		return err
	}
	altered := *database
	altered.Collation = command.Collation
	return run.stageSystemRow(altered.EncodeRow())
}

func (run *commandRun) dropDatabase(name string) error {
	database, err := run.authorizeDatabase(name)
	if err != nil {
		return err
	}
	if err := run.stageSystemRow(database.EncodeDeletion()); err != nil {
		return err
	}
	for _, dropped := range run.catalog.ListTables(name) {
		if err := run.dropTable(dropped.Schema.ID); err != nil {
			return err
		}
	}
	for _, view := range run.catalog.ListViews(name) {
		if err := run.dropView(txbody.DropView{Database: name, Name: view.Name}); err != nil {
			return err
		}
	}
	return nil
}

func (run *commandRun) putView(command txbody.PutView) error {
	if len(command.Definition)+len(command.SQLMode) > txbody.MaxDefinitionBytes {
		return newLimitAbort("view length")
	}
	if command.AllowsReplace && run.catalog.FindView(command.Database, command.Name) != nil {
		if err := run.dropView(txbody.DropView{Database: command.Database, Name: command.Name}); err != nil {
			return err
		}
	}
	database, err := run.checkFreeName(command.Database, command.Name, 0)
	if err != nil {
		return err
	}
	if err := run.checkObjectQuota(); err != nil {
		return err
	}
	view := catalog.View{Database: database, Name: command.Name, Owner: run.party.ID, Definition: command.Definition, SQLMode: command.SQLMode}
	return run.stageSystemRow(view.EncodeRow())
}

func (run *commandRun) dropView(command txbody.DropView) error {
	view := run.catalog.FindView(command.Database, command.Name)
	if view == nil {
		return newAbort(proof.OutcomeObjectNotFound, command.Database+"."+command.Name)
	}
	if err := run.authorizeOwner(view.Owner, catalog.Views); err != nil {
		return err
	}
	return run.stageSystemRow(view.EncodeDeletion())
}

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

func (run *commandRun) fenceIdempotencyKey(key []byte) error {
	if len(key) == 0 || len(key) > proof.MaxIdempotencyKeyBytes {
		return newAbort(proof.OutcomeMalformed, "idempotency key length")
	}
	record, err := catalog.ReadIdempotencyRecord(run.getData, run.party.ID, key)
	if run.affectedRows = uint64(record.Position); err != nil || record.Position != 0 {
		return err
	}
	return run.stageSystemRow(catalog.IdempotencyRecord{FenceHeight: run.header.Height}.EncodeRow(run.party.ID, key))
}
