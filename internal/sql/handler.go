package sql

import (
	"errors"

	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/fastpath"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// handler executes the commands of one connection. It implements wire.Session. Each
// statement tries the fast path, and then the general path.
type handler struct {
	*engine.Session
	server *Server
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
	conn := handler.Conn()
	conn.Status &^= wire.StatusMoreResults
	if err := handler.tryFastPath(text); !errors.Is(err, engine.ErrFallback) {
		return "", err
	}
	var parsed *parse.Statement
	if conn.AllowsMultiStatements() {
		parsed, remainder, err = parse.ParseFirst(text, handler.ParserOptions())
	} else {
		parsed, err = parse.Parse(text, handler.ParserOptions())
	}
	if err != nil {
		return "", err
	}
	if remainder != "" {
		conn.Status |= wire.StatusMoreResults
		if err := handler.tryFastPath(parsed.Text); !errors.Is(err, engine.ErrFallback) {
			return remainder, err
		}
	}
	statement, err := engine.NewStatement(parsed)
	if err != nil {
		return "", err
	}
	return remainder, handler.executeOnGeneralPath(statement, nil)
}

func (handler *handler) tryFastPath(text string) error {
	if handler.server.config.DisablesFastPath {
		return engine.ErrFallback
	}
	return handler.server.fastPath.ExecuteText(handler.Session, text)
}

func (handler *handler) executeOnGeneralPath(statement *engine.Statement, parameters []wire.Parameter) error {
	if counter := handler.server.config.GeneralStatements; counter != nil {
		counter.Inc()
	}
	return handler.Execute(statement, parameters)
}

func (handler *handler) Prepare(text string) (wire.Statement, error) {
	handler.StartStatement(text)
	prepared := &preparedStatement{handler: handler, fast: fastpath.Prepared{Text: text}, options: handler.ParserOptions()}
	return prepared, handler.FinishStatement(prepared.describeResult())
}

type preparedStatement struct {
	handler *handler
	fast    fastpath.Prepared
	// general is parsed, with the options at the time of preparing, when it is first needed.
	// Most statements never need it, which keeps thousands of connections small.
	general        *engine.Statement
	options        parse.Options
	parameterCount int
	columns        []wire.Column
}

func (prepared *preparedStatement) allowsFastPath() bool {
	return !prepared.handler.server.config.DisablesFastPath && prepared.options == parse.Options{}
}

func (prepared *preparedStatement) describeResult() (err error) {
	handler := prepared.handler
	if prepared.allowsFastPath() {
		prepared.columns, prepared.parameterCount, err = handler.server.fastPath.DescribePrepared(handler.Session, &prepared.fast)
		if !errors.Is(err, engine.ErrFallback) {
			return err
		}
	}
	if err := prepared.parseForGeneralPath(); err != nil {
		return err
	}
	prepared.parameterCount = prepared.general.ParameterCount()
	prepared.columns, err = handler.Describe(prepared.general)
	return err
}

func (prepared *preparedStatement) parseForGeneralPath() error {
	if prepared.general != nil {
		return nil
	}
	parsed, err := parse.Parse(prepared.fast.Text, prepared.options)
	if err != nil {
		return err
	}
	statement, err := engine.NewStatement(parsed)
	if err == nil {
		prepared.general = statement
	}
	return err
}

func (prepared *preparedStatement) ParameterCount() int { return prepared.parameterCount }

func (prepared *preparedStatement) Columns() []wire.Column { return prepared.columns }

func (prepared *preparedStatement) Execute(parameters []wire.Parameter) error {
	handler, err := prepared.handler, engine.ErrFallback
	handler.StartStatement(prepared.fast.Text)
	if prepared.allowsFastPath() {
		err = handler.server.fastPath.ExecutePrepared(handler.Session, &prepared.fast, parameters)
	}
	if errors.Is(err, engine.ErrFallback) {
		if err = prepared.parseForGeneralPath(); err == nil {
			err = handler.executeOnGeneralPath(prepared.general, parameters)
		}
	}
	return handler.FinishStatement(err)
}
