package wire

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// recordingSession passes the parameters of each execution to a function.
type recordingSession struct {
	echoSession
	record func([]Parameter)
}

func (session recordingSession) Execute(_ Statement, parameters []Parameter) error {
	session.record(parameters)
	return nil
}

// encodeExecution returns a COM_STMT_EXECUTE of the first statement, with the value bits for each parameter but the last.
// It omits the types if numberType is TypeNull.
func encodeExecution(parameterCount int, numberType ColumnType, bits uint64, lastValue []byte) []byte {
	payload := append([]byte{commandExecute, 1, 0, 0, 0, 0, 1, 0, 0, 0}, make([]byte, (parameterCount+7)/8)...)
	if numberType == TypeNull {
		payload = append(payload, 0)
	} else {
		payload = append(append(payload, 1), bytes.Repeat([]byte{byte(numberType), 0}, parameterCount-1)...)
		payload = append(payload, byte(TypeVarString), 0)
	}
	return append(append(payload, bytes.Repeat(appendFixed(nil, bits, 8), parameterCount-1)...), lastValue...)
}

// MariaDB Connector/C sends types only in the first execution after they were bound, even if that fails.
func TestRetryAfterRefusedExecutionHasItsValues(t *testing.T) {
	const maxPacketSize = 1 << 20
	bits, short := math.Float64bits(41.5), appendLengthPrefixed(nil, "short")
	encodeLongData := func(index byte, data string) []byte {
		return append([]byte{commandSendLongData, 1, 0, 0, 0, index, 0}, data...)
	}
	for name, refusal := range map[string]struct {
		code       sqlerror.Code
		longData   []byte
		lastValue  []byte
		isPoolFull bool
	}{
		"input pool":      {code: sqlerror.CodeOverloaded, lastValue: appendLengthPrefixed(nil, strings.Repeat("x", 200_000)), isPoolFull: true},
		"packet size":     {code: sqlerror.CodePacketTooLarge, lastValue: appendLengthPrefixed(nil, strings.Repeat("x", maxPacketSize))},
		"long data error": {code: sqlerror.CodeWrongArguments, longData: []byte{commandSendLongData, 1, 0, 0, 0, 255, 255}, lastValue: short},
		"with long data":  {code: sqlerror.CodePacketTooLarge, longData: encodeLongData(0, "earlier"), lastValue: make([]byte, maxPacketSize)},
		"truncated value": {code: sqlerror.CodeMalformedPacket, lastValue: short[:2]},
	} {
		for _, parameterCount := range []int{2, 5000} {
			t.Run(name, func(t *testing.T) {
				var actual []Parameter
				var input bytes.Buffer
				conn, pool := newConn(nil), &memorybudget.Pool{Limit: 8 * maxPacketSize}
				conn.reader.Reset(&input)
				conn.maxPacketSize, conn.commandMemory.Pool, conn.statementMemory.Pool = maxPacketSize, pool, pool
				session := recordingSession{echoSession{conn, parameterCount}, func(parameters []Parameter) { actual = append(actual[:0], parameters...) }}
				conn.session = session
				conn.statements.addStatement(preparedStatement{Statement: session, parameterCount: uint16(parameterCount)})
				runCommand := func(payload []byte) error {
					input.Write(append(appendFixed(nil, uint64(len(payload)), headerSize), payload...))
					conn.sequence = 0
					defer conn.releaseInput()
					return conn.runCommand(session)
				}
				require.NoError(t, runCommand(encodeExecution(parameterCount, TypeBigInt, 7, short)))

				others := memorybudget.Reservation{Pool: pool}
				require.True(t, !refusal.isPoolFull || others.GrowTo(pool.Limit))
				if refusal.longData != nil {
					require.NoError(t, runCommand(refusal.longData))
				}
				err := runCommand(encodeExecution(parameterCount, TypeDouble, bits, refusal.lastValue))
				require.True(t, sqlerror.HasCode(err, refusal.code), err)
				others.Release()

				require.NoError(t, runCommand(encodeExecution(parameterCount, TypeNull, bits, short)))
				require.Equal(t, Parameter{Kind: ParameterFloat, Float: 41.5}, actual[0])
				require.Equal(t, Parameter{Kind: ParameterFloat, Float: 41.5}, actual[parameterCount-2])
				require.Equal(t, Parameter{Kind: ParameterString, Bytes: []byte("short")}, actual[parameterCount-1])
			})
		}
	}
}
