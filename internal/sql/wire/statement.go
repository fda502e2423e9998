package wire

import (
	"cmp"
	"math"
	"unique"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

const (
	// MaxPreparedStatements limits the open prepared statements of a connection.
	MaxPreparedStatements = 16382
	// MaxPreparedSize limits the total length of their texts.
	MaxPreparedSize = 32 << 20
)

// Statement is a prepared statement.
type Statement interface {
	// GetText returns the argument of Session.Prepare.
	GetText() string
	// ParameterCount returns the number of placeholders.
	ParameterCount() int
}

// preparedStatement fills one cache line, and refers only to memory that connections share.
type preparedStatement struct {
	Statement
	id             uint32
	parameterCount uint16
	textSize       int
	// parameterTypes has two bytes per parameter, or is zero. Clients need to send it only when it changes.
	parameterTypes unique.Handle[string]
	longData       map[int][]byte
	// longDataErr is reported by the next execution, because sending long data has no response.
	longDataErr error
}

// CheckPreparedLimits checks the number of prepared statements and the total size of their texts.
func CheckPreparedLimits(count, size int) error {
	if count > MaxPreparedStatements || size > MaxPreparedSize {
		return sqlerror.NewError(sqlerror.CodeTooManyPreparedStatements, "A connection can hold at most %d prepared statements with %d bytes of text",
			MaxPreparedStatements, MaxPreparedSize)
	}
	return nil
}

func (conn *Conn) prepareStatement(session Session, text string) error {
	if err := CheckPreparedLimits(conn.statements.countStatements()+1, conn.preparedSize+len(text)); err != nil {
		return session.RefusePrepare(text, err)
	}
	statement, columns, err := session.Prepare(text)
	if err != nil {
		return err
	}
	parameterCount := statement.ParameterCount()
	if max(parameterCount, len(columns)) > math.MaxUint16 {
		return session.RefusePrepare(text, sqlerror.NewError(sqlerror.CodeTooManyPlaceholders, "Prepared statement has %d placeholders and %d columns; the limit of each is %d",
			parameterCount, len(columns), math.MaxUint16))
	}
	if !conn.resizeStatementMemory(len(text)) {
		return session.RefusePrepare(text, conn.newInputMemoryError())
	}
	id := conn.statements.addStatement(preparedStatement{Statement: statement, parameterCount: uint16(parameterCount), textSize: len(text)})
	conn.preparedSize += len(text)

	conn.beginPacket()
	output := appendFixed(append(conn.output, markerOK), uint64(id), 4)
	output = appendFixed(output, uint64(len(columns)), 2)
	output = appendFixed(output, uint64(parameterCount), 2)
	conn.output = append(output, 0, 0, 0) // filler and warning count
	conn.endPacket()
	placeholders := make([]Column, parameterCount)
	for index := range placeholders {
		placeholders[index] = describePlaceholder(conn.login)
	}
	conn.writeColumns(placeholders)
	conn.writeColumns(columns)
	return nil
}

// describePlaceholder returns the definition of every placeholder, whose type is unknown until execution. mysql2 sends
// an integer as a DOUBLE unless the definition has an integer type, and ignores that type for other values.
func describePlaceholder(login *Login) Column {
	placeholder := Column{Name: "?", Type: TypeVarString, CollationID: CollationBinary}
	if login.ClientName == "Node-MySQL-2" {
		placeholder.Type = TypeBigInt
	}
	return placeholder
}

func (conn *Conn) findStatement(reader *payloadReader) (*preparedStatement, error) {
	id := uint32(reader.readFixed(4))
	statement := conn.statements.findStatement(id)
	if statement == nil {
		return nil, sqlerror.NewError(sqlerror.CodeUnknownStatement, "Unknown prepared statement handler (%d)", id)
	}
	return statement, nil
}

// executeStatement handles every COM_STMT_EXECUTE. If refusal is set, reader has only the packet's prefix.
//
// Whether or not the statement runs, the client assumes that the server has recorded the parameter types and
// has discarded the long data. A retry would otherwise be decoded with earlier types, or repeat the long data.
func (conn *Conn) executeStatement(reader *payloadReader, refusal error) error {
	statement, err := conn.findStatement(reader)
	if err != nil {
		return conn.session.RefuseCommand(RefusedCommand{IsTruncated: true}, cmp.Or(refusal, err))
	}
	defer conn.clearLongData(statement)
	// A server may decline to open the cursor that the flags request; the client
	// then reads the complete result set.
	reader.readBytes(5) // cursor flags and iteration count
	nullBitmap, err := statement.readParameterTypes(reader)
	if err = cmp.Or(refusal, statement.longDataErr, err); err == nil {
		conn.parameters, err = statement.decodeParameters(reader, nullBitmap, conn.parameters[:0])
		defer clear(conn.parameters)
	}
	for index := 0; err == nil && index < len(conn.parameters); index++ {
		parameter := &conn.parameters[index]
		err = checkASCII(parameter.Bytes, conn.InputEncoding.requiresASCIIInput() && parameter.Kind == ParameterString)
	}
	if err != nil {
		return conn.session.RefuseCommand(RefusedCommand{Text: statement.GetText()}, err)
	}
	conn.result.isBinary = true
	return conn.session.Execute(statement.Statement, conn.parameters)
}

func (conn *Conn) storeLongData(reader *payloadReader) {
	statement, err := conn.findStatement(reader)
	if err != nil {
		return // The command has no response; executing the statement reports the ID.
	}
	index := int(reader.readFixed(2))
	switch size := conn.longDataSize + len(reader.remaining); {
	case reader.isMalformed || index >= statement.ParameterCount():
		statement.longDataErr = sqlerror.NewError(sqlerror.CodeWrongArguments, "Long data names parameter %d of %d", index+1, statement.ParameterCount())
	case size > conn.maxPacketSize:
		statement.longDataErr = conn.newPacketSizeError(size)
	case !conn.resizeStatementMemory(len(reader.remaining)):
		statement.longDataErr = conn.newInputMemoryError()
	default:
		if statement.longData == nil {
			statement.longData = map[int][]byte{}
		}
		statement.longData[index] = append(statement.longData[index], reader.remaining...)
		conn.longDataSize = size
	}
}

func (conn *Conn) clearLongData(statement *preparedStatement) {
	for _, data := range statement.longData {
		conn.longDataSize -= len(data)
		conn.resizeStatementMemory(0)
	}
	statement.longData, statement.longDataErr = nil, nil
}

func (conn *Conn) resetStatement(reader *payloadReader) error {
	statement, err := conn.findStatement(reader)
	if err == nil {
		conn.clearLongData(statement)
	}
	return err
}

// closeStatement ignores an unknown ID, because the command has no response.
func (conn *Conn) closeStatement(reader *payloadReader) {
	if statement, err := conn.findStatement(reader); err == nil {
		conn.clearLongData(statement)
		conn.preparedSize -= statement.textSize
		conn.resizeStatementMemory(0)
		conn.statements.removeStatement(statement)
	}
}
