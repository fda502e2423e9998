package importer

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	server "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// fixture is a server with the table t.
type fixture struct {
	t       *testing.T
	ctx     context.Context
	network *sqltest.Network
	node    *sqltest.Node
	db      *sql.DB
	// dsnSuffix holds the parameters of the importer's DSN, with the leading "?".
	dsnSuffix string
	// proxyDSN, unless empty, replaces the node's DSN for the importer.
	proxyDSN string
	// user and password are the importer's.
	user, password string
}

func newFixture(t *testing.T, columns string) *fixture {
	network := sqltest.NewNetwork(t, nil)
	network.Replay.Now = proof.NewTimestamp(time.Now()) // The client's idempotency keys name the day.
	f := (&fixture{t: t, network: network}).startSibling(nil)
	f.execute("CREATE TABLE t (" + columns + ")")
	return f
}

// startSibling returns a fixture that imports through a new node. With editConfig, its queries still use f's node.
func (f *fixture) startSibling(editConfig func(*server.Config)) *fixture {
	node := f.network.StartNode(1, editConfig)
	node.ReportsReceiptHeight.Store(true)
	sibling := &fixture{t: f.t, ctx: f.t.Context(), network: f.network, node: node, db: f.db, user: sqltest.AdminUser, password: sqltest.AdminPassword}
	if editConfig == nil {
		sibling.db = node.OpenDB("")
	}
	return sibling
}

// runBeforeCommit calls run once, while the node's commit with that number, counted from now, is in flight.
func (f *fixture) runBeforeCommit(number int32, run func()) {
	var commitCount atomic.Int32
	f.node.BeforeCommit.Store(new(func() error {
		if commitCount.Add(1) == number {
			run()
		}
		return nil
	}))
}

func (f *fixture) execute(statement string) {
	_, err := f.db.Exec(statement)
	require.NoError(f.t, err)
}

func (f *fixture) queryText(query string) string { return sqltest.QueryText(f.t, f.db, query) }

func (f *fixture) importFile(content string, options Options) (*Report, error) {
	options.Name = cmp.Or(options.Name, "rows.csv")
	options.Table, options.Progress, options.chunkRows = cmp.Or(options.Table, "t"), cli.NewProgress(io.Discard), cmp.Or(options.chunkRows, 10)
	return Run(f.ctx, cmp.Or(f.proxyDSN, f.node.FormatDSN(f.user, f.password))+f.dsnSuffix, io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))), options)
}

func (f *fixture) requireImport(content string, options Options, expectedCount, expectedResumedCount int) *Report {
	f.t.Helper()
	report, err := f.importFile(content, options)
	require.NoError(f.t, err)
	require.Equal(f.t, []int{expectedCount, expectedResumedCount}, []int{report.RowCount, report.ResumedRowCount})
	return report
}

// formatSequence returns a file whose row n, on line n+1, holds n and n-1.
func formatSequence(rowCount int) string {
	content := "n,previous\n1,\n"
	for n := 2; n <= rowCount; n++ {
		content += fmt.Sprintf("%d,%d\n", n, n-1)
	}
	return content
}

const summaryQuery = "SELECT COUNT(*), COUNT(DISTINCT n), MAX(n) FROM t"

// The table has no key, so only the progress row prevents duplicates.
func TestResumeImportsEachRowOnce(t *testing.T) {
	f, content := newFixture(t, "n INT, previous INT"), formatSequence(95)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var commitCount atomic.Int32
	f.node.BeforeCommit.Store(new(func() error {
		switch commitCount.Add(1) {
		case 2:
			return txn.ErrOverloaded
		case 3:
			return &txn.UnknownOutcomeError{}
		case 6:
			interrupt() // This commit succeeds, but the importer does not wait for its reply.
		}
		return nil
	}))
	f.ctx = ctx
	_, err := f.importFile(content, Options{})
	require.ErrorIs(t, err, context.Canceled)

	f.ctx = t.Context()
	report, err := f.importFile(content, Options{})
	require.NoError(t, err)
	require.Contains(t, []int{30, 40}, report.ResumedRowCount)
	require.Equal(t, "95 95 95", f.queryText(summaryQuery))

	f.requireImport(strings.ReplaceAll(content, ",", ";"), Options{}, 0, 95)
	f.requireImport(content, Options{Restarts: true}, 95, 0)
	f.requireImport(content, Options{}, 0, 95)
	require.Equal(t, "190 95 95", f.queryText(summaryQuery))
	f.execute("TRUNCATE t")
	f.requireImport(content, Options{}, 95, 0)
}

