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

// Statistics sums what all networks of a run did. Its durations are reported, never asserted.
type Statistics struct {
	mutex     sync.Mutex
	Counts    map[string]int
	Durations map[string][]time.Duration
}

// NewStatistics returns empty statistics.
func NewStatistics() *Statistics {
	return &Statistics{Counts: map[string]int{}, Durations: map[string][]time.Duration{}}
}

// AddCount increases the named counter.
func (s *Statistics) AddCount(name string, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Counts[name] += count
}

// AddDuration adds a sample to the named distribution.
func (s *Statistics) AddDuration(name string, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Durations[name] = append(s.Durations[name], duration.Round(time.Millisecond))
}

// Merge adds other, which must not change meanwhile.
func (s *Statistics) Merge(other *Statistics) {
	for name, count := range other.Counts {
		s.AddCount(name, count)
	}
	for name, durations := range other.Durations {
		for _, duration := range durations {
			s.AddDuration(name, duration)
		}
	}
}

func (s *Statistics) addHistory(h *history.History) {
	s.AddCount("transactions", len(h.Transactions))
	s.AddCount("ledger positions", len(h.Replicas[0].Entries))
	s.AddCount("ledger heights", len(h.Replicas[0].Digests))
	s.AddCount("countersigned intervals", len(h.Replicas[0].Countersignatures))
	s.AddCount("feed events", len(h.FeedChanges)/len(listColumns))
	for _, transaction := range h.Transactions {
		name := "transactions: " + string(transaction.Outcome)
		if transaction.Outcome == history.Committed && transaction.Receipt == nil {
			name = "transactions: read-only"
		} else if transaction.WasLookedUp {
			name += ", by look-up"
		}
		s.AddCount(name, 1)
		if statements := transaction.ItemStatements; len(statements) > 0 && statements[0].IsWrite() && statements[0].Last-statements[0].First+1 >= minBulkRowCount {
			s.AddCount("bulk writes: "+string(transaction.Outcome), 1)
		}
		if slices.ContainsFunc(transaction.Operations, func(operation history.Operation) bool { return operation.IsStale }) {
			s.AddCount("transactions with a stale label", 1)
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

func (s *Statistics) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(s.Counts)) {
		fmt.Fprintf(&text, "%9d  %s\n", s.Counts[name], name)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Durations)) {
		sorted := slices.Sorted(slices.Values(s.Durations[name]))
		fmt.Fprintf(&text, "%9d  %s: median %v, maximum %v\n", len(sorted), name, sorted[len(sorted)/2], sorted[len(sorted)-1])
	}
	return text.String()
}
