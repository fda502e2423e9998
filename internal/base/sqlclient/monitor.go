package sqlclient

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

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

const (
	probeInterval     = 250 * time.Millisecond
	partyCheckTimeout = 2 * time.Second

	probeQuery = "SELECT LEDGER_IS_STALE(), LEDGER_IS_SLOW()"
	// A node of the previous release answers probeQuery with unknownFunctionNumber.
	previousProbeQuery    = "SELECT LEDGER_IS_STALE(), 0"
	unknownFunctionNumber = 1305
)

// ErrMixedParties means that a Monitor's nodes do not belong to one party.
var ErrMixedParties = errors.New("the nodes belong to different parties")

// health orders nodes by preference, highest first.
type health int32

const (
	healthUnusable health = iota
	healthStale
	// healthSlow is a current node that asks its clients to use its siblings.
	healthSlow
	healthCurrent
)

// Node is a replica node that a Monitor probes.
type Node struct {
	DSN    string
	Config *mysql.Config
	health atomic.Int32
	// excessDelay is a time.Duration; see updateExcessDelays.
	excessDelay atomic.Int64
	dialCount   atomic.Int32

	// Monitor.mutex protects the remaining fields.
	delays   delayHistory
	probeErr error
	// socketContext ends when the node stops answering, which closes all connections to it.
	socketContext context.Context
	closeSockets  context.CancelFunc
}

func (n *Node) getHealth() health { return health(n.health.Load()) }

// IsCurrent reports whether the node answered its last probe and was not stale.
func (n *Node) IsCurrent() bool { return n.getHealth() >= healthSlow }

// MarkStale records what a statement found out before the next probe does.
func (n *Node) MarkStale() {
	if previous := n.getHealth(); previous > healthStale {
		n.health.CompareAndSwap(int32(previous), int32(healthStale))
	}
}

// Monitor probes each node of a party on a connection of its own. A timeout on statements could not tell a
// long query from a node that has stopped answering.
type Monitor struct {
	// Nodes has the order of the DSNs.
	Nodes        []*Node
	ProbeTimeout time.Duration
	stop         context.CancelFunc
	probes       sync.WaitGroup

	mutex        sync.Mutex
	party        string
	partyErr     error
	listingCount int
}

// StartMonitor returns once every node has been probed, so that it detects nodes of several parties. If a
// node is current, it waits for unresponsive ones only until partyCheckTimeout.
func StartMonitor(ctx context.Context, dsns []string, probeTimeout time.Duration) (*Monitor, error) {
	if len(dsns) == 0 {
		return nil, errors.New("the list of DSNs is empty")
	}
	m := &Monitor{ProbeTimeout: probeTimeout}
	for index, dsn := range dsns {
		parsed, err := mysql.ParseDSN(dsn)
		if err != nil {
			return nil, fmt.Errorf("DSN %d of %d: %w", index+1, len(dsns), err)
		}
		m.Nodes = append(m.Nodes, &Node{DSN: dsn, Config: parsed})
	}
	var probeContext context.Context
	probeContext, m.stop = context.WithCancel(context.Background())
	probed := make(chan struct{}, len(m.Nodes))
	for _, target := range m.Nodes {
		target.socketContext, target.closeSockets = context.WithCancel(context.Background())
		m.probes.Go(func() { m.runProbes(probeContext, target, sync.OnceFunc(func() { probed <- struct{}{} })) })
	}
	timeout := time.After(partyCheckTimeout)
	for count := 0; count < len(m.Nodes) && ctx.Err() == nil && (timeout != nil || !m.HasCurrentNode()); {
		select {
		case <-probed:
			count++
		case <-timeout:
			timeout = nil
		case <-ctx.Done():
		}
	}
	if _, err := m.ListUsableNodes(); err != nil {
		m.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return m, nil
}

// Close ends the probes.
func (m *Monitor) Close() {
	m.stop()
	m.probes.Wait()
}

func (m *Monitor) runProbes(ctx context.Context, target *Node, onProbe func()) {
	for {
		err := m.probeUntilFailure(ctx, target, onProbe)
		if ctx.Err() != nil {
			return
		}
		m.mutex.Lock()
		target.health.Store(int32(healthUnusable))
		target.probeErr, target.delays = err, delayHistory{}
		if ClassifyError(err) == ConnectionLost {
			target.closeSockets()
			target.socketContext, target.closeSockets = context.WithCancel(context.Background())
		}
		m.mutex.Unlock()
		onProbe()
		_ = notify.Sleep(ctx, probeInterval) // The next probe fails if ctx has ended.
	}
}

func (m *Monitor) probeUntilFailure(ctx context.Context, target *Node, onProbe func()) error {
	conn, err := Dial(ctx, target.DSN, Options{Timeout: m.ProbeTimeout, CloseWithContext: true})
	if err != nil {
		return err
	}
	defer conn.Close()
	party, err := conn.QueryText("SELECT CURRENT_PARTY()")
	if err == nil {
		err = m.checkParty(party)
	}
	query := probeQuery
	for err == nil {
		err = m.probeNode(conn, target, query)
		if GetErrorNumber(err) == unknownFunctionNumber {
			query = previousProbeQuery
			err = m.probeNode(conn, target, query)
		}
		if err == nil {
			onProbe()
			err = notify.Sleep(ctx, probeInterval)
		}
	}
	return fmt.Errorf("probe %s: %w", target.Config.Addr, err)
}

func (m *Monitor) probeNode(conn *Conn, target *Node, query string) error {
	m.mutex.Lock()
	target.delays.beginProbe(time.Now())
	m.mutex.Unlock()
	probed := healthCurrent
	err := conn.QueryRow(query, func(row *Row) {
		if row.Int(0) != 0 {
			probed = healthStale
		} else if row.Int(1) != 0 {
			probed = healthSlow
		}
	})
	if err != nil {
		return err
	}
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	target.health.Store(int32(probed))
	target.delays.endProbe(now)
	m.updateExcessDelays(now)
	return nil
}

func (m *Monitor) checkParty(party string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.party = cmp.Or(m.party, party)
	if m.party == party {
		return nil
	}
	m.partyErr = fmt.Errorf("%w: %q and %q", ErrMixedParties, m.party, party)
	return m.partyErr
}

// HasCurrentNode reports whether any node is current.
func (m *Monitor) HasCurrentNode() bool { return slices.ContainsFunc(m.Nodes, (*Node).IsCurrent) }

// GetSocketContext returns a context that ends when target stops answering.
func (m *Monitor) GetSocketContext(target *Node) context.Context {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return target.socketContext
}
