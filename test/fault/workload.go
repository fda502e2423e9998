package fault

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

// Each row of lists holds two lists, to exercise column-level conflicts. Clients use a few groups of
// rows at a time and move on as the lists grow, so inserts keep racing with range reads.
const (
	rowsPerGroup     = 4
	activeGroupCount = 3
	appendsPerGroup  = 64
)

var listColumns = [2]string{"a", "b"}

// groupQueries read one group by primary key, by secondary index, with aggregates, and through the general SQL engine.
var groupQueries = []string{
	"SELECT id, a, b FROM lists %[1]s WHERE id >= %[3]d AND id < %[4]d",
	"SELECT id, a, b FROM lists %[1]s WHERE group_id = %[2]d",
	"SELECT id, MAX(a), MAX(b) FROM lists %[1]s WHERE group_id = %[2]d GROUP BY id",
	"SELECT id, a, b FROM (SELECT id, a, b FROM lists %[1]s WHERE group_id = %[2]d) AS derived",
}

var transactionBodies = []func(*attempt) error{
	(*attempt).mixListOperations, (*attempt).mixListOperations, (*attempt).mixListOperations, (*attempt).appendInAutocommit,
	(*attempt).readInAutocommit, (*attempt).readPastHeight, (*attempt).transferMoney, (*attempt).readBalances, (*attempt).changeReservation,
}

func listSchemaStatements() []string {
	statements := []string{
		"CREATE TABLE lists (id BIGINT PRIMARY KEY, group_id BIGINT NOT NULL, " +
			"a VARCHAR(4000) NOT NULL DEFAULT '', b VARCHAR(4000) NOT NULL DEFAULT '', KEY by_group (group_id))",
		"CREATE TABLE accounts (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL, KEY (balance))",
		"CREATE TABLE prices (id BIGINT PRIMARY KEY, price BIGINT NOT NULL)", "INSERT INTO prices VALUES (1, 0)",
		"CREATE TABLE locked_prices LIKE prices", "INSERT INTO locked_prices VALUES (1, 0)",
		"CREATE TABLE orders (id BIGINT PRIMARY KEY, price BIGINT NOT NULL)",
		"CREATE TABLE reservations (id BIGINT PRIMARY KEY)",
		"CREATE TABLE items (id BIGINT PRIMARY KEY, quantity BIGINT NOT NULL, price BIGINT NOT NULL, KEY (quantity))",
	}
	for id := range history.AccountCount {
		statements = append(statements, fmt.Sprintf("INSERT INTO accounts VALUES (%d, %d)", id, history.InitialBalance))
	}
	for index := range history.StableTableCount {
		statements = append(statements, fmt.Sprintf("CREATE TABLE racing%d (id BIGINT PRIMARY KEY)", index))
	}
	return statements
}

func splitKey(key history.Key) (rowID int64, column string) {
	return int64(key / 2), listColumns[key%2]
}

// parseList returns 0, which no client appends, for a malformed element.
func parseList(text string) (elements []int64) {
	for field := range strings.FieldsSeq(text) {
		element, _ := strconv.ParseInt(field, 10, 64)
		elements = append(elements, element)
	}
	return elements
}

// collectLists returns a visitor that stores rows of (id, a, b) in lists.
func collectLists(lists map[history.Key][]int64) func(*sqlclient.Row) {
	return func(row *sqlclient.Row) {
		for index := range listColumns {
			key := history.Key(2*row.Int(0) + int64(index))
			lists[key] = append(lists[key], parseList(row.Text(1+index))...) // A repeated row becomes a visible error.
		}
	}
}

func (a *attempt) drawGroup() int64 {
	return a.appendCount.Load()/appendsPerGroup + a.random.Int64N(activeGroupCount)
}

func (a *attempt) drawKey() history.Key {
	return history.Key(2*rowsPerGroup*a.drawGroup() + a.random.Int64N(2*rowsPerGroup))
}

func (a *attempt) formatIdempotencyKey() string { return fmt.Sprintf("request-%d", a.record.ID) }

