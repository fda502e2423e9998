package parse

import (
	"slices"
	"strings"
)

// NewOptions returns the grammar that a value of sql_mode selects.
func NewOptions(sqlMode string) Options {
	modes := strings.Split(strings.ToUpper(sqlMode), ",")
	isANSI := slices.Contains(modes, "ANSI")
	return Options{AnsiQuotes: isANSI || slices.Contains(modes, "ANSI_QUOTES"), PipesAsConcat: isANSI || slices.Contains(modes, "PIPES_AS_CONCAT")}
}
