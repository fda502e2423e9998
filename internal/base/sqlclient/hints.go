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
}

// Apply returns the text to send for query, and the statements to run before it because it cannot carry the hints.
func (hints Hints) Apply(query string, supportsHints bool) (text string, preceding []string) {
	if hints == (Hints{}) {
		return query, nil
	}
	if supportsHints && !strings.Contains(hints.Key, "*/") && !strings.Contains(hints.Key, "?") {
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
		if !hints.StartsTransaction {
			return "", false
		}
	default:
		return "", false
	}
	if strings.Contains(query, "/*+") { // Only the first comment after the keyword holds hints.
		return "", false
	}
	var start, key string
	if hints.StartsTransaction {
		start = "START_TRANSACTION() "
	}
	if hints.Key != "" {
		key = "IDEMPOTENCY_KEY(" + argument + ") "
	}
	return query[:end] + " /*+ " + start + key + "*/" + query[end:], true
}

// hintedQuery identifies the text of a prepared statement with hints.
type hintedQuery struct {
	query                     string
	hasKey, startsTransaction bool
}

// SetHints makes the next statement apply hints, if possible without a round trip. With hints.StartsTransaction, statements
// carry them until one succeeds. End a transaction that does not commit with Rollback.
func (c *Conn) SetHints(hints Hints) error {
	if c.hintedTexts == nil {
		_, err := c.Exec(HintsQuery)
		if c.supportsHints, err = InterpretHintsQuery(err); err != nil {
			return err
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

// applyHints returns the statement to send for query. It clears c.hints unless that statement carries a START_TRANSACTION hint.
func (c *Conn) applyHints(query string, arguments []driver.Value) (string, []driver.Value, error) {
	hints := c.hints
	if hints == (Hints{}) {
		return query, arguments, nil
	} else if !hints.StartsTransaction {
		c.hints = Hints{}
	}
	if c.supportsHints && c.usesPreparedStatement(len(arguments)) {
		identity := hintedQuery{query, hints.Key != "", hints.StartsTransaction}
		text, isKnown := c.hintedTexts[identity]
		if !isKnown {
			text, _ = hints.insertComment(query, "?")
			c.hintedTexts[identity] = text
		}
		if text != "" && hints.Key != "" {
			c.hintedArguments = append(append(c.hintedArguments[:0], hints.Key), arguments...)
			return text, c.hintedArguments, nil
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
