package parse

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// tableOptions have a value of one token.
var tableOptions = strings.Fields(`auto_increment autoextend_size avg_row_length charset checksum collate comment compression delay_key_write
	engine key_block_size max_rows min_rows pack_keys row_format stats_auto_recalc stats_persistent stats_sample_pages`)

// separateTableOptions inserts commas between the options of ALTER TABLE, and replaces CHARSET and a string after ENGINE.
// The grammar accepts those spellings only in CREATE TABLE.
func (statement *Statement) separateTableOptions(options Options) {
	cursor := newCursor(statement.Text, options)
	if !cursor.accept("ALTER TABLE") {
		return
	}
	if cursor.advance(); cursor.accept(".") {
		cursor.advance()
	}
	edits := appendOptionEdits(nil, *cursor)
	if cursor.isAtEnd() { // The grammar needs a clause, and this one has no effect.
		edits = append(edits, edit{len(statement.Text), len(statement.Text), " ENGINE = InnoDB"})
	}
	for depth := 0; !cursor.isAtEnd(); {
		switch symbol := cursor.advance().text; {
		case symbol == "(":
			depth++
		case symbol == ")":
			depth--
		case symbol == "," && depth == 0:
			edits = appendOptionEdits(edits, *cursor)
		}
	}
	statement.editText(edits)
}

// removeTemporaryEngine removes ENGINE from a temporary table without a column list. The grammar lacks that form, and the option has no effect.
func (statement *Statement) removeTemporaryEngine(options Options) {
	cursor := newCursor(statement.Text, options)
	if !cursor.accept("CREATE TEMPORARY TABLE") {
		return
	}
	cursor.accept("IF NOT EXISTS")
	if cursor.advance(); cursor.accept(".") {
		cursor.advance()
	}
	if start := cursor.current.offset; cursor.accept("ENGINE") {
		if value := skipOptionValue(cursor); value.text != "" && cursor.current.matchesAny("as", "select", "with") {
			statement.editText([]edit{{start, value.getEnd(), " "}})
		}
	}
}

// appendOptionEdits appends the edits for the consecutive options at lookahead, which is at the start of a clause.
func appendOptionEdits(edits []edit, lookahead cursor) []edit {
	if conversion := lookahead; conversion.accept("CONVERT TO") && conversion.current.matches("charset") {
		return append(edits, edit{conversion.current.offset, conversion.current.getEnd(), "CHARACTER SET"})
	}
	for clauseStart := lookahead.current.offset; ; {
		start := lookahead.current.offset
		lookahead.accept("DEFAULT")
		name := lookahead.advance()
		if !name.matchesAny(tableOptions...) && (!name.matches("character") || !lookahead.accept("SET")) {
			return edits
		}
		if start > clauseStart {
			edits = append(edits, edit{start, start, ", "})
		}
		if name.matches("charset") {
			edits = append(edits, edit{name.offset, name.getEnd(), "CHARACTER SET"})
		}
		if value := skipOptionValue(&lookahead); name.matches("engine") && value.kind == tokenString {
			edits = append(edits, edit{value.offset, value.getEnd(), " " + QuoteIdentifier(unquote(value))})
		} else if value.matches("default") && name.matchesAny("pack_keys", "stats_auto_recalc", "stats_persistent", "stats_sample_pages") {
			edits = append(edits, edit{value.offset, value.getEnd(), "1"}) // These options are ignored.
		}
		if name.matchesAny("charset", "character") && lookahead.accept("COLLATE") {
			skipOptionValue(&lookahead)
		}
	}
}

func skipOptionValue(cursor *cursor) (value token) {
	if cursor.accept("="); cursor.current.kind != tokenSymbol {
		value = cursor.advance()
	}
	return value
}

// ErrMemoryEngine refuses a shared table that its author may take for a local one.
var ErrMemoryEngine = sqlerror.NewNotSupportedError("ENGINE=MEMORY for a shared table, whose rows every party receives and keeps; use CREATE TEMPORARY TABLE for private rows")

// IsMemoryEngine reports whether name is MEMORY or its synonym.
func IsMemoryEngine(name string) bool {
	return strings.EqualFold(name, "memory") || strings.EqualFold(name, "heap")
}
