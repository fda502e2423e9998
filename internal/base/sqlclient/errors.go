package sqlclient

import (
	"errors"

	"github.com/go-sql-driver/mysql"
)

// ErrUnexpectedResult is returned for a complete reply whose content is not what the caller required.
var ErrUnexpectedResult = errors.New("unexpected result")

// ErrorClass groups errors by the client's next action.
type ErrorClass int

const (
	// Permanent means that a retry would fail again.
	Permanent ErrorClass = iota
	// Conflict means that the transaction was aborted and can be retried.
	Conflict
	// Unavailable means that the node submitted nothing and the client should use another one.
	Unavailable
	// Overloaded means that the node submitted nothing and the client should back off.
	Overloaded
	// UnknownOutcome means that the transaction was submitted and may still commit.
	UnknownOutcome
	// ConnectionLost means that no reply arrived. A commit that was in flight may have succeeded.
	ConnectionLost
)

// ClassifyError returns the class of a non-nil error from Dial or a Conn.
func ClassifyError(err error) ErrorClass {
	if errors.Is(err, ErrUnexpectedResult) {
		return Permanent
	}
	switch GetErrorNumber(err) {
	case 0, 1053: // ER_SERVER_SHUTDOWN
		return ConnectionLost
	case 1213, 1205: // ER_LOCK_DEADLOCK, ER_LOCK_WAIT_TIMEOUT
		return Conflict
	case 1290, 1047: // ER_OPTION_PREVENTS_STATEMENT, Galera's "node not ready"
		return Unavailable
	case 1637, 1040: // ER_TOO_MANY_CONCURRENT_TRXS, ER_CON_COUNT_ERROR
		return Overloaded
	case 1180: // ER_ERROR_DURING_COMMIT
		return UnknownOutcome
	}
	return Permanent
}

// IsShed reports whether an overloaded node has refused to start a transaction, so that it needs no ROLLBACK.
func IsShed(err error) bool {
	serverError, isServerError := errors.AsType[*mysql.MySQLError](err)
	return isServerError && serverError.Number == 1637 && string(serverError.SQLState[:]) == "40000"
}

// GetErrorNumber returns the MySQL error number in err, or 0 if the server did not send err.
func GetErrorNumber(err error) uint16 {
	if serverError, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return serverError.Number
	}
	return 0
}
