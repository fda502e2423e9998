package fault

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

// refusedLookup is a lookup that a node did not answer for lack of history, with its pruned height after that.
type refusedLookup struct {
	transaction  *history.Transaction
	nodeName     string
	prunedHeight uint64
	// needsReceipt is set if only a pruned receipt justifies the lookup's failure.
	needsReceipt bool
}

// waitForLookupsDuringFaults waits until the outcomes of replica's party are settled, except those that need pruned
// history from an impaired verifier. They can settle only after the fault, and checkRefusedLookups checks each exception.
func (r *Round) waitForLookupsDuringFaults(replica cluster.Node) {
	maxEnd := r.GetElapsed()
	if !r.isImpaired[replica.Party+"-verifier"] {
		r.waitForLookups(replica.Party, maxEnd)
		return
	}
	refused := r.listLookupsThatNeedVerifier(replica)
	r.recordRefusedLookups(replica, refused, false)
	// The node can prune a transaction's batch while its client still waits for another node.
	deadline := time.Now().Add(clustertest.Timeout)
	for len(r.listPendingLookups(replica.Party, maxEnd, refused)) > 0 && time.Now().Before(deadline) {
		time.Sleep(errorBackoff)
	}
	r.recordRefusedLookups(replica, slices.Collect(maps.Keys(r.listPendingLookups(replica.Party, maxEnd, refused))), true)
}

// listLookupsThatNeedVerifier returns the pending lookups by hash that replica refuses because it has pruned history.
func (r *Round) listLookupsThatNeedVerifier(replica cluster.Node) (refused []*history.Transaction) {
	var probes sync.WaitGroup
	r.mutex.Lock()
	for transaction, lookup := range r.pendingLookups {
		if transaction.Party == replica.Party && transactionHashPattern.MatchString(lookup.key) {
			probes.Go(func() {
				if r.needsPrunedHistory(replica, lookup.key) {
					r.Statistics.AddCount("lookups by hash that needed an impaired verifier", 1)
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

func (r *Round) recordRefusedLookups(replica cluster.Node, refused []*history.Transaction, needsReceipt bool) {
	for _, transaction := range refused {
		var metrics map[string]float64
		clustertest.WaitUntil(r.t, func() (err error) {
			metrics, err = replica.GetMetrics(r.t.Context())
			return err
		})
		r.refusedLookups = append(r.refusedLookups, refusedLookup{transaction, replica.Name, uint64(metrics["vinterdb_pruned_height"]), needsReceipt})
	}
}

// needsPrunedHistory reports whether the first answer of replica other than "pending" is readthrough.ErrUnavailable.
func (s *Session) needsPrunedHistory(replica cluster.Node, hash string) bool {
	c := s.newClient(0, longClientTimeout)
	defer c.closeConnections()
	conn, err := c.getConnection(replica)
	for answer, start := "pending", time.Now(); err == nil && answer == "pending" && time.Since(start) < clustertest.Timeout; time.Sleep(errorBackoff) {
		answer, err = conn.QueryText("SELECT LEDGER_OUTCOME(?)", hash)
	}
	return err != nil && strings.Contains(err.Error(), readthrough.ErrUnavailable.Error())
}

// checkRefusedLookups fails if a node refused a lookup although it retained the transaction, or all history.
func (s *Session) checkRefusedLookups() {
	for _, lookup := range s.refusedLookups {
		assert.Positive(s.t, lookup.prunedHeight, "%s refused the lookup of %v with its whole history", lookup.nodeName, lookup.transaction)
		if receipt := lookup.transaction.Receipt; receipt != nil {
			assert.LessOrEqual(s.t, receipt.Height, lookup.prunedHeight, "%s refused the lookup of the retained %v", lookup.nodeName, lookup.transaction)
		} else {
			assert.False(s.t, lookup.needsReceipt, "%s did not settle %v, which has no receipt", lookup.nodeName, lookup.transaction)
		}
	}
}
