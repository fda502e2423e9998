package bench

import "github.com/vinterhall/vinterdb/internal/base/sqlclient"

// stream is a source of transactions with connections of its own.
type stream struct {
	// kind is workloadMix for the workload's own mix.
	kind operationKind
	// rates holds the arrivals per second of each step over all parties. It is empty for a closed loop.
	rates []int
	// connectionsPerParty is 0 for workloadMix, whose connections follow the parties' traffic shares.
	connectionsPerParty int
}

const workloadMix operationKind = -1

// listStreams returns the workload's mix first.
func (o *Options) listStreams() []stream {
	streams := []stream{{kind: workloadMix, rates: o.Rates}, {kind: lockAndAddStock, connectionsPerParty: o.LockingClientsPerParty}}
	for kind := setPrice; kind <= orderWithoutPrice; kind++ {
		if rate, isSelected := o.ExtraRates[operationNames[kind]]; isSelected {
			extra := stream{kind: kind, connectionsPerParty: o.ExtraConnectionsPerParty}
			for rate > 0 && len(extra.rates) < max(1, len(o.Rates)) {
				extra.rates = append(extra.rates, rate)
			}
			streams = append(streams, extra)
		}
	}
	return streams
}

func (c *client) readAndAddStock(priceID int64, lockClause string) error {
	var quantity int64
	err := c.readRow("SELECT quantity FROM bench_prices WHERE id = ?"+lockClause, priceID, "",
		func(row *sqlclient.Row) { quantity = row.Int(0) })
	if err != nil {
		return err
	}
	if err := c.writeRow("UPDATE bench_prices SET quantity = ? WHERE id = ?", quantity+1, priceID); err != nil {
		return err
	}
	return c.commit(effect{priceID: priceID, quantityDelta: 1}, "COMMIT")
}

func (c *client) orderAtReadPrice(priceID int64) error {
	placed := order{ID: c.lastID.Add(1), PriceID: priceID}
	err := c.readRow("SELECT unit_price FROM bench_prices WHERE id = ?", priceID, "", func(row *sqlclient.Row) { placed.Cents = row.Cents(0) })
	if err != nil {
		return err
	}
	if err := c.writeRow("INSERT INTO bench_orders (id, product_id, unit_price) VALUES (?, ?, ?)", placed.ID, priceID, sqlclient.FormatCents(placed.Cents)); err != nil {
		return err
	}
	return c.commit(effect{order: placed}, "COMMIT")
}

func (c *client) orderInOneStatement(priceID int64) error {
	placed := order{ID: c.lastID.Add(1), PriceID: priceID}
	return c.commit(effect{order: placed},
		"INSERT INTO bench_orders (id, product_id, unit_price) SELECT ?, id, unit_price FROM bench_prices WHERE id = ?", placed.ID, priceID)
}

// orderAtAggregatedPrice makes the origin read a price that the client never sees.
func (c *client) orderAtAggregatedPrice(priceID int64) error {
	const query = "INSERT INTO bench_orders (id, product_id, unit_price) SELECT ?, MIN(id), MIN(unit_price) FROM bench_prices WHERE id = ?"
	placed := order{ID: c.lastID.Add(1), PriceID: priceID}
	if err := c.writeRow(query, placed.ID, priceID); err != nil {
		return err
	}
	return c.commit(effect{order: placed}, "COMMIT")
}

// orderWithoutPrice has no conflicts, so its latency is the reference for the other operations.
func (c *client) orderWithoutPrice() error {
	placed := order{ID: c.lastID.Add(1), Cents: c.drawPriceCents()}
	return c.commit(effect{order: placed}, "INSERT INTO bench_orders (id, product_id, unit_price) VALUES (?, 0, ?)", placed.ID, sqlclient.FormatCents(placed.Cents))
}
