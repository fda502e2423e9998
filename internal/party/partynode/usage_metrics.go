package partynode

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
)

var (
	partyWorkMetric  = prometheus.NewDesc("vinterdb_party_work_total", "Replay work that a party has caused, in units of about one byte.", []string{"party"}, nil)
	partyBytesMetric = prometheus.NewDesc("vinterdb_party_stored_bytes_total", "Bytes that a party has added to the ledger and the state.", []string{"party"}, nil)
	partyQuotaMetric = prometheus.NewDesc("vinterdb_party_quota_used_ratio", "Used share of a party's max_party_mib_per_hour.", []string{"party"}, nil)
)

// usageCollector exports catalog.NetworkUsage. It implements prometheus.Collector.
type usageCollector struct {
	ledger *ledger.Store
	state  *state.Store
}

func (usageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{partyWorkMetric, partyBytesMetric, partyQuotaMetric} {
		descriptions <- description
	}
}

func (collector usageCollector) Collect(metrics chan<- prometheus.Metric) {
	usage, err := catalog.ReadUsage(collector.state.Snapshot().GetData)
	if err != nil {
		return // An invalid metric would fail the whole scrape, and replay reports a damaged state.
	}
	membership := collector.ledger.Membership().Latest()
	for _, counters := range usage.Parties {
		if party, isMember := membership.FindParty(counters.Party); isMember {
			metrics <- prometheus.MustNewConstMetric(partyWorkMetric, prometheus.CounterValue, float64(counters.Work), party.Name)
			metrics <- prometheus.MustNewConstMetric(partyBytesMetric, prometheus.CounterValue, float64(counters.StoredBytes), party.Name)
			usedRatio := float64(counters.QuotaUsedBytes) / float64(membership.Limits.GetPartyBytesPerHour())
			metrics <- prometheus.MustNewConstMetric(partyQuotaMetric, prometheus.GaugeValue, usedRatio, party.Name)
		}
	}
}
