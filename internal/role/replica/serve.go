package replica

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/base/priority"
	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/base/tcp"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/role/replica/sibling"
	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/proof"
)

// isolationTimeout is how long a starting node tries to catch up before it serves stale reads.
const isolationTimeout = 3 * time.Second

// waitUntilServable delays SQL until the node has caught up. A node that starts while it is cut off
// serves stale reads instead, unless its disk has never held the current state.
func (r *replica) waitUntilServable(ctx context.Context) error {
	start, path := time.Now(), r.runtime.GetDataPath(partynode.CaughtUpFileName)
	_, err := r.runtime.FS.Stat(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	wasCaughtUp := err == nil
	lastStaleTime := start
	err = r.waitUntil(ctx, func() bool {
		current := r.applied.Load()
		if !r.isStale(current) {
			// Clients would slow the rest of the catch-up, and a detached node's reads wait for a heartbeat.
			return r.isCaughtUp() && current.mark == r.getServingMark(current) || time.Since(lastStaleTime) > isolationTimeout
		}
		lastStaleTime = time.Now()
		hasAppliedKnownBatches := current.height >= max(r.Ledger().Height(), r.partyNode.Subscriber.ReceivedHeight())
		isStalled := current.height == r.Ledger().Height() && time.Since(current.appliedTime) > isolationTimeout
		return wasCaughtUp && time.Since(start) > isolationTimeout && (hasAppliedKnownBatches || isStalled)
	})
	if err != nil || wasCaughtUp {
		return err
	}
	return durable.WriteFile(r.runtime.FS, path, nil)
}

// loadSQLTLS returns nil without TLS. Only with sql.client_ca_file does the node ask for a client's certificate.
func (r *replica) loadSQLTLS() (*tls.Config, error) {
	path := r.runtime.Config.SQL.ClientCAFile
	if path == "" {
		return r.runtime.ClientTLS, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("sql.client_ca_file: %w", err)
	}
	config := r.runtime.ClientTLS.Clone()
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, x509.NewCertPool()
	if !config.ClientCAs.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("sql.client_ca_file=%s contains no PEM certificate", path)
	}
	return config, nil
}

func (r *replica) serveSQL(ctx context.Context) error {
	config := r.runtime.Config.SQL
	password, err := secretfile.LoadSecret(config.AdminPasswordFile)
	if err != nil {
		return err
	}
	serverTLS, err := r.loadSQLTLS()
	if err != nil {
		return err
	}
	if err := r.waitUntilServable(ctx); err != nil {
		return err
	}
	listener, err := tcp.Listen(r.runtime.Config.Machine.Sockets, config.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	host, _, _ := net.SplitHostPort(listener.Addr().String())
	plannedStatements := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "vinterdb_planned_statements_total", Help: "Statements that found no cached plan.",
	})
	r.runtime.Metrics.MustRegister(plannedStatements)
	scheduler := new(priority.Scheduler)
	server, err := sql.NewServer(sql.Config{
		Listener: listener, TLS: serverTLS, RequireTLS: !nodeconfig.IsLoopbackHost(host),
		MaxConnections: config.MaxConnections, Logger: r.runtime.Logger,
		Engine: engine.Config{
			PlannedStatements: plannedStatements, ActiveCommitCount: &r.activeCommitCount,
			Admission: newAdmission(r, scheduler), Scheduler: scheduler,
			Log:  engine.LogConfig{SlowStatementTime: time.Duration(config.SlowQueryMilliseconds) * time.Millisecond, LogsAccess: config.AccessLog},
			Node: r, IsReadOnly: config.IsReadOnly, AdminUser: config.AdminUser, AdminPassword: password, PartySecret: r.runtime.PartySecret,
			SpillDisk:        &spill.Disk{Directory: r.runtime.Config.DataDirectory, Space: r.runtime.Disk},
			QueryMemoryLimit: int64(config.QueryMemoryMiB) << 20, MemoryPoolBytes: memorybudget.Detect().ChooseSQLPoolBytes(r.runtime.Config.Storage.CacheMiB),
		},
	})
	if err != nil {
		return err
	}
	r.runtime.RegisterGauge("spilled_bytes", "Size of the temporary files of the running statements.", func() float64 { return float64(r.runtime.Disk.GetTemporaryBytes()) })
	r.runtime.RegisterGauge("sql_queue_delay_seconds", "Time for which the oldest new transaction has waited for a core.", func() float64 { return r.getQueueDelay().Seconds() })
	r.runtime.RegisterGauge("waiting_low_priority_tasks", "Handshakes and long statements that wait for an idle core.", func() float64 { return float64(scheduler.CountWaitingTasks()) })
	r.runtime.RegisterGauge("withdrawal", "1 while this slow node has left the commit path, and 2 while it also moves its clients to its siblings.", func() float64 {
		return float64(r.siblings.GetWithdrawal())
	})
	r.runtime.RegisterGauge("machine_delay_seconds", "Mean wait for a core and for replay over the last seconds. It is equal on equally fast machines.", func() float64 {
		return r.siblings.GetDelay().Seconds()
	})
	r.server.Store(server)
	return server.Serve(ctx)
}

func (r *replica) getQueueDelay() time.Duration {
	if server := r.server.Load(); server != nil {
		return server.GetQueueDelay()
	}
	return 0
}

func (r *replica) getLoad() sibling.Load {
	load := sibling.Load{QueueDelay: r.getQueueDelay()}
	if server := r.server.Load(); server != nil {
		load.ConnectionCount = server.CountConnections()
	}
	load.ReplayDelay = r.getReplayDelay(r.applied.Load().height + 1)
	return load
}

// getReplayDelay returns the time since the batch at height arrived, or 0 if it has not.
func (r *replica) getReplayDelay(height proof.Height) time.Duration {
	if arrivalTime, found := r.partyNode.Subscriber.FindArrivalTime(height); found {
		return time.Since(arrivalTime)
	} else if height < r.Ledger().Height() { // The subscriber remembers only recent arrivals.
		return math.MaxInt64
	}
	return 0
}
