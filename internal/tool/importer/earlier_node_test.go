package importer

import (
	"encoding/binary"
	"io"
	"iter"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
)

// emulateSecondRelease connects the importer through a secondReleaseProxy. The table must have the columns n and previous.
func (f *fixture) emulateSecondRelease() {
	config, err := mysql.ParseDSN(f.node.FormatDSN(f.user, f.password))
	require.NoError(f.t, err)
	listener, err := new(net.ListenConfig).Listen(f.ctx, "tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { listener.Close() })
	ctx, nodeNetwork, nodeAddress := f.ctx, config.Net, config.Addr
	config.Net, config.Addr = "tcp", listener.Addr().String()
	f.proxyDSN = config.FormatDSN()
	go func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer downstream.Close()
				if upstream, err := new(net.Dialer).DialContext(ctx, nodeNetwork, nodeAddress); err == nil {
					proxy := &secondReleaseProxy{upstream: upstream, downstream: downstream}
					go proxy.forwardRequests()
					proxy.forwardReplies()
				}
			}()
		}
	}()
}

// secondReleaseProxy gives one connection these properties of the second release:
//
//   - LEDGER_CHANGES has no entries for schema statements, ends with ledger_new_row, and needs a default database.
//   - A COMMIT without writes removes the idempotency key.
type secondReleaseProxy struct {
	upstream, downstream net.Conn
	discardsNextReply    atomic.Bool
}

var changesCallPattern = regexp.MustCompile(`LEDGER_CHANGES\([^)]*\)`)

func (proxy *secondReleaseProxy) forwardRequests() {
	const rowChanges = "(SELECT ledger_height, ledger_position, ledger_time, ledger_party, ledger_user, ledger_operation, n, previous, ledger_old_row, ledger_new_row " +
		"FROM $0 WHERE ledger_operation IN ('insert', 'update', 'delete', 'copy') AND (SELECT COUNT(*) FROM t) >= 0) AS row_changes"
	const setKey, commit = "\x03SET idempotency_key = ", "\x03COMMIT"
	defer proxy.upstream.Close()
	var followsSetKey, followsEmptyCommit bool
	for sequence, payload := range readPackets(proxy.downstream) {
		if followsEmptyCommit {
			proxy.discardsNextReply.Store(true)
			writePacket(proxy.upstream, 0, setKey+"''")
		}
		followsSetKey, followsEmptyCommit = strings.HasPrefix(payload, setKey), followsSetKey && payload == commit
		writePacket(proxy.upstream, sequence, changesCallPattern.ReplaceAllString(payload, rowChanges))
	}
}

func (proxy *secondReleaseProxy) forwardReplies() {
	for sequence, payload := range readPackets(proxy.upstream) {
		if !proxy.discardsNextReply.Swap(false) {
			writePacket(proxy.downstream, sequence, payload)
		}
	}
}

// readPackets yields the sequence number and payload of each MySQL packet until the connection ends.
func readPackets(conn net.Conn) iter.Seq2[uint32, string] {
	return func(yield func(uint32, string) bool) {
		for header := uint32(0); binary.Read(conn, binary.LittleEndian, &header) == nil; {
			payload := make([]byte, header&(1<<24-1))
			if _, err := io.ReadFull(conn, payload); err != nil || !yield(header>>24, string(payload)) {
				return
			}
		}
	}
}

// writePacket ignores errors, because the connection's reader also gets one.
func writePacket(conn net.Conn, sequence uint32, payload string) {
	_, _ = conn.Write(append(binary.LittleEndian.AppendUint32(nil, sequence<<24|uint32(len(payload))), payload...))
}

func TestSecondReleaseResumesAnImport(t *testing.T) {
	for _, columns := range []string{"n INT, previous INT", "n INT PRIMARY KEY, previous INT"} {
		f := newFixture(t, columns)
		f.emulateSecondRelease()
		f.requireImport(formatSequence(10), Options{}, 10, 0)
		f.requireImport(formatSequence(20), Options{SkipsComparison: true}, 10, 10)
		f.requireImport(formatSequence(25), Options{}, 5, 20)
		require.Equal(t, "25 25 25", f.queryText(summaryQuery))
	}
}

func TestSecondReleaseNeedsNoDatabaseInTheDSN(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	f.emulateSecondRelease()
	f.execute("INSERT INTO t VALUES (3, 2)")
	config, err := mysql.ParseDSN(f.proxyDSN)
	require.NoError(t, err)
	options, file := Options{Table: config.DBName + ".t", Progress: cli.NewProgress(io.Discard)}, strings.NewReader(formatSequence(2))
	config.DBName = ""
	_, err = Run(f.ctx, config.FormatDSN(), io.NewSectionReader(file, 0, file.Size()), options)
	require.NoError(t, err)
	require.Equal(t, "3 3 3", f.queryText(summaryQuery))
}

func TestSecondReleaseAcceptsASecondFile(t *testing.T) {
	f := newFixture(t, "n INT, previous INT")
	f.emulateSecondRelease()
	f.requireImport(formatSequence(2), Options{}, 2, 0)
	f.requireImport("n,previous\n3,2\n", Options{}, 1, 0)
	f.requireImport(formatSequence(2), Options{}, 0, 2)
	f.execute("UPDATE t SET previous = 9 WHERE n = 3")
	_, err := f.importFile("n,previous\n4,3\n3,2\n", Options{})
	require.ErrorContains(t, err, "holds updated versions of line 3")
	require.Equal(t, "3 3 3", f.queryText(summaryQuery))
}

func TestSecondReleaseGetsNoDuplicatesAfterSchemaStatements(t *testing.T) {
	t.Run("reverted default", func(t *testing.T) {
		f := newFixture(t, "n INT, previous INT NOT NULL DEFAULT 0")
		f.emulateSecondRelease()
		for range 20 { // The bisection for the CREATE TABLE does not reach the later heights.
			f.execute("INSERT INTO t VALUES (100, 0)")
		}
		f.execute("ALTER TABLE t ALTER previous SET DEFAULT 7")
		f.requireImport(formatSequence(1), Options{}, 1, 0)
		f.execute("ALTER TABLE t ALTER previous SET DEFAULT 0")
		_, err := f.importFile(formatSequence(2), Options{})
		require.ErrorContains(t, err, "already holds line 2")
	})
	t.Run("renamed table", func(t *testing.T) {
		f := newFixture(t, "n INT, previous INT")
		f.emulateSecondRelease()
		f.execute("CREATE TABLE complete (n INT, previous INT)")
		f.execute("INSERT INTO complete VALUES (1, NULL), (2, 1)")
		f.requireImport(formatSequence(1), Options{chunkRows: 1}, 1, 0)
		f.execute("RENAME TABLE t TO incomplete, complete TO t")
		_, err := f.importFile(formatSequence(2), Options{chunkRows: 1})
		require.ErrorContains(t, err, "already holds line 3")
	})
}
