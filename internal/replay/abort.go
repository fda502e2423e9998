package replay

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// abortError ends a transaction or a job with an outcome. Every other error is a failure of this node.
//
// Outcomes are hashed. A detail is therefore a literal of this package or the name of an object, never
// the text of another error, which a new release or Go version could reword.
type abortError struct{ outcome proof.Outcome }

func (err *abortError) Error() string {
	return fmt.Sprintf("aborted with %v: %s", err.outcome.Code, err.outcome.Detail)
}

// maxDetailBytes has room for a qualified name. It bounds the outcome of a command with an oversized one.
const maxDetailBytes = 600

func newAbort(code proof.OutcomeCode, detail string) *abortError {
	return &abortError{proof.Outcome{Code: code, Detail: strings.ToValidUTF8(detail[:min(len(detail), maxDetailBytes)], "\uFFFD")}}
}

func newLimitAbort(limitName string) *abortError {
	return newAbort(proof.OutcomeLimitExceeded, limitName)
}

func (err *abortError) withTable(id table.ID) *abortError {
	err.outcome.Table = id
	return err
}

// withRow names a row by its primary key, which it copies.
func (err *abortError) withRow(id table.ID, key []byte) *abortError {
	if len(key) > 0 {
		err.outcome.Key = bytes.Clone(key[:min(len(key), table.MaxKeyLength)])
	}
	return err.withTable(id)
}

func (err *abortError) withWinner(position proof.Position) *abortError {
	err.outcome.WinningPosition = position
	return err
}

// asAbort returns err if it is an abort, and otherwise nil.
func asAbort(err error) *abortError {
	abort, _ := errors.AsType[*abortError](err)
	return abort
}

// newValueAbort classifies an error from validating a row or evaluating an expression.
func newValueAbort(err error) *abortError {
	var column string
	if columnError, hasColumn := errors.AsType[*table.ColumnError](err); hasColumn {
		column = columnError.Column.Name
	}
	switch {
	case errors.Is(err, table.ErrNull):
		return newAbort(proof.OutcomeNullViolation, column)
	case errors.Is(err, table.ErrOutOfRange), errors.Is(err, expr.ErrOverflow):
		return newAbort(proof.OutcomeOutOfRange, column)
	case errors.Is(err, table.ErrTooLong):
		return newAbort(proof.OutcomeDataTooLong, column)
	case errors.Is(err, table.ErrInvalidValue):
		return newAbort(proof.OutcomeInvalidValue, column)
	case errors.Is(err, expr.ErrWorkLimit):
		return newLimitAbort("expression work")
	}
	return newAbort(proof.OutcomeMalformed, "row or expression")
}
