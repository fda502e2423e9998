// Package settings holds the system variables of one session. Package variable defines their names, types and defaults.
package settings

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Settings has the variables' values, and derives from them the fields that statements read. It acts on nothing else.
type Settings struct {
	IsAutocommit, IsReadOnlyByDefault bool
	ReturnsReceipts                   bool
	KeepsZeroAutoIncrement            bool
	ReservesAutoIncrement             bool
	PostponesForeignKeys              bool
	ImportsHistory                    bool
	PublishesConditions               bool
	HidesInvalidValues                bool
	// PastSnapshot is the state that ledger_as_of selects, or nil. The engine assigns it.
	PastSnapshot *state.Snapshot
	Planning
	ParserOptions parse.Options
	LabelField    wire.LabelField
	TimeZone      *time.Location
	// TimeZoneIdentity is equal for all names of one fixed offset.
	TimeZoneIdentity                        table.Value
	QueryTimeout                            time.Duration
	GroupConcatMaxLength, MaxRecursionDepth int

	// values has only the variables that were set.
	values map[string]table.Value
	// ConfigureConnection copies the remaining fields. timeouts is indexed by wire.Wait.
	inputEncoding, resultEncoding wire.Encoding
	hasBinaryResults              bool
	timeouts                      [wire.WaitForOutput + 1]time.Duration
}

// Planning has the settings that a plan depends on.
type Planning struct {
	Collation                           table.Collation
	RequiresFullGroupBy, HasSelectLimit bool
	HasZoneTransitions                  bool
}

// New returns the settings after the handshake of login.
func New(login *wire.Login) (Settings, error) {
	settings := Settings{values: map[string]table.Value{}, Planning: Planning{Collation: scalar.DefaultCollation}}
	for _, name := range initializedVariables {
		if _, err := settings.applyVariable(name, settings.Get(name)); err != nil {
			return settings, err
		}
	}
	for name, text := range chooseInitialValues(login) {
		if err := settings.Set(name, table.NewString(text)); err != nil {
			return settings, err
		}
	}
	return settings, nil
}

// Clone returns settings whose changes do not affect the original.
func (settings *Settings) Clone() Settings {
	cloned := *settings
	cloned.values = maps.Clone(settings.values)
	return cloned
}

// Get takes a name that package variable declares.
func (settings *Settings) Get(name string) table.Value {
	if value, isSet := settings.values[name]; isSet {
		return value
	}
	definition, _ := variable.LookUp(name)
	return definition.Default
}

// WasSet reports whether the client or its handshake has assigned a variable.
func (settings *Settings) WasSet(name string) bool {
	_, isSet := settings.values[name]
	return isSet
}

// GetFlag is Get for a variable that is ON or OFF.
func (settings *Settings) GetFlag(name string) bool { return settings.Get(name).Int() == 1 }

// Set assigns a variable. After an error it has its previous value.
func (settings *Settings) Set(name string, value table.Value) error {
	definition, err := variable.LookUp(name)
	if err != nil {
		return err
	}
	if value, err = definition.ConvertValue(value); err == nil {
		value, err = settings.applyVariable(definition.Name, value)
	}
	if err == nil {
		settings.values[definition.Name] = value
	}
	return err
}

// ConfigureConnection gives conn its encodings and timeouts.
func (settings *Settings) ConfigureConnection(conn *wire.Conn) {
	conn.InputEncoding, conn.ResultEncoding, conn.HasBinaryResults = settings.inputEncoding, settings.resultEncoding, settings.hasBinaryResults
	for wait := wire.WaitForCommand; wait <= wire.WaitForOutput; wait++ {
		conn.SetTimeout(wait, settings.timeouts[wait])
	}
}

// chooseInitialValues returns the variables that a handshake sets.
func chooseInitialValues(login *wire.Login) map[string]string {
	initial := map[string]string{}
	if name, isSupported := clientCollations[login.CollationID]; isSupported {
		initial[variable.CollationConnection] = name
	}
	if encoding := login.GetEncoding(); encoding != wire.EncodingUTF8 {
		initial[variable.CharacterSetClient], initial[variable.CharacterSetResults] = encodingNames[encoding], encodingNames[encoding]
	}
	// These drivers build UPDATE statements from a column's database, and ignore its catalog.
	if strings.Contains(login.ClientName, "Connector/J") {
		initial[variable.Label] = variable.LabelForms[wire.LabelCatalog]
	}
	return initial
}

// encodingNames has the values of character_set_client and character_set_results that a handshake selects.
var encodingNames = []string{wire.EncodingUTF8: "utf8mb4", wire.EncodingLatin1: "latin1", wire.EncodingASCII: "ascii", wire.EncodingOther: "unsupported"}

// clientCollations maps the protocol's numbers to the supported collations other than the default.
var clientCollations = map[uint16]string{
	11: "ascii_general_ci", 33: "utf8mb3_general_ci", 45: "utf8mb4_general_ci", 46: "utf8mb4_bin", 63: "binary", 65: "ascii_bin",
	83: "utf8mb3_bin", 192: "utf8mb3_unicode_ci", 224: "utf8mb4_unicode_ci", 309: "utf8mb4_0900_bin",
}

// initializedVariables are those whose defaults differ from the zero value of Settings.
var initializedVariables = []string{
	variable.Autocommit, variable.Label, variable.TimeZone, variable.GroupConcatMaxLength, variable.MaxRecursionDepth,
	variable.WaitTimeout, variable.NetReadTimeout, variable.NetWriteTimeout, variable.ReserveAutoIncrement,
	variable.CharacterSetClient, variable.CharacterSetResults,
}

