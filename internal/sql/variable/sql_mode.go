package variable

import (
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

var (
	// acceptedModes is in the order in which MySQL lists them. Modes without strictness are
	// accepted because dumps set them, but the server stays strict.
	acceptedModes = strings.Fields(`REAL_AS_FLOAT PIPES_AS_CONCAT ANSI_QUOTES IGNORE_SPACE ONLY_FULL_GROUP_BY NO_DIR_IN_CREATE ANSI
		NO_AUTO_VALUE_ON_ZERO STRICT_TRANS_TABLES STRICT_ALL_TABLES NO_ZERO_IN_DATE NO_ZERO_DATE
		ERROR_FOR_DIVISION_BY_ZERO TRADITIONAL NO_AUTO_CREATE_USER NO_ENGINE_SUBSTITUTION`)
	unsupportedModes = []string{"ALLOW_INVALID_DATES", "NO_BACKSLASH_ESCAPES", "NO_UNSIGNED_SUBTRACTION", "PAD_CHAR_TO_FULL_LENGTH", "HIGH_NOT_PRECEDENCE", "TIME_TRUNCATE_FRACTIONAL"}
)

// ParseSQLMode returns the distinct modes in a value of sql_mode.
func ParseSQLMode(value string) ([]string, error) {
	names := strings.FieldsFunc(strings.ToUpper(value), func(character rune) bool { return character == ',' || character == ' ' })
	for _, name := range names {
		if slices.Contains(unsupportedModes, name) {
			return nil, sqlerror.NewNotSupportedError("the SQL mode %s", name)
		} else if !slices.Contains(acceptedModes, name) {
			return nil, NewValueError(SQLMode, name)
		}
	}
	return slices.DeleteFunc(slices.Clone(acceptedModes), func(mode string) bool { return !slices.Contains(names, mode) }), nil
}
