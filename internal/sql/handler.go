package sql

import (
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// handler executes the commands of one connection. It implements wire.Session.
type handler struct {
	*engine.Session
	conn *wire.Conn
}

func (handler *handler) Query(text string) error {
	for {
		handler.StartStatement(text)
		remainder, err := handler.executeFirstStatement(text)
		if err = handler.FinishStatement(err); err != nil || remainder == "" {
			return err
		}
		text = remainder
	}
}

func (handler *handler) executeFirstStatement(text string) (remainder string, err error) {
	var parsed *parse.Statement
	if handler.conn.AllowsMultiStatements() {
		parsed, remainder, err = parse.ParseFirst(text, handler.ParserOptions())
	} else {
		parsed, err = parse.Parse(text, handler.ParserOptions())
	}
	if err != nil {
		return "", err
	}
	if handler.conn.Status &^= wire.StatusMoreResults; remainder != "" {
		handler.conn.Status |= wire.StatusMoreResults
	}
	statement, err := engine.NewStatement(parsed)
	if err != nil {
		return "", err
	}
	return remainder, handler.Execute(statement, nil)
}

func (handler *handler) Prepare(text string) (wire.Statement, error) {
	handler.StartStatement("")
	prepared := &preparedStatement{session: handler.Session, text: text}
	parsed, err := parse.Parse(text, handler.ParserOptions())
	if err == nil {
		prepared.Statement, err = engine.NewStatement(parsed)
	}
	if err == nil {
		prepared.columns, err = handler.Describe(prepared.Statement)
	}
	return prepared, handler.FinishStatement(err)
}

type preparedStatement struct {
	*engine.Statement
	session *engine.Session
	text    string
	columns []wire.Column
}

func (prepared *preparedStatement) Columns() []wire.Column { return prepared.columns }

func (prepared *preparedStatement) Execute(parameters []wire.Parameter) error {
	prepared.session.StartStatement(prepared.text)
	return prepared.session.FinishStatement(prepared.session.Execute(prepared.Statement, parameters))
}
