package replaytest

import (
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// NewInsert returns the insertion of a row.
func NewInsert(schema *table.Schema, values ...table.Value) txbody.Write {
	return txbody.Write{Kind: txbody.Insert, Row: schema.AppendRow(nil, values)}
}

// NewUpdate returns an update of all columns of the row with the primary key in values.
func NewUpdate(schema *table.Schema, values ...table.Value) txbody.Write {
	return txbody.Write{Kind: txbody.Update, Key: schema.AppendPrimaryKey(nil, values), Row: schema.AppendDelta(nil, values, table.AllColumns)}
}

// NewDelete returns the deletion of the row with the given primary key.
func NewDelete(schema *table.Schema, key ...table.Value) txbody.Write {
	return txbody.Write{Kind: txbody.Delete, Key: EncodeKey(schema, table.PrimaryIndex, key...)}
}

// EncodeKey encodes values as the leading columns of an index.
func EncodeKey(schema *table.Schema, index table.IndexID, values ...table.Value) (key []byte) {
	for i, value := range values {
		key = schema.AppendIndexKeyValue(key, schema.GetIndex(index), i, value)
	}
	return key
}

// NewBody returns a body with blind writes to one table, on the newest snapshot.
func (ledger *Ledger) NewBody(schema *table.Schema, writes ...txbody.Write) *txbody.Body {
	return &txbody.Body{
		SnapshotHeight: ledger.Store.Height(),
		Tables:         []txbody.TableAccess{{ID: schema.ID, SchemaVersion: schema.Version, Writes: writes}},
	}
}

// CommitWrites commits blind writes to one table, and fails the test if they abort.
func (ledger *Ledger) CommitWrites(party proof.PartyID, schema *table.Schema, writes ...txbody.Write) {
	ledger.t.Helper()
	ledger.RequireCommitted(ledger.Commit(party, ledger.NewBody(schema, writes...)))
}

// RunCommands applies a transaction that consists of commands.
func (ledger *Ledger) RunCommands(party proof.PartyID, commands ...txbody.Command) proof.Outcome {
	return ledger.Commit(party, &txbody.Body{SnapshotHeight: ledger.Store.Height(), Commands: commands})
}

// CreateTable finalizes schema, creates the table and returns its schema in the catalog.
func (ledger *Ledger) CreateTable(party proof.PartyID, schema *table.Schema) *table.Schema {
	ledger.t.Helper()
	require.NoError(ledger.t, schema.Finalize())
	ledger.RequireCommitted(ledger.RunCommands(party, txbody.CreateTable{Schema: schema}))
	return ledger.Store.Snapshot().Catalog().FindSchema(schema.Database, schema.Name)
}

// RequireCommitted fails the test unless outcome is a commit.
func (ledger *Ledger) RequireCommitted(outcome proof.Outcome) {
	ledger.t.Helper()
	require.True(ledger.t, outcome.IsCommitted(), "expected a commit, actual %+v", outcome)
}

// RunJobStep appends a batch that runs one step of a schema change, as a replica would request it.
// It is safe for concurrent use with Commit.
func (ledger *Ledger) RunJobStep() {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	for _, job := range ledger.Store.Snapshot().Catalog().ListJobs() {
		ledger.Now = max(ledger.Now, job.StepTime.Add(replay.MinStepInterval))
	}
	ledger.AppendBatch(ledger.SignSubmission(ledger.History.Latest().ListNodes(proof.RoleReplica)[0]))
}

// FinishJobs calls RunJobStep until no schema change is running.
func (ledger *Ledger) FinishJobs() {
	for ledger.Store.Snapshot().Catalog().HasJobs() {
		ledger.RunJobStep()
	}
}
