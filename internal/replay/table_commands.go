package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (executor *executor) getUserTable(id table.ID) (*catalog.Table, error) {
	found := executor.catalog.GetTable(id)
	if found == nil || id < catalog.FirstUserTableID {
		return nil, newAbort(proof.OutcomeSchemaChanged, "").withTable(id)
	}
	return found, nil
}

func (executor *executor) allocateTableID() (table.ID, error) {
	if executor.rules.MetersIndirectCosts() {
		executor.meter.used += uint64(executor.membership.Limits.MaxTransactionWorkBytes / tableIDsPerBudget)
		executor.storedBytes += storedBytesPerTableID
	}
	next, err := catalog.ReadCounter(executor.getData, catalog.TablesID)
	if err != nil {
		return 0, err
	}
	return table.ID(next), executor.stageSystemRow(catalog.EncodeCounterRow(catalog.TablesID, next+1))
}

// installSchema stages schema, which it takes over, as the next version of its table.
func (executor *executor) installSchema(schema *table.Schema, predecessor table.ID) (err error) {
	schema.Database, err = executor.checkFreeName(schema.Database, schema.Name, schema.ID)
	if err != nil {
		return err
	}
	// Every stored row has its key columns. Without fill values, deriving a key costs no more than the row's length.
	for _, id := range schema.PrimaryKey {
		schema.GetColumn(id).Fill = table.Value{}
	}
	if err := executor.recordConfidentialNames(schema, predecessor); err != nil {
		return err
	}
	schema.Version++
	installed := catalog.Table{Schema: schema, SchemaHeight: executor.header.Height, Predecessor: predecessor}
	return executor.stageSystemRow(installed.EncodeRow())
}

// authorizeIdleTable is authorizeTable for a table without a running job.
func (run *commandRun) authorizeIdleTable(id table.ID, commandImpact impact) (*catalog.Table, error) {
	current, err := run.authorizeTable(id, commandImpact)
	if err == nil && run.catalog.GetJob(id) != nil {
		return nil, newSchemaAbort("another schema change of the table is running").withTable(id)
	}
	return current, err
}

// validateDefinition checks what Schema.Finalize cannot, except the foreign keys' indexes and types.
// current is the schema that target replaces, or nil.
func (run *commandRun) validateDefinition(current, target *table.Schema) error {
	if target.Finalize() != nil {
		return newSchemaAbort("invalid schema")
	}
	if run.rules.MetersIndirectCosts() && len(target.AppendEncoding(nil)) > txbody.MaxDefinitionBytes {
		return newLimitAbort("schema length")
	}
	if _, err := decodeChecks(target, run.rules); err != nil {
		return newSchemaAbort("a CHECK constraint is malformed or refers to an unknown column")
	}
	if run.rules.HasRulesAcrossRows() && hasNewCheckText(current, target) {
		return newSchemaAbort("a new check of a policy may not store its text")
	}
	// A child row keeps its parent from being deleted, so not every party may add one.
	for i := range target.ForeignKeys {
		key := &target.ForeignKeys[i]
		parent := run.getParent(target, key)
		if parent == nil || parent == target || current != nil && hasForeignKey(current, key) {
			continue
		}
		if !policy.AllowsReference(run.rules, parent, target.Owner) {
			return newAbort(proof.OutcomePermissionDenied, "references").withTable(parent.ID)
		}
	}
	return run.validateConfidentialRules(current, target)
}

func (run *commandRun) createTable(schema *table.Schema, nextAutoIncrement uint64) (err error) {
	if err := run.authorizeCreation(schema.Database, run.party.ID); err != nil {
		return err
	}
	if err := run.checkObjectQuota(); err != nil {
		return err
	}
	schema.ID, err = run.allocateTableID()
	if err != nil {
		return err
	}
	schema.Version, schema.Owner = 0, run.party.ID
	redirectForeignKeys(schema, 0, schema.ID)
	if err := run.validateDefinition(nil, schema); err != nil {
		return err
	}
	if err := run.startCounter(schema.ID, nextAutoIncrement); err != nil {
		return err
	}
	run.changedTables = append(run.changedTables, schema.ID)
	return run.installNamedSchema(schema, 0)
}

func (run *commandRun) renameTable(command txbody.RenameTable) error {
	current, err := run.authorizeIdleTable(command.Table, impactDestructive)
	if err != nil {
		return err
	}
	if err := run.authorizeMove(current.Schema, command.Database); err != nil {
		return err
	}
	schema := current.Schema.Clone()
	schema.Database, schema.Name = command.Database, command.Name
	return run.installNamedSchema(schema, current.Predecessor)
}

func (run *commandRun) truncateTable(id table.ID) error {
	current, err := run.authorizeIdleTable(id, impactDestructive)
	if err != nil {
		return err
	}
	if current.Schema.Policy.AppendOnly {
		return newAbort(proof.OutcomePermissionDenied, "append only").withTable(id)
	}
	schema := current.Schema.Clone()
	schema.ID, err = run.allocateTableID()
	if err != nil {
		return err
	}
	redirectForeignKeys(schema, id, schema.ID)
	if err := run.stageSystemRow(current.EncodeDeletion()); err != nil {
		return err
	}
	run.changedTables = append(run.changedTables, schema.ID)
	return run.installNamedSchema(schema, id)
}

func (run *commandRun) dropTable(id table.ID) error {
	current, err := run.authorizeTable(id, impactDrop)
	if err != nil {
		return err
	}
	if job := run.catalog.GetJob(id); job != nil {
		if err := run.endJob(job, newSchemaAbort("the table was dropped").outcome); err != nil {
			return err
		}
	}
	return run.stageSystemRow(current.EncodeDeletion())
}

func (run *commandRun) cancelJob(id table.ID) error {
	job, jobImpact := run.catalog.GetJob(id), impactPreserving
	if job != nil {
		jobImpact = run.classifyAlteration(id, job.Target)
	}
	if jobImpact == impactValidation {
		jobImpact = impactDestructive // A quorum may have started the job against a bound owner.
	}
	if _, err := run.authorizeTable(id, jobImpact); err != nil {
		return err
	}
	if job == nil {
		return newSchemaAbort("no schema change of the table is running").withTable(id)
	}
	return run.endJob(job, newSchemaAbort("the schema change was canceled").outcome)
}
