package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

var throttleMetric = prometheus.NewDesc("vinterdb_party_throttle_transactions_per_second",
	"Rate to which the log leader limits a party. It is absent for a party without a limit.", []string{"party"}, nil)

// SetThrottleSource installs the function that lists the leader's throttles for the status and the metrics. It must
// be safe for concurrent use.
func (runtime *Runtime) SetThrottleSource(source func() []admission.Throttle) {
	runtime.throttleSource.Store(&source)
}

func (runtime *Runtime) listThrottles() (statuses []httpapi.ThrottleStatus) {
	source := runtime.throttleSource.Load()
	if source == nil {
		return nil
	}
	throttles := (*source)()
	for _, party := range runtime.Endpoint.Membership().Parties {
		for _, throttle := range throttles {
			if throttle.Party == party.ID {
				statuses = append(statuses, httpapi.ThrottleStatus{Party: party.Name, TransactionsPerSecond: throttle.TransactionsPerSecond, Reason: throttle.DescribeReason()})
				break
			}
		}
	}
	return statuses
}

// throttleCollector implements prometheus.Collector.
type throttleCollector struct{ runtime *Runtime }

func (throttleCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- throttleMetric
}

func (collector throttleCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, throttle := range collector.runtime.listThrottles() {
		metrics <- prometheus.MustNewConstMetric(throttleMetric, prometheus.GaugeValue, float64(throttle.TransactionsPerSecond), throttle.Party)
	}
}