func (a *attempt) useIdempotencyKey() error {
	a.lookupKey = a.formatIdempotencyKey()
	if a.usesHints() {
		return a.conn.SetHints(sqlclient.Hints{Key: a.lookupKey})
	}
	return setIdempotencyKey(a.conn, a.lookupKey)
}

func (a *attempt) beginTransaction(hasIdempotencyKey bool) error {
	if hasIdempotencyKey {
		if err := a.useIdempotencyKey(); err != nil {
			return err
		}
	}
	if a.usesHints() {
		return a.conn.SetHints(sqlclient.Hints{Key: a.lookupKey, StartsTransaction: true})
	}
	_, err := a.conn.Exec("BEGIN")
	return err
}

// usesHints selects the transactions whose first statement carries their key and BEGIN.
func (a *attempt) usesHints() bool { return a.record.ID%2 == 0 }

// recordAppend returns the text of a new element. It is recorded before it is sent, as the reply may be lost.
func (a *attempt) recordAppend(key history.Key) string {
	element := a.appendCount.Add(1)
	a.record.Operations = append(a.record.Operations, history.Operation{Key: key, Appended: element})
	return fmt.Sprintf(" %d", element)
}

func (a *attempt) formatUpsert(key history.Key) string {
	rowID, column := splitKey(key)
	return fmt.Sprintf("INSERT INTO lists (id, group_id, %[1]s) VALUES (%[2]d, %[3]d, '%[4]s') ON DUPLICATE KEY UPDATE %[1]s = CONCAT(%[1]s, '%[4]s')",
		column, rowID, rowID/rowsPerGroup, a.recordAppend(key))
}

func (a *attempt) readList(key history.Key, lockClause string) (text string, exists bool, _ error) {
	rowID, column := splitKey(key)
	label, err := a.queryWithLabel("SELECT "+column+" FROM lists WHERE id = ?"+lockClause,
		func(row *sqlclient.Row) { text, exists = row.Text(0), true }, rowID)
	if err == nil {
		a.record.Operations = append(a.record.Operations, history.Operation{Key: key, Elements: parseList(text), Label: label})
	}
	return text, exists, err
}

// readGroup reads at pastHeight unless that is 0. It also records the absent rows, so a phantom creates a dependency.
func (a *attempt) readGroup(group, pastHeight int64) error {
	var asOfClause string
	if pastHeight != 0 {
		asOfClause = fmt.Sprint("AS OF ", pastHeight)
	}
	lists := map[history.Key][]int64{}
	query := fmt.Sprintf(DrawElement(a.random, groupQueries), asOfClause, group, group*rowsPerGroup, (group+1)*rowsPerGroup)
	label, err := a.queryWithLabel(query, collectLists(lists))
	if err != nil {
		return err
	}
	if pastHeight != 0 {
		label = history.Label{Height: uint64(pastHeight), IsHistorical: true}
	}
	for offset := range int64(2 * rowsPerGroup) {
		key := history.Key(2*rowsPerGroup*group + offset)
		a.record.Operations = append(a.record.Operations, history.Operation{Key: key, Elements: lists[key], Label: label})
	}
	return nil
}

// readAndAppend writes back a value that the client computed, so only conflict detection prevents a lost update.
func (a *attempt) readAndAppend(key history.Key, lockClause string) error {
	text, exists, err := a.readList(key, lockClause)
	if err != nil {
		return err
	}
	if rowID, column := splitKey(key); exists {
		_, err = a.conn.Exec("UPDATE lists SET "+column+" = ? WHERE id = ?", text+a.recordAppend(key), rowID)
	} else {
		_, err = a.conn.Exec("INSERT INTO lists (id, group_id, "+column+") VALUES (?, ?, ?)", rowID, rowID/rowsPerGroup, a.recordAppend(key))
	}
	return err
}