func TestResumeAfterCorrectingRejectedRow(t *testing.T) {
	f, content := newFixture(t, "n INT, previous INT, CONSTRAINT allowed CHECK (n <> 37)"), formatSequence(95)
	_, err := f.importFile(content, Options{})
	require.Regexp(t, `line 38: .*'allowed'.*\nAt least the 30 rows up to line 31 are imported`, err)
	require.Equal(t, "30 30 30", f.queryText(summaryQuery))
	content = strings.Replace(content, "37,36\n", "", 1)
	f.requireImport(content, Options{IsDryRun: true}, 64, 30)
	f.requireImport(content, Options{}, 64, 30)
	require.Equal(t, "94 94 95", f.queryText(summaryQuery))
}

func TestRowsAreInsertedInFileOrder(t *testing.T) {
	f := newFixture(t, "id INT AUTO_INCREMENT PRIMARY KEY, n INT UNIQUE, previous INT, FOREIGN KEY (previous) REFERENCES t (n)")
	require.Contains(t, f.requireImport(formatSequence(95), Options{IsDryRun: true}, 95, 0).String(), "95 rows were not checked")
	f.requireImport(formatSequence(95), Options{}, 95, 0)
	f.requireImport("id,n\n0,0\n", Options{Name: "zero.csv"}, 1, 0)
	require.Equal(t, "96", f.queryText("SELECT COUNT(*) FROM t WHERE id = n"))
}

func TestDryRunChecksConstraintsWithoutWriting(t *testing.T) {
	f := newFixture(t, "n INT PRIMARY KEY, previous INT")
	f.execute("INSERT INTO t (n) VALUES (60)")
	height := f.node.Store().Height()
	f.requireImport(formatSequence(59), Options{IsDryRun: true}, 59, 0)
	_, err := f.importFile(formatSequence(95), Options{IsDryRun: true})
	require.Regexp(t, `line 61: .*Duplicate entry '60'`, err)
	require.Equal(t, height, f.node.Store().Height())

	f.execute("ALTER TABLE t ADD FOREIGN KEY (previous) REFERENCES t (n)")
	require.Contains(t, f.requireImport(formatSequence(59), Options{IsDryRun: true}, 59, 0).String(), "49 rows were not checked")
}

func TestUpdateIsNeverSkipped(t *testing.T) {
	f := newFixture(t, "n INT PRIMARY KEY, price INT, note TEXT")
	f.execute("INSERT INTO t VALUES (1, 5, 'kept')")
	for _, price := range []string{"10", "20", "10", "10"} {
		f.requireImport("n,price\n2,7\n1,"+price, Options{UpdatesExisting: true}, 2, 0)
		require.Equal(t, price+" kept,7 -", f.queryText("SELECT price, note FROM t ORDER BY n"))
	}
}

func TestUpdateStoresEveryLine(t *testing.T) {
	f, options := newFixture(t, "id INT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(9) UNIQUE, price INT"), Options{UpdatesExisting: true}
	f.execute("INSERT INTO t VALUES (1, 'ash', 5)")
	f.requireImport("id,code,price\n2,ash,20\n1,birch,10\n", options, 2, 0)
	require.Equal(t, "1 birch 10,2 ash 20", f.queryText("SELECT * FROM t ORDER BY id"))
	f.requireImport("id,code,price\n7,birch,11\n,ash,21\n", options, 2, 0)
	require.Equal(t, "2 ash 21,7 birch 11", f.queryText("SELECT * FROM t ORDER BY id"))
	_, err := f.importFile("id,code,price\n,ash,22\n2,oak,30\n", options)
	require.ErrorContains(t, err, "line 2 has no primary key, so line 3 could overwrite the same row")
}

