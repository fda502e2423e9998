package engine

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// settings holds the session's system variables. values has only those that were
// set; the other fields cache the ones that every statement needs.
type settings struct {
	values map[string]table.Value

	isAutocommit, isReadOnlyByDefault bool
	returnsReceipts                   bool
	keepsZeroAutoIncrement            bool
	reservesAutoIncrement             bool
	postponesForeignKeys              bool
	importsHistory                    bool
	publishesConditions               bool
	planSettings
	parserOptions                           parse.Options
	labelField                              wire.LabelField
	timeZone                                *time.Location
	timeZoneIdentity                        table.Value
	queryTimeout                            time.Duration
	groupConcatMaxLength, maxRecursionDepth int
}

func chooseInitialSettings(login *wire.Login) map[string]string {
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

// initializedVariables are those whose defaults differ from the zero value of settings.
var initializedVariables = []string{
	variable.Autocommit, variable.Label, variable.TimeZone, variable.GroupConcatMaxLength, variable.MaxRecursionDepth,
	variable.WaitTimeout, variable.NetReadTimeout, variable.NetWriteTimeout, variable.ReserveAutoIncrement,
	variable.CharacterSetClient, variable.CharacterSetResults,
}

func (session *Session) resetSettings() error {
	session.settings = settings{values: map[string]table.Value{}, planSettings: planSettings{collation: scalar.DefaultCollation}}
	for _, name := range initializedVariables {
		if _, err := session.applyVariable(name, session.readVariable(name)); err != nil {
			return err
		}
	}
	session.updateStatus()
	for name, value := range session.initialSettings {
		if err := session.setVariable(name, table.NewString(value)); err != nil {
			return err
		}
	}
	return nil
}

func (session *Session) getVariable(definition *variable.Definition, isGlobal bool) table.Value {
	switch name := definition.Name; {
	case isGlobal:
	case name == variable.IdempotencyKey:
		return table.NewString(session.idempotency.key)
	case name == variable.LastInsertID || name == variable.Identity:
		return table.NewUint(session.lastInsertID)
	case name == variable.WarningCount:
		return table.NewUint(uint64(len(session.previousWarnings)))
	default:
		if value, isSet := session.values[name]; isSet {
			return value
		}
	}
	return definition.Default
}

// readVariable takes one of the names that package variable declares.
func (session *Session) readVariable(name string) table.Value {
	definition, _ := variable.LookUp(name)
	return session.getVariable(definition, false)
}

func (session *Session) getFlag(name string) bool { return session.readVariable(name).Int() == 1 }

// ListVariables implements introspect.Session.
func (execution *execution) ListVariables(isGlobal bool) map[string]string {
	values := map[string]string{}
	for _, definition := range variable.ListDefinitions() {
		values[definition.Name] = definition.FormatValue(execution.session.getVariable(definition, isGlobal))
	}
	return values
}

func (session *Session) setVariable(name string, value table.Value) error {
	definition, err := variable.LookUp(name)
	if err != nil {
		return err
	}
	value, err = definition.ConvertValue(value)
	if definition.Name == variable.IdempotencyKey {
		if err != nil {
			value = table.Value{} // A failed SET must not leave the previous key in force.
		}
		setErr := session.setIdempotencyKey(value.Text())
		return cmp.Or(err, setErr)
	}
	if err == nil {
		value, err = session.applyVariable(definition.Name, value)
	}
	if err != nil {
		return err
	}
	session.values[definition.Name] = value
	return nil
}

var timeoutVariables = map[string]wire.Wait{
	variable.WaitTimeout: wire.WaitForCommand, variable.NetReadTimeout: wire.WaitForInput, variable.NetWriteTimeout: wire.WaitForOutput,
}

// applyVariable acts on a value that has the variable's type, and returns the value to store.
func (session *Session) applyVariable(name string, value table.Value) (_ table.Value, err error) {
	text, count := value.Text(), int(min(value.Uint(), math.MaxInt32))
	switch isOn := count == 1; name {
	case variable.Autocommit:
		err = session.setAutocommit(isOn)
	case variable.TransactionReadOnly:
		session.isReadOnlyByDefault = isOn
		if !session.isInTransaction() {
			session.accessMode = ""
		}
	case variable.TransactionIsolation:
		value = session.readVariable(name)
	case variable.SelectLimit:
		session.hasSelectLimit = value.Uint() != math.MaxUint64
	case variable.CommitResult:
		session.returnsReceipts = text == "receipt"
	case variable.Label:
		session.labelField = wire.LabelField(slices.Index(variable.LabelForms, text))
	case variable.HistoricalImport:
		session.importsHistory = isOn
	case variable.PublishConditions:
		session.publishesConditions = isOn
	case variable.ReserveAutoIncrement:
		session.reservesAutoIncrement = isOn
	case variable.ForeignKeyChecks:
		session.postponesForeignKeys = !isOn
	case variable.MaxExecutionTime:
		session.queryTimeout = time.Duration(count) * time.Millisecond
	case variable.WaitTimeout, variable.NetReadTimeout, variable.NetWriteTimeout:
		session.conn.SetTimeout(timeoutVariables[name], time.Duration(count)*time.Second)
	case variable.GroupConcatMaxLength:
		session.groupConcatMaxLength = max(count, 4) // MySQL's minimum
	case variable.MaxRecursionDepth:
		session.maxRecursionDepth = max(count, 1)
	case variable.DefaultDatabasePolicy:
		_, err = parse.ParseDatabasePolicy(text)
	case variable.SQLMode:
		return session.applySQLMode(text)
	case variable.TimeZone:
		zone, err := scalar.LoadTimeZone(text)
		session.timeZone = cmp.Or(zone, session.timeZone)
		session.hasZoneTransitions, session.timeZoneIdentity = hasTransitions(session.timeZone), identifyTimeZone(session.timeZone)
		return value, err
	case variable.CollationConnection:
		err = session.applyCollation("", text)
	case variable.CharacterSetConnection:
		err = session.applyCollation(text, "")
	case variable.CharacterSetClient, variable.CharacterSetResults:
		err = session.applyCharacterSet(name, text)
	}
	return value, err
}

func (session *Session) setAutocommit(isOn bool) error {
	if isOn && !session.isAutocommit {
		if err := session.commitImplicitly(); err != nil {
			return err
		}
	}
	session.isAutocommit = isOn
	return nil
}

// applyCharacterSet selects the character set of the client's statements or of its results, as variableName says.
func (session *Session) applyCharacterSet(variableName, characterSet string) error {
	encoding := wire.EncodingUTF8
	if index := slices.Index(encodingNames, strings.ToLower(characterSet)); index >= 0 {
		encoding = wire.Encoding(index)
	} else if _, err := ddl.ResolveCollation(characterSet, "", 0); err != nil {
		return err
	}
	if variableName == variable.CharacterSetClient {
		session.conn.InputEncoding = encoding
	} else {
		session.conn.ResultEncoding, session.conn.HasBinaryResults = encoding, strings.EqualFold(characterSet, "binary")
	}
	return nil
}

func (session *Session) applyCollation(characterSet, name string) error {
	collation, err := ddl.ResolveCollation(characterSet, name, scalar.DefaultCollation)
	if err == nil {
		session.collation, session.values[variable.CollationConnection] = collation, table.NewString(collation.String())
		session.values[variable.CharacterSetConnection] = table.NewString(scalar.GetCharacterSet(collation))
	}
	return err
}

func (session *Session) applySQLMode(text string) (canonical table.Value, _ error) {
	modes, err := variable.ParseSQLMode(text)
	if err != nil {
		return table.Value{}, err
	}
	text = strings.Join(modes, ",")
	session.parserOptions, session.keepsZeroAutoIncrement = parse.NewOptions(text), slices.Contains(modes, "NO_AUTO_VALUE_ON_ZERO")
	session.requiresFullGroupBy = slices.Contains(modes, "ONLY_FULL_GROUP_BY") || slices.Contains(modes, "ANSI")
	return table.NewString(text), nil
}
