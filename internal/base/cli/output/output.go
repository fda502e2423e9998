// Package output holds the exit codes, JSON output and progress reports of every command. It uses only
// the standard library.
package output

import (
	"encoding/json"
	"io"
)

// Exit codes of every command.
const (
	ExitSuccess     = 0
	ExitCheckFailed = 1
	ExitError       = 2 // usage or I/O error
)

// WriteJSON writes value as indented JSON, followed by a newline.
func WriteJSON(writer io.Writer, value any) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
