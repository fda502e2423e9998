package node

import (
	"math"
	goruntime "runtime"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

const (
	metricNamespace = "vinterdb"
	// rusageBlockSize is the unit of getrusage's block counts.
	rusageBlockSize = 512
)

// RegisterGauge exports getValue as the gauge vinterdb_NAME.
func (runtime *Runtime) RegisterGauge(name, help string, getValue func() float64) {
	runtime.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: metricNamespace, Name: name, Help: help}, getValue))
}

// RegisterCounter exports getCount as the counter vinterdb_NAME.
func (runtime *Runtime) RegisterCounter(name, help string, getCount func() uint64) {
	runtime.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Namespace: metricNamespace, Name: name, Help: help},
		func() float64 { return float64(getCount()) }))
}

// RegisterLatencyHistogram exports the histogram vinterdb_NAME, with buckets from 0.5 ms to 16 s.
func (runtime *Runtime) RegisterLatencyHistogram(name, help string) prometheus.Histogram {
	histogram := prometheus.NewHistogram(prometheus.HistogramOpts{
		Namespace: metricNamespace, Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
	})
	runtime.Metrics.MustRegister(histogram)
	return histogram
}

func (runtime *Runtime) registerCommonMetrics() {
	runtime.CommitTrace = committrace.New(runtime.Metrics)
	runtime.Metrics.MustRegister(throttleCollector{runtime}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	runtime.RegisterCounter("network_sent_bytes_total", "Bytes sent to other nodes.", func() uint64 {
		sent, _ := runtime.Endpoint.ByteCounts()
		return sent
	})
	runtime.RegisterCounter("network_received_bytes_total", "Bytes received from other nodes.", func() uint64 {
		_, received := runtime.Endpoint.ByteCounts()
		return received
	})
	runtime.RegisterCounter("disk_written_bytes_total", "Bytes written to storage.", func() uint64 {
		return uint64(getResourceUsage().Oublock) * rusageBlockSize
	})
	runtime.RegisterCounter("disk_read_bytes_total", "Bytes read from storage, without page cache hits.", func() uint64 {
		return uint64(getResourceUsage().Inblock) * rusageBlockSize
	})
	runtime.RegisterGauge("peak_memory_bytes", "Largest resident set size of the process.", func() float64 {
		if goruntime.GOOS == "darwin" {
			return float64(getResourceUsage().Maxrss)
		}
		return float64(getResourceUsage().Maxrss) * 1024
	})
	runtime.RegisterGauge("disk_free_ratio", "Free share of the file system that holds the data directory.", runtime.Disk.GetFreeRatio)
	runtime.RegisterGauge("disk_full", "1 while this node refuses writes because its disk is almost full.", func() float64 { return convertBool(runtime.Disk.Check() != nil) })
	if !runtime.certificateExpiry.IsZero() {
		runtime.RegisterGauge("certificate_remaining_seconds", "Time until the TLS certificate for SQL and HTTP clients expires.", func() float64 {
			return runtime.certificateExpiry.Sub(runtime.Now()).Seconds()
		})
	}

	registerStatusGauge := func(name, help string, getValue func(httpapi.Status) float64) {
		runtime.RegisterGauge(name, help, func() float64 { return getValue(runtime.GetStatus()) })
	}
	registerStatusGauge("height", "Ledger height of this node.", func(status httpapi.Status) float64 { return float64(status.Height) })
	registerStatusGauge("format_version", "Active format version.", func(status httpapi.Status) float64 { return float64(status.FormatVersion) })
	registerStatusGauge("stale", "1 while this node is stale.", func(status httpapi.Status) float64 { return convertBool(status.Stale) })
	registerStatusGauge("alarms", "Unacknowledged integrity alarms.", func(status httpapi.Status) float64 { return float64(len(status.Alarms)) })
	if runtime.PartyName == "" {
		registerStatusGauge("leader", "1 on the log leader.", func(status httpapi.Status) float64 { return convertBool(*status.Leader) })
		return
	}
	registerStatusGauge("countersigned_height", "Newest height countersigned by this party, or NaN if this node knows of none.", func(status httpapi.Status) float64 {
		if status.CountersignedHeight == 0 {
			return math.NaN()
		}
		return float64(status.CountersignedHeight)
	})
	registerStatusGauge("quorum_height", "Newest height for which this node holds the countersignatures of a quorum.",
		func(status httpapi.Status) float64 { return float64(status.QuorumHeight) })
	registerStatusGauge("countersignature_lag_seconds", "Age of the oldest batch that this party has not countersigned, or +Inf if that is unknown.",
		httpapi.Status.GetLagSeconds)
}

func getResourceUsage() (usage syscall.Rusage) {
	// getrusage fails only for an invalid target or pointer.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
