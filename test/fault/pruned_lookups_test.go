package fault

import (
	"strings"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

// listLookupsThatNeedVerifier returns the pending lookups by hash that replica refuses because it has pruned history
// and its party's verifier is impaired. They can settle only after the fault.
func (r *round) listLookupsThatNeedVerifier(replica cluster.Node) (refused []*history.Transaction) {
	if !r.isImpaired[replica.Party+"-verifier"] {
		return nil
	}
	var probes sync.WaitGroup
	r.mutex.Lock()
	for transaction, lookup := range r.pendingLookups {
		if transaction.Party == replica.Party && transactionHashPattern.MatchString(lookup.key) {
			probes.Go(func() {
				if r.needsPrunedHistory(replica, lookup.key) {
					r.statistics.addCount("lookups by hash that needed an impaired verifier", 1)
					r.mutex.Lock()
					defer r.mutex.Unlock()
					refused = append(refused, transaction)
				}
			})
		}
	}
	r.mutex.Unlock()
	probes.Wait()
	return refused
}

// needsPrunedHistory reports whether the first answer of replica other than "pending" is readthrough.ErrUnavailable.
func (s *session) needsPrunedHistory(replica cluster.Node, hash string) bool {
	c := s.newClient(0, longClientTimeout)
	defer c.closeConnections()
	conn, err := c.getConnection(replica)
	for answer, start := "pending", time.Now(); err == nil && answer == "pending" && time.Since(start) < clustertest.Timeout; time.Sleep(errorBackoff) {
		answer, err = conn.QueryText("SELECT LEDGER_OUTCOME(?)", hash)
	}
	return err != nil && strings.Contains(err.Error(), readthrough.ErrUnavailable.Error())
}