func (a *attempt) mixListOperations() error {
	err := a.beginTransaction(a.random.IntN(4) != 0)
	for remaining := 1 + a.random.IntN(4); remaining > 0 && err == nil; remaining-- {
		switch a.random.IntN(6) {
		case 0, 1:
			_, _, err = a.readList(a.drawKey(), "")
		case 2:
			err = a.readGroup(a.drawGroup(), 0)
		case 3, 4:
			err = a.readAndAppend(a.drawKey(), DrawElement(a.random, []string{"", "", " FOR UPDATE"}))
		default:
			_, err = a.conn.Exec(a.formatUpsert(a.drawKey()))
		}
	}
	if err != nil {
		return err
	}
	if a.random.IntN(20) == 0 {
		return errRolledBack
	} else if a.workload.UsesCommitHint && a.random.IntN(2) == 0 {
		return a.commitAfter(a.formatUpsert(a.drawKey()))
	}
	return a.commit("COMMIT")
}

func (a *attempt) appendInAutocommit() error {
	if err := a.useIdempotencyKey(); err != nil {
		return err
	}
	a.repeatableWrite = a.formatUpsert(a.drawKey())
	isDuplicated := a.random.IntN(8) == 0 && a.sendDuplicate()
	err := a.commit(a.repeatableWrite)
	if err != nil && isDuplicated {
		a.record.Outcome = history.Unknown
	}
	return err
}

// sendDuplicate sends the write on a second connection, so that two attempts with one idempotency key are in flight.
func (a *attempt) sendDuplicate() bool {
	conn, err := a.newClient(0, shortClientTimeout).getConnection(DrawElement(a.random, a.replicas[a.record.Party]))
	if err == nil {
		key, query := a.lookupKey, a.repeatableWrite
		a.lookups.Go(func() {
			defer conn.Close()
			if setIdempotencyKey(conn, key) == nil {
				_, _, _ = conn.Commit(query) // The final lists show whether it applied twice.
			}
		})
	}
	return err == nil
}

func (a *attempt) readInAutocommit() error { return a.readGroup(a.drawGroup(), 0) }

func (a *attempt) readPastHeight() error {
	height, err := a.conn.QueryInt("SELECT LEDGER_HEIGHT()")
	if err != nil {
		return err
	}
	return a.readGroup(max(0, a.drawGroup()-1), max(a.schemaHeight, height-a.random.Int64N(100)))
}

func (a *attempt) transferMoney() error {
	if err := a.beginTransaction(true); err != nil {
		return err
	}
	accounts := a.random.Perm(history.AccountCount)
	transfer := &history.Transfer{Source: int64(accounts[0]), Destination: int64(accounts[1]), Amount: 1 + a.random.Int64N(history.InitialBalance)}
	a.record.Transfer = transfer
	affectedRows, err := a.conn.Exec("UPDATE accounts SET balance = balance - ? WHERE id = ? AND balance >= ?", transfer.Amount, transfer.Source, transfer.Amount)
	if err != nil {
		return err
	}
	if affectedRows == 0 {
		return errRolledBack
	}
	return a.commitAfter("UPDATE accounts SET balance = balance + ? WHERE id = ?", transfer.Amount, transfer.Destination)
}

func (a *attempt) readBalances() error {
	return a.readBalancesFrom(DrawElement(a.random, []int64{0, history.InitialBalance}))
}

func (a *attempt) readBalancesFrom(minimum int64) error {
	balances := map[int64]int64{}
	label, err := a.queryWithLabel("SELECT id, balance FROM accounts WHERE balance >= ?",
		func(row *sqlclient.Row) { balances[row.Int(0)] += row.Int(1) }, minimum)
	if err == nil {
		a.record.Balances = &history.BalanceRead{Minimum: minimum, Balances: balances, Label: label}
	}
	return err
}

// changeReservation exceeds the limit if two transactions can miss each other's inserts.
func (a *attempt) changeReservation() error {
	if err := a.beginTransaction(false); err != nil {
		return err
	}
	a.record.ChangesReservation = true
	var ids []int64
	_, err := a.conn.Query("SELECT id FROM reservations", func(row *sqlclient.Row) { ids = append(ids, row.Int(0)) })
	if err != nil {
		return err
	}
	a.record.ReservationCount = len(ids)
	if len(ids) < history.ReservationLimit {
		return a.commitAfter("INSERT INTO reservations VALUES (?)", a.record.ID)
	}
	return a.commitAfter("DELETE FROM reservations WHERE id = ?", DrawElement(a.random, ids))
}
