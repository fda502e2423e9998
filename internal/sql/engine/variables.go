package engine

import (
	"cmp"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/go-mysql-server/sql/variables"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	commitResultVariable         = "ledger_commit_result"
	databasePolicyVariable       = "default_database_policy"
	reserveAutoIncrementVariable = "ledger_reserve_auto_increment"
	labelVariable                = "ledger_label"
	idempotencyKeyVariable       = "idempotency_key"
	foreignKeyChecksVariable     = "foreign_key_checks"
	uniqueChecksVariable         = "unique_checks"
	selectLimitVariable          = "sql_select_limit"
	isolationLevel               = "SERIALIZABLE"
)

// settings holds the session's system variables. values has only those that were
// set; the other fields cache the ones that every statement needs.
type settings struct {
	values map[string]any

	isAutocommit, isReadOnlyByDefault bool
	returnsReceipts                   bool
	hasSelectLimit                    bool
	keepsZeroAutoIncrement            bool
	labelField                        wire.LabelField
	timeZoneOffset                    time.Duration
	queryTimeout                      time.Duration
	collation                         table.Collation
	parserOptions                     parse.Options
}

// labelForms is indexed by wire.LabelField.
var labelForms = []string{"none", "catalog", "database", "table"}

// registerSystemVariables changes the library's registry, which is process-wide.
var registerSystemVariables = sync.OnceValue(func() error {
	define := func(name string, variableType sql.Type, defaultValue any) sql.SystemVariable {
		return &sql.MysqlSystemVariable{Name: name, Type: variableType, Default: defaultValue, Dynamic: true, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Session)}
	}
	variables.InitStatusVariables()
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{
		define(commitResultVariable, types.NewSystemEnumType(commitResultVariable, "ok", "receipt"), "ok"),
		define(labelVariable, types.NewSystemEnumType(labelVariable, labelForms...), labelForms[wire.LabelDatabase]),
		define(databasePolicyVariable, types.NewSystemStringType(databasePolicyVariable), ""),
		define(reserveAutoIncrementVariable, types.NewSystemBoolType(reserveAutoIncrementVariable), int8(1)),
		define(idempotencyKeyVariable, types.NewSystemStringType(idempotencyKeyVariable), ""),
	})
	return sql.SystemVariables.AssignValues(map[string]any{
		"version": ServerVersion, "version_comment": "VinterDB", "max_allowed_packet": MaxPacketSize,
		"transaction_isolation": isolationLevel, "tx_isolation": isolationLevel,
		"sql_mode":  "STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION",
		"time_zone": "+00:00", "lower_case_table_names": 2, "local_infile": 1,
		"collation_connection": sqltype.DefaultCollation.String(), "collation_server": sqltype.DefaultCollation.String(),
		// Package parse refuses file access. No path is below a device file, so the library does too.
		"secure_file_priv": os.DevNull + "/",
	})
})

func chooseInitialSettings(login *wire.Login) map[string]any {
	initial := map[string]any{}
	if collation, isSupported := sqltype.LookUpCollation(sql.CollationID(login.CollationID).Name()); isSupported && collation != table.CollationBinary {
		initial["collation_connection"] = collation.String()
	}
	// These drivers build UPDATE statements from a column's database, and ignore its catalog.
	if strings.Contains(login.ClientName, "Connector/J") {
		initial[labelVariable] = labelForms[wire.LabelCatalog]
	}
	return initial
}

func (session *Session) resetSettings() (err error) {
	session.settings = settings{values: map[string]any{}, isAutocommit: true, labelField: wire.LabelDatabase, collation: sqltype.DefaultCollation}
	for name, value := range session.initialSettings {
		err = cmp.Or(err, session.setVariable(name, value))
	}
	session.updateStatus()
	return err
}

// TimeZoneOffset is added to a stored TIMESTAMP to get the session's time.
func (session *Session) TimeZoneOffset() time.Duration { return session.timeZoneOffset }

// ParserOptions returns the grammar that sql_mode selects.
func (session *Session) ParserOptions() parse.Options { return session.parserOptions }

// Collation returns the collation of string literals.
func (session *Session) Collation() table.Collation { return session.collation }

// HasSelectLimit reports whether sql_select_limit differs from its default.
func (session *Session) HasSelectLimit() bool { return session.hasSelectLimit }

func (session *Session) getVariable(name string) (any, error) {
	name = strings.ToLower(name)
	if name == idempotencyKeyVariable {
		return session.idempotency.key, nil
	} else if value, isSet := session.values[name]; isSet {
		return value, nil
	} else if _, value, exists := sql.SystemVariables.GetGlobal(name); exists {
		return value, nil
	}
	return nil, sql.ErrUnknownSystemVariable.New(name)
}

// getFlag returns a boolean variable whose default is ON.
func (session *Session) getFlag(name string) bool { return session.values[name] != int8(0) }