func TestDryRunChecksUpdatePolicy(t *testing.T) {
	for _, key := range []string{"id INT PRIMARY KEY", "id INT UNIQUE", "serial INT AUTO_INCREMENT PRIMARY KEY, id INT UNIQUE"} {
		f := newFixture(t, key+", price INT) POLICY (UPDATE CHECK (NEW.price <= OLD.price), INSERT CHECK (price > 0 AND CURRENT_PARTY() = 'party1')")
		f.execute("INSERT INTO t (id, price) VALUES (1, 5), (2, 5)")
		header, prefix := "id,price\n", [3]string{}
		if strings.HasPrefix(key, "serial") {
			header, prefix = "serial,"+header, [3]string{"1,", "2,", "3,"}
		}
		for _, isDryRun := range []bool{true, false} {
			options := Options{UpdatesExisting: true, IsDryRun: isDryRun}
			for row, expected := range map[string]string{prefix[1] + "2,9": "line 3: .*UPDATE CHECK", prefix[2] + "3,0": "line 3: .*INSERT CHECK"} {
				_, err := f.importFile(header+prefix[0]+"1,4\n"+row, options)
				require.Regexp(t, expected, err, key)
			}
			f.requireImport(header+prefix[0]+"1,4\n"+prefix[1]+"2,5", options, 2, 0)
		}
	}
}

func TestServerAcceptsEveryType(t *testing.T) {
	f := newFixture(t, "`a``b` BIGINT UNSIGNED, b DOUBLE, c FLOAT, d BIT(9), e YEAR, f SET('x','y'), g JSON, h TIMESTAMP, i TIME, j BINARY(2), k TEXT, l INT NOT NULL DEFAULT 5")
	content := "a`b;b;c;d;e;f;g;h;i;j;k;l\n18446744073709551615;1e-300;0.1;65;2027;y,x;[1];2027-01-08T12:00:00+01:00;8:30;0x4142;\\'?\x00;\n"
	f.requireImport(content, Options{}, 1, 0)
	f.requireImport(content, Options{}, 0, 1)
	_, err := f.importFile(strings.Replace(content, "2027;", "2028;", 1), Options{})
	require.ErrorContains(t, err, "does not start with them")
	require.Equal(t, "18446744073709551615 1e-300 0.1 65 2027 x,y [1] 2027-01-08 11:00:00 08:30:00 4142 \\'?\x00 5",
		f.queryText("SELECT `a``b`, b, c, d + 0, e, f, g, h, i, HEX(j), k, l FROM t"))
}

func TestOptionsResolveAmbiguousValues(t *testing.T) {
	f := newFixture(t, "day DATE, amount DECIMAL(9,3)")
	for _, notation := range []Notation{{DecimalMark: ".", DateOrder: MonthFirst}, {DecimalMark: ",", DateOrder: DayFirst}} {
		f.requireImport("day;amount\n1/2/2027;1.500", Options{Name: notation.DateOrder, Notation: notation}, 1, 0)
	}
	f.requireImport("amount,day\n2.500,2027-03-01", Options{Name: "third"}, 1, 0)
	require.Equal(t, "2027-01-02 1.500,2027-02-01 1500.000,2027-03-01 2.500", f.queryText("SELECT * FROM t ORDER BY day"))
}

func TestHistoricalImportSkipsThePolicyOnlyUnderItsGrant(t *testing.T) {
	f, content := newFixture(t, "n INT PRIMARY KEY, previous INT) POLICY (ALTER BY OWNER, INSERT CHECK (n > 100)"), formatSequence(25)
	_, err := f.importFile(content, Options{IsHistorical: true})
	require.ErrorContains(t, err, "no GRANT IMPORT")
	f.execute("GRANT IMPORT ON t CHECK (n <> 24) TO 'party1' UNTIL '2100-01-01'")
	_, err = f.importFile(content, Options{})
	require.Regexp(t, "line 2: .*INSERT CHECK", err)
	_, err = f.importFile(content, Options{IsHistorical: true})
	require.ErrorContains(t, err, "At least the 20 rows")
	content = strings.Replace(content, "24,23\n", "", 1)
	f.requireImport(content, Options{IsHistorical: true, IsDryRun: true}, 4, 20)
	f.requireImport(content, Options{IsHistorical: true}, 4, 20)
	require.Equal(t, "24", f.queryText("SELECT COUNT(*) FROM LEDGER_CHANGES('t', 1) WHERE ledger_details = 'imported'"))
}
