// Package node runs a role: it locks the data directory, serves peers and HTTP clients, and reports status and metrics.
package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/base/signature"
	"github.com/vinterhall/vinterdb/internal/base/tcp"
	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/proof"
)

// ErrRestart, returned by a role, makes Run start the role again with a new Runtime. A role uses it
// after it has replaced its storage, for example with a snapshot.
var ErrRestart = errors.New("restart requested")

// RoleFunc runs a role until ctx ends, and then returns nil or ctx.Err(). The peer and HTTP servers
// keep running until it has returned, so it can hand over its work first.
type RoleFunc func(ctx context.Context, runtime *Runtime) error

// Runtime is the environment of one run of a role. Its exported fields never change.
type Runtime struct {
	nodeconfig.Identity
	Config nodeconfig.Config
	// PartySecret is 32 bytes that all nodes of the party share, or nil if none is configured.
	PartySecret []byte
	// ClientTLS is the server configuration for SQL and HTTP clients, or nil if none is configured.
	ClientTLS   *tls.Config
	Endpoint    *transport.Endpoint
	Logger      *slog.Logger
	Metrics     *prometheus.Registry
	CommitTrace *committrace.Trace
	Alarms      *alarmstore.Store
	FS          vfs.FS
	Disk        *diskspace.Monitor
	Archive     *archive.Archive
	// Retention is the effective storage.history_retention.
	Retention nodeconfig.Retention
	// Now is the wall clock, which can jump. Measure durations with the time package instead.
	Now func() time.Time

	mux *http.ServeMux
	// certificateExpiry is zero without ClientTLS.
	certificateExpiry  time.Time
	operatorTokenHash  [sha256.Size]byte
	throttleSource     atomic.Pointer[func() []admission.Throttle]
	tokenAuthenticator atomic.Pointer[func(string) (httpapi.Grant, error)]
	excessHeight       atomic.Uint64
	statusSource       atomic.Pointer[func() httpapi.Status]
	startingStatus     atomic.Pointer[httpapi.Status]
}

// Run runs the node configured in configPath until ctx ends or the role fails. It writes JSON log
// lines to logOutput.
func Run(ctx context.Context, configPath string, logOutput io.Writer, role proof.Role, runRole RoleFunc) error {
	config, err := nodeconfig.Load(configPath)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewJSONHandler(logOutput, &slog.HandlerOptions{Level: config.LogLevel}))
	budget := memorybudget.Detect()
	if role != proof.RoleLog && config.Storage.CacheMiB == 0 {
		config.Storage.CacheMiB = budget.ChooseCacheMiB()
	}
	if err := budget.ConfigureHeap(config.Storage.CacheMiB); err != nil {
		logger.Info("the heap uses no huge pages", "error", err)
	}
	if role == proof.RoleVerifier {
		budget.LimitHeapGrowth()
	}
	config.Machine, err = newMachine(config)
	if err != nil {
		return err
	}
	return explainReadOnlyPath(RunWithConfig(ctx, config, logger, role, runRole))
}

// explainReadOnlyPath adds the remedy to the error that a systemd unit's ProtectSystem setting causes.
func explainReadOnlyPath(err error) error {
	if errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("%w; under systemd, add the directory to the unit's ReadWritePaths", err)
	}
	return err
}

// RunWithConfig is Run with a loaded configuration and a logger. It changes no setting of the process.
func RunWithConfig(ctx context.Context, config nodeconfig.Config, logger *slog.Logger, role proof.Role, runRole RoleFunc) error {
	lock, err := LockDirectory(config.Machine.GetFS(), config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	signature.BuildBaseTable()
	for {
		runtime, err := newRuntime(config, logger)
		if err != nil {
			return err
		}
		if runtime.Self.Role != role {
			return fmt.Errorf("key_file=%s belongs to node %s with role %s, expected %s", config.KeyFile, runtime.Self.Name, runtime.Self.Role, role)
		}
		err = runtime.serve(ctx, runRole)
		if ctx.Err() != nil && (errors.Is(err, context.Cause(ctx)) || errors.Is(err, ErrRestart)) {
			return nil
		}
		if !errors.Is(err, ErrRestart) {
			return err
		}
		runtime.Logger.Info("restarting", "reason", err)
	}
}

// LockDirectory creates directory if necessary and keeps other processes from using it.
func LockDirectory(fs vfs.FS, directory string) (io.Closer, error) {
	if err := durable.MakeDirectory(fs, directory); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock the directory %s, which another process may be using: %w", directory, err)
	}
	return lock, nil
}

