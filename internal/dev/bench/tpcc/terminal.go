package tpcc

import (
	"database/sql/driver"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// Kind is one of the five transactions. The last two only read.
type Kind int

const (
	NewOrder Kind = iota
	Payment
	Delivery
	OrderStatus
	StockLevel
)

// ErrRollBack ends a New-Order with an unused item, and a Delivery that finds no order.
var ErrRollBack = errors.New("the transaction must be rolled back")

// DrawKind follows the specification's mix.
func DrawKind(random *rand.Rand) Kind {
	remainder := random.IntN(100)
	for kind, percentage := range [...]int{NewOrder: 45, Payment: 43, Delivery: 4, OrderStatus: 4} {
		if remainder < percentage {
			return Kind(kind)
		}
		remainder -= percentage
	}
	return StockLevel
}

// Terminal draws the transactions of one client. It is not safe for concurrent use.
type Terminal struct {
	valueSource
	warehouse int64
	// stockLevelDistrict is constant for a terminal.
	stockLevelDistrict int64
	generateID         func() int64
}

// NewTerminal returns a terminal of warehouse. generateID returns an unused h_id.
func NewTerminal(scale Scale, warehouse int64, random *rand.Rand, generateID func() int64) *Terminal {
	source := valueSource{scale, random}
	return &Terminal{source, warehouse, source.drawInt(1, districtsPerWarehouse), generateID}
}

// Transaction has fixed inputs, and can be run again after an abort.
type Transaction struct{ runStatements func(*attempt) Totals }

// DrawTransaction draws the inputs of a transaction.
func (t *Terminal) DrawTransaction(kind Kind) Transaction {
	draw := [...]func(*Terminal) func(*attempt) Totals{
		(*Terminal).drawNewOrder, (*Terminal).drawPayment, (*Terminal).drawDelivery, (*Terminal).drawOrderStatus, (*Terminal).drawStockLevel,
	}
	return Transaction{draw[kind](t)}
}

// Run sends the statements between BEGIN and COMMIT, and returns what a commit adds to the terminal's warehouse.
func (t Transaction) Run(conn *sqlclient.Conn) (Totals, error) {
	a := attempt{conn: conn}
	totals := t.runStatements(&a)
	return totals, a.err
}

// drawWarehouse returns another warehouse in remotePercentage of the calls, if there is one.
func (t *Terminal) drawWarehouse(remotePercentage int) int64 {
	if count := t.scale.WarehouseCount; count > 1 && t.drawBool(remotePercentage) {
		return (t.warehouse+t.random.Int64N(count-1))%count + 1
	}
	return t.warehouse
}

func formatCurrentTime() string { return time.Now().UTC().Format(time.DateTime) }

// attempt is one execution of a transaction. After the first error its methods do nothing.
type attempt struct {
	conn *sqlclient.Conn
	err  error
}

func ignoreRow(*sqlclient.Row) {}

func (a *attempt) readRows(query string, visit func(*sqlclient.Row), arguments ...driver.Value) (rowCount int) {
	if a.err == nil {
		rowCount, a.err = a.conn.Query(query, visit, arguments...)
	}
	return rowCount
}

// readRow requires exactly one row.
func (a *attempt) readRow(query string, visit func(*sqlclient.Row), arguments ...driver.Value) {
	if a.err == nil {
		a.err = a.conn.QueryRow(query, visit, arguments...)
	}
}

func (a *attempt) writeRows(expectedCount int64, query string, arguments ...driver.Value) {
	var affectedRows int64
	if a.err == nil {
		affectedRows, a.err = a.conn.Exec(query, arguments...)
	}
	if affectedRows != expectedCount {
		a.reportWrongAnswer("%s %v: expected %d affected rows, actual %d", query, arguments, expectedCount, affectedRows)
	}
}

func (a *attempt) reportWrongAnswer(format string, arguments ...any) {
	a.setError(fmt.Errorf("%w: %s", sqlclient.ErrUnexpectedResult, fmt.Sprintf(format, arguments...)))
}

func (a *attempt) setError(err error) {
	if a.err == nil {
		a.err = err
	}
}
