package fault

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

const (
	deniedNumber, unreadableNumber = 1142, 1143
	// The documents take more than the lowest limit in the ledger and the state together.
	documentCount, documentBytes, documentsPerInsert = 48_000, 1100, 200
)

var deniedPositionPattern = regexp.MustCompile(`at position (\d+) was aborted`)

var ruledTableDefinitions = []string{
	"CREATE TABLE voyages (id BIGINT PRIMARY KEY, capacity BIGINT NOT NULL)",
	fmt.Sprintf("INSERT INTO voyages VALUES (1, %d)", history.InitialCapacity),
	"CREATE TABLE bookings (id BIGINT PRIMARY KEY, voyage_id BIGINT NOT NULL, quantity BIGINT NOT NULL, KEY (voyage_id)) POLICY (INSERT CHECK " +
		"((SELECT SUM(quantity) FROM bookings WHERE voyage_id = NEW.voyage_id) <= (SELECT capacity FROM voyages WHERE id = NEW.voyage_id)))",
	"CREATE TABLE wallets (id BIGINT PRIMARY KEY, party VARCHAR(64) NOT NULL, balance BIGINT NOT NULL)",
	"INSERT INTO wallets VALUES (0, 'party1', 0), (1, 'party2', 0), (2, 'party3', 0)",
	"ALTER TABLE wallets SET POLICY (TRANSACTION CHECK (SUM(NEW.balance) = SUM(OLD.balance)), UPDATE COLUMNS (balance), " +
		"UPDATE CHECK (NEW.balance >= OLD.balance OR OLD.party = CURRENT_PARTY()))",
}

func (a *attempt) readRuledRows() (err error) {
	const query = "SELECT source, id, amount FROM (SELECT 0 AS source, id, capacity AS amount FROM voyages UNION ALL " +
		"SELECT 1, id, quantity FROM bookings WHERE voyage_id = 1 UNION ALL SELECT 2, id, balance FROM wallets) AS ruled"
	statement := &history.RuledStatement{Action: history.ReadRuledRows}
	statement.Label, err = a.queryWithLabel(query, func(row *sqlclient.Row) {
		switch row.Int(0) { // A repeated row becomes a visible error.
		case 0:
			statement.Result.Capacity += row.Int(2)
		case 1:
			statement.Result.Quantities[row.Int(1)] += row.Int(2)
		default:
			statement.Result.Balances[row.Int(1)] += row.Int(2)
		}
	})
	if err == nil {
		a.record.RuledStatement = statement
	}
	return err
}

// drawRuledWrite returns a statement that often violates a rule.
func (a *attempt) drawRuledWrite() (_ *history.RuledStatement, query string) {
	statement := &history.RuledStatement{ID: a.random.Int64N(history.BookingCount), Amount: 1 + a.random.Int64N(6)}
	switch a.random.IntN(8) {
	case 0, 1, 2:
		statement.Action, query = history.BookUnits, fmt.Sprintf("INSERT INTO bookings VALUES (%d, 1, %d)", statement.ID, statement.Amount)
	case 3, 4:
		statement.Action, query = history.CancelBooking, fmt.Sprint("DELETE FROM bookings WHERE id = ", statement.ID)
	case 5:
		statement.Action, statement.Amount = history.SetCapacity, 3*statement.Amount
		query = fmt.Sprintf("UPDATE voyages SET capacity = %d WHERE id = 1", statement.Amount)
	default:
		ids := a.random.Perm(len(history.WalletOwners))
		statement.Action, statement.ID, statement.CreditedID = history.MoveMoney, int64(ids[0]), int64(ids[1])
		statement.Credit = statement.Amount + DrawElement(a.random, []int64{0, 0, 0, 1})
		query = fmt.Sprintf("UPDATE wallets SET balance = balance + IF(id = %[1]d, -%[3]d, %[4]d) WHERE id IN (%[1]d, %[2]d)",
			statement.ID, statement.CreditedID, statement.Amount, statement.Credit)
	}
	return statement, query
}

func (a *attempt) changeRuledRows() error {
	if err := a.useIdempotencyKey(); err != nil {
		return err
	}
	statement, query := a.drawRuledWrite()
	a.record.RuledStatement = statement
	switch err := a.commit(query); {
	case sqlclient.GetErrorNumber(err) == deniedNumber:
		statement.IsDenied = true
		if match := deniedPositionPattern.FindStringSubmatch(err.Error()); match != nil {
			statement.DeniedPosition, _ = strconv.ParseUint(match[1], 10, 64) // 0 is checked too.
			a.Statistics.AddCount("writes denied by a rule in the ledger", 1)
		}
		return errRolledBack
	case err == nil && a.affectedRows == 0 && a.record.Receipt == nil:
		a.record.RuledStatement = nil
		return nil
	default:
		return err
	}
}

func formatDocumentBody(id int64) string {
	random, body := rand.New(rand.NewPCG(uint64(id), 0)), make([]byte, documentBytes/2)
	for index := range body {
		body[index] = byte(random.Uint32())
	}
	return hex.EncodeToString(body)
}