// setVariable takes name in lower case.
func (session *Session) setVariable(name string, value any) error {
	variable, _, exists := sql.SystemVariables.GetGlobal(name)
	if !exists {
		return sql.ErrUnknownSystemVariable.New(name)
	} else if variable.IsReadOnly() || variable.IsGlobalOnly() {
		return wire.NewError(wire.CodeReadOnlyVariable, "Variable '%s' is a read only variable", name)
	}
	converted, _, err := variable.GetType().Convert(session.Context(), value)
	if setType, isSet := variable.GetType().(sql.SetType); isSet && err == nil && converted != nil {
		converted, err = setType.BitsToString(converted.(uint64))
	}
	if err != nil || converted == nil {
		return wire.NewError(wire.CodeWrongValueForVariable, "Variable '%s' can't be set to the value of '%v'", name, value)
	}
	if converted, err = session.applyVariable(name, converted); err != nil || name == idempotencyKeyVariable {
		return err
	}
	session.values[name] = converted
	if name == foreignKeyChecksVariable && session.getFlag(name) {
		return session.addDeferredForeignKeys()
	}
	return nil
}

// storedVariables need no action when they are set: the library or a later statement
// reads them, or they tune something in MySQL that affects no result.
var storedVariables = []string{
	reserveAutoIncrementVariable, foreignKeyChecksVariable, uniqueChecksVariable, "group_concat_max_len", "sql_notes", "sql_warnings",
	"sql_quote_show_create", "sql_big_selects", "sql_log_bin", "wait_timeout", "interactive_timeout", "net_read_timeout",
	"net_write_timeout", "lock_wait_timeout", "innodb_lock_wait_timeout", "innodb_strict_mode", "default_storage_engine",
	"sort_buffer_size", "join_buffer_size", "tmp_table_size", "max_heap_table_size", "optimizer_switch",
	"information_schema_stats_expiry", "session_track_schema", "session_track_system_variables",
}

// applyVariable acts on a value that has the variable's type, and returns the value to store.
func (session *Session) applyVariable(name string, value any) (_ any, err error) {
	text, _ := value.(string)
	switch isOn := value == int8(1); name {
	case "autocommit":
		if isOn && !session.isAutocommit {
			err = session.commitImplicitly()
		}
		if err == nil {
			session.isAutocommit = isOn
		}
	case "transaction_read_only", "tx_read_only":
		session.isReadOnlyByDefault = isOn
	case "transaction_isolation", "tx_isolation":
		return isolationLevel, nil
	case selectLimitVariable:
		_, defaultLimit, _ := sql.SystemVariables.GetGlobal(name)
		session.hasSelectLimit = value != defaultLimit
	case commitResultVariable:
		session.returnsReceipts = text == "receipt"
	case databasePolicyVariable:
		_, err = parse.ParseDatabasePolicy(text)
	case labelVariable:
		session.labelField = wire.LabelField(slices.Index(labelForms, text))
	case idempotencyKeyVariable:
		err = session.SetIdempotencyKey(text)
	case "max_execution_time":
		session.queryTimeout = time.Duration(min(value.(int64), math.MaxUint32)) * time.Millisecond
	case "sql_mode":
		err = session.applySQLMode(sql.NewSqlModeFromString(text))
	case "time_zone":
		return session.applyTimeZone(text)
	case "collation_connection":
		err = session.applyCollation("", text)
	case "character_set_connection":
		err = session.applyCollation(text, "")
	case "character_set_client", "character_set_results":
		_, err = ddl.ResolveCollation(text, "", 0)
	case "sql_auto_is_null", "sql_safe_updates":
		if isOn {
			err = wire.NewNotSupportedError("%s = ON", name)
		}
	default:
		if !slices.Contains(storedVariables, name) {
			err = wire.NewNotSupportedError("setting the variable %s", name)
		}
	}
	return value, err
}

func (session *Session) applyCollation(characterSet, name string) error {
	collation, err := ddl.ResolveCollation(characterSet, name, sqltype.DefaultCollation)
	if err == nil {
		session.collation, session.values["collation_connection"] = collation, collation.String()
		session.values["character_set_connection"] = sqltype.ToLibraryCollation(collation).CharacterSet().Name()
	}
	return err
}

// applySQLMode accepts modes without strictness, because dumps set them, but stays strict.
func (session *Session) applySQLMode(mode *sql.SqlMode) error {
	for _, unsupported := range []string{"NO_BACKSLASH_ESCAPES", "NO_UNSIGNED_SUBTRACTION", "PAD_CHAR_TO_FULL_LENGTH", "HIGH_NOT_PRECEDENCE", "TIME_TRUNCATE_FRACTIONAL"} {
		if mode.ModeEnabled(unsupported) {
			return wire.NewNotSupportedError("the SQL mode %s", unsupported)
		}
	}
	session.parserOptions, session.keepsZeroAutoIncrement = mode.ParserOptions(), mode.ModeEnabled(sql.NoAutoValueOnZero)
	return nil
}

// applyTimeZone accepts fixed offsets only. Named zones would make results depend on
// each node's time zone database.
func (session *Session) applyTimeZone(name string) (canonical string, err error) {
	if slices.Contains([]string{"SYSTEM", "UTC", "GMT"}, strings.ToUpper(name)) {
		name = "+00:00"
	} else if len(name) == len("+1:00") {
		name = name[:1] + "0" + name[1:]
	}
	parsed, err := time.Parse("-07:00", name)
	_, seconds := parsed.Zone()
	if offset := time.Duration(seconds) * time.Second; err == nil && offset.Abs() <= 14*time.Hour {
		session.timeZoneOffset = offset
		return name, nil
	}
	return "", wire.NewError(wire.CodeUnknownTimeZone, "Unknown or incorrect time zone: '%s'; use UTC or an offset such as '+01:00'", name)
}
