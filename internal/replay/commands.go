package replay

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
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
	commands      []txbody.Command
	// ruleCount is the number of confidential rules that the commands have declared.
	ruleCount uint32
}

func (executor *executor) stageCommands(commands []txbody.Command) (affectedRows uint64, err error) {
	run := commandRun{executor: executor, commands: commands}
	for _, command := range commands {
		if err := run.stageCommand(command); err != nil {
			return 0, err
		}
	}
	for _, id := range run.changedTables {
		if err := executor.validateForeignKeys(id, executor.catalog.GetSchema(id)); err != nil {
			return 0, err
		}
		if err := executor.validatePolicyReads(executor.committedCatalog.GetSchema(id), executor.catalog.GetSchema(id)); err != nil {
			return 0, err
		}
	}
	if run.proposal.approval.NeedsVotes() {
		return executor.castVote(run.proposal, commands)
	}
	return run.affectedRows, nil
}

func (run *commandRun) stageCommand(command txbody.Command) error {
	switch command := command.(type) {
	case txbody.ReportRun:
		return run.reportRun(command.Run)
	case txbody.CreateDatabase:
		return run.createDatabase(command)
	case txbody.AlterDatabase:
		return run.alterDatabase(command)
	case txbody.SetDatabasePolicy:
		return run.setDatabasePolicy(command)
	case txbody.DropDatabase:
		return run.dropDatabase(command.Name)
	case txbody.CreateTable:
		return run.createTable(command.Schema.Clone(), command.NextAutoIncrement)
	case txbody.AlterTable:
		return run.alterTable(command.Schema.Clone(), command.NextAutoIncrement)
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
		return run.dropView(command, impactDrop)
	case txbody.ReserveAutoIncrement:
		return run.reserveAutoIncrement(command)
	case txbody.PublishReaderKey:
		return run.publishReaderKey(command)
	case txbody.CreateReaderSet:
		return run.createReaderSet(command)
	case txbody.RequestErasure:
		return run.requestErasure(command)
	case txbody.FenceIdempotencyKey:
		return run.fenceIdempotencyKey(command.Key)
	}
	return fmt.Errorf("command of type %T has no replay rule", command)
}

func newSchemaAbort(reason string) *abortError {
	return newAbort(proof.OutcomeInvalidSchemaChange, reason)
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