func newRuntime(config nodeconfig.Config, logger *slog.Logger) (*Runtime, error) {
	identity, err := nodeconfig.LoadIdentity(config)
	if err != nil {
		return nil, err
	}
	fs := config.Machine.GetFS()
	runtime := &Runtime{
		Identity: identity, Config: config, FS: fs, Now: config.Machine.GetTime,
		Logger: logger.With("node", identity.Self.Name), Metrics: prometheus.NewRegistry(), mux: http.NewServeMux(),
	}
	runtime.Disk = diskspace.Open(runtime.FS, config.DataDirectory, uint64(config.Storage.MaxLocalMiB)<<20, runtime.Logger)
	if err := runtime.loadSecrets(); err != nil {
		return nil, err
	}
	runtime.Endpoint, err = identity.NewEndpoint(config, runtime.Logger)
	if err != nil {
		return nil, err
	}
	runtime.Alarms, err = alarmstore.Open(fs, runtime.GetDataPath("alarms"), runtime.Logger, runtime.Now)
	if err != nil {
		return nil, err
	}
	runtime.Retention, err = runtime.selectRetention()
	if err == nil {
		runtime.Archive, err = config.NewArchive(fs, runtime.Disk.GetUrgency)
	}
	if err != nil {
		return nil, err
	}
	runtime.registerCommonMetrics()
	runtime.registerCommonEndpoints()
	runtime.registerPeerStatus()
	return runtime, nil
}

func (runtime *Runtime) loadSecrets() error {
	config := runtime.Config
	operatorToken, err := secretfile.LoadSecret(config.HTTP.TokenFile)
	if err != nil {
		return err
	}
	runtime.operatorTokenHash = sha256.Sum256([]byte(operatorToken))
	if config.PartySecretFile != "" {
		secret, err := secretfile.LoadSecret(config.PartySecretFile)
		if err != nil {
			return err
		}
		runtime.PartySecret = nodeconfig.DerivePartySecret(secret)
	}
	if config.TLS != (nodeconfig.TLSConfig{}) {
		certificate, err := tls.LoadX509KeyPair(config.TLS.CertificateFile, config.TLS.KeyFile)
		if err == nil {
			runtime.certificateExpiry, err = findEarliestExpiry(certificate)
		}
		if err != nil {
			return fmt.Errorf("load tls.certificate_file and tls.key_file: %w", err)
		}
		runtime.ClientTLS = &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}}
	}
	return nil
}

// GetDataPath returns the path of name inside the data directory.
func (runtime *Runtime) GetDataPath(name string) string {
	return runtime.FS.PathJoin(runtime.Config.DataDirectory, name)
}

// RemoveDataPath durably removes name from the data directory. A crash leaves all of it or none.
func (runtime *Runtime) RemoveDataPath(name string) error {
	return durable.RemoveDirectory(runtime.FS, runtime.GetDataPath(name))
}

// serve runs the peer and HTTP servers for as long as the role runs.
func (runtime *Runtime) serve(ctx context.Context, runRole RoleFunc) error {
	current, _ := runtime.Endpoint.Membership().FindNodeByKey(runtime.Self.PublicKey)
	peerAddress := cmp.Or(runtime.Config.PeerListen, current.Address, runtime.Self.Address)
	peerListener, err := tcp.Listen(runtime.Config.Machine.Sockets, peerAddress)
	if err != nil {
		return err
	}
	defer peerListener.Close()
	httpListener, err := tcp.Listen(runtime.Config.Machine.Sockets, runtime.Config.HTTP.Listen)
	if err != nil {
		return err
	}
	if runtime.ClientTLS != nil {
		httpListener = tls.NewListener(httpListener, runtime.ClientTLS)
	}
	httpServer := runtime.newHTTPServer()
	serverContext, stopServers := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServers()
	context.AfterFunc(serverContext, func() { httpServer.Close() })

	runtime.Logger.Info("starting", "role", runtime.Self.Role, "peer_listen", peerAddress, "http_listen", runtime.Config.HTTP.Listen)
	ctx, requestRestart := context.WithCancelCause(ctx)
	defer requestRestart(nil)
	runtime.HandleHTTP("POST /v1/restart", httpapi.ScopeAdmin, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		const reply = `"restarting"`
		response.Header().Set("Content-Length", strconv.Itoa(len(reply)))
		// The restart proceeds even if the client has gone.
		_, _ = io.WriteString(response, reply)
		_ = http.NewResponseController(response).Flush()
		requestRestart(ErrRestart)
	}))
	group, roleContext := errgroup.WithContext(ctx)
	context.AfterFunc(roleContext, runtime.Archive.Close)
	group.Go(func() error { return runtime.Endpoint.Serve(serverContext, peerListener) })
	group.Go(func() error {
		if err := httpServer.Serve(httpListener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		runtime.Disk.Run(serverContext)
		return nil
	})
	group.Go(func() error {
		runtime.logWarnings(serverContext)
		return nil
	})
	group.Go(func() error {
		defer stopServers()
		return runRole(roleContext, runtime)
	})
	err = group.Wait()
	// The end of ctx closes the archive, which fails the reads that wait for it.
	if isInterrupted := ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, archive.ErrUnavailable)); err != nil && !isInterrupted {
		return err
	}
	return context.Cause(ctx)
}
