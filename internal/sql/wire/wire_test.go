package wire

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	vitess "github.com/dolthub/vitess/go/mysql"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// echoSession returns a statement's parameters as a row. A text query returns rows
// until it fails.
type echoSession struct {
	conn           *Conn
	parameterCount int
}

func (echoSession) InitDatabase(string) error { return nil }
func (echoSession) Reset() error              { return nil }
func (echoSession) Close()                    {}

func (session echoSession) ParameterCount() int { return session.parameterCount }

func (session echoSession) Prepare(text string) (Statement, []Column, error) {
	return echoSession{conn: session.conn, parameterCount: strings.Count(text, "?")}, nil, nil
}

func (echoSession) RefusePrepare(_ string, cause error) error { return cause }

func (echoSession) RefuseCommand(_ RefusedCommand, cause error) error { return cause }

func (echoSession) GetText() string { return "" }

func (session echoSession) Query(text string) error {
	conn := session.conn
	if strings.HasPrefix(text, "Reader::") {
		file, err := conn.RequestLocalFile(text)
		if err != nil {
			return err
		}
		size, err := io.Copy(io.Discard, file)
		if err = cmp.Or(err, file.Close()); err == nil {
			conn.WriteOK(OK{AffectedRows: uint64(size)})
		}
		return err
	}
	rowCount, _ := strconv.ParseUint(text, 10, 16)
	conn.BeginResultSet(&ColumnSet{Columns: []Column{{Name: "n", Type: TypeInt}}}, Label{})
	for index := range rowCount {
		conn.BeginRow()
		conn.AppendUint(index)
		if err := conn.EndRow(); err != nil {
			return err
		}
	}
	conn.BeginRow()
	return sqlerror.NewError(sqlerror.CodeInterrupted, "failed after %d rows", rowCount)
}

func (session echoSession) Execute(_ Statement, parameters []Parameter) error {
	conn := session.conn
	conn.BeginResultSet(&ColumnSet{Columns: slices.Repeat([]Column{{Type: TypeBlob}}, len(parameters))}, Label{})
	conn.BeginRow()
	for _, parameter := range parameters {
		switch parameter.Kind {
		case ParameterNull:
			conn.AppendNull()
		case ParameterInt:
			conn.AppendInt(parameter.Int)
		case ParameterUint:
			conn.AppendUint(uint64(parameter.Int))
		case ParameterFloat:
			conn.AppendString(fmt.Sprint(parameter.Float))
		default:
			conn.AppendText(parameter.Bytes)
		}
	}
	defer conn.EndResultSet()
	return conn.EndRow()
}

// openEchoServer connects with the credentials and driver parameters of a DSN.
func openEchoServer(t *testing.T, options Options, credentials, parameters string) *sql.DB {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options.MaxPacketSize = cmp.Or(options.MaxPacketSize, 2*maxFrameSize)
	options.OpenSession = func(conn *Conn, login *Login) (Session, error) {
		if !login.MatchesPassword(NewPasswordVerifier("secret")) {
			return nil, sqlerror.NewError(sqlerror.CodeAccessDenied, "denied")
		}
		return echoSession{conn: conn}, nil
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() { _ = Serve(t.Context(), socket, options) }()
		}
	}()
	db, err := sql.Open("mysql", fmt.Sprintf("%s@tcp(%s)/?%s", credentials, listener.Addr(), parameters))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(db.Close(), listener.Close())) })
	return db
}

func requireCode(t *testing.T, expected sqlerror.Code, err error) {
	t.Helper()
	var actual *mysql.MySQLError
	require.ErrorAs(t, err, &actual)
	require.EqualValues(t, expected, actual.Number)
}

func TestHandshakeEnforcesPasswordAndTLS(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	options := Options{TLS: &tls.Config{Certificates: certificateSource.TLS.Certificates}, RequireTLS: true}
	require.NoError(t, openEchoServer(t, options, "user:secret", "tls=skip-verify").Ping())
	requireCode(t, sqlerror.CodeTLSRequired, openEchoServer(t, options, "user:secret", "").Ping())
	requireCode(t, sqlerror.CodeAccessDenied, openEchoServer(t, options, "user:wrong", "tls=skip-verify").Ping())
	requireCode(t, sqlerror.CodeAccessDenied, openEchoServer(t, Options{}, "user", "").Ping())
}

func TestCachingSHA2ResponseMatchesOnlyItsPassword(t *testing.T) {
	login := Login{plugin: cachingSHA2Plugin, challenge: bytes.Repeat([]byte("c"), challengeSize)}
	login.response = vitess.ScrambleCachingSha2Password(login.challenge, []byte("secret"))
	require.True(t, login.MatchesPassword(NewPasswordVerifier("secret")))
	require.False(t, login.MatchesPassword(NewPasswordVerifier("Secret")))
}

func TestErrorAfterRowsKeepsTheConnection(t *testing.T) {
	conn, err := openEchoServer(t, Options{}, "user:secret", "").Conn(t.Context())
	require.NoError(t, err)
	defer conn.Close()
	// Rows that have not been sent yet are discarded with the result set.
	for text, expectedCount := range map[string]int{"3": 0, "60000": 60000} {
		actualCount := 0
		rows, err := conn.QueryContext(t.Context(), text)
		if err == nil {
			for rows.Next() {
				actualCount++
			}
			err = rows.Err()
		}
		requireCode(t, sqlerror.CodeInterrupted, err)
		require.Equal(t, expectedCount, actualCount)
		require.NoError(t, conn.PingContext(t.Context()))
	}
}

