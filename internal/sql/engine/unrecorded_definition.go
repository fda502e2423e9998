package engine

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// compareCommands reports whether the schema statement, planned on the body's snapshot, gives the body's commands.
func (comparison bodyComparison) compareCommands(statement *parse.Statement) (bool, error) {
	session, body, node := comparison.session, &comparison.earlier.body, comparison.session.engine.node
	if len(body.Commands) == 0 {
		return false, nil
	}
	current, snapshot := session.transaction, comparison.original
	defer func() { session.transaction = current }()
	session.transaction = txn.BeginReadOnly(snapshot)
	comparison.beginAttempt(session.Context(), session.transaction, true)
	membership := node.Ledger().Membership().At(body.SnapshotHeight + 1)
	planned, err := comparison.planCommands(statement, membership)
	if isAttemptError(err) {
		return false, err
	}
	return err == nil && slices.EqualFunc(planned.Commands, body.Commands, func(actual, expected txbody.Command) bool {
		return reflect.TypeOf(actual) == reflect.TypeOf(expected) &&
			describeCommand(actual, snapshot.Catalog(), membership) == describeCommand(expected, snapshot.Catalog(), membership)
	}), nil
}

// describeCommand returns a schema as SQL, because its encoding includes evaluated defaults, which differ between attempts.
func describeCommand(command txbody.Command, objects *catalog.Catalog, membership *proof.Membership) string {
	var schema *table.Schema
	switch command := command.(type) {
	case txbody.CreateTable:
		schema = command.Schema
	case txbody.AlterTable:
		schema = command.Schema
	default:
		body := txbody.Body{Commands: []txbody.Command{command}}
		return string(body.AppendEncoding(nil))
	}
	return parse.QuoteIdentifier(schema.Database) + ddl.FormatCreateTable(schema, objects, membership, 0, time.UTC)
}

// compareAccounts reports whether command, applied to the accounts of the body's snapshot, gives the committed ones.
func (comparison bodyComparison) compareAccounts(command parse.Command) (bool, error) {
	session, body, accounts := comparison.session, &comparison.earlier.body, comparison.session.engine.accounts
	if len(listWrites(body, catalog.PartyRecordsID)) == 0 {
		return false, nil
	}
	actual, _, actualErr := accounts.readRecord(comparison.original)
	expected, recordHeight, expectedErr := accounts.readRecord(comparison.committed)
	if err := cmp.Or(actualErr, expectedErr); err != nil || recordHeight != comparison.earlier.Height {
		return false, err
	}
	editor := account.Editor{Directory: actual, Actor: session.user, ReservedName: accounts.administrator.Name, DefaultDatabase: session.database}
	return editor.Apply(command) == nil && maps.EqualFunc(actual, expected, func(left, right *account.Account) bool {
		return left.Verifier == right.Verifier && left.IsLocked == right.IsLocked && slices.Equal(left.Grants, right.Grants)
	}), nil
}
