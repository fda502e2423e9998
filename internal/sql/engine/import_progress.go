package engine

import (
	"encoding/base64"
	"encoding/json"
	"errors"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/importprogress"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// newImportFunction returns a function whose first arguments are a table and an import's name. It needs the INSERT privilege on that table.
func newImportFunction(compute func(*execution, importprogress.Record, []table.Value) (importprogress.Status, error)) sessionFunction {
	return sessionFunction{resultType: documentType, stability: scalar.Volatile, needsLedger: true, compute: func(execution *execution, arguments []table.Value) (table.Value, error) {
		session, transaction := execution.session, execution.environment.Transaction
		database, name := table.SplitQualifiedName(arguments[0].Text(), session.database)
		if err := (tablePrivilege{account.Insert, account.NewScope(database, name)}).checkUser(session.user); err != nil {
			return table.Value{}, err
		}
		schema := transaction.Catalog().FindSchema(database, name)
		if schema == nil {
			return table.Value{}, sqlerror.NewError(sqlerror.CodeUnknownTable, "Table '%.64s.%.64s' doesn't exist", database, name)
		}
		record := importprogress.Record{Transaction: transaction, Party: session.engine.node.Party(), Cipher: session.engine.requestCipher, Schema: schema, ImportName: arguments[1].Text()}
		status, err := compute(execution, record, arguments[2:])
		if errors.Is(err, requestrecord.ErrOtherSecret) {
			return table.Value{}, sqlerror.NewError(sqlerror.CodeUnknown, "Cannot %v; use a node that has the party's newest secret", err)
		} else if err != nil {
			return table.Value{}, err
		}
		encoded, err := json.Marshal(status)
		return table.NewBytes(encoded), err
	}}
}

func readImportProgress(_ *execution, record importprogress.Record, _ []table.Value) (importprogress.Status, error) {
	return record.ReadStatus()
}

// setImportProgress takes the expected token in base64, and the new value.
func setImportProgress(execution *execution, record importprogress.Record, arguments []table.Value) (importprogress.Status, error) {
	expectedToken, err := base64.StdEncoding.DecodeString(arguments[0].Text())
	if err != nil {
		return importprogress.Status{}, sqlerror.NewError(sqlerror.CodeWrongArguments, "The token %.64q is not one that IMPORT_PROGRESS returned", arguments[0].Text())
	} else if !execution.session.isExplicit || execution.scalar.IsStrict {
		return importprogress.Status{}, sqlerror.NewNotSupportedError("SET_IMPORT_PROGRESS without BEGIN, or in a statement that writes")
	}
	execution.recordSideEffect()
	execution.session.hasWriteStatement = true
	return record.Replace(expectedToken, arguments[1].Text())
}
