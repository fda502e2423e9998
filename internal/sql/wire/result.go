package wire

import (
	"bytes"
	"fmt"
	"math"
	"strconv"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// Status is the set of server status flags.
type Status uint16

// Status flags.
const (
	StatusInTransaction Status = 1 << 0
	StatusAutocommit    Status = 1 << 1
	StatusMoreResults   Status = 1 << 3
)

// OK is the result of a statement without a result set.
type OK struct {
	AffectedRows uint64
	LastInsertID uint64
	// Info is text that interactive clients print.
	Info string
}

// resultState tracks the result set being written.
type resultState struct {
	isBinary bool
	columns  []Column // nil outside a result set
	// start and startSequence allow the result set to be discarded until isFlushed.
	start         int
	startSequence byte
	isFlushed     bool
	isRowOpen     bool
	columnIndex   int
	valueErr      error
}

// WriteOK writes the result of a statement without a result set.
func (conn *Conn) WriteOK(ok OK) {
	conn.beginPacket()
	output := appendLength(append(conn.output, markerOK), ok.AffectedRows)
	output = appendLength(output, ok.LastInsertID)
	output = appendFixed(output, uint64(conn.Status), 2)
	conn.output = appendFixed(output, uint64(conn.WarningCount), 2)
	if ok.Info != "" {
		conn.output = appendLengthPrefixed(conn.output, ok.Info)
	}
	conn.endPacket()
}

func (conn *Conn) writeEOF() {
	conn.beginPacket()
	conn.output = appendFixed(append(conn.output, markerEOF), uint64(conn.WarningCount), 2)
	conn.output = appendFixed(conn.output, uint64(conn.Status), 2)
	conn.endPacket()
}

// BeginResultSet starts a result set with at least one column.
// Each row is written with BeginRow, one
// Append call per column, and EndRow; the connection chooses the text or the
// binary row format.
func (conn *Conn) BeginResultSet(set *ColumnSet, label Label) {
	columns := set.Columns
	conn.result = resultState{isBinary: conn.result.isBinary, columns: columns, start: len(conn.output), startSequence: conn.sequence}
	conn.beginPacket()
	conn.output = appendLength(conn.output, uint64(len(columns)))
	conn.endPacket()
	conn.writeColumnSet(set, label)
	conn.writeEOF()
}

// EndResultSet completes the result set with the current Status and WarningCount.
func (conn *Conn) EndResultSet() {
	conn.result.columns = nil
	conn.writeEOF()
}

// DiscardResultSet removes an incomplete result set, if there is one, so that
// its statement can run again. It returns false if rows have already been sent;
// the response can then only end with an error.
func (conn *Conn) DiscardResultSet() bool {
	result := &conn.result
	switch {
	case result.columns == nil:
		return true
	case !result.isFlushed:
		conn.output, conn.sequence, result.columns = conn.output[:result.start], result.startSequence, nil
		return true
	case result.isRowOpen:
		conn.output, result.isRowOpen = conn.output[:conn.packetStart], false
	}
	return false
}

// binaryNullOffset is the number of reserved bits in a binary row's NULL bitmap.
const binaryNullOffset = 2

// BeginRow starts a row.
func (conn *Conn) BeginRow() {
	conn.beginPacket()
	conn.result.isRowOpen, conn.result.columnIndex = true, 0
	if conn.result.isBinary {
		bitmapSize := (len(conn.result.columns) + binaryNullOffset + 7) / 8
		conn.output = append(conn.output, make([]byte, 1+bitmapSize)...)
	}
}

// EndRow completes a row, and sends the buffered rows if there are enough. It
// fails if a value did not fit its column's type or the client is gone.
func (conn *Conn) EndRow() error {
	if conn.result.valueErr != nil {
		return conn.result.valueErr
	}
	conn.endPacket()
	conn.result.isRowOpen = false
	if len(conn.output) < flushThreshold {
		return nil
	}
	conn.result.isFlushed = true
	return conn.flush()
}

func (conn *Conn) advanceColumn() *Column {
	conn.result.columnIndex++
	return &conn.result.columns[conn.result.columnIndex-1]
}

// AppendNull appends NULL to the row.
func (conn *Conn) AppendNull() {
	if conn.result.isBinary {
		bit := conn.result.columnIndex + binaryNullOffset
		conn.output[conn.packetStart+headerSize+1+bit/8] |= 1 << (bit % 8)
	} else {
		conn.output = append(conn.output, markerNull)
	}
	conn.advanceColumn()
}

// AppendInt appends a signed integer to the row.
func (conn *Conn) AppendInt(value int64) {
	if conn.expectsBinaryInteger() {
		conn.appendBinaryInteger(conn.advanceColumn(), uint64(value), value < 0)
		return
	}
	var text [20]byte
	conn.AppendText(strconv.AppendInt(text[:0], value, 10))
}

// AppendUint appends an unsigned integer to the row.
func (conn *Conn) AppendUint(value uint64) {
	if conn.expectsBinaryInteger() {
		conn.appendBinaryInteger(conn.advanceColumn(), value, false)
		return
	}
	var text [20]byte
	conn.AppendText(strconv.AppendUint(text[:0], value, 10))
}

// UsesBinaryRows reports whether the running command returns its rows in the binary protocol.
func (conn *Conn) UsesBinaryRows() bool { return conn.result.isBinary }

func (conn *Conn) expectsBinaryInteger() bool {
	return conn.result.isBinary && conn.result.columns[conn.result.columnIndex].Type.getIntegerSize() > 0
}

// appendBinaryInteger fails the row instead of truncating a value that is wider
// than its column.
func (conn *Conn) appendBinaryInteger(column *Column, bits uint64, isNegative bool) {
	size := column.Type.getIntegerSize()
	var fits bool
	switch {
	case column.Flags&FlagUnsigned != 0:
		fits = !isNegative && bits>>(8*size) == 0
	case isNegative:
		fits = ^bits>>(8*size-1) == 0
	default:
		fits = bits>>(8*size-1) == 0
	}
	if !fits {
		conn.result.valueErr = sqlerror.NewError(sqlerror.CodeOutOfRange, "Out of range value for result column '%s'", column.Name)
	}
	conn.output = appendFixed(conn.output, bits, size)
}

// AppendString appends the value of a string, DECIMAL, BIT or JSON column, whose
// text and binary forms are the same.
func (conn *Conn) AppendString(value string) {
	if conn.needsResultConversion(conn.advanceColumn()) {
		conn.appendConvertedText(value)
	} else {
		conn.output = appendLengthPrefixed(conn.output, value)
	}
}

// AppendText appends a value of any type, given in the form of the text protocol.
func (conn *Conn) AppendText(text []byte) {
	column := conn.advanceColumn()
	if conn.needsResultConversion(column) {
		conn.appendConvertedText(string(text))
	} else if !conn.result.isBinary {
		conn.output = appendLengthPrefixed(conn.output, text)
	} else if err := conn.appendBinaryValue(column, text); err != nil {
		conn.result.valueErr = fmt.Errorf("encode result column %q: %w", column.Name, err)
	}
}

func (conn *Conn) appendBinaryValue(column *Column, text []byte) error {
	switch column.Type {
	case TypeTinyInt, TypeSmallInt, TypeYear, TypeMediumInt, TypeInt, TypeBigInt:
		digits, isNegative := bytes.CutPrefix(text, []byte("-"))
		bits, err := strconv.ParseUint(string(digits), 10, 64)
		if isNegative {
			bits = -bits
		}
		conn.appendBinaryInteger(column, bits, isNegative && bits != 0)
		return err
	case TypeFloat:
		value, err := strconv.ParseFloat(string(text), 32)
		conn.output = appendFixed(conn.output, uint64(math.Float32bits(float32(value))), 4)
		return err
	case TypeDouble:
		value, err := strconv.ParseFloat(string(text), 64)
		conn.output = appendFixed(conn.output, math.Float64bits(value), 8)
		return err
	case TypeDate, TypeDateTime, TypeTimestamp:
		conn.output = appendBinaryDateTime(conn.output, text)
	case TypeTime:
		conn.output = appendBinaryTime(conn.output, text)
	default:
		conn.output = appendLengthPrefixed(conn.output, text)
	}
	return nil
}

// splitTemporal returns the numbers of a date or time in order, and its fraction.
func splitTemporal(text []byte) (fields [6]uint64, microseconds uint64) {
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	index := 0
	for _, character := range whole {
		if character < '0' || character > '9' {
			index++
		} else if index < len(fields) {
			fields[index] = 10*fields[index] + uint64(character-'0')
		}
	}
	for digitIndex := range 6 {
		microseconds *= 10
		if digitIndex < len(fraction) {
			microseconds += uint64(fraction[digitIndex] - '0')
		}
	}
	return fields, microseconds
}

func appendBinaryDateTime(buffer, text []byte) []byte {
	fields, microseconds := splitTemporal(text)
	size := 4
	if microseconds != 0 {
		size = 11
	} else if fields[3]|fields[4]|fields[5] != 0 {
		size = 7
	}
	end := len(buffer) + 1 + size
	buffer = appendFixed(append(buffer, byte(size)), fields[0], 2)
	buffer = append(buffer, byte(fields[1]), byte(fields[2]), byte(fields[3]), byte(fields[4]), byte(fields[5]))
	return appendFixed(buffer, microseconds, 4)[:end]
}

func appendBinaryTime(buffer, text []byte) []byte {
	var sign byte
	if magnitude, isNegative := bytes.CutPrefix(text, []byte("-")); isNegative {
		text, sign = magnitude, 1
	}
	fields, microseconds := splitTemporal(text)
	size := 8
	if microseconds != 0 {
		size = 12
	}
	end := len(buffer) + 1 + size
	buffer = appendFixed(append(buffer, byte(size), sign), fields[0]/24, 4)
	buffer = append(buffer, byte(fields[0]%24), byte(fields[1]), byte(fields[2]))
	return appendFixed(buffer, microseconds, 4)[:end]
}
