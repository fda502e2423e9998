package variable

import (
	"math"
	"runtime"
)

const (
	// ServerVersion is the version that clients see. Drivers choose their dialect by it.
	ServerVersion = "8.0.33-VinterDB"
	// MaxPacketSize limits a statement with its parameters, in bytes.
	MaxPacketSize = 16 << 20
)

// The names of the variables that have an effect.
const (
	AsOf                   = "ledger_as_of"
	Autocommit             = "autocommit"
	CharacterSetClient     = "character_set_client"
	CharacterSetConnection = "character_set_connection"
	CharacterSetResults    = "character_set_results"
	CollationConnection    = "collation_connection"
	CollationDatabase      = "collation_database"
	CommitResult           = "ledger_commit_result"
	DefaultDatabasePolicy  = "default_database_policy"
	ForeignKeyChecks       = "foreign_key_checks"
	GroupConcatMaxLength   = "group_concat_max_len"
	IdempotencyKey         = "idempotency_key"
	Identity               = "identity"
	KeepRowCount           = "ledger_warnings_keep_row_count"
	Label                  = "ledger_label"
	LastInsertID           = "last_insert_id"
	MaxExecutionTime       = "max_execution_time"
	MaxRecursionDepth      = "cte_max_recursion_depth"
	NetReadTimeout         = "net_read_timeout"
	NetWriteTimeout        = "net_write_timeout"
	HistoricalImport       = "ledger_historical_import"
	// HideInvalidValues keeps a dishonest writer from failing a party's queries. It is off by default, because that writer could then
	// make a row vanish unnoticed, and because each tested row costs a decryption. Turn it on after error 1143; see journal/erasure.md.
	HideInvalidValues    = "ledger_hide_invalid_values"
	PublishConditions    = "ledger_publish_conditions"
	QuoteShowCreate      = "sql_quote_show_create"
	DefaultStorageEngine = "default_storage_engine"
	ReserveAutoIncrement = "ledger_reserve_auto_increment"
	SelectLimit          = "sql_select_limit"
	SQLMode              = "sql_mode"
	TimeZone             = "time_zone"
	TransactionIsolation = "transaction_isolation"
	ReadOnly             = "read_only"
	SuperReadOnly        = "super_read_only"
	TransactionReadOnly  = "transaction_read_only"
	UniqueChecks         = "unique_checks"
	WaitTimeout          = "wait_timeout"
	WarningCount         = "warning_count"
)

// LabelForms lists the values of Label, indexed by wire.LabelField. It must not be modified.
var LabelForms = []string{"none", "catalog", "database", "table"}

const defaultCharacterSet, defaultCollation = "utf8mb4", "utf8mb4_0900_ai_ci"

var definitions = map[access][]Definition{
	accessWritable: {
		{Name: AsOf}, newText(CommitResult, "ok", "ok", "receipt"), newText(Label, "database", LabelForms...), newText(IdempotencyKey, ""),
		newFlag(HideInvalidValues, false),
		newFlag(HistoricalImport, false), newFlag(PublishConditions, false), newFlag(ReserveAutoIncrement, true), newFlag(KeepRowCount, false), newText(DefaultDatabasePolicy, ""),
		newFlag(Autocommit, true), newFlag(TransactionReadOnly, false), newFlag(ForeignKeyChecks, true), newFlag(UniqueChecks, true),
		newText(TransactionIsolation, "SERIALIZABLE", "READ-UNCOMMITTED", "READ-COMMITTED", "REPEATABLE-READ", "SERIALIZABLE"),
		newText(CharacterSetClient, defaultCharacterSet), newText(CharacterSetConnection, defaultCharacterSet),
		newText(CharacterSetResults, defaultCharacterSet), newText(CollationConnection, defaultCollation),
		newText(SQLMode, "STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION"),
		newText(TimeZone, "+00:00"), newNumber(SelectLimit, math.MaxUint64), newNumber(MaxExecutionTime, 0),
		newNumber(GroupConcatMaxLength, 1024), newNumber(MaxRecursionDepth, 1000),
		newNumber(WaitTimeout, 28800), newNumber(NetReadTimeout, 30), newNumber(NetWriteTimeout, 60),

		// Clients set these, and in MySQL they affect no result.
		newFlag("innodb_strict_mode", true), newFlag("session_track_schema", true), newFlag("sql_big_selects", true),
		newFlag("sql_log_bin", true), newFlag("sql_notes", true), newFlag(QuoteShowCreate, true), newFlag("sql_warnings", false),
		newNumber("information_schema_stats_expiry", 86400), newNumber("innodb_lock_wait_timeout", 50), newNumber("interactive_timeout", 28800),
		newNumber("join_buffer_size", 256<<10), newNumber("lock_wait_timeout", 31536000), newNumber("max_heap_table_size", 16<<20),
		newNumber("sort_buffer_size", 256<<10), newNumber("tmp_table_size", 16<<20),
		newText(DefaultStorageEngine, "InnoDB"), newText("default_tmp_storage_engine", "InnoDB"),
		newText("optimizer_switch", ""), newText("session_track_system_variables", ""),
	},
	accessFixed: {
		newFlag("explicit_defaults_for_timestamp", true), newFlag("profiling", false), newFlag("sql_auto_is_null", false),
		newFlag("sql_buffer_result", false), newFlag("sql_require_primary_key", false), newFlag("sql_safe_updates", false),
		newFlag("session_track_state_change", false), newFlag("sql_generate_invisible_primary_key", false),
		newNumber("auto_increment_increment", 1), newNumber("auto_increment_offset", 1), newNumber("default_week_format", 0),
		newNumber("div_precision_increment", 4), newNumber("max_error_count", 1024), newNumber("max_join_size", math.MaxUint64),
		newText("character_set_database", defaultCharacterSet), newText("character_set_filesystem", "binary"),
		newText("character_set_server", defaultCharacterSet), newText(CollationDatabase, defaultCollation),
		newText("collation_server", defaultCollation), newText("default_collation_for_utf8mb4", defaultCollation),
		newText("lc_messages", "en_US"), newText("lc_time_names", "en_US"),
	},
	accessReadOnly: {
		newText("version", ServerVersion), newText("version_comment", "VinterDB"), newText("version_compile_os", runtime.GOOS),
		newText("version_compile_machine", runtime.GOARCH), newText("license", ""), newText("hostname", ""), newText("init_connect", ""),
		newText("ledger_hints", "IDEMPOTENCY_KEY,START_TRANSACTION,COMMIT_TRANSACTION"),
		newText("character_set_system", "utf8mb3"), newText("system_time_zone", "UTC"), newText("secure_file_priv", "NULL"),
		newText("gtid_mode", "OFF"), newText("gtid_executed", ""), newText("gtid_purged", ""), newText("event_scheduler", "DISABLED"),
		newText("query_cache_type", "OFF"), newNumber("query_cache_size", 0), newText("socket", ""),
		newNumber("max_allowed_packet", MaxPacketSize), newNumber("net_buffer_length", 16<<10), newNumber("lower_case_table_names", 2),
		newNumber("protocol_version", 10), newNumber("server_id", 0), newNumber(LastInsertID, 0), newNumber(Identity, 0), newNumber(WarningCount, 0),
		newFlag("local_infile", true), newFlag("log_bin", false), newFlag("lower_case_file_system", false), newFlag("performance_schema", false),
		newFlag(ReadOnly, false), newFlag(SuperReadOnly, false), newFlag("innodb_read_only", false),
	},
}
