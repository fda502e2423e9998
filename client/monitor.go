package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

const probeInterval = 500 * time.Millisecond

// ErrMixedParties is returned if Config.DSNs names nodes of several parties. Idempotency keys
// belong to one party, so a retry at another one could commit a second time.
var ErrMixedParties = errors.New("the nodes belong to different parties")

// health orders nodes by preference, highest first.
type health int32

const (
	healthUnusable health = iota
	healthStale
	healthCurrent
)

type node struct {
	dsn    string
	config *mysql.Config
	health atomic.Int32

	// monitor.mutex protects the remaining fields.
	probeErr error
	// socketContext ends when the node stops answering, which closes all connections to it.
	socketContext context.Context
	closeSockets  context.CancelFunc
}

func (n *node) getHealth() health { return health(n.health.Load()) }

// markStale records what a statement found out before the next probe does.
func (n *node) markStale() { n.health.CompareAndSwap(int32(healthCurrent), int32(healthStale)) }

// monitor probes each node on a connection of its own. A timeout on statements could not tell a
// long query from a node that has stopped answering.
type monitor struct {
	nodes        []*node
	probeTimeout time.Duration
	stop         context.CancelFunc
	probes       sync.WaitGroup

	mutex     sync.Mutex
	party     string
	partyErr  error
	nextIndex int
}

// startMonitor returns once one node is current or every node has been probed.
func startMonitor(ctx context.Context, config Config) (*monitor, error) {
	if len(config.DSNs) == 0 {
		return nil, errors.New("Config.DSNs is empty")
	}
	m := &monitor{probeTimeout: cmp.Or(config.ProbeTimeout, DefaultProbeTimeout)}
	for index, dsn := range config.DSNs {
		parsed, err := mysql.ParseDSN(dsn)
		if err != nil {
			return nil, fmt.Errorf("DSN %d of %d: %w", index+1, len(config.DSNs), err)
		}
		m.nodes = append(m.nodes, &node{dsn: dsn, config: parsed})
	}
	var probeContext context.Context
	probeContext, m.stop = context.WithCancel(context.Background())
	probed := make(chan struct{}, len(m.nodes))
	for _, target := range m.nodes {
		target.socketContext, target.closeSockets = context.WithCancel(context.Background())
		m.probes.Go(func() { m.runProbes(probeContext, target, sync.OnceFunc(func() { probed <- struct{}{} })) })
	}
	for count := 0; count < len(m.nodes) && m.findBestHealth() != healthCurrent; count++ {
		select {
		case <-probed:
		case <-ctx.Done():
		}
	}
	if _, err := m.listUsableNodes(); err != nil {
		m.close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return m, nil
}

func (m *monitor) close() {
	m.stop()
	m.probes.Wait()
}

func (m *monitor) runProbes(ctx context.Context, target *node, onProbe func()) {
	for {
		err := m.probeUntilFailure(ctx, target, onProbe)
		if ctx.Err() != nil {
			return
		}
		m.mutex.Lock()
		target.health.Store(int32(healthUnusable))
		target.probeErr = err
		if sqlclient.ClassifyError(err) == sqlclient.ConnectionLost {
			target.closeSockets()
			target.socketContext, target.closeSockets = context.WithCancel(context.Background())
		}
		m.mutex.Unlock()
		onProbe()
		waitForDelay(ctx, probeInterval)
	}
}

func (m *monitor) probeUntilFailure(ctx context.Context, target *node, onProbe func()) error {
	conn, err := sqlclient.Dial(ctx, target.dsn, sqlclient.Options{Timeout: m.probeTimeout, CloseWithContext: true})
	if err != nil {
		return err
	}
	defer conn.Close()
	party, err := conn.QueryText("SELECT CURRENT_PARTY()")
	if err == nil {
		err = m.checkParty(party)
	}
	for err == nil {
		var staleFlag int64
		if staleFlag, err = conn.QueryInt("SELECT LEDGER_IS_STALE()"); err == nil {
			probed := healthCurrent
			if staleFlag != 0 {
				probed = healthStale
			}
			target.health.Store(int32(probed))
			onProbe()
			waitForDelay(ctx, probeInterval)
		}
	}
	return fmt.Errorf("probe %s: %w", target.config.Addr, err)
}

func (m *monitor) checkParty(party string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.party = cmp.Or(m.party, party)
	if m.party == party {
		return nil
	}
	m.partyErr = fmt.Errorf("%w: %q and %q", ErrMixedParties, m.party, party)
	return m.partyErr
}

func (m *monitor) findBestHealth() (best health) {
	for _, candidate := range m.nodes {
		best = max(best, candidate.getHealth())
	}
	return best
}

// listUsableNodes returns at least one node, the healthiest first. Equal nodes rotate between calls.
func (m *monitor) listUsableNodes() ([]*node, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.nextIndex = (m.nextIndex + 1) % len(m.nodes)
	var current, stale []*node
	var problems []error
	for _, candidate := range slices.Concat(m.nodes[m.nextIndex:], m.nodes[:m.nextIndex]) {
		switch candidate.getHealth() {
		case healthCurrent:
			current = append(current, candidate)
		case healthStale:
			stale = append(stale, candidate)
		default:
			problems = append(problems, candidate.probeErr)
		}
	}
	if len(problems) == len(m.nodes) {
		return nil, fmt.Errorf("no node is usable: %w", errors.Join(problems...))
	}
	return append(current, stale...), m.partyErr
}

func (m *monitor) getSocketContext(target *node) context.Context {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return target.socketContext
}

// waitForDelay returns early if ctx ends.
func waitForDelay(ctx context.Context, delay time.Duration) {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
}