var timeoutVariables = map[string]wire.Wait{
	variable.WaitTimeout: wire.WaitForCommand, variable.NetReadTimeout: wire.WaitForInput, variable.NetWriteTimeout: wire.WaitForOutput,
}

// applyVariable acts on a value that has the variable's type, and returns the value to store.
func (settings *Settings) applyVariable(name string, value table.Value) (_ table.Value, err error) {
	text, count := value.Text(), int(min(value.Uint(), math.MaxInt32))
	switch isOn := count == 1; name {
	case variable.Autocommit:
		settings.IsAutocommit = isOn
	case variable.TransactionReadOnly:
		settings.IsReadOnlyByDefault = isOn
	case variable.TransactionIsolation:
		value = settings.Get(name)
	case variable.SelectLimit:
		settings.HasSelectLimit = value.Uint() != math.MaxUint64
	case variable.CommitResult:
		settings.ReturnsReceipts = text == "receipt"
	case variable.Label:
		settings.LabelField = wire.LabelField(slices.Index(variable.LabelForms, text))
	case variable.HistoricalImport:
		settings.ImportsHistory = isOn
	case variable.PublishConditions:
		settings.PublishesConditions = isOn
	case variable.HideInvalidValues:
		settings.HidesInvalidValues = isOn
	case variable.ReserveAutoIncrement:
		settings.ReservesAutoIncrement = isOn
	case variable.ForeignKeyChecks:
		settings.PostponesForeignKeys = !isOn
	case variable.MaxExecutionTime:
		settings.QueryTimeout = time.Duration(count) * time.Millisecond
	case variable.WaitTimeout, variable.NetReadTimeout, variable.NetWriteTimeout:
		settings.timeouts[timeoutVariables[name]] = time.Duration(count) * time.Second
	case variable.GroupConcatMaxLength:
		settings.GroupConcatMaxLength = max(count, 4) // MySQL's minimum
	case variable.MaxRecursionDepth:
		settings.MaxRecursionDepth = max(count, 1)
	case variable.DefaultDatabasePolicy:
		_, err = parse.ParseDatabasePolicy(text)
	case variable.DefaultStorageEngine:
		if parse.IsMemoryEngine(text) {
			err = parse.ErrMemoryEngine
		}
	case variable.SQLMode:
		return settings.applySQLMode(text)
	case variable.TimeZone:
		zone, err := scalar.LoadTimeZone(text)
		settings.TimeZone = cmp.Or(zone, settings.TimeZone)
		settings.HasZoneTransitions, settings.TimeZoneIdentity = hasTransitions(settings.TimeZone), identifyTimeZone(settings.TimeZone)
		return value, err
	case variable.CollationConnection:
		err = settings.applyCollation("", text)
	case variable.CharacterSetConnection:
		err = settings.applyCollation(text, "")
	case variable.CharacterSetClient, variable.CharacterSetResults:
		err = settings.applyCharacterSet(name, text)
	}
	return value, err
}

// applyCharacterSet selects the character set of the client's statements or of its results, as variableName says.
func (settings *Settings) applyCharacterSet(variableName, characterSet string) error {
	encoding := wire.EncodingUTF8
	if index := slices.Index(encodingNames, strings.ToLower(characterSet)); index >= 0 {
		encoding = wire.Encoding(index)
	} else if _, err := ddl.ResolveCollation(characterSet, "", 0); err != nil {
		return err
	}
	if variableName == variable.CharacterSetClient {
		settings.inputEncoding = encoding
	} else {
		settings.resultEncoding, settings.hasBinaryResults = encoding, strings.EqualFold(characterSet, "binary")
	}
	return nil
}

func (settings *Settings) applyCollation(characterSet, name string) error {
	collation, err := ddl.ResolveCollation(characterSet, name, scalar.DefaultCollation)
	if err == nil {
		settings.Collation, settings.values[variable.CollationConnection] = collation, table.NewString(collation.String())
		settings.values[variable.CharacterSetConnection] = table.NewString(scalar.GetCharacterSet(collation))
	}
	return err
}

func (settings *Settings) applySQLMode(text string) (canonical table.Value, _ error) {
	modes, err := variable.ParseSQLMode(text)
	if err != nil {
		return table.Value{}, err
	}
	text = strings.Join(modes, ",")
	settings.ParserOptions, settings.KeepsZeroAutoIncrement = parse.NewOptions(text), slices.Contains(modes, "NO_AUTO_VALUE_ON_ZERO")
	settings.RequiresFullGroupBy = slices.Contains(modes, "ONLY_FULL_GROUP_BY") || slices.Contains(modes, "ANSI")
	return table.NewString(text), nil
}

// identifyTimeZone returns the offset of a fixed zone, which has several names, and the name of any other.
func identifyTimeZone(zone *time.Location) table.Value {
	zone = cmp.Or(zone, time.UTC)
	if hasTransitions(zone) {
		return table.NewString(zone.String())
	}
	_, offset := time.Time{}.In(zone).Zone()
	return table.NewInt(int64(offset))
}

// hasTransitions reports whether a local time of zone, which may be nil, can be ambiguous.
func hasTransitions(zone *time.Location) bool {
	start, end := time.Now().In(cmp.Or(zone, time.UTC)).ZoneBounds()
	return !start.IsZero() || !end.IsZero()
}