func TestParametersRoundTripAcrossFrameBoundaries(t *testing.T) {
	db := openEchoServer(t, Options{}, "user:secret", "")
	var actual [3]string
	var null *string
	require.NoError(t, db.QueryRow("? ? ? ?", -1, uint64(math.MaxUint64), 0.5, nil).Scan(&actual[0], &actual[1], &actual[2], &null))
	require.Equal(t, [3]string{"-1", "18446744073709551615", "0.5"}, actual)
	require.Nil(t, null)

	const rowOverhead = 6 // header, NULL bitmap and length
	for _, size := range []int{0, 251, 1 << 16, maxFrameSize - rowOverhead, maxFrameSize + 1} {
		expected := strings.Repeat("x", size)
		require.NoError(t, db.QueryRow("?", expected).Scan(&actual[0]))
		require.True(t, expected == actual[0], "size %d", size)
	}
}

func TestLongDataIsJoinedAndLimited(t *testing.T) {
	db := openEchoServer(t, Options{MaxPacketSize: 10_000}, "user:secret", "maxAllowedPacket=1024")
	var actual string
	requireCode(t, sqlerror.CodePacketTooLarge, db.QueryRow("?", strings.Repeat("x", 20_000)).Scan(&actual))
	expected := strings.Repeat("abc", 3000)
	require.NoError(t, db.QueryRow("?", expected).Scan(&actual))
	require.Equal(t, expected, actual)
}

func TestLocalFileIsReadToItsEnd(t *testing.T) {
	const expectedSize = 100_000
	mysql.RegisterReaderHandler("rows", func() io.Reader { return bytes.NewReader(make([]byte, expectedSize)) })
	result, err := openEchoServer(t, Options{}, "user:secret", "").Exec("Reader::rows")
	require.NoError(t, err)
	actualSize, err := result.RowsAffected()
	require.NoError(t, err)
	require.EqualValues(t, expectedSize, actualSize)
}

func TestTemporalValuesRoundTrip(t *testing.T) {
	for _, expected := range []string{"2027-03-03 00:00:00", "0001-01-01 23:59:59", "2027-03-03 14:05:00.000120"} {
		require.Equal(t, expected, string(formatTemporal(appendBinaryDateTime(nil, []byte(expected))[1:], TypeDateTime)))
	}
	for _, expected := range []string{"00:00:00", "-838:59:59", "25:00:00.500000"} {
		require.Equal(t, expected, string(formatTemporal(appendBinaryTime(nil, []byte(expected))[1:], TypeTime)))
	}
}

func TestDatetimeParameterKeepsItsOffset(t *testing.T) {
	for minutes, expected := range map[int16]string{300: "+05:00", 0: "+00:00", -210: "-03:30", -30: "-00:30"} {
		encoded := appendFixed([]byte{0xea, 0x07, 3, 1, 12, 0, 0, 0, 0, 0, 0}, uint64(minutes), 2)
		require.Equal(t, "2026-03-01 12:00:00"+expected, string(formatTemporal(encoded, TypeTimestamp)))
	}
}

func FuzzDecodeLogin(f *testing.F) {
	f.Add(append(appendFixed(nil, uint64(serverCapabilities), 8), strings.Repeat("\x00", 24)+"user\x00\x01xdb\x00plugin\x00\x04\x01a\x01b"...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var login Login
		_, err := decodeLogin(payload, &login)
		require.True(t, err == nil || sqlerror.HasCode(err, sqlerror.CodeBadHandshake))
		require.False(t, login.MatchesPassword(PasswordVerifier{}))
	})
}

// FuzzCommand checks that any command yields whole packets in sequence.
func FuzzCommand(f *testing.F) {
	f.Add([]byte("\x17\x01\x00\x00\x00\x00\x01\x00\x00\x00\x00\x01\x01\x00\x0c\x00\x07\x04\xeb\x07\x03\x03"))
	f.Add([]byte("\x18\x01\x00\x00\x00\x01\x00data"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if len(payload) > 0 && (payload[0] == commandQuery || payload[0] == commandChangeUser) {
			return // These may exchange further packets with a client.
		}
		packet := append(appendFixed(nil, uint64(len(payload)), headerSize), payload...)
		conn := &Conn{requestBuffers: &requestBuffers{reader: bufio.NewReader(bytes.NewReader(packet))}, maxPacketSize: 1000, login: &Login{}}
		session := echoSession{conn: conn, parameterCount: 2}
		conn.session = session
		conn.statements.addStatement(preparedStatement{Statement: session, parameterCount: uint16(session.ParameterCount())})
		if err := conn.runCommand(session); err != nil {
			conn.writeError(err)
		}
		for reader, expected := (payloadReader{remaining: conn.output}), byte(1); len(reader.remaining) > 0; expected++ {
			size := reader.readFixed(3)
			require.EqualValues(t, expected, reader.readFixed(1))
			reader.readBytes(size)
			require.False(t, reader.isMalformed)
		}
	})
}
