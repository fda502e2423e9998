package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/role/replica"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/simulation/memdisk"
	"github.com/vinterhall/vinterdb/test/simulation/memnet"
)

const shutdownTimeout = 15 * time.Second

var roleFuncs = map[proof.Role]node.RoleFunc{proof.RoleLog: ordering.Run, proof.RoleReplica: replica.Run, proof.RoleVerifier: verifier.Run}

// machine runs one node. It is safe for concurrent use.
type machine struct {
	cluster.Node
	config      nodeconfig.Config
	network     *network
	clockOffset atomic.Int64
	// interceptDisk, if set, precedes each change of the running process's disk.
	interceptDisk atomic.Pointer[func(memdisk.Operation) error]

	mutex              sync.Mutex
	disk, volatileDisk *memdisk.Disk
	// process is nil while none runs.
	process *process
}

// process is one run of a node.
//
// A goroutine cannot be killed. So a killed process loses its sockets and its log, the machine continues with a
// copy of the disks, and the process shuts down on the originals, where nothing can observe it.
type process struct {
	machine     *machine
	sockets     *memnet.Stack
	requestStop context.CancelFunc
	exited      chan struct{}
	logFile     *os.File
	// endpoint is that of the role's latest start.
	endpoint atomic.Pointer[transport.Endpoint]

	isKilled, isExitExpected atomic.Bool
}

func (p *process) Write(logLine []byte) (int, error) {
	if p.isKilled.Load() {
		return len(logLine), nil
	}
	return p.logFile.Write(logLine)
}

func (m *machine) getProcess() *process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.process
}

func (m *machine) getDisk() *memdisk.Disk {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.disk
}

// clone returns a stopped machine with the same node and a copy of the disk.
func (m *machine) clone() *machine {
	return &machine{Node: m.Node, config: m.config, network: m.network, disk: m.getDisk().Clone(), volatileDisk: memdisk.New()}
}

// getOperatorConfig returns the configuration for a command that acts for the node. No fault affects its connections.
func (m *machine) getOperatorConfig() nodeconfig.Config {
	config := m.config
	config.Machine = nodeconfig.Machine{Sockets: m.Sockets, FS: m.getDisk().NewSynchronousView(), ReadWallClock: m.readWallClock}
	return config
}

func (m *machine) readWallClock() time.Time {
	return time.Now().Round(0).Add(time.Duration(m.network.skippedTime.Load() + m.clockOffset.Load()))
}

func (m *machine) startProcess() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process != nil {
		return fmt.Errorf("%s is already running", m.Name)
	}
	logFile, err := os.OpenFile(m.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	m.network.SetSilent(m.Name, false)
	ctx, requestStop := context.WithCancel(context.Background())
	p := &process{machine: m, sockets: m.network.NewStack(m.Name), requestStop: requestStop, exited: make(chan struct{}), logFile: logFile}
	m.process = p
	config := m.config
	config.Machine = nodeconfig.Machine{
		Sockets: p.sockets, VolatileFS: m.volatileDisk.NewSynchronousView(),
		ReadWallClock: m.readWallClock, OnReceive: m.config.Machine.OnReceive,
		FS: m.disk.NewView(func(operation memdisk.Operation) error {
			if intercept := m.interceptDisk.Load(); intercept != nil && !p.isKilled.Load() {
				return (*intercept)(operation)
			}
			return nil
		}),
	}
	go func() {
		defer close(p.exited)
		defer logFile.Close()
		logger := slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{Level: config.LogLevel}))
		err := node.RunWithConfig(ctx, config, logger, m.Role, func(ctx context.Context, runtime *node.Runtime) error {
			p.endpoint.Store(runtime.Endpoint)
			return roleFuncs[m.Role](ctx, runtime)
		})
		logger.Info("exited", "error", err)
		if m.killProcess(p) && !p.isExitExpected.Load() {
			m.network.handleExit(m.Node, fmt.Sprintf("the error %q", err))
		}
	}()
	m.network.addProcess(p)
	return nil
}

// killProcess reports whether p was running. p may be nil.
func (m *machine) killProcess(p *process) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p == nil || m.process != p {
		return false
	}
	// Nothing may leave the process once its disks have been copied.
	p.sockets.Close()
	p.isKilled.Store(true)
	m.volatileDisk = m.volatileDisk.Clone()
	m.disk, m.process = m.disk.Clone(), nil
	p.requestStop()
	return true
}

func (m *machine) kill() { m.killProcess(m.getProcess()) }

// stop is an orderly shutdown.
func (m *machine) stop() error {
	p := m.getProcess()
	if p == nil {
		return nil
	}
	m.network.SetSilent(m.Name, false)
	p.isExitExpected.Store(true)
	p.requestStop()
	select {
	case <-p.exited:
		return nil
	case <-time.After(shutdownTimeout):
		m.killProcess(p)
		return fmt.Errorf("%s did not exit within %v of the request", m.Name, shutdownTimeout)
	}
}

// reboot keeps none or half of the unsynced writes.
func (m *machine) reboot(random *rand.Rand) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process != nil {
		return errors.New("the machine of a running node cannot reboot")
	}
	m.disk, m.volatileDisk = m.disk.CloneAfterPowerLoss(random, float64(random.IntN(2))/2), memdisk.New()
	return nil
}
