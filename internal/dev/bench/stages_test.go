package bench

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/committrace"
)

func TestStageReportCoversOnlyTheStep(t *testing.T) {
	registry := prometheus.NewRegistry()
	trace, server := committrace.New(registry), httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	defer server.Close()
	readMetrics := func() map[string]float64 {
		metrics, err := cluster.Node{HTTPURL: server.URL}.GetMetrics(t.Context())
		require.NoError(t, err)
		return metrics
	}
	trace.Observe(committrace.Queue, time.Second, 1)
	trace.Observe(committrace.Replay, time.Second, 1)
	before := readMetrics()
	trace.Observe(committrace.Replay, time.Millisecond, 98)
	trace.Observe(committrace.Replay, 7*time.Millisecond, 1)
	trace.Observe(committrace.Replay, 95*time.Millisecond, 1)

	reports := buildStageReports(addStageIncreases(map[string]float64{}, before, readMetrics()))
	require.Len(t, reports, 1)
	require.Equal(t, "replay", reports[0].Stage)
	require.InDeltaSlice(t, []float64{100, 2, 8}, []float64{reports[0].SampleCount, reports[0].MeanMilliseconds, reports[0].P99Milliseconds}, 1e-6)
}
