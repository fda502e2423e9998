package fault

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/test/fault/history"
)

// statistics sums what all networks of a run did. Its durations are reported, never asserted.
type statistics struct {
	mutex     sync.Mutex
	counts    map[string]int
	durations map[string][]time.Duration
}

func newStatistics() *statistics {
	return &statistics{counts: map[string]int{}, durations: map[string][]time.Duration{}}
}

func (s *statistics) addCount(name string, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts[name] += count
}

func (s *statistics) addDuration(name string, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durations[name] = append(s.durations[name], duration.Round(time.Millisecond))
}

func (s *statistics) addHistory(h *history.History) {
	s.addCount("transactions", len(h.Transactions))
	s.addCount("ledger positions", len(h.Replicas[0].Entries))
	s.addCount("ledger heights", len(h.Replicas[0].Digests))
	s.addCount("countersigned intervals", len(h.Replicas[0].Countersignatures))
	s.addCount("feed events", len(h.FeedChanges)/len(listColumns))
	for _, transaction := range h.Transactions {
		name := "transactions: " + string(transaction.Outcome)
		if transaction.Outcome == history.Committed && transaction.Receipt == nil {
			name = "transactions: read-only"
		} else if transaction.WasLookedUp {
			name += ", by look-up"
		}
		s.addCount(name, 1)
		if statements := transaction.ItemStatements; len(statements) > 0 && statements[0].IsWrite() && statements[0].Last-statements[0].First+1 >= minBulkRowCount {
			s.addCount("bulk writes: "+string(transaction.Outcome), 1)
		}
		if slices.ContainsFunc(transaction.Operations, func(operation history.Operation) bool { return operation.IsStale }) {
			s.addCount("transactions with a stale label", 1)
		}
	}
}

func computePeakReceiptRate(h *history.History) (peakCount int) {
	countsBySecond := map[time.Duration]int{}
	for _, transaction := range h.Transactions {
		if second := transaction.End.Truncate(time.Second); transaction.Receipt != nil && !transaction.WasLookedUp {
			countsBySecond[second]++
			peakCount = max(peakCount, countsBySecond[second])
		}
	}
	return peakCount
}

func (s *statistics) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(s.counts)) {
		fmt.Fprintf(&text, "%9d  %s\n", s.counts[name], name)
	}
	for _, name := range slices.Sorted(maps.Keys(s.durations)) {
		sorted := slices.Sorted(slices.Values(s.durations[name]))
		fmt.Fprintf(&text, "%9d  %s: median %v, maximum %v\n", len(sorted), name, sorted[len(sorted)/2], sorted[len(sorted)-1])
	}
	return text.String()
}