func listDocumentStatements() []string {
	statements := []string{"CREATE TABLE documents (id BIGINT PRIMARY KEY, revision BIGINT NOT NULL, body TEXT NOT NULL)"}
	for firstID := int64(0); firstID < documentCount; firstID += documentsPerInsert {
		rows := make([]string, documentsPerInsert)
		for index := range rows {
			rows[index] = fmt.Sprintf("(%d, 0, '%s')", firstID+int64(index), formatDocumentBody(firstID+int64(index)))
		}
		statements = append(statements, "INSERT INTO documents VALUES "+strings.Join(rows, ", "))
	}
	return statements
}

// drawDocumentID prefers low IDs, so that reads meet revised rows and writes also meet evicted ones.
func (a *attempt) drawDocumentID() int64 {
	return a.random.Int64N(DrawElement(a.random, []int64{200, 2000, documentCount}))
}

func (a *attempt) reviseDocument() error {
	if err := a.useIdempotencyKey(); err != nil {
		return err
	}
	id := a.drawDocumentID()
	a.record.DocumentStatement = &history.DocumentStatement{IsWrite: true, First: id}
	a.repeatableWrite = fmt.Sprint("UPDATE documents SET revision = revision + 1 WHERE id = ", id)
	return a.commit(a.repeatableWrite)
}

func (a *attempt) readRandomDocuments() error {
	var pastHeight int64
	if a.random.IntN(4) == 0 {
		height, err := a.conn.QueryInt("SELECT LEDGER_HEIGHT()")
		if err != nil {
			return err
		}
		pastHeight = a.schemaHeight + a.random.Int64N(max(1, height-a.schemaHeight))
	}
	firstID := a.drawDocumentID()
	return a.readDocuments(firstID, min(documentCount-1, firstID+a.random.Int64N(8)), pastHeight)
}

// readDocuments reads at pastHeight unless that is 0. It requires every row of the range, with its body.
func (a *attempt) readDocuments(firstID, lastID, pastHeight int64) (err error) {
	statement, source, isIntact := &history.DocumentStatement{First: firstID, Last: lastID, Revisions: map[int64]int64{}}, "documents", map[int64]bool{}
	if pastHeight != 0 {
		source = fmt.Sprint("documents AS OF ", pastHeight)
	}
	var rowCount int64
	statement.Label, err = a.queryWithLabel(fmt.Sprintf("SELECT id, revision, body FROM %s WHERE id BETWEEN %d AND %d", source, firstID, lastID), func(row *sqlclient.Row) {
		id := row.Int(0)
		if rowCount++; firstID <= id && id <= lastID && row.Text(2) == formatDocumentBody(id) {
			isIntact[id] = true
		}
		if row.Int(1) != 0 {
			statement.Revisions[id] = row.Int(1)
		}
	})
	if err != nil {
		return err
	} else if rowCount != lastID-firstID+1 || rowCount != int64(len(isIntact)) {
		return fmt.Errorf("%w: %s has %d rows, %d of them intact, from id=%d to %d", sqlclient.ErrUnexpectedResult, source, rowCount, len(isIntact), firstID, lastID)
	}
	if pastHeight != 0 {
		statement.Label = history.Label{Height: uint64(pastHeight), IsHistorical: true}
	}
	a.record.DocumentStatement = statement
	return nil
}

// indexDocuments builds and drops an index of the evicted rows. A statement may fail after an earlier one with an unknown outcome.
func (run *combinedRun) indexDocuments(ctx context.Context, random *rand.Rand) {
	for notify.Sleep(ctx, 15*time.Second) == nil {
		replica := DrawElement(random, run.replicas["party1"])
		conn, err := sqlclient.Dial(ctx, replica.DSN, sqlclient.Options{Timeout: longClientTimeout, CloseWithContext: true})
		if err != nil {
			continue
		}
		_, _ = conn.Exec("DROP INDEX by_revision ON documents")
		if _, err := conn.Exec("CREATE INDEX by_revision ON documents (revision)"); err == nil {
			run.Statistics.AddCount("schema jobs on evicted rows", 1)
			c := run.newClient(0, longClientTimeout)
			_, _ = c.runTransaction(replica, (*attempt).readRevisedDocuments) // It reports unexpected errors.
			c.closeConnections()
		}
		conn.Close()
	}
}

// readRevisedDocuments reads through the index, if that exists.
func (a *attempt) readRevisedDocuments() (err error) {
	statement := &history.DocumentStatement{Last: documentCount - 1, Revisions: map[int64]int64{}}
	statement.Label, err = a.queryWithLabel("SELECT id, revision FROM documents WHERE revision > 0",
		func(row *sqlclient.Row) { statement.Revisions[row.Int(0)] += row.Int(1) })
	if err == nil {
		a.record.DocumentStatement = statement
	}
	return err
}

func (a *attempt) expectReadOnlyRefusal() error {
	err := a.commit(a.formatUpsert(a.drawKey()))
	if err == nil {
		return fmt.Errorf("%w: the read-only node has committed a write", sqlclient.ErrUnexpectedResult)
	} else if sqlclient.GetErrorNumber(err) == writeRefusedNumber {
		a.Statistics.AddCount("writes refused by the read-only node", 1)
	}
	return err
}
