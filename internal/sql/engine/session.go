package engine

import (
	"context"
	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/settings"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Session is the state of one connection. Only its connection's goroutine uses it.
//
// It implements wire.Session, and coordinates these parts, of which only dumps calls it back. Every statement runs between
// startStatement and finishStatement.
type Session struct {
	clientContext
	transactionControl
	requests requestControl
	replies  replyWriter
	dumps    dumpLoader
	locks    lockState

	engine *Engine
	// holdsWriteLocks lasts from LOCK TABLES ... WRITE to UNLOCK TABLES or BEGIN.
	holdsWriteLocks bool
	// isAdmitted lasts from admitStatement to the end of the transaction.
	isAdmitted        bool
	hasRunTransaction bool
}

// sessionState is what Reset clears in all parts of a session, except for the transaction.
type sessionState struct {
	client                                       clientState
	idempotency                                  idempotencyState
	dump                                         dumpState
	locks                                        lockState
	hasAppliedHints, holdsWriteLocks, isAdmitted bool
}

// swapState installs state, and returns the previous one.
func (session *Session) swapState(state sessionState) sessionState {
	swapValues(&state.client, &session.clientState)
	swapValues(&state.idempotency, &session.requests.idempotency)
	swapValues(&state.hasAppliedHints, &session.requests.hasAppliedHints)
	swapValues(&state.dump, &session.dumps.dumpState)
	swapValues(&state.locks, &session.locks)
	swapValues(&state.holdsWriteLocks, &session.holdsWriteLocks)
	swapValues(&state.isAdmitted, &session.isAdmitted)
	return state
}

func swapValues[T any](left, right *T) { *left, *right = *right, *left }

// newSession connects the parts of a session.
func newSession(engine *Engine, conn *wire.Conn, authenticated identity) *Session {
	session := &Session{engine: engine, clientContext: clientContext{engine: engine, conn: conn, userName: authenticated.user.Name, identity: authenticated}}
	client, transactions := &session.clientContext, &session.transactionControl
	*transactions = transactionControl{engine: engine, settings: &client.Settings}
	session.requests = requestControl{client: client, transactions: transactions}
	session.replies = replyWriter{client: client, transactions: transactions}
	session.dumps = dumpLoader{session: session}
	return session
}

// OpenSession authenticates a client. After wrong passwords it calls beforeWait, and waits for up to loginQueueTimeout or until ctx ends.
func (engine *Engine) OpenSession(ctx context.Context, conn *wire.Conn, id uint32, login *wire.Login, beforeWait func()) (*Session, error) {
	authenticated, err := engine.authenticate(ctx, login, conn.RemoteAddr().String(), beforeWait)
	if err != nil {
		return nil, err
	}
	if err := engine.checkClients(); err != nil && login.CanFailOver {
		return nil, err
	}
	party, _ := engine.getMembership().FindParty(engine.node.Party())
	session := newSession(engine, conn, authenticated)
	session.id, session.partyName, session.login, session.requests.repliedHeight = id, party.Name, login, engine.node.Store().Height()
	session.objects.memory = &memorybudget.Reservation{Pool: &engine.variableMemory}
	session.process.renewContext()
	session.process.isPinned.Store(!session.isMovable())
	if err = session.resetSettings(); err == nil && login.Database != "" {
		err = session.UseDatabase(login.Database)
	}
	if err != nil {
		return nil, err
	}
	if engine.logConfig.LogsAccess {
		engine.logger.Info("SQL login", session.describeClient()...)
	}
	session.process.finishStatement()
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	engine.sessions[id] = session
	return session, nil
}

// Reset rolls back, and restores the state after authentication except for the default database.
func (session *Session) Reset() error {
	session.Rollback()
	session.releaseNamedLocks()
	session.objects.removeAll()
	session.removeTemporaryTables()
	session.swapState(sessionState{})
	session.resetRoles()
	session.updateAdmission()
	return session.resetSettings()
}

func (session *Session) resetSettings() (err error) {
	if session.Settings, err = settings.New(session.login); err == nil {
		err = session.applyLoginSuffix()
	}
	session.ConfigureConnection(session.conn)
	session.replies.updateStatus()
	return err
}

// runIsolated calls run with a copy of the settings, and without the client's transaction, idempotency key, warnings and last receipt.
func (session *Session) runIsolated(run func() error) error {
	savedTransaction, savedDatabase := session.transactionState, session.database
	savedState := session.swapState(sessionState{client: clientState{Settings: session.Clone()}})
	defer func() {
		session.swapState(savedState)
		session.transactionState, session.database = savedTransaction, savedDatabase
	}()
	session.transactionState = transactionState{}
	return run()
}

// Close rolls back and unregisters the session.
func (session *Session) Close() {
	session.Rollback()
	session.releaseNamedLocks()
	session.objects.removeAll()
	session.removeTemporaryTables()
	session.engine.mutex.Lock()
	defer session.engine.mutex.Unlock()
	delete(session.engine.sessions, session.id)
}

// startStatement begins a statement. text is what SHOW PROCESSLIST shows.
func (session *Session) startStatement(text string) {
	session.statement, session.requests.hasAppliedHints = statementState{}, false
	session.resetWarnings()
	session.setPrunedReadContext(session.Context()) // KILL replaces the context.
	session.process.startStatement(text, session.ParserOptions)
}

// finishStatement ends a statement whose result is err, and returns the error for the client.
func (session *Session) finishStatement(err error) error {
	if len(session.dumps.reloadedTables) > 0 {
		err = session.dumps.trackReload(session.process.text, err)
	}
	session.requests.updateIdempotencyKey(session.process.text, err)
	session.updateAdmission()
	if session.engine.logConfig != (LogConfig{}) {
		session.logStatement(err)
	}
	session.process.finishStatement()
	session.objects.releaseUnusedMemory()
	if err == nil {
		return nil
	}
	clientError := clienterror.Build(err)
	if explanation := session.engine.explainLimit(err); explanation != "" {
		clientError = sqlerror.NewError(clientError.Code, "%s%s", clientError.Message, explanation)
	}
	if code := clientError.Code; session.transaction != nil && (code == sqlerror.CodeUnknownTable || code == sqlerror.CodeUnknownDatabase) {
		session.transaction.ReadCatalog()
		session.forbidRetry()
	}
	session.addWarning("Error", clientError)
	if statement := &session.statement; statement.hasStaleMetadata {
		statement.isStale, statement.height = true, session.engine.node.Store().Height()
	}
	session.replies.warnIfStale()
	session.affectedRowCount = -1
	session.replies.updateStatus()
	return clientError
}

// InitDatabase implements wire.Session. As in MySQL, a successful COM_INIT_DB keeps the previous statement's warnings.
func (session *Session) InitDatabase(name string) error {
	session.forbidRetry()
	session.startStatement("USE")
	err := session.finishStatement(session.UseDatabase(name))
	if err == nil {
		session.warnings = session.previousWarnings
	}
	return err
}

// Writer returns a writer on the transaction of the running statement.
func (session *Session) Writer() dml.Writer {
	return dml.Writer{
		Transaction: session.transaction, PartyID: session.engine.node.Party(), PartyName: session.partyName,
		PostponesForeignKeys: session.PostponesForeignKeys, Imports: session.ImportsHistory,
	}
}

// AssignAutoIncrement generates a value for each NULL in the AUTO_INCREMENT column of
// rows and, unless sql_mode has NO_AUTO_VALUE_ON_ZERO, for each 0.
func (session *Session) AssignAutoIncrement(schema *table.Schema, rows [][]table.Value) (firstGenerated uint64, err error) {
	ordinal := dml.FindAutoIncrement(schema)
	if ordinal >= 0 && !session.KeepsZeroAutoIncrement {
		for _, values := range rows {
			if values[ordinal].Int() == 0 {
				values[ordinal] = table.Value{}
			}
		}
	}
	if stored := session.temporaryTables.getStore().GetTable(schema); stored != nil {
		return dml.AssignAutoIncrement(session.Context(), stored, schema, rows, true)
	}
	return dml.AssignAutoIncrement(session.Context(), session.recording, schema, rows, session.ReservesAutoIncrement)
}
