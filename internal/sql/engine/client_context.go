package engine

import (
	"context"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/introspect"
	"github.com/vinterhall/vinterdb/internal/sql/settings"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof"
)

// clientContext is what every part of a session shares: the connection, the user, the settings and the running statement.
// It knows no transaction.
type clientContext struct {
	clientState
	identity
	process process

	engine    *Engine
	conn      *wire.Conn
	id        uint32
	userName  string
	partyName string
	database  string
	// login determines the settings that Reset restores.
	login           *wire.Login
	objects         namedObjects
	temporaryTables *temporaryTables
}

// clientState is the part of a clientContext that Reset clears.
type clientState struct {
	settings.Settings
	statement statementState
	diagnostics
	statementResults
	last lastTransaction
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
	// usesTemporaryValues says that the statement's plan can read a temporary table, or a variable or parameter that came from one.
	usesTemporaryValues bool
	// loggedPlan is nil unless the engine logs statements.
	loggedPlan *statementPlan
	// namedText is the text of the named statement of a PREPARE or EXECUTE that has ended.
	namedText string
}

// Context returns the context of the running statement, which KILL cancels.
func (client *clientContext) Context() context.Context { return client.process.ctx }

// beginMetadataRead is beginRead for a statement that reads the catalog or the accounts without a transaction.
func (client *clientContext) beginMetadataRead() (err error) {
	client.statement.hasStaleMetadata, err = client.beginRead()
	return err
}

// UseDatabase selects the default database.
func (client *clientContext) UseDatabase(name string) error {
	if err := client.beginMetadataRead(); err != nil {
		return err
	}
	switch database := client.getSnapshot().Catalog().FindDatabase(name); {
	case strings.EqualFold(name, introspect.Database):
	case !client.user.CanSee(account.NewScope(name, "")):
		return client.user.CheckPrivileges(account.Select, account.NewScope(name, ""))
	case database != nil:
		name = database.Name
	case !strings.EqualFold(name, catalog.SystemDatabase):
		return sqlerror.NewError(sqlerror.CodeUnknownDatabase, "Unknown database '%s'", name)
	}
	client.database = name
	client.process.setDatabase(name)
	return nil
}

// checkTablePrivilege returns MySQL's error unless the user has the privileges.
func (client *clientContext) checkTablePrivilege(required account.Privileges, database, name string) error {
	return client.user.CheckPrivileges(required, account.NewScope(database, name))
}

// CountsFoundRows reports whether unchanged rows count as affected.
func (client *clientContext) CountsFoundRows() bool { return client.conn.CountsFoundRows() }

// beginRead waits for the party's acknowledged writes, and reloads the user's account.
func (client *clientContext) beginRead() (isStale bool, err error) {
	isStale = client.engine.node.BeginReadWithParker(client.Context(), client.conn.GetParker())
	return isStale, client.reloadIdentity()
}
