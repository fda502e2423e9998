package clienterror

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxQuotedLength is the number of characters of LostStatement that the message of an Abort quotes.
const MaxQuotedLength = 100

// Abort reports a transaction that was aborted. Its position is 0 if that was known before it was ordered.
type Abort struct {
	Outcome  proof.Outcome
	position proof.Position
	key      keytext.Key
	// HasWithheldThreshold is that of the transaction.
	HasWithheldThreshold bool
	// LostStatement is the text of the statement of LostRead.
	LostRead      txn.LostRead
	LostStatement string
}

// NewAbort takes the schema of the table that outcome names and the transaction's body. Both may be nil.
func NewAbort(store *state.Store, outcome proof.Outcome, position proof.Position, schema *table.Schema, body []byte) *Abort {
	finder := keytext.Finder{Store: store, Snapshot: store.Snapshot()}
	key := finder.FindAbortKey(schema, &outcome, body)
	if outcome.Code == proof.OutcomeDuplicateKey && body != nil {
		if row, isFound := finder.FindDuplicateRow(key, position); isFound {
			outcome.WinningPosition = row.Position
		}
	}
	return &Abort{Outcome: outcome, position: position, key: key}
}

func (abort *Abort) Error() string {
	text := "The transaction"
	if abort.position != 0 {
		text += fmt.Sprintf(" at position %d", abort.position)
	}
	text += " was aborted: " + ledgerdb.DescribeAbort(abort.Outcome, abort.key)
	if number := abort.LostRead.StatementNumber; number != 0 {
		text += fmt.Sprintf("; statement %d (%.*s) read the row", number, MaxQuotedLength, strings.Join(strings.Fields(abort.LostStatement), " "))
	}
	if abort.LostRead.IsFullScan {
		text += " in a scan of the whole table, which an index on its condition would avoid"
	}
	return text
}

var outcomeCodes = map[proof.OutcomeCode]sqlerror.Code{
	proof.OutcomeConflict:                sqlerror.CodeConflict,
	proof.OutcomeSnapshotTooOld:          sqlerror.CodeConflict,
	proof.OutcomeSchemaChanged:           sqlerror.CodeConflict,
	proof.OutcomeAssertionFailed:         sqlerror.CodeConflict,
	proof.OutcomeExpired:                 sqlerror.CodeConflict,
	proof.OutcomePermissionDenied:        sqlerror.CodeTableAccessDenied,
	proof.OutcomeDuplicateKey:            sqlerror.CodeDuplicateEntry,
	proof.OutcomeCheckViolation:          sqlerror.CodeCheckViolated,
	proof.OutcomeForeignKeyParentMissing: sqlerror.CodeNoReferencedRow,
	proof.OutcomeForeignKeyChildExists:   sqlerror.CodeRowIsReferenced,
	proof.OutcomeNullViolation:           sqlerror.CodeNullInNotNullColumn,
	proof.OutcomeInvalidValue:            sqlerror.CodeIncorrectValue,
	proof.OutcomeOutOfRange:              sqlerror.CodeOutOfRange,
	proof.OutcomeDataTooLong:             sqlerror.CodeDataTooLong,
	proof.OutcomeDivisionByZero:          sqlerror.CodeDivisionByZero,
	proof.OutcomeLimitExceeded:           sqlerror.CodeTransactionTooLarge,
	proof.OutcomeObjectExists:            sqlerror.CodeTableExists,
	proof.OutcomeObjectNotFound:          sqlerror.CodeUnknownTable,
}

func (abort *Abort) translate() *sqlerror.Error {
	outcome := abort.Outcome
	switch code := cmp.Or(outcomeCodes[outcome.Code], sqlerror.CodeUnknown); {
	case outcome.Code == proof.OutcomeExpired && outcome.Detail == replay.DetailExpiredKey:
		return sqlerror.NewError(sqlerror.CodeWrongValueForVariable, "%v; an earlier attempt with the key may have committed", abort)
	case outcome.Code == proof.OutcomeConflict && abort.HasWithheldThreshold:
		return sqlerror.NewError(code, "%v; a write read its row to keep a literal limit out of the ledger: put the limit in a column or a CHECK constraint, "+
			"or SET ledger_publish_conditions = 1; try restarting transaction", abort)
	case code == sqlerror.CodeConflict:
		return sqlerror.NewError(code, "%v; try restarting transaction", abort)
	case code == sqlerror.CodeTransactionTooLarge && (outcome.Detail == replay.DetailWorkBudget || outcome.Detail == replay.DetailStorageQuota):
		return sqlerror.NewError(sqlerror.CodeOverloaded, "%v; back off and retry", abort)
	case code == sqlerror.CodeDuplicateEntry && abort.key.Index != nil:
		return abort.describeDuplicateEntry()
	case outcome.Code == proof.OutcomePermissionDenied && abort.key.Schema != nil:
		return sqlerror.NewError(code, "%v%s", abort, dml.QuoteViolatedCondition(abort.key.Schema, policy.ParseViolation(outcome.Detail)))
	case outcome.Detail == replay.DetailSubqueryRows:
		return sqlerror.NewError(code, "%v; a subquery of a policy may visit at most %d rows and %d MiB", abort, policy.MaxSubqueryRows, policy.MaxSubqueryBytes>>20)
	default:
		return sqlerror.NewError(code, "%v", abort)
	}
}

func (abort *Abort) describeDuplicateEntry() *sqlerror.Error {
	err := dml.NewDuplicateEntryError(abort.key)
	if winner := abort.Outcome.WinningPosition; winner != 0 {
		err.Message += fmt.Sprintf("; the transaction at position %d was aborted; the winning transaction is at position %d", abort.position, winner)
	}
	return err
}

// IsRetryable reports whether err comes from a race with another transaction. A key
// violation that the origin did not see is one: running the statement again gives
// the result that it has after the winner, which for an upsert is no error.
func IsRetryable(err error) bool {
	abort, isAbort := errors.AsType[*Abort](err)
	if !isAbort {
		return errors.Is(err, txn.ErrSchemaChanged)
	}
	switch abort.Outcome.Code {
	case proof.OutcomeConflict, proof.OutcomeSnapshotTooOld, proof.OutcomeSchemaChanged, proof.OutcomeAssertionFailed, proof.OutcomeDuplicateKey,
		proof.OutcomeForeignKeyParentMissing, proof.OutcomeForeignKeyChildExists, proof.OutcomeObjectExists, proof.OutcomeObjectNotFound:
		return true
	}
	return false
}
