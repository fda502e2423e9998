package engine

import "github.com/vinterhall/vinterdb/internal/sql/sqlerror"

// maxStoredWarnings is MySQL's default max_error_count.
const maxStoredWarnings = 1024

// warning is a row of SHOW WARNINGS.
type warning struct {
	level string
	cause *sqlerror.Error
}

// diagnostics holds the warnings of the running statement, and those of the previous one for SHOW WARNINGS.
type diagnostics struct {
	warnings, previousWarnings []warning
}

// resetWarnings runs at the start of every statement.
func (area *diagnostics) resetWarnings() { area.previousWarnings, area.warnings = area.warnings, nil }

func (area *diagnostics) addWarning(level string, cause *sqlerror.Error) {
	const maxMessageLength = 512
	if len(cause.Message) > maxMessageLength {
		cause = sqlerror.NewError(cause.Code, "%.*s", maxMessageLength, cause.Message)
	}
	if len(area.warnings) < maxStoredWarnings {
		area.warnings = append(area.warnings, warning{level, cause})
	}
}

// CountWarnings implements dml.Session.
func (area *diagnostics) CountWarnings() int { return len(area.warnings) }
