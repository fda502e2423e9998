package parse

import (
	"context"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// unsupportedStatements are refused by their first words.
var unsupportedStatements = []string{
	"CALL", "HANDLER", "XA", "BINLOG", "CHANGE", "PURGE", "RESET", "SHUTDOWN", "INSTALL", "UNINSTALL", "HELP",
	"START REPLICA", "STOP REPLICA", "START SLAVE", "STOP SLAVE", "LOAD XML",
	"SET STATEMENT", "CHECK TABLE", "CHECKSUM TABLE", "OPTIMIZE", "REPAIR", "FLUSH", "SIGNAL", "RESIGNAL", "DECLARE",
}

// unsupportedObjects are refused after CREATE, ALTER and DROP.
var unsupportedObjects = []string{
	"TRIGGER", "PROCEDURE", "FUNCTION", "EVENT", "SEQUENCE", "ROLE", "TABLESPACE", "SERVER",
	"FULLTEXT INDEX", "SPATIAL", "IGNORE TABLE", "OR REPLACE TABLE",
}

// unsupportedTableClauses are clauses of CREATE TABLE and ALTER TABLE that the
// grammar accepts without recording them in the tree.
var unsupportedTableClauses = []string{
	"PARTITION BY", "REMOVE PARTITIONING", "WITH SYSTEM VERSIONING", "NOT ENFORCED", "DISCARD TABLESPACE",
	"IMPORT TABLESPACE", "DATA DIRECTORY", "INDEX DIRECTORY",
}

// parseExtensions handles syntax outside the library's grammar, and removes it
// from statement.Text. cursor is at the first token.
func (statement *Statement) parseExtensions(cursor *cursor) error {
	switch verb := strings.ToUpper(cursor.current.text); verb {
	case "SELECT", "INSERT", "UPDATE", "DELETE", "BEGIN":
	case "COMMIT", "ROLLBACK":
		cursor.advance()
		cursor.accept("WORK")
		statement.IsChained = !cursor.accept("AND NO CHAIN") && cursor.accept("AND CHAIN")
		refusePhrases(cursor, verb+" ... ", []string{"RELEASE"})
	case "CREATE", "ALTER", "DROP":
		for cursor.advance(); !cursor.isAtEnd(); cursor.advance() {
			refusePhrases(cursor, verb+" ", unsupportedObjects)
			if verb != "DROP" && cursor.accept("TABLE") {
				return statement.parseTableClauses(cursor, verb == "ALTER")
			}
			if verb != "DROP" && (cursor.accept("DATABASE") || cursor.accept("SCHEMA")) {
				return statement.parseDatabaseClauses(cursor, verb == "ALTER")
			}
			if cursor.accept("TABLE") || cursor.accept("VIEW") || cursor.accept("INDEX") || cursor.accept("DATABASE") || cursor.accept("SCHEMA") {
				break
			}
		}
	default:
		refusePhrases(cursor, "", unsupportedStatements)
	}
	return cursor.err
}

func refusePhrases(cursor *cursor, prefix string, phrases []string) {
	for _, phrase := range phrases {
		if cursor.accept(phrase) {
			cursor.fail(sqlerror.NewNotSupportedError("%s%s", prefix, phrase))
		}
	}
}

func (statement *Statement) parseTableClauses(cursor *cursor, isAlter bool) error {
	for depth, hasColumns, clauseNumber := 0, false, 1; !cursor.isAtEnd(); {
		refusePhrases(cursor, "", unsupportedTableClauses)
		start := cursor.current.offset
		switch {
		case cursor.accept("("):
			depth++
		case cursor.accept(")"):
			depth, hasColumns = depth-1, true
		case depth > 0:
			cursor.advance()
		case cursor.accept(","):
			clauseNumber++
		case isAlter && cursor.accept("CONVERT TO"):
			if statement.conversionNumber != 0 {
				return sqlerror.NewNotSupportedError("several CONVERT TO clauses in one ALTER TABLE")
			}
			statement.conversionNumber = clauseNumber
		case isAlter && cursor.accept("ENGINE"):
			if cursor.accept("="); IsMemoryEngine(strings.Trim(cursor.current.text, "`'\"")) {
				return ErrMemoryEngine
			}
		case isAlter && cursor.accept("ALTER INDEX"):
			return sqlerror.NewNotSupportedError("ALTER INDEX")
		case cursor.accept("ENCRYPTION =") || cursor.accept("ENCRYPTED ="):
			return sqlerror.NewNotSupportedError("table encryption")
		case isAlter && cursor.accept("SET POLICY ("):
			// FORCE changes nothing, and keeps the list of clauses well-formed.
			statement.Text, statement.Policy = statement.Text[:start]+"FORCE", parsePolicy(cursor, tableRules)
			return cursor.finish()
		case !isAlter && hasColumns && cursor.accept("POLICY ("):
			statement.Text, statement.Policy = statement.Text[:start], parsePolicy(cursor, tableRules)
			return cursor.finish()
		default:
			cursor.advance()
		}
	}
	return cursor.err
}

// findConversion sets Conversion once the statement has its Tree.
func (statement *Statement) findConversion() error {
	if statement.conversionNumber == 0 {
		return nil
	}
	if tree, isAlter := statement.Tree.(*ast.AlterTable); isAlter && statement.conversionNumber <= len(tree.Statements) {
		statement.Conversion = tree.Statements[statement.conversionNumber-1].AlterCollationSpec
	}
	if statement.Conversion == nil {
		return sqlerror.NewNotSupportedError("CONVERT TO together with these clauses; use a separate ALTER TABLE")
	}
	return nil
}

// refuseInvisible refuses the attribute INVISIBLE, which the grammar discards. The word is also a valid name, and
// is the attribute if the statement does not parse with the word in quotes.
func (statement *Statement) refuseInvisible(options Options) error {
	_, isAlter := statement.Tree.(*ast.AlterTable)
	if tree, isDDL := statement.Tree.(*ast.DDL); !isAlter && (!isDDL || tree.TableSpec == nil) {
		return nil
	}
	var edits []edit
	for cursor := newCursor(statement.Text, options); !cursor.isAtEnd(); {
		if word := cursor.advance(); word.matches("invisible") {
			edits = append(edits, edit{word.offset, word.getEnd(), QuoteIdentifier(word.text)})
		}
	}
	if len(edits) == 0 {
		return nil
	}
	if _, err := ast.ParseWithOptions(context.Background(), applyEdits(statement.Text, 0, len(statement.Text), edits), options); err != nil {
		return sqlerror.NewNotSupportedError("INVISIBLE columns and indexes")
	}
	return nil
}

// parseList parses one or more comma-separated elements.
func parseList[T any](cursor *cursor, parseElement func() T) []T {
	elements := []T{parseElement()}
	for cursor.accept(",") {
		elements = append(elements, parseElement())
	}
	return elements
}
