package sql_test

import (
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var ruleSeedCount = flag.Int("rule-seeds", 40, "the number of generated policies in TestRulesAgreeWithQueries")

const ruleColumns = "a INT, b DECIMAL(6,2), s VARCHAR(8), e ENUM('open', 'Ab', 'a'), d DATETIME"

// ruleModel computes what generated rules must evaluate to, with the query executor on tables without a policy.
// That shares no code with replay's subqueries, totals or functions.
type ruleModel struct {
	ruleGenerator
	t               *testing.T
	enforced, plain *sql.DB
	// values has a number and a text for each kind of write. totals has the operands of the transaction check's sums.
	values map[string][2]string
	totals [2]string
	serial int
}

// Each check says that its expression equals a row of the table "expected". A transaction writes there what the model
// computed and must commit, and with any other value it must abort.
func TestRulesAgreeWithQueries(t *testing.T) {
	for seed := range uint64(*ruleSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			model := newRuleModel(t, seed)
			for range 8 {
				model.runTransaction()
			}
		})
	}
}

func newRuleModel(t *testing.T, seed uint64) *ruleModel {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	model := &ruleModel{ruleGenerator: ruleGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}, t: t, enforced: node.OpenDB(""), plain: node.OpenDB(""), values: map[string][2]string{}}
	model.enforced.SetMaxOpenConns(1)
	model.plain.SetMaxOpenConns(1)
	// A policy compares bytes, also where an index ignores case, and an ENUM as its name.
	plainColumns := strings.Replace(ruleColumns, "ENUM('open', 'Ab', 'a')", "VARCHAR(8)", 1)
	sqltest.ExecuteAll(t, model.plain, "CREATE DATABASE plain COLLATE utf8mb4_bin POLICY (SELECT BY ALL)", "USE plain", "SET NAMES utf8mb4 COLLATE utf8mb4_bin",
		"CREATE TABLE images (serial INT, side CHAR(3), id INT, "+plainColumns+")")
	for db, columns := range map[*sql.DB]string{model.enforced: ruleColumns, model.plain: plainColumns} {
		sqltest.ExecuteAll(t, db,
			"CREATE TABLE others (id INT PRIMARY KEY, u INT UNIQUE, "+columns+", KEY (a, s), KEY (e), KEY (d))",
			"CREATE TABLE pairs (id INT, u INT, "+columns+", PRIMARY KEY (id, u))",
			"CREATE TABLE checked (id INT PRIMARY KEY, u INT, "+columns+", KEY (a), KEY (s), KEY (b))")
	}
	for range 40 {
		statement := model.drawUncheckedWrite(model.choose([]string{"others", "pairs", "checked"}))
		sqltest.ExecuteAll(t, model.plain, statement)
		sqltest.ExecuteAll(t, model.enforced, statement)
	}
	sqltest.ExecuteAll(t, model.enforced, "CREATE TABLE expected (serial INT PRIMARY KEY, number DECIMAL(60,4), text TEXT)",
		"ALTER TABLE checked SET POLICY (ALTER BY OWNER, "+model.drawPolicy()+")")

	// Every other seed enforces the printed text. Compiling that can only fold more constants.
	reloadPolicy := func() (printed string) {
		require.NoError(t, model.enforced.QueryRow("SELECT policy FROM ledger.policies WHERE table_name = 'trade.checked'").Scan(&printed))
		sqltest.ExecuteAll(t, model.enforced, "ALTER TABLE checked SET POLICY ("+printed+")")
		return printed
	}
	if seed%2 == 0 {
		reloadPolicy()
		require.Equal(t, reloadPolicy(), reloadPolicy())
	}
	return model
}

// A write's serial is in the column u. A delete has the negated one of the row's last write, and a group one from 1,000,000.
func (model *ruleModel) drawPolicy() string {
	var rules []string
	for _, kind := range []struct{ name, rows, serial string }{{"INSERT", "NEW", "NEW.u"}, {"UPDATE", "OLD NEW", "NEW.u"}, {"DELETE", "OLD", "-OLD.id - 10"}} {
		generator := ruleGenerator{Rand: model.Rand, rows: strings.Fields(kind.rows)}
		values := [2]string{generator.expand("COALESCE({sum}, 0) + {number}", 2), generator.draw("text", 3)}
		model.values[kind.name] = values
		rules = append(rules, fmt.Sprintf("%s CHECK (%s <=> (SELECT number FROM expected WHERE serial = %[4]s) AND %[3]s <=> (SELECT text FROM expected WHERE serial = %[4]s))",
			kind.name, values[0], values[1], kind.serial))
	}
	for index, row := range []string{"NEW", "OLD"} {
		model.totals[index] = ruleGenerator{Rand: model.Rand, rows: []string{row}}.expand("{row}.b + {number}", 2)
	}
	return strings.Join(rules, ", ") + fmt.Sprintf(", TRANSACTION CHECK (SUM(%s) - 3 * SUM(%s) + COUNT(NEW.s) = "+
		"(SELECT number FROM expected WHERE serial = 1000000 + COALESCE(NEW.a, 9)) GROUP BY a)", model.totals[0], model.totals[1])
}

func (model *ruleModel) drawUncheckedWrite(tableName string) string {
	id, row := model.IntN(12)-2, strings.Join(model.drawRow(), ", ")
	if model.IntN(5) == 0 {
		return fmt.Sprintf("DELETE FROM %s WHERE id = %d AND u >= 0", tableName, id)
	}
	return fmt.Sprintf("REPLACE INTO %s VALUES (%d, %d, %s)", tableName, id, model.IntN(12)-2, row)
}

