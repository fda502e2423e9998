package fault

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

var priceBodies = []func(*attempt) error{(*attempt).setPrice, (*attempt).useReadPrice, (*attempt).orderByLookup, (*attempt).orderByScan}

// startPriceClients starts clients that contend for one column, so that faults hit write slots, lease holders, early aborts and server retries.
func (s *Session) startPriceClients(ctx context.Context, seed uint64) {
	for index, timeout := range []time.Duration{shortClientTimeout, shortClientTimeout, shortClientTimeout, longClientTimeout, longClientTimeout} {
		c := s.newClient(seed+uint64(index), timeout)
		s.clients.Go(func() { c.runWorkload(ctx, s.Network.ListNodes(proof.RoleReplica), priceBodies, meanThinkTime) })
	}
}

func (a *attempt) commitPriceStatement(access history.PriceAccess, format string) error {
	if err := a.useIdempotencyKey(); err != nil {
		return err
	}
	a.record.Price = &access
	return a.commit(fmt.Sprintf(format, a.record.ID))
}

func (a *attempt) setPrice() error {
	return a.commitPriceStatement(history.PriceAccess{SetsPrice: true}, "UPDATE prices SET price = %d WHERE id = 1")
}

const deferredLookupFormat = "INSERT INTO orders SELECT %d, price FROM prices WHERE id = 1"

func (a *attempt) orderByLookup() error {
	err := a.commitPriceStatement(history.PriceAccess{}, deferredLookupFormat)
	if err == nil {
		a.Statistics.AddCount("orders with a lookup, which format version 2 defers", 1)
	}
	return err
}

func (s *Session) requireDeferredLookup(replica cluster.Node) {
	var plan strings.Builder
	_, err := s.Network.Dial(replica.Name).Query(fmt.Sprintf("EXPLAIN "+deferredLookupFormat, 0),
		func(row *sqlclient.Row) { plan.WriteString(row.Text(0)) })
	require.NoError(s.t, err)
	require.Contains(s.t, plan.String(), "Deferred lookup of trade.prices")
}

// orderByScan reads the price at the origin without showing it to the client, so the server can retry it.
func (a *attempt) orderByScan() error {
	if err := a.beginTransaction(true); err != nil {
		return err
	}
	return a.finishPriceTransaction(history.PriceAccess{}, fmt.Sprintf("INSERT INTO orders SELECT %d, MAX(price) FROM prices", a.record.ID))
}

// useReadPrice reads the price, and then replaces it or inserts an order.
func (a *attempt) useReadPrice() error {
	access, lockClause := history.PriceAccess{SetsPrice: a.random.IntN(2) == 0}, ""
	if access.SetsPrice {
		lockClause = DrawElement(a.random, []string{"", " FOR UPDATE", " FOR UPDATE SKIP LOCKED"})
	}
	// Only a transaction without a key can abort early. Its order shows whether it committed.
	if err := a.beginTransaction(access.SetsPrice); err != nil {
		return err
	}
	_, err := a.conn.Query("SELECT price FROM prices WHERE id = 1"+lockClause, func(row *sqlclient.Row) { access.ReadPrice = new(row.Int(0)) })
	switch {
	case err != nil:
		return err
	case access.ReadPrice == nil:
		return errRolledBack
	case access.SetsPrice:
		return a.finishPriceTransaction(access, fmt.Sprintf("UPDATE prices SET price = %d WHERE id = 1", a.record.ID))
	}
	time.Sleep(time.Duration(a.random.ExpFloat64() * float64(meanThinkTime)))
	return a.finishPriceTransaction(access, fmt.Sprintf("INSERT INTO orders VALUES (%d, %d)", a.record.ID, *access.ReadPrice))
}

func (a *attempt) finishPriceTransaction(access history.PriceAccess, write string) error {
	a.record.Price = &access
	if _, err := a.conn.Exec(write); err != nil {
		return err
	}
	return a.commit("COMMIT")
}
