package bench

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

func (g *generator) drawReadKind() operationKind {
	switch draw := g.random.Float64(); {
	case draw < 0.6:
		return pointRead
	case draw < 0.9:
		return rangeRead
	}
	return joinRead
}

// attemptRead runs one read and checks what must hold at every height. A recent row may be absent,
// because another party wrote it; a loaded row may not.
func (c *client) attemptRead(kind operationKind) error {
	isFirstVariant := c.drawBool(0.5)
	switch {
	case kind >= tpccOrderStatus:
		return c.attemptTPCCRead(kind)
	case kind == pointRead && isFirstVariant:
		return c.readAndCheck("SELECT id, unit_price, quantity FROM bench_prices WHERE id = ?",
			c.drawSkewedID(c.prices), 1, func(row *sqlclient.Row) bool { return row.Int(2) >= 0 })
	case kind == pointRead:
		return c.readAndCheck("SELECT id, status, quantity, amount, details FROM bench_contracts WHERE id = ?",
			c.drawRowID(awaitingSettlement, awaitingShipment), 1, func(row *sqlclient.Row) bool { return row.Int(2) > 0 })
	case kind == rangeRead && isFirstVariant:
		var previousCents int64
		query := "SELECT ask_id, id, seller_id, unit_price FROM bench_offers WHERE ask_id = ? ORDER BY unit_price LIMIT 10"
		if c.readers != nil {
			query = "SELECT ask_id, id, seller_id, unit_price FROM bench_offers WHERE ask_id = ? AND IS_READABLE(unit_price) ORDER BY unit_price LIMIT 10"
		}
		return c.readAndCheck(query, c.drawRowID(awaitingOffers, awaitingOffers), 10, func(row *sqlclient.Row) bool {
			cents := row.Cents(3)
			isSorted := cents >= previousCents
			previousCents = cents
			return isSorted
		})
	case kind == rangeRead:
		return c.readAndCheck("SELECT shipment_id, kind, created_at FROM bench_shipment_events WHERE shipment_id = ? ORDER BY created_at LIMIT 10",
			c.drawRowID(inTransit, awaitingSettlement), 10, func(row *sqlclient.Row) bool { return len(row.Bytes(1)) > 0 })
	}
	const join = "SELECT c.id, c.amount, a.quantity, o.unit_price, a.status FROM bench_contracts c " +
		"JOIN bench_asks a ON a.id = c.ask_id JOIN bench_offers o ON o.id = c.offer_id WHERE c.id = ?"
	return c.readAndCheck(join, c.drawRowID(awaitingShipment, awaitingShipment), 1, func(row *sqlclient.Row) bool {
		return row.Cents(1) == row.Int(2)*row.Cents(3) && string(row.Bytes(4)) == statusContracted
	})
}

// readAndCheck runs a query whose first column must equal its argument id.
func (c *client) readAndCheck(query string, id int64, maximumRowCount int, isValid func(*sqlclient.Row) bool) error {
	var invalidRow string
	rowCount, err := c.conn.Query(query, func(row *sqlclient.Row) {
		if row.Int(0) != id || !isValid(row) {
			invalidRow = row.String()
		}
	}, id)
	switch isLoaded := id < 1<<runNumberShift; {
	case err != nil:
		return err
	case invalidRow != "":
		return fmt.Errorf("%s: %w: id=%d: invalid row %s", query, sqlclient.ErrUnexpectedResult, id, invalidRow)
	case rowCount > maximumRowCount || rowCount == 0 && isLoaded:
		return fmt.Errorf("%s: %w: id=%d: expected 1 to %d rows, actual %d", query, sqlclient.ErrUnexpectedResult, id, maximumRowCount, rowCount)
	}
	return nil
}