// checkedWrite is one write of the table "checked" in the model.
type checkedWrite struct {
	kind   string
	serial int
}

// drawCheckedWrite returns a statement, and runs it in the model. It returns no write for a second delete of one key.
func (model *ruleModel) drawCheckedWrite(earlier []checkedWrite) (statement string, _ []checkedWrite) {
	id, row := model.IntN(40), model.drawRow()
	model.serial++
	write := checkedWrite{"UPDATE", 100 + model.serial}
	switch exists := sqltest.QueryText(model.t, model.plain, fmt.Sprint("SELECT 1 FROM checked WHERE id = ", id)) != ""; {
	case !exists:
		write.kind, statement = "INSERT", fmt.Sprintf("INSERT INTO checked VALUES (%d, %d, %s)", id, write.serial, strings.Join(row, ", "))
	case model.IntN(3) == 0 && !slices.Contains(earlier, checkedWrite{"DELETE", -id - 10}):
		write, statement = checkedWrite{"DELETE", -id - 10}, fmt.Sprint("DELETE FROM checked WHERE id = ", id)
	case model.IntN(2) == 0:
		statement = fmt.Sprintf("INSERT INTO checked (id) VALUES (%d) ON DUPLICATE KEY UPDATE u = %d, b = b + 1, s = %s", id, write.serial, row[2])
	default:
		statement = fmt.Sprintf("UPDATE checked SET u = %d, a = %s, d = %s WHERE id = %d", write.serial, row[0], row[4], id)
	}
	const copyImage = "INSERT INTO images SELECT %d, '%s', id, a, b, s, e, d FROM checked WHERE id = %d"
	sqltest.ExecuteAll(model.t, model.plain, fmt.Sprintf(copyImage, write.serial, "OLD", id), statement, fmt.Sprintf(copyImage, write.serial, "NEW", id))
	return statement, append(earlier, write)
}

func (model *ruleModel) runTransaction() {
	t := model.t
	sqltest.ExecuteAll(t, model.plain, "DELETE FROM images", "INSERT INTO images SELECT 0, 'OLD', id, a, b, s, e, d FROM checked")
	var statements []string
	var writes []checkedWrite
	// Replay caches rows and results only in a large transaction.
	for count := 1 + model.IntN(1+model.IntN(40)); len(writes) < count; {
		statement := model.drawUncheckedWrite(model.choose([]string{"others", "pairs"}))
		if model.IntN(3) == 0 {
			sqltest.ExecuteAll(t, model.plain, statement)
		} else {
			statement, writes = model.drawCheckedWrite(writes)
		}
		statements = append(statements, statement)
	}
	expected := model.computeExpectedRows(writes)
	wrong := slices.Clone(expected)
	index := model.IntN(len(wrong))
	if wrong[index][1] = "COALESCE(" + wrong[index][1] + " + 0.01, 0)"; index < len(writes) && model.IntN(2) == 0 {
		wrong[index] = [3]string{expected[index][0], expected[index][1], "CONCAT(COALESCE(" + expected[index][2] + ", ''), 'x')"}
	}
	require.EqualValues(t, isDenied, sqlclient.GetErrorNumber(model.commitWithRows(statements, wrong)), "%v", wrong[index])
	require.NoError(t, model.commitWithRows(statements, expected), "%q\n%v", statements, expected)
}

// computeExpectedRows returns the SQL of one row of the table "expected" for each write, and then for each group.
func (model *ruleModel) computeExpectedRows(writes []checkedWrite) (rows [][3]string) {
	appendRows := func(query string) {
		for _, values := range sqltest.QueryRows(model.t, model.plain, query) {
			row := [3]string{"NULL", "NULL", "NULL"}
			for index, value := range values {
				if row[index] = "NULL"; value.Valid && index == 2 {
					row[index] = parse.QuoteString(value.String)
				} else if value.Valid {
					row[index] = value.String
				}
			}
			rows = append(rows, row)
		}
	}
	for _, write := range writes {
		appendRows(fmt.Sprintf("SELECT %d, %s, %s FROM (SELECT 1) one LEFT JOIN images OLD ON OLD.serial = %[1]d AND OLD.side = 'OLD' "+
			"LEFT JOIN images NEW ON NEW.serial = %[1]d AND NEW.side = 'NEW'", write.serial, model.values[write.kind][0], model.values[write.kind][1]))
	}
	const isWritten = ".id IN (SELECT id FROM images WHERE serial <> 0)"
	appendRows(fmt.Sprintf("SELECT 1000000 + COALESCE(a, 9), SUM(part) FROM (SELECT NEW.a, COALESCE(%s, 0) + (NEW.s IS NOT NULL) AS part FROM checked NEW WHERE NEW"+isWritten+
		" UNION ALL SELECT OLD.a, -3 * COALESCE(%s, 0) FROM images OLD WHERE OLD.serial = 0 AND OLD"+isWritten+") parts GROUP BY a",
		model.totals[0], model.totals[1]))
	return rows
}

func (model *ruleModel) commitWithRows(statements []string, expected [][3]string) error {
	sqltest.ExecuteAll(model.t, model.enforced, slices.Concat([]string{"BEGIN", "DELETE FROM expected"}, statements)...)
	for _, row := range expected {
		sqltest.ExecuteAll(model.t, model.enforced, "INSERT INTO expected VALUES ("+strings.Join(row[:], ", ")+")")
	}
	_, err := model.enforced.Exec("COMMIT")
	return err
}
