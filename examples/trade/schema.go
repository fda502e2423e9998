// Package trade embeds the example trade schema.
package trade

import _ "embed"

// Schema is the content of schema.sql.
//
//go:embed schema.sql
var Schema string
