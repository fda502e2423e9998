package catalog

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/table"
)

// IDs of the system tables. Their rows are ordinary rows, so they are under the state digest.
const (
	TablesID table.ID = iota + 1
	DatabasesID
	ViewsID
	JobsID
	JobResultsID
	SequencesID
	IdempotencyKeysID
	PartyRecordsID
	CountersID
	VotesID
	WindowID
	WorkBudgetsID
	DatabasePoliciesID
	AutoIncrementUsageID
	UsageID
	SequenceGroupsID

	// FirstUserTableID is the ID of the first table that a party creates.
	FirstUserTableID table.ID = 64
)

// SystemDatabase is the database name in the schemas of system tables.
const SystemDatabase = "ledger"

// Schemas of the system tables. They are immutable.
var (
	// Tables has a row for each existing user table. See Table.
	Tables = defineTable(TablesID, "tables", 1,
		defineNumber("id"), defineBytes("definition"), defineNumber("schema_height"), defineNumber("predecessor"))
	// Databases is keyed by the folded name. See Database.
	Databases = defineTable(DatabasesID, "databases", 1,
		defineBytes("folded_name"), defineBytes("name"), defineNumber("owner"), defineNumber("collation"))
	// Views is keyed by the folded database and view names. See View.
	Views = defineTable(ViewsID, "views", 2,
		defineBytes("folded_database"), defineBytes("folded_name"), defineBytes("database_name"), defineBytes("name"),
		defineNumber("owner"), defineBytes("definition"), defineBytes("sql_mode"))
	// Jobs has a row for each running schema change. See Job.
	Jobs = defineTable(JobsID, "jobs", 1,
		defineNumber("table_id"), defineBytes("target"), defineNumber("position"), defineNumber("party"),
		defineBytes("next_key"), defineNumber("row_count"), defineNumber("step_time"))
	// JobResults has a row for each finished schema change. See JobResult.
	JobResults = defineTable(JobResultsID, "job_results", 1,
		defineNumber("position"), defineNumber("code"), defineBytes("row_key"), defineBytes("detail"), defineNumber("row_count"))
	// Sequences has the last submission of each node that format version 1 accepted. See Sequence.
	Sequences = defineTable(SequencesID, "sequences", 1,
		defineNumber("node"), defineNumber("incarnation"), defineNumber("sequence"))
	// IdempotencyKeys has a row for each key that has committed or been fenced. See IdempotencyRecord.
	IdempotencyKeys = defineTable(IdempotencyKeysID, "idempotency_keys", 2,
		defineNumber("party"), defineBytes("idempotency_key"), defineNumber("position"), defineNumber("fence_height"))
	// PartyRecords holds values that a party shares among its nodes, such as encrypted SQL accounts. It is
	// the only system table that a transaction body may read and write directly. A party may write only
	// rows whose first column is its own ID.
	PartyRecords = defineTable(PartyRecordsID, "party_records", 2,
		defineNumber("party"), defineBytes("name"), defineBytes("value"))
	// Counters holds the next AUTO_INCREMENT value of each table and, under TablesID, the next table ID.
	Counters = defineTable(CountersID, "counters", 1, defineNumber("table_id"), defineNumber("next_value"))
	// Votes holds each party's latest vote on a quorum-controlled table: the hash of the commands it approves.
	Votes = defineTable(VotesID, "votes", 2, defineNumber("table_id"), defineNumber("party"), defineBytes("proposal"))
	// Window has one row, with the extent of the conflict window. See WindowLayout.
	Window = defineTable(WindowID, "conflict_window", 1, defineNumber("id"), defineNumber("height"), defineBytes("generations"))
	// WorkBudgets has a row for each party that has run an expensive transaction. See WorkBudget.
	WorkBudgets = defineTable(WorkBudgetsID, "work_budgets", 1, defineNumber("party"), defineNumber("used"), defineNumber("time"))
	// DatabasePolicies has a row for each database that restricts a party. See policy.Database.
	DatabasePolicies = defineTable(DatabasePoliciesID, "database_policies", 1, defineBytes("folded_name"), defineBytes("policy"))
	// AutoIncrementUsage counts the values that a party has taken from its share. See policy.AutoIncrementRange.
	AutoIncrementUsage = defineTable(AutoIncrementUsageID, "auto_increment_usage", 2, defineNumber("table_id"), defineNumber("party"), defineNumber("value_count"))
)

