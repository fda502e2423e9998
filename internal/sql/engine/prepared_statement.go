package engine

import (
	"errors"
	"sync/atomic"
	"time"
	"weak"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// preparedStatement keeps the default database and the grammar of the time at which it was prepared. Connections that
// prepare the same text share one, so it is usually in the CPU's cache. It is safe for concurrent use.
type preparedStatement struct {
	// text is as the client sent it. key.text lacks the key of hints.
	text  string
	hints parse.TransactionHints
	key   statementKey
	// cached is weak, so that prepared statements cannot keep more plans in memory than the cache allows.
	cached         atomic.Pointer[weak.Pointer[statement]]
	planSize       int
	parameterCount int
}

// Prepare implements wire.Session.
func (session *Session) Prepare(text string) (wire.Statement, []wire.Column, error) {
	session.startStatement(text)
	session.statement.isPrepare, session.statement.coversWholeText = true, true
	prepared, columns, err := session.prepareStatement(text)
	return prepared, columns, session.finishStatement(err)
}

// RefusePrepare implements wire.Session.
func (session *Session) RefusePrepare(text string, cause error) error {
	session.startStatement(text)
	session.statement.isPrepare = true
	return session.finishStatement(session.requests.settleRefusal(text, cause))
}

func (session *Session) prepareStatement(text string) (prepared *preparedStatement, columns []wire.Column, err error) {
	hints, err := parse.ReadTransactionHints(text, session.ParserOptions)
	if err != nil {
		return nil, nil, err
	}
	prepared = &preparedStatement{text: text, hints: hints, key: session.newStatementKey(hints.RemoveKey(text))}
	prepared.planSize = prepared.key.estimatePlanSize()
	prepared.cached.Store(new(weak.Pointer[statement]))
	execution := session.acquireExecution()
	defer execution.release()
	cached := prepared.loadStatement(execution)
	if err := cached.checkHints(&hints); err != nil {
		return nil, nil, err
	}
	prepared.parameterCount = cached.parsed.ParameterCount
	if hints.HasPlaceholder {
		prepared.parameterCount++
	}
	if query, isQuery := cached.parsed.Tree.(ast.SelectStatement); isQuery && query.GetInto() == nil && !cached.parsed.DiscardsResult {
		columns, err = execution.describeQuery(cached)
	}
	return cached.sharePrepared(prepared), columns, err
}

// sharePrepared returns prepared, which has this statement's key, or an equal one of another connection.
func (statement *statement) sharePrepared(prepared *preparedStatement) *preparedStatement {
	if shared := statement.prepared.Load(); shared != nil && shared.text == prepared.text {
		return shared
	}
	// The cache does not account for a literal idempotency key, and no other connection has the same one.
	if prepared.hints.Key == "" {
		statement.prepared.Store(prepared)
	}
	return prepared
}

// describeQuery returns the result columns, or nil if they are not known before the query runs. It starts no transaction.
func (execution *execution) describeQuery(cached *statement) ([]wire.Column, error) {
	session := execution.session
	if err := session.beginMetadataRead(); err != nil {
		return nil, err
	}
	execution.isDescribing = true
	execution.template.Parameters = append(execution.template.Parameters, make([]scalar.Parameter, cached.parsed.ParameterCount)...)
	execution.beginAttempt(session.Context(), txn.BeginReadOnly(session.getSnapshot()), false)
	planned, err := execution.getPlan(cached, cached.parsed.Tree)
	if errors.Is(err, errNeedsParameters) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return planned.result.Columns, nil
}

func (prepared *preparedStatement) loadStatement(execution *execution) *statement {
	if err := execution.reservePlan(prepared.key.text, prepared.planSize); err != nil {
		return &statement{err: err}
	}
	cached := prepared.cached.Load().Value()
	if cached == nil || cached.err != nil { // KILL can interrupt the parsing.
		cached = execution.session.engine.statements.loadStatement(execution.session.Context(), prepared.key)
		prepared.cached.Store(new(weak.Make(cached)))
	}
	return cached
}

func (prepared *preparedStatement) GetText() string { return prepared.text }

func (prepared *preparedStatement) ParameterCount() int { return prepared.parameterCount }

// Execute implements wire.Session.
func (session *Session) Execute(statement wire.Statement, parameters []wire.Parameter) error {
	prepared := statement.(*preparedStatement)
	session.startStatement(prepared.text)
	execution := session.acquireExecution()
	defer execution.release()
	for index := range parameters {
		converted, isValid := convertParameter(&parameters[index], session.TimeZone)
		if !isValid {
			return session.finishStatement(sqlerror.NewError(sqlerror.CodeWrongArguments, "Parameter %d is not a valid DECIMAL: %.100q", index+1, parameters[index].Bytes))
		}
		execution.template.Parameters = append(execution.template.Parameters, converted)
	}
	err := execution.applyPreparedHints(&prepared.hints)
	if err == nil {
		err = execution.executeStatement(prepared.loadStatement(execution))
	}
	return session.finishStatement(err)
}

func convertParameter(parameter *wire.Parameter, zone *time.Location) (converted scalar.Parameter, isValid bool) {
	converted.Value = table.NewBytes(parameter.Bytes)
	switch text := converted.Value.Text(); parameter.Kind {
	case wire.ParameterNull:
		converted.Value = table.Value{}
	case wire.ParameterInt:
		converted.Value = table.NewInt(parameter.Int)
	case wire.ParameterUint:
		converted.Value = table.NewUint(uint64(parameter.Int))
	case wire.ParameterFloat:
		converted = scalar.NewDoubleParameter(parameter.Float)
	case wire.ParameterDecimal:
		return scalar.ParseDecimalParameter(text)
	case wire.ParameterBinary:
		converted.Form = scalar.FormBinary
	case wire.ParameterTemporal:
		converted = convertTemporalParameter(text, zone)
	}
	return converted, true
}

// convertTemporalParameter leaves an invalid date or time as text, so that its use reports the error.
// A datetime with an offset becomes the local time in zone. If that is ambiguous it stays text, from which a TIMESTAMP gets the instant.
func convertTemporalParameter(text string, zone *time.Location) scalar.Parameter {
	if parsed, isValid := temporal.ParseDatetime(text); isValid && parsed.HasOffset && !parsed.IsTruncated {
		if local := temporal.ToLocal(parsed.Microseconds, zone); temporal.IsInRange(local) && temporal.ToUTC(local, zone) == parsed.Microseconds {
			return scalar.Parameter{Value: table.NewDatetime(local)}
		}
	} else if datetime, isDatetime := table.ParseDatetime(text); isDatetime && len(text) == len(time.DateOnly) {
		return scalar.Parameter{Value: datetime, Form: scalar.FormDate}
	} else if isDatetime {
		return scalar.Parameter{Value: datetime}
	} else if duration, isTime := table.ParseTime(text); isTime {
		return scalar.Parameter{Value: duration}
	}
	return scalar.Parameter{Value: table.NewString(text)}
}
