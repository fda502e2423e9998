package fault

import (
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

// startLockClients starts clients that compete for one named lock on all nodes of a party, so that faults hit its holder.
func (s *Session) startLockClients(ctx context.Context, seed uint64) {
	bodies := []func(*attempt) error{(*attempt).replaceLockedPrice}
	for index, timeout := range []time.Duration{shortClientTimeout, longClientTimeout, longClientTimeout} {
		c := s.newClient(seed+uint64(index), timeout)
		s.clients.Go(func() { c.runWorkload(ctx, s.replicas["party1"], bodies, meanThinkTime) })
	}
}

// replaceLockedPrice reads and writes in separate transactions. A second holder of the lock would cause a lost update.
func (a *attempt) replaceLockedPrice() error {
	const lockLostNumber = 3058
	if acquiredCount, err := a.conn.QueryInt("SELECT GET_LOCK('price', 0.2)"); err != nil {
		return err
	} else if acquiredCount == 0 {
		return errRolledBack
	}
	defer func() {
		if _, err := a.conn.QueryInt("SELECT RELEASE_ALL_LOCKS()"); err != nil {
			a.Statistics.AddCount("named locks whose release failed", 1)
			a.closeConnection(a.record.Node)
		}
	}()
	price, err := a.conn.QueryInt("SELECT price FROM locked_prices WHERE id = 1")
	if err != nil {
		return err
	}
	time.Sleep(time.Duration(a.random.ExpFloat64() * float64(meanThinkTime)))
	access := history.PriceAccess{ReadPrice: &price, SetsPrice: true, UsesNamedLock: true}
	switch err := a.commitPriceStatement(access, "UPDATE locked_prices SET price = %d WHERE id = 1"); {
	case err == nil:
		a.Statistics.AddCount("commits under a named lock", 1)
		return nil
	case sqlclient.GetErrorNumber(err) == lockLostNumber:
		a.Statistics.AddCount("commits refused after the loss of a named lock", 1)
		return errRolledBack
	default:
		return err
	}
}
