// Package variable defines the system variables: their names, types and defaults.
package variable

import (
	"maps"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Definition describes a system variable. Its values have the kind of Default.
type Definition struct {
	Name    string
	Default table.Value
	// members lists the names of a flag or an enumeration.
	members []string
	access  access
}

type access uint8

const (
	accessWritable access = iota
	accessReadOnly
	// accessFixed is for a variable that MySQL lets a session change, but whose other values are not implemented.
	accessFixed
)

func newFlag(name string, isOn bool) Definition {
	return Definition{Name: name, Default: table.NewBool(isOn), members: []string{"OFF", "ON"}}
}

func newNumber(name string, value uint64) Definition {
	return Definition{Name: name, Default: table.NewUint(value)}
}

// newText returns an enumeration if there are members.
func newText(name, value string, members ...string) Definition {
	return Definition{Name: name, Default: table.NewString(value), members: members}
}

var definitionsByName = func() map[string]*Definition {
	indexed := map[string]*Definition{}
	for access, group := range definitions {
		for _, definition := range group {
			definition.access = access
			indexed[definition.Name] = &definition
		}
	}
	return indexed
}()

// LookUp returns the immutable definition of a variable, or error 1193.
func LookUp(name string) (*Definition, error) {
	canonical := strings.ToLower(name)
	if suffix, isAlias := strings.CutPrefix(canonical, "tx_"); isAlias {
		canonical = "transaction_" + suffix
	}
	if definition := definitionsByName[canonical]; definition != nil {
		return definition, nil
	}
	return nil, sqlerror.NewError(sqlerror.CodeUnknownSystemVariable, "Unknown system variable '%s'", name)
}

// ListDefinitions returns all variables in the order of their names.
func ListDefinitions() []*Definition {
	return slices.SortedFunc(maps.Values(definitionsByName), func(left, right *Definition) int { return strings.Compare(left.Name, right.Name) })
}

func (definition *Definition) isFlag() bool { return definition.Default.Kind() == table.KindInt }

// FormatValue returns a value as SHOW VARIABLES lists it.
func (definition *Definition) FormatValue(value table.Value) string {
	switch {
	case definition.isFlag():
		return definition.members[value.Int()]
	case value.Kind() == table.KindUint:
		return value.String()
	}
	return value.Text()
}

// ConvertValue checks the value of an assignment, and returns the one to store.
func (definition *Definition) ConvertValue(value table.Value) (table.Value, error) {
	switch converted, isValid := definition.convertKind(value); {
	case definition.access == accessReadOnly:
		return value, sqlerror.NewError(sqlerror.CodeReadOnlyVariable, "Variable '%s' is a read only variable", definition.Name)
	case !isValid:
		return value, NewValueError(definition.Name, strings.Trim(value.String(), `"`))
	case definition.access == accessFixed && converted != definition.Default:
		return value, sqlerror.NewNotSupportedError("setting the variable %s to %s", definition.Name, definition.FormatValue(converted))
	default:
		return converted, nil
	}
}

// NewValueError returns error 1231.
func NewValueError(name, value string) error {
	return sqlerror.NewError(sqlerror.CodeWrongValueForVariable, "Variable '%s' can't be set to the value of '%.200s'", name, value)
}

func (definition *Definition) convertKind(value table.Value) (converted table.Value, isValid bool) {
	const maxTextLength = 4 << 10
	isCount := value.Kind() == table.KindUint || value.Kind() == table.KindInt && value.Int() >= 0
	switch {
	case value.IsNull():
		return value, definition.Name == CharacterSetResults
	case definition.Default.Kind() == table.KindUint:
		return table.NewUint(value.Uint()), isCount
	case definition.members == nil:
		return table.NewString(strings.Clone(value.Text())), value.Kind() == table.KindString && len(value.Text()) <= maxTextLength
	}
	index := slices.IndexFunc(definition.members, func(member string) bool { return strings.EqualFold(member, value.Text()) })
	if isCount && value.Uint() < uint64(len(definition.members)) {
		index = int(value.Uint())
	} else if index < 0 && definition.isFlag() {
		index = slices.Index([]string{"false", "true"}, strings.ToLower(value.Text()))
	}
	if index < 0 || definition.isFlag() {
		return table.NewBool(index == 1), index >= 0
	}
	return table.NewString(definition.members[index]), true
}
