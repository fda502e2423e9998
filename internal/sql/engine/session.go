package engine

import (
	"context"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/introspect"
	"github.com/vinterhall/vinterdb/internal/sql/settings"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Session is the state of one connection. Only its connection's goroutine uses it.
//
// It implements wire.Session. Every statement runs between startStatement and finishStatement.
type Session struct {
	sessionState
	transactionControl
	process process

	engine    *Engine
	conn      *wire.Conn
	id        uint32
	userName  string
	user      *account.Account
	partyName string
	database  string
	// login determines the settings that Reset restores.
	login *wire.Login
	// repliedHeight is the node's height at the last reply that the client had to wait for.
	repliedHeight     proof.Height
	hasRunTransaction bool
	// batchHeight is the height at which the running BATCH LIMIT statement selects its keys, and otherwise 0.
	// All of that statement's transactions use it for LEDGER_HEIGHT() and as the newest height of AS OF.
	batchHeight proof.Height
	objects     namedObjects
}

// sessionState is the part of a session that Reset clears.
type sessionState struct {
	settings.Settings
	statement   statementState
	idempotency idempotencyState
	locks       lockState

	diagnostics
	statementResults
	last           lastTransaction
	reloadedTables []*reloadedTable
	// unvalidatedTables are those of recordUnvalidatedTables.
	unvalidatedTables []ddl.Name
	// hasAppliedHints says that the running statement's transaction hints, if any, have taken effect.
	hasAppliedHints bool
	// holdsWriteLocks lasts from LOCK TABLES ... WRITE to UNLOCK TABLES or BEGIN.
	holdsWriteLocks bool
	// isAdmitted lasts from admitStatement to the end of the transaction.
	isAdmitted bool
}

// statementResults are the values of LAST_INSERT_ID(), FOUND_ROWS() and ROW_COUNT().
type statementResults struct {
	lastInsertID, foundRowCount uint64
	affectedRowCount            int64
}

// statementState lasts for one statement.
type statementState struct {
	// hasSnapshot says that height and isStale describe what the statement read.
	hasSnapshot bool
	height      proof.Height
	isStale     bool
	// hasStaleMetadata says that the statement looked up a name or an account on a stale node. Only a failure reports it.
	hasStaleMetadata bool
	// commit is set if the statement ended a transaction that may have written.
	commit    Commit
	hasCommit bool
	// isPrepare is set for COM_STMT_PREPARE and PREPARE, which do not run the statement.
	isPrepare bool
	// isTruncated says that only a prefix of the text was received.
	isTruncated bool
	// coversWholeText says that an error applies to every statement of the text, because they do not run one by one.
	coversWholeText bool
	// namedText is the text of the named statement of a PREPARE or EXECUTE that has ended.
	namedText string
}

// OpenSession authenticates a client.
func (engine *Engine) OpenSession(conn *wire.Conn, id uint32, login *wire.Login) (*Session, error) {
	user, err := engine.authenticate(login)
	if err != nil {
		return nil, err
	}
	if err := engine.checkClients(); err != nil && login.CanFailOver {
		return nil, err
	}
	party, _ := engine.getMembership().FindParty(engine.node.Party())
	session := &Session{engine: engine, conn: conn, id: id, userName: user.Name, user: user, partyName: party.Name, login: login}
	session.transactionControl = transactionControl{engine: engine, settings: &session.Settings}
	session.repliedHeight = engine.node.Store().Height()
	session.objects.memory = &memorybudget.Reservation{Pool: &engine.variableMemory}
	session.process.renewContext()
	session.process.isPinned.Store(!session.isMovable())
	if err = session.resetSettings(); err == nil && login.Database != "" {
		err = session.UseDatabase(login.Database)
	}
	if err != nil {
		return nil, err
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
	session.sessionState = sessionState{}
	session.updateAdmission()
	return session.resetSettings()
}

func (session *Session) resetSettings() (err error) {
	session.Settings, err = settings.New(session.login)
	session.ConfigureConnection(session.conn)
	session.updateStatus()
	return err
}

// runIsolated calls run with a copy of the settings, and without the client's transaction, idempotency key, warnings and last receipt.
func (session *Session) runIsolated(run func() error) error {
	savedState, savedTransaction, savedDatabase := session.sessionState, session.transactionState, session.database
	defer func() {
		session.sessionState, session.transactionState, session.database = savedState, savedTransaction, savedDatabase
	}()
	session.sessionState, session.transactionState = sessionState{Settings: savedState.Clone()}, transactionState{}
	return run()
}

// Close rolls back and unregisters the session.
func (session *Session) Close() {
	session.Rollback()
	session.releaseNamedLocks()
	session.objects.removeAll()
	session.engine.mutex.Lock()
	defer session.engine.mutex.Unlock()
	delete(session.engine.sessions, session.id)
}

// startStatement begins a statement. text is what SHOW PROCESSLIST shows.
func (session *Session) startStatement(text string) {
	session.statement, session.hasAppliedHints = statementState{}, false
	session.resetWarnings()
	session.setPrunedReadContext(session.Context()) // KILL replaces the context.
	session.process.startStatement(text, session.ParserOptions)
}

// finishStatement ends a statement whose result is err, and returns the error for the client.
func (session *Session) finishStatement(err error) error {
	if len(session.reloadedTables) > 0 {
		err = session.trackReload(session.process.text, err)
	}
	session.updateIdempotencyKey(session.process.text, err)
	session.updateAdmission()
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
	session.warnIfStale()
	session.affectedRowCount = -1
	session.updateStatus()
	return clientError
}

// beginMetadataRead is beginRead for a statement that reads the catalog or the accounts without a transaction.
func (session *Session) beginMetadataRead() (err error) {
	session.statement.hasStaleMetadata, err = session.beginRead()
	return err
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

// UseDatabase selects the default database.
func (session *Session) UseDatabase(name string) error {
	if err := session.beginMetadataRead(); err != nil {
		return err
	}
	switch database := session.engine.node.Store().Snapshot().Catalog().FindDatabase(name); {
	case strings.EqualFold(name, introspect.Database):
	case !session.user.CanSee(account.NewScope(name, "")):
		return session.user.CheckPrivileges(account.Select, account.NewScope(name, ""))
	case database != nil:
		name = database.Name
	case !strings.EqualFold(name, catalog.SystemDatabase):
		return sqlerror.NewError(sqlerror.CodeUnknownDatabase, "Unknown database '%s'", name)
	}
	session.database = name
	session.process.setDatabase(name)
	return nil
}

// Context returns the context of the running statement, which KILL cancels.
func (session *Session) Context() context.Context { return session.process.ctx }

// checkTablePrivilege returns MySQL's error unless the user has the privileges.
func (session *Session) checkTablePrivilege(required account.Privileges, database, name string) error {
	return session.user.CheckPrivileges(required, account.NewScope(database, name))
}

// CountsFoundRows reports whether unchanged rows count as affected.
func (session *Session) CountsFoundRows() bool { return session.conn.CountsFoundRows() }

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
	return dml.AssignAutoIncrement(session.Context(), session.recording, schema, rows, session.ReservesAutoIncrement)
}
