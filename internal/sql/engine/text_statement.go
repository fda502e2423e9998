package engine

import (
	"errors"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/template"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// errInvalidTemplate ends an attempt at a template that cannot be planned. The statement then runs as written, which
// either succeeds or gives an error in the client's own terms. The session keeps its idempotency key and access mode.
var errInvalidTemplate = errors.New("the template has no plan")

// Query implements wire.Session.
func (session *Session) Query(text string) error {
	session.requests.idempotency.suspension.detectFallback(text, session.ParserOptions)
	for allocatedSize := len(text); ; {
		session.startStatement(text)
		remainder, err := session.executeFirstStatement(text)
		if err = session.finishStatement(err); err != nil || remainder == "" {
			return err
		}
		// The cache may keep the last statement, which must not keep a large packet in memory.
		if text = remainder; len(text) < allocatedSize/2 {
			text, allocatedSize = strings.Clone(text), len(text)
		}
	}
}

func (session *Session) executeFirstStatement(text string) (remainder string, err error) {
	hints, err := session.applyTextHints(text)
	if err != nil {
		return "", err
	}
	execution, cache := session.acquireExecution(), &session.engine.statements
	defer execution.release()
	execution.commitsTransaction = hints.CommitsTransaction
	if scanned := &execution.template; scanned.Scan(text, session.ParserOptions) && scanned.TransactionHintCount == hints.CountComments() &&
		(scanned.Remainder == "" || session.conn.AllowsMultiStatements()) {
		cached := cache.loadStatement(session.Context(), session.newStatementKey(table.NewBytes(scanned.Text).Text()))
		if cached.err == nil && cached.parsed.ParameterCount == len(scanned.Parameters) {
			if err := execution.reservePlan(text, scanned.MeasureRepeatedRows()); err != nil {
				return "", err
			}
			session.announceRemainder(scanned.Remainder)
			if err := execution.executeStatement(cached); !errors.Is(err, errInvalidTemplate) {
				return scanned.Remainder, err
			}
		}
	}
	execution.template.Reset()
	if len(text) <= template.MaxLength {
		text = hints.RemoveKey(text)
	}
	key := session.newStatementKey(text)
	if err := execution.reservePlan(text, key.estimatePlanSize()); err != nil {
		return "", err
	}
	cached, remainder := cache.loadFirstStatement(session.Context(), key, session.conn.AllowsMultiStatements())
	if err := cached.checkHints(&hints); err != nil {
		return "", err
	}
	session.announceRemainder(remainder)
	return remainder, execution.executeStatement(cached)
}

func (client *clientContext) newStatementKey(text string) statementKey {
	return statementKey{database: client.database, text: text, options: client.ParserOptions}
}

func (client *clientContext) announceRemainder(remainder string) {
	if remainder == "" {
		client.conn.Status &^= wire.StatusMoreResults
	} else {
		client.conn.Status |= wire.StatusMoreResults
	}
}
