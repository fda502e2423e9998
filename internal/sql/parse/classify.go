package parse

import (
	"regexp"
	"slices"
	"strings"
)

var passwordClause = regexp.MustCompile(`(?i)\bidentified\b|\bset\s+password\b`)

var (
	rowWriteKeywords = []string{"INSERT", "REPLACE", "UPDATE", "DELETE", "LOAD"}
	writeKeywords    = slices.Concat(rowWriteKeywords, []string{"BATCH", "CREATE", "ALTER", "DROP", "RENAME", "TRUNCATE", "ERASE"})
	// nonWriteKeywords start the statements that read, or that act only on a session.
	nonWriteKeywords = []string{
		"SELECT", "TABLE", "VALUES", "DO", "SHOW", "EXPLAIN", "DESCRIBE", "DESC", "SET", "USE", "KILL", "DEALLOCATE", "FLUSH", "ANALYZE",
		"BEGIN", "START", "COMMIT", "ROLLBACK", "SAVEPOINT", "RELEASE", "LOCK", "UNLOCK", "XA",
		"CHECK", "CHECKSUM", "OPTIMIZE", "REPAIR", "HELP", "HANDLER",
	}
	// nonWritePhrases start the statements that act only on a session, although their keyword is in writeKeywords.
	nonWritePhrases = []string{"DROP PREPARE", "DROP TEMPORARY", "CREATE TEMPORARY"}
)

// IsWriteStatement reports whether the main keyword of text is that of a write. The rest of text may be invalid.
func IsWriteStatement(text string) bool {
	cursor := newCursor(text, Options{})
	return !slices.ContainsFunc(nonWritePhrases, cursor.accept) && cursor.findMainKeyword().matchesAny(writeKeywords...)
}

// IsRowWriteStatement is IsWriteStatement for the writes that can be part of a transaction.
func IsRowWriteStatement(text string) bool {
	return newCursor(text, Options{}).findMainKeyword().matchesAny(rowWriteKeywords...)
}

// IsSelectStatement reports whether the main keyword of text is SELECT.
func IsSelectStatement(text string) bool {
	return newCursor(text, Options{}).findMainKeyword().matches("SELECT")
}

// MayWrite is false only if the keyword of every statement in text, which may be invalid, shows that it is no write.
func MayWrite(text string, options Options) bool {
	cursor := newCursor(text, options)
	for ; !cursor.isAtEnd(); cursor.advance() {
		if cursor.current.matchesAny("(", ";") {
			continue
		}
		if cursor.accept("SET PASSWORD") ||
			!slices.ContainsFunc(nonWritePhrases, cursor.accept) && !cursor.findMainKeyword().matchesAny(nonWriteKeywords...) && cursor.current.text != "(" {
			return true
		}
		cursor.skipToStatementEnd()
	}
	return cursor.lexer.hasUnterminatedText && strings.Contains(text, ";") // An unbalanced quote can hide statements.
}

// AssignsVariable reports whether a SET statement in text, which may be invalid, has the system variable name as a target.
func AssignsVariable(text, name string, options Options) bool {
	for cursor := newCursor(text, options); !cursor.isAtEnd(); cursor.advance() {
		for hasTarget := cursor.accept("SET"); hasTarget; hasTarget = cursor.accept(",") {
			cursor.accept("@ @")
			if cursor.accept("SESSION") || cursor.accept("LOCAL") || cursor.accept("GLOBAL") || cursor.accept("PERSIST") {
				cursor.accept(".")
			}
			if strings.EqualFold(strings.Trim(cursor.current.text, "`\"'"), name) {
				return true
			}
			for !cursor.isAtStatementEnd() && cursor.current.text != "," {
				if cursor.advance().text == "(" {
					cursor.skipPastClosingParenthesis()
				}
			}
		}
		cursor.skipToStatementEnd()
	}
	return false
}

// CutStatement splits text, which may be invalid, before the semicolon of its first statement.
func CutStatement(text string, options Options) (first, remainder string) {
	cursor := newCursor(text, options)
	cursor.skipToStatementEnd()
	return text[:cursor.current.offset], text[cursor.current.offset:]
}

// findMainKeyword advances to the first token of a statement after its WITH clause.
func (cursor *cursor) findMainKeyword() token {
	if !cursor.current.matches("WITH") {
		return cursor.current
	}
	for !cursor.isAtStatementEnd() {
		if cursor.advance().text != "(" {
			continue
		}
		if cursor.skipPastClosingParenthesis(); !cursor.current.matchesAny("AS", ",") {
			break
		}
	}
	return cursor.current
}

func (cursor *cursor) isAtStatementEnd() bool { return cursor.isAtEnd() || cursor.current.text == ";" }

func (cursor *cursor) skipToStatementEnd() {
	for !cursor.isAtStatementEnd() {
		cursor.advance()
	}
}

// skipPastClosingParenthesis starts after the opening one.
func (cursor *cursor) skipPastClosingParenthesis() {
	for depth := 1; depth > 0 && !cursor.isAtStatementEnd(); {
		switch cursor.advance().text {
		case "(":
			depth++
		case ")":
			depth--
		}
	}
}

// RedactFirstStatement returns the first statement of text, which may be invalid, or a placeholder if that can contain a password.
func RedactFirstStatement(text string, options Options) string {
	canDefineAccount := newCursor(text, options).current.matchesAny("create", "alter", "grant", "set", "prepare")
	if text, _ = CutStatement(text, options); canDefineAccount && passwordClause.MatchString(text) {
		return "(account statement)"
	}
	return text
}

// FindLoadedTable returns the table of a CREATE TABLE, INSERT or REPLACE, whose remainder may be invalid. name is empty for another statement.
func FindLoadedTable(text string, options Options) (database, name string) {
	cursor := newCursor(text, options)
	if cursor.accept("CREATE TABLE") {
		cursor.accept("IF NOT EXISTS")
	} else if cursor.accept("INSERT") || cursor.accept("REPLACE") {
		for cursor.current.matchesAny("LOW_PRIORITY", "DELAYED", "HIGH_PRIORITY", "IGNORE", "INTO") {
			cursor.advance()
		}
	} else {
		return "", ""
	}
	if name = cursor.readName(); cursor.accept(".") {
		return name, cursor.readName()
	}
	return "", name
}

// IsBlank reports whether text has only comments and white space.
func IsBlank(text string) bool { return newCursor(text, Options{}).current.kind == tokenEnd }

// StartsWithKeyword reports whether the first token of text is one of keywords.
func StartsWithKeyword(text string, keywords ...string) bool {
	return newCursor(text, Options{}).current.matchesAny(keywords...)
}
