package wire

import (
	"errors"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// maxMessageSize truncates messages that quote a large value or statement.
const maxMessageSize = 2048

// writeError ends the response with err. The protocol allows an error instead of
// any row, so the connection stays usable after a result set fails midway.
func (conn *Conn) writeError(err error) {
	conn.DiscardResultSet()
	clientError, isClientError := errors.AsType[*sqlerror.Error](err)
	if !isClientError {
		clientError = &sqlerror.Error{Code: sqlerror.CodeUnknown, Message: err.Error()}
	}
	conn.beginPacket()
	conn.output = appendFixed(append(conn.output, markerError), uint64(clientError.Code), 2)
	if conn.hasCapability(clientProtocol41) {
		conn.output = append(append(conn.output, '#'), clientError.SQLState()...)
	}
	message, _ := conn.ResultEncoding.encodeText(clientError.Message[:min(len(clientError.Message), maxMessageSize)])
	conn.output = append(conn.output, message...)
	conn.endPacket()
}
