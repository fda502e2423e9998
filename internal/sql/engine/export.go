package engine

import "github.com/vinterhall/vinterdb/internal/sql/sqlerror"

// ErrNoLedger is the result of a statement that needs the ledger while Config.ExportHeight is set.
var ErrNoLedger = sqlerror.NewError(sqlerror.CodeWrongArguments, "An export has the rows of one height, and no ledger or history")

func (client *clientContext) isExport() bool { return client.engine.exportHeight != 0 }
