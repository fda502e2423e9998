package wire

import (
	"fmt"
	"math"
)

const (
	// MaxPreparedStatements limits the open prepared statements of a connection.
	MaxPreparedStatements = 16382
	// MaxPreparedSize limits the total length of their texts.
	MaxPreparedSize = 32 << 20
)

// Statement is a prepared statement.
type Statement interface {
	// ParameterCount returns the number of placeholders.
	ParameterCount() int
	// Columns returns the expected result columns, or nil if there is no result set.
	Columns() []Column
	// Execute writes one OK packet or result set to the connection. parameters
	// and their bytes are valid only during the call.
	Execute(parameters []Parameter) error
}

// ParameterKind selects the field of a Parameter that holds its value.
type ParameterKind uint8

// The kinds from ParameterDecimal on hold their value as text in Bytes.
const (
	ParameterNull ParameterKind = iota
	ParameterInt
	// ParameterUint is an integer above math.MaxInt64; Int holds its bits.
	ParameterUint
	ParameterFloat
	ParameterDecimal
	ParameterString
	// ParameterBinary is a string without a character set. Many drivers send
	// binary values as ParameterString instead.
	ParameterBinary
	// ParameterTemporal is a date, a time or both, in the format of an SQL literal.
	ParameterTemporal
)

// Parameter is the value of one placeholder.
type Parameter struct {
	Kind  ParameterKind
	Int   int64
	Float float64
	Bytes []byte
}

type preparedStatement struct {
	Statement
	id       uint32
	textSize int
	// parameterTypes has two bytes per parameter. Clients send it only when it changes.
	parameterTypes []byte
	longData       map[int][]byte
	// longDataErr is reported by the next execution, because sending long data has no response.
	longDataErr error
}

// CheckPreparedLimits checks the number of prepared statements and the total size of their texts.
func CheckPreparedLimits(count, size int) error {
	if count > MaxPreparedStatements || size > MaxPreparedSize {
		return NewError(CodeTooManyPreparedStatements, "A connection can hold at most %d prepared statements with %d bytes of text",
			MaxPreparedStatements, MaxPreparedSize)
	}
	return nil
}

func (conn *Conn) prepareStatement(session Session, text string) error {
	if err := CheckPreparedLimits(len(conn.statements)+1, conn.preparedSize+len(text)); err != nil {
		return err
	}
	statement, err := session.Prepare(text)
	if err != nil {
		return err
	}
	columns, parameterCount := statement.Columns(), statement.ParameterCount()
	if max(parameterCount, len(columns)) > math.MaxUint16 {
		return NewError(CodeTooManyPlaceholders, "Prepared statement has %d placeholders and %d columns; the limit of each is %d",
			parameterCount, len(columns), math.MaxUint16)
	}
	if conn.statements == nil {
		conn.statements = map[uint32]*preparedStatement{}
	}
	conn.lastStatementID++
	for conn.lastStatementID == 0 || conn.statements[conn.lastStatementID] != nil {
		conn.lastStatementID++
	}
	conn.statements[conn.lastStatementID] = &preparedStatement{Statement: statement, id: conn.lastStatementID, textSize: len(text)}
	conn.preparedSize += len(text)

	conn.beginPacket()
	output := appendFixed(append(conn.output, markerOK), uint64(conn.lastStatementID), 4)
	output = appendFixed(output, uint64(len(columns)), 2)
	output = appendFixed(output, uint64(parameterCount), 2)
	conn.output = append(output, 0, 0, 0) // filler and warning count
	conn.endPacket()
	placeholders := make([]Column, parameterCount)
	for index := range placeholders {
		placeholders[index] = Column{Name: "?", Type: TypeVarString, CollationID: CollationBinary}
	}
	conn.writeColumns(placeholders, Label{})
	conn.writeColumns(columns, Label{})
	return nil
}

func (conn *Conn) findStatement(reader *payloadReader) (*preparedStatement, error) {
	id := uint32(reader.readFixed(4))
	statement := conn.statements[id]
	if statement == nil {
		return nil, NewError(CodeUnknownStatement, "Unknown prepared statement handler (%d)", id)
	}
	return statement, nil
}

func (conn *Conn) executeStatement(reader *payloadReader) error {
	statement, err := conn.findStatement(reader)
	if err != nil {
		return err
	}
	defer conn.clearLongData(statement)
	// A server may decline to open the cursor that the flags request; the client
	// then reads the complete result set.
	reader.readBytes(5) // cursor flags and iteration count
	if statement.longDataErr != nil {
		return statement.longDataErr
	}
	if conn.parameters, err = statement.decodeParameters(reader, conn.parameters[:0]); err != nil {
		return err
	}
	defer clear(conn.parameters)
	conn.result.isBinary = true
	return statement.Execute(conn.parameters)
}

