package sqlclient

import (
	"database/sql/driver"
	"strings"
)

// HintsQuery succeeds only on a server that applies transaction hints. Any other server ignores them, as comments.
const HintsQuery = "SELECT @@ledger_hints"

// InterpretHintsQuery takes the error of HintsQuery.
func InterpretHintsQuery(err error) (supportsHints bool, _ error) {
	const unknownVariableNumber = 1193
	if GetErrorNumber(err) == unknownVariableNumber {
		return false, nil
	}
	return err == nil, err
}

// Hints describes the statements SET idempotency_key and BEGIN, which the next statement can carry to save their round trips.
// The zero value is neither.
type Hints struct {
	Key               string
	StartsTransaction bool
	// commitsTransaction is set only for a statement that can carry it.
	commitsTransaction bool
}

// Apply returns the text to send for query, and the statements to run before it because it cannot carry the hints.
func (hints Hints) Apply(query string, supportsHints bool) (text string, preceding []string) {
	if hints == (Hints{}) {
		return query, nil
	}
	if supportsHints && hints.hasQuotableKey() {
		argument := quoteKey(hints.Key)
		if text, isInserted := hints.insertComment(query, argument); isInserted {
			return text, nil
		} else if hints.StartsTransaction {
			// Unlike BEGIN, this would not commit the transaction that a failed statement has started.
			text, _ = hints.insertComment("DO 0", argument)
			return query, []string{text}
		}
	}
	if hints.Key != "" {
		preceding = append(preceding, "SET idempotency_key = "+quoteKey(hints.Key))
	}
	if hints.StartsTransaction {
		preceding = append(preceding, "BEGIN")
	}
	return query, preceding
}

// ApplyWithCommit returns the text that applies hints, runs query and, if that succeeds, commits. It returns "" if query cannot carry all of that.
func (hints Hints) ApplyWithCommit(query string, supportsHints bool) (text string) {
	if hints.commitsTransaction = true; supportsHints && hints.hasQuotableKey() {
		text, _ = hints.insertComment(query, quoteKey(hints.Key))
	}
	return text
}

// hasQuotableKey is false for a key that would end the comment, or that the driver would take for a placeholder.
func (hints Hints) hasQuotableKey() bool {
	return !strings.Contains(hints.Key, "*/") && !strings.Contains(hints.Key, "?")
}

var keyEscaper = strings.NewReplacer(`\`, `\\`, `'`, `''`)

func quoteKey(key string) string { return "'" + keyEscaper.Replace(key) + "'" }

// insertComment puts the hints after the first keyword of query, if that is possible. argument is the source text of the key.
func (hints Hints) insertComment(query, argument string) (text string, isInserted bool) {
	const whitespace = " \t\r\n"
	query = strings.TrimLeft(query, whitespace)
	end := max(strings.IndexAny(query, whitespace), 0)
	switch strings.ToUpper(query[:end]) {
	case "INSERT", "REPLACE", "UPDATE", "DELETE":
	case "SELECT", "DO":
		if !hints.StartsTransaction || hints.commitsTransaction {
			return "", false
		}
	default:
		return "", false
	}
	if strings.Contains(query, "/*+") { // Only the first comment after the keyword holds hints.
		return "", false
	}
	var start, key, commit string
	if hints.StartsTransaction {
		start = "START_TRANSACTION() "
	}
	if hints.Key != "" {
		key = "IDEMPOTENCY_KEY(" + argument + ") "
	}
	if hints.commitsTransaction {
		commit = "COMMIT_TRANSACTION() "
	}
	return query[:end] + " /*+ " + start + key + commit + "*/" + query[end:], true
}

// hintedQuery identifies the text of a prepared statement with hints.
type hintedQuery struct {
	query                                         string
	hasKey, startsTransaction, commitsTransaction bool
}

// SetHints makes the next statement apply hints, if possible without a round trip. With hints.StartsTransaction, statements
// carry them until one succeeds. End a transaction that does not commit with Rollback.
func (c *Conn) SetHints(hints Hints) error {
	if c.hintedTexts == nil {
		if !c.options.AvoidHints {
			_, err := c.Exec(HintsQuery)
			if c.supportsHints, err = InterpretHintsQuery(err); err != nil {
				return err
			}
		}
		c.hintedTexts = map[hintedQuery]string{}
	}
	c.hints = hints
	return nil
}

// DiscardHints drops the hints that no statement has applied.
func (c *Conn) DiscardHints() { c.hints = Hints{} }

// Rollback ends the transaction, and discards the hints that no statement has applied.
func (c *Conn) Rollback() error {
	c.DiscardHints()
	_, err := c.Exec("ROLLBACK")
	return err
}

// CommitAfter runs the last write of a transaction that SetHints has started, and commits if that succeeds. If possible, both
// take one round trip. The results are those of Commit, with the write's affected-row count. After an error, call Rollback.
func (c *Conn) CommitAfter(query string, arguments ...driver.Value) (affectedRows int64, receipt []byte, err error) {
	hints := c.hints
	if hints.commitsTransaction = true; c.supportsHints && hints.hasQuotableKey() && c.getHintedText(hints, query) != "" {
		c.hints = hints
		defer func() { c.hints.commitsTransaction = false }()
		return c.Commit(query, arguments...)
	}
	if affectedRows, err = c.Exec(query, arguments...); err == nil {
		_, receipt, err = c.Commit("COMMIT")
	}
	return affectedRows, receipt, err
}

// getHintedText returns query with hints and a placeholder for their key, or "" if it cannot carry them.
func (c *Conn) getHintedText(hints Hints, query string) string {
	identity := hintedQuery{query, hints.Key != "", hints.StartsTransaction, hints.commitsTransaction}
	text, isKnown := c.hintedTexts[identity]
	if !isKnown {
		text, _ = hints.insertComment(query, "?")
		c.hintedTexts[identity] = text
	}
	return text
}

// applyHints returns the statement to send for query. It clears c.hints unless that statement carries a START_TRANSACTION hint.
func (c *Conn) applyHints(query string, arguments []driver.Value) (string, []driver.Value, error) {
	hints := c.hints
	if hints == (Hints{}) {
		return query, arguments, nil
	} else if !hints.StartsTransaction {
		c.hints = Hints{}
	}
	if c.supportsHints && c.usesPreparedStatement(len(arguments)) {
		if text := c.getHintedText(hints, query); text != "" && hints.Key != "" {
			c.hintedArguments = append(append(c.hintedArguments[:0], hints.Key), arguments...)
			return text, c.hintedArguments, nil
		} else if text != "" {
			return text, arguments, nil
		}
	}
	text, preceding := hints.Apply(query, c.supportsHints)
	for _, statement := range preceding {
		if _, err := c.conn.Exec(statement, nil); err != nil {
			return "", nil, err
		}
	}
	if len(preceding) > 0 {
		c.hints = Hints{}
	}
	return text, arguments, nil
}