var systemTables = [...]*table.Schema{
	nil, Tables, Databases, Views, Jobs, JobResults, Sequences, IdempotencyKeys, PartyRecords, Counters, Votes, Window, WorkBudgets,
	DatabasePolicies, AutoIncrementUsage, Usage, SequenceGroups,
	BasesID: Bases, RunReports, Runs,
	ReaderKeysID: ReaderKeys, ReaderSetsID: ReaderSets, ErasureRequestsID: ErasureRequests, NewestReaderKeysID: NewestReaderKeys, WrappedSetKeysID: WrappedSetKeys, ConfidentialNamesID: ConfidentialNames,
}

func defineNumber(name string) table.Column {
	return table.Column{Name: name, Type: table.Type{Kind: table.TypeBigInt, Unsigned: true}}
}

func defineBytes(name string) table.Column {
	return table.Column{Name: name, Type: table.Type{Kind: table.TypeBlob, Length: table.MediumBlobLength}}
}

func defineTable(id table.ID, name string, keyColumnCount int, columns ...table.Column) *table.Schema {
	schema := &table.Schema{ID: id, Database: SystemDatabase, Name: name, Version: 1}
	for ordinal, column := range columns {
		if columnID := schema.AddColumn(column); ordinal < keyColumnCount {
			schema.PrimaryKey = append(schema.PrimaryKey, columnID)
		}
	}
	return finalizeSystemTable(schema)
}

func finalizeSystemTable(schema *table.Schema) *table.Schema {
	if err := schema.Finalize(); err != nil {
		panic(err)
	}
	return schema
}

// Row is an encoded row of a system table. Data is nil for a deletion.
type Row struct {
	Table     table.ID
	Key, Data []byte
}

// Getter looks up an encoded row by primary key and returns nil if it is absent, as state.Snapshot.GetData does.
type Getter func(id table.ID, key []byte) ([]byte, error)

// encodeKey encodes the leading values of a system row as its primary key.
func encodeKey(schema *table.Schema, values ...table.Value) []byte {
	return schema.AppendPrimaryKey(make([]byte, 0, 16), values)
}

func encodeRow(schema *table.Schema, values ...table.Value) Row {
	key := schema.AppendPrimaryKey(make([]byte, 0, 48), values)
	return Row{Table: schema.ID, Key: key[:len(key):len(key)], Data: schema.AppendRow(key[len(key):], values)}
}

func encodeDeletion(schema *table.Schema, values ...table.Value) Row {
	return Row{Table: schema.ID, Key: encodeKey(schema, values...)}
}

// rowValues has room for the widest system row.
type rowValues [7]table.Value

func decodeRow(schema *table.Schema, data []byte) (values rowValues, err error) {
	err = schema.DecodeRow(values[:len(schema.Columns)], data)
	return values, err
}

func readRow(get Getter, schema *table.Schema, key ...table.Value) (values rowValues, isFound bool, err error) {
	data, err := get(schema.ID, encodeKey(schema, key...))
	if err != nil {
		return values, false, fmt.Errorf("read system table %s: %w", schema.Name, err)
	}
	if data == nil {
		return values, false, nil
	}
	values, err = decodeRow(schema, data)
	return values, err == nil, err
}

func newNumber[T ~uint8 | ~uint32 | ~uint64 | ~int64](number T) table.Value {
	return table.NewUint(uint64(number))
}

func newFoldedName(name string) table.Value { return table.NewString(table.FoldName(name)) }