func (statement *preparedStatement) decodeParameters(reader *payloadReader, parameters []Parameter) ([]Parameter, error) {
	count := statement.ParameterCount()
	if count == 0 {
		return parameters, nil
	}
	nullBitmap := reader.readBytes(uint64(count+7) / 8)
	if hasTypes := reader.readFixed(1) != 0; hasTypes {
		statement.parameterTypes = append(statement.parameterTypes[:0], reader.readBytes(2*uint64(count))...)
	}
	if reader.isMalformed || len(statement.parameterTypes) != 2*count {
		return nil, NewError(CodeMalformedPacket, "Malformed packet: expected the types of %d parameters", count)
	}
	for index := range count {
		columnType, isUnsigned := ColumnType(statement.parameterTypes[2*index]), statement.parameterTypes[2*index+1]&0x80 != 0
		var parameter Parameter
		if data, isLong := statement.longData[index]; isLong {
			parameter = Parameter{Kind: getTextKind(columnType), Bytes: data}
		} else if nullBitmap[index/8]&(1<<(index%8)) == 0 {
			parameter = decodeParameter(reader, columnType, isUnsigned)
		}
		if reader.isMalformed {
			return nil, NewError(CodeMalformedPacket, "Malformed packet: parameter %d of %d is truncated", index+1, count)
		}
		if math.IsNaN(parameter.Float) || math.IsInf(parameter.Float, 0) {
			return nil, NewError(CodeWrongArguments, "Parameter %d is %v, which SQL cannot represent", index+1, parameter.Float)
		}
		parameters = append(parameters, parameter)
	}
	return parameters, nil
}

func decodeParameter(reader *payloadReader, columnType ColumnType, isUnsigned bool) Parameter {
	if size := columnType.getIntegerSize(); size > 0 {
		value := int64(reader.readFixed(size))
		if isUnsigned && value < 0 {
			return Parameter{Kind: ParameterUint, Int: value}
		}
		if unusedBits := 64 - 8*size; !isUnsigned {
			value = value << unusedBits >> unusedBits
		}
		return Parameter{Kind: ParameterInt, Int: value}
	}
	switch columnType {
	case TypeNull:
		return Parameter{}
	case TypeFloat:
		return Parameter{Kind: ParameterFloat, Float: float64(math.Float32frombits(uint32(reader.readFixed(4))))}
	case TypeDouble:
		return Parameter{Kind: ParameterFloat, Float: math.Float64frombits(reader.readFixed(8))}
	case TypeDate, TypeDateTime, TypeTimestamp, TypeTime:
		return Parameter{Kind: ParameterTemporal, Bytes: formatTemporal(reader.readLengthPrefixed(), columnType)}
	default:
		return Parameter{Kind: getTextKind(columnType), Bytes: reader.readLengthPrefixed()}
	}
}

func getTextKind(columnType ColumnType) ParameterKind {
	switch columnType {
	case typeOldDecimal, TypeDecimal:
		return ParameterDecimal
	case typeTinyBlob, typeMediumBlob, typeLongBlob, TypeBlob, TypeBit:
		return ParameterBinary
	default:
		return ParameterString
	}
}

// formatTemporal converts the binary form of a date or time to text. The form
// omits trailing fields that are zero, which is what reading past the end yields.
func formatTemporal(encoded []byte, columnType ColumnType) []byte {
	fields := payloadReader{remaining: encoded}
	text := make([]byte, 0, len("2006-01-02 15:04:05.000000"))
	var hours uint64
	if columnType == TypeTime {
		if isNegative := fields.readFixed(1) != 0; isNegative {
			text = append(text, '-')
		}
		hours = 24 * fields.readFixed(4)
	} else {
		text = fmt.Appendf(text, "%04d-%02d-%02d", fields.readFixed(2), fields.readFixed(1), fields.readFixed(1))
		if columnType == TypeDate {
			return text
		}
		text = append(text, ' ')
	}
	text = fmt.Appendf(text, "%02d:%02d:%02d", hours+fields.readFixed(1), fields.readFixed(1), fields.readFixed(1))
	if microseconds := fields.readFixed(4); microseconds != 0 {
		text = fmt.Appendf(text, ".%06d", microseconds)
	}
	return text
}

func (conn *Conn) storeLongData(reader *payloadReader) {
	statement, err := conn.findStatement(reader)
	if err != nil {
		return // The command has no response; executing the statement reports the ID.
	}
	index := int(reader.readFixed(2))
	switch size := conn.longDataSize + len(reader.remaining); {
	case reader.isMalformed || index >= statement.ParameterCount():
		statement.longDataErr = NewError(CodeWrongArguments, "Long data names parameter %d of %d", index+1, statement.ParameterCount())
	case size > conn.maxPacketSize:
		statement.longDataErr = conn.newPacketSizeError(size)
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
		delete(conn.statements, statement.id)
	}
}
