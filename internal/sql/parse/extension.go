package parse

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// unsupportedStatements are refused by their first words.
var unsupportedStatements = []string{
	"CALL", "HANDLER", "XA", "BINLOG", "CHANGE", "PURGE", "RESET", "SHUTDOWN", "INSTALL", "UNINSTALL", "HELP",
	"START REPLICA", "STOP REPLICA", "START SLAVE", "STOP SLAVE", "LOAD XML", "SET ROLE", "SET DEFAULT ROLE",
	"SET STATEMENT", "CHECK TABLE", "CHECKSUM TABLE", "OPTIMIZE", "REPAIR", "FLUSH", "SIGNAL", "RESIGNAL", "DECLARE",
}

// unsupportedObjects are refused after CREATE, ALTER and DROP.
var unsupportedObjects = []string{
	"TEMPORARY TABLE", "TRIGGER", "PROCEDURE", "FUNCTION", "EVENT", "SEQUENCE", "ROLE", "TABLESPACE", "SERVER",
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
			cursor.fail(wire.NewNotSupportedError("%s%s", prefix, phrase))
		}
	}
}

func (statement *Statement) parseTableClauses(cursor *cursor, isAlter bool) error {
	for depth, hasColumns := 0, false; !cursor.isAtEnd(); {
		refusePhrases(cursor, "", unsupportedTableClauses)
		start := cursor.current.offset
		switch {
		case cursor.accept("("):
			depth++
		case cursor.accept(")"):
			depth, hasColumns = depth-1, true
		case depth > 0:
			cursor.advance()
		case isAlter && cursor.accept("CONVERT TO"):
			statement.ConvertsColumns = true
		case isAlter && cursor.accept("ALTER INDEX"):
			return wire.NewNotSupportedError("ALTER INDEX")
		case cursor.accept("ENCRYPTION =") || cursor.accept("ENCRYPTED ="):
			return wire.NewNotSupportedError("table encryption")
		case isAlter && cursor.accept("SET POLICY ("):
			// FORCE changes nothing, and keeps the list of clauses well-formed.
			statement.Text, statement.Policy = statement.Text[:start]+"FORCE", parsePolicy(cursor)
			return cursor.finish()
		case !isAlter && hasColumns && cursor.accept("POLICY ("):
			statement.Text, statement.Policy = statement.Text[:start], parsePolicy(cursor)
			return cursor.finish()
		default:
			cursor.advance()
		}
	}
	return cursor.err
}

// Policy is a table's write policy as written in SQL. The zero value is the
// default: every party writes rows, and the owner changes the schema.
type Policy struct {
	Insert, Update, Delete PartyRule
	// OwnerColumn names the column that holds the party that may write the row.
	OwnerColumn string
	// RequiresQuorum makes changes to the schema and the policy need a quorum of parties.
	RequiresQuorum bool
}

// PartyRule says which parties may perform one kind of write.
type PartyRule struct {
	// IsRestricted is false if every party may.
	IsRestricted bool
	// IncludesOwner admits the party that owns the table.
	IncludesOwner bool
	Parties       []string
}

// parsePolicy parses the rules and the closing parenthesis of a POLICY clause.
func parsePolicy(cursor *cursor) *Policy {
	policy, isSet := &Policy{}, map[string]bool{}
	markSet := func(rule string) {
		if isSet[rule] {
			cursor.fail(wire.NewError(wire.CodeSyntax, "POLICY sets %s twice", rule))
		}
		isSet[rule] = true
	}
	for hasRule := !cursor.current.matches(")"); hasRule; hasRule = cursor.accept(",") {
		markSet(strings.ToUpper(cursor.current.text))
		switch {
		case cursor.accept("INSERT BY"):
			policy.Insert = parsePartyRule(cursor)
		case cursor.accept("UPDATE BY"):
			policy.Update = parsePartyRule(cursor)
		case cursor.accept("DELETE BY"):
			policy.Delete = parsePartyRule(cursor)
		case cursor.accept("APPEND ONLY"):
			markSet("UPDATE")
			markSet("DELETE")
			policy.Update.IsRestricted, policy.Delete.IsRestricted = true, true
		case cursor.accept("OWNER COLUMN"):
			policy.OwnerColumn = cursor.readName()
		case cursor.accept("ALTER BY QUORUM"):
			policy.RequiresQuorum = true
		case cursor.accept("ALTER BY OWNER"):
		default:
			cursor.failSyntax("INSERT BY, UPDATE BY, DELETE BY, APPEND ONLY, OWNER COLUMN, ALTER BY OWNER or ALTER BY QUORUM")
		}
	}
	cursor.expect(")")
	return policy
}

func parsePartyRule(cursor *cursor) PartyRule {
	rule := PartyRule{IsRestricted: true}
	switch {
	case cursor.accept("ALL"):
		rule.IsRestricted = false
	case cursor.accept("NONE"):
	case cursor.accept("OWNER"):
		rule.IncludesOwner = true
	case cursor.accept("("):
		rule.Parties = parseList(cursor, cursor.readName)
		cursor.expect(")")
	default:
		cursor.failSyntax("ALL, NONE, OWNER or a parenthesized list of parties")
	}
	return rule
}

// parseList parses one or more comma-separated elements.
func parseList[T any](cursor *cursor, parseElement func() T) []T {
	elements := []T{parseElement()}
	for cursor.accept(",") {
		elements = append(elements, parseElement())
	}
	return elements
}
