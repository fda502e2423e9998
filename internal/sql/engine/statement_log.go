package engine

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// LogConfig selects the statements that the engine logs. An entry never has a literal, a parameter, a result or an error message,
// because each of those can hold a confidential value.
type LogConfig struct {
	// SlowStatementTime, unless 0, is the duration from which a statement is logged.
	SlowStatementTime time.Duration
	// LogsAccess logs every login and every statement.
	LogsAccess bool
}

// unmaskableCodes are the errors of a statement in which a value may lack its quotes.
var unmaskableCodes = []sqlerror.Code{sqlerror.CodeSyntax, sqlerror.CodeUnknownColumn}

func (client *clientContext) describeClient() []any {
	return []any{"user", client.userName, "client", client.conn.RemoteAddr().String(), "connection", client.id, "database", client.database}
}

// logStatement takes the result of the running statement.
func (session *Session) logStatement(err error) {
	config, duration := &session.engine.logConfig, time.Since(session.process.startTime)
	isSlow := config.SlowStatementTime > 0 && duration >= config.SlowStatementTime
	if !isSlow && !config.LogsAccess {
		return
	}
	attributes := append(session.describeClient(), "duration_ms", float64(duration.Microseconds())/1000, "height", session.replies.getHeight())
	var code sqlerror.Code
	if err != nil {
		code = clienterror.Build(err).Code
		attributes = append(attributes, "error", code)
	}
	if !slices.Contains(unmaskableCodes, code) {
		attributes = append(attributes, "statement", parse.MaskFirstStatement(session.process.text, session.ParserOptions))
	}
	if session.statement.isPrepare {
		attributes = append(attributes, "prepare", true)
	} else if planned := session.statement.loggedPlan; planned != nil && len(planned.privileges) > 0 {
		var names []string
		for _, named := range planned.privileges {
			names = append(names, named.scope.Database+"."+named.scope.Table)
		}
		attributes = append(attributes, "tables", names)
	}
	if position := session.statement.commit.Position; position != 0 {
		attributes = append(attributes, "position", position)
	}
	if isSlow {
		session.engine.logger.Warn("slow SQL statement", attributes...)
	} else {
		session.engine.logger.Info("SQL statement", attributes...)
	}
}
