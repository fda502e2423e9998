package simulation

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault"
	"github.com/vinterhall/vinterdb/test/simulation/memdisk"
)

func (s *simulation) listDiskFaults() []fault.Kind {
	return []fault.Kind{
		{Name: "power loss at a disk operation", LongShare: 0.2, Inject: s.cutPowerOfEach},
		{Name: "power loss of every machine", Inject: s.cutPowerOfAll},
		{Name: "power loss during a start or shutdown", Inject: s.cutPowerDuringRestarts},
		{Name: "power loss during a join", Inject: s.cutPowerDuringJoin},
		{Name: "failed disk", Inject: s.failDisk},
	}
}

// trigger selects a disk operation: the one that follows skipCount others, from the first that contains text on.
type trigger struct {
	text      string
	skipCount int64
}

// drawTrigger prefers the rare operations of sync points, pruning and sealing to the appends of each batch.
func drawTrigger(r *fault.Round) trigger {
	text := fault.DrawElement(r.Random, []string{"", memdisk.OperationSync, "rename", "remove", "create", "/state"})
	return trigger{text, r.Random.Int64N(1 + r.Random.Int64N(60))}
}

// armTrigger calls fire in place of the selected operation, and of all later ones. The result is closed before the first call.
func (m *machine) armTrigger(selected trigger, fire func(memdisk.Operation) error) <-chan struct{} {
	var count atomic.Int64
	fired := make(chan struct{})
	markFired := sync.OnceFunc(func() { close(fired) })
	m.interceptDisk.Store(new(func(operation memdisk.Operation) error {
		if count.Load() == 0 && !strings.Contains(operation.Name+" "+operation.Path, selected.text) || count.Add(1) <= selected.skipCount {
			return nil
		}
		markFired()
		return fire(operation)
	}))
	return fired
}

// waitForTrigger disarms the trigger, and reports whether it has fired.
func (s *simulation) waitForTrigger(m *machine, fired <-chan struct{}, deadline time.Time) bool {
	defer m.interceptDisk.Store(nil)
	select {
	case <-fired:
	case <-time.After(time.Until(deadline)):
	}
	time.Sleep(time.Nanosecond) // All goroutines are blocked before time advances, so the call of fire has returned.
	select {
	case <-fired:
		s.Statistics.AddCount("faults that hit a chosen disk operation", 1)
		return true
	default:
		return false
	}
}

// cutPower ends the processes without closing their connections. The machines need a reboot.
func (n *network) cutPower(names ...string) {
	for _, name := range names {
		n.SetSilent(name, true)
		n.getMachine(name).kill()
	}
}

// newPowerCut returns an argument for armTrigger.
func (n *network) newPowerCut(names ...string) func(memdisk.Operation) error {
	return func(memdisk.Operation) error {
		n.cutPower(names...)
		return nil
	}
}

// finishPowerLoss also hits those of names whose trigger has not fired. They stay down until the round ends.
func (s *simulation) finishPowerLoss(r *fault.Round, names ...string) {
	s.cutPower(names...)
	for _, name := range names {
		require.NoError(s.t, s.Reboot(name))
	}
	r.TerminateNodes(syscall.SIGKILL, names)
}

// triggerTimeout exceeds the interval of sync points.
const triggerTimeout = 16 * time.Second

func (s *simulation) cutPowerOfEach(r *fault.Round) any {
	names, selected := slices.DeleteFunc(r.DrawTargets(), r.IsSuspended), drawTrigger(r)
	if len(names) == 0 {
		return nil
	}
	var fired []<-chan struct{}
	for _, name := range names {
		fired = append(fired, s.getMachine(name).armTrigger(selected, s.newPowerCut(name)))
	}
	deadline := time.Now().Add(triggerTimeout)
	for index, name := range names {
		s.waitForTrigger(s.getMachine(name), fired[index], deadline)
	}
	s.finishPowerLoss(r, names...)
	return fmt.Sprintf("%v at %+v", names, selected)
}

func (s *simulation) cutPowerOfAll(r *fault.Round) any {
	names, m := cluster.ListNames(r.Network.ListAllNodes()), s.getMachine(r.DrawTargets()[0])
	selected := trigger{memdisk.OperationSync, r.Random.Int64N(8)}
	s.waitForTrigger(m, m.armTrigger(selected, s.newPowerCut(names...)), time.Now().Add(time.Second))
	s.finishPowerLoss(r, names...)
	return fmt.Sprintf("at %+v of %s", selected, m.Name)
}

// cutPowerDuringRestarts interrupts the sync point of a shutdown, and then the recovery from that.
func (s *simulation) cutPowerDuringRestarts(r *fault.Round) any {
	m := s.getMachine(r.DrawTargets()[0])
	if r.IsSuspended(m.Name) {
		return nil
	}
	fired := m.armTrigger(trigger{"", r.Random.Int64N(150)}, s.newPowerCut(m.Name))
	require.NoError(s.t, m.stop())
	s.waitForTrigger(m, fired, time.Now())
	s.interruptStarts(r, m, 1+r.Random.IntN(3), func() trigger { return trigger{"", r.Random.Int64N(100)} })
	return m.Name
}

// interruptStarts starts a stopped node startCount times. Each run ends at a trigger, with a kill or a power loss.
func (s *simulation) interruptStarts(r *fault.Round, m *machine, startCount int, drawTrigger func() trigger) {
	for range startCount {
		if r.Random.IntN(2) == 0 {
			require.NoError(s.t, s.Reboot(m.Name))
		}
		fired := m.armTrigger(drawTrigger(), s.newPowerCut(m.Name))
		require.NoError(s.t, m.startProcess())
		s.waitForTrigger(m, fired, time.Now().Add(3*time.Second))
		m.kill()
	}
	s.finishPowerLoss(r, m.Name)
}

func (s *simulation) cutPowerDuringJoin(r *fault.Round) any {
	r.RecoverNow()
	m := s.getMachine(r.DrawNodes(s.listRunningPartyNodes(), 1)[0])
	s.waitForQuorumHeight(m.Name, stateCopyGap)
	m.kill()
	r.Network.EraseDisk(m.Name)
	text := map[proof.Role]string{proof.RoleReplica: "state.joining", proof.RoleVerifier: "/state/logs/table-"}[m.Role]
	s.interruptStarts(r, m, 1+r.Random.IntN(2), func() trigger { return trigger{text, r.Random.Int64N(400)} })
	return m.Name
}

// failDisk fails every write and sync from a trigger on. The node may stop, but must acknowledge nothing that it has not stored.
func (s *simulation) failDisk(r *fault.Round) any {
	m := s.getMachine(r.DrawTargets()[0])
	if r.IsSuspended(m.Name) {
		return nil
	}
	p, selected, failure := m.getProcess(), drawTrigger(r), fault.DrawElement(r.Random, []error{syscall.EIO, syscall.ENOSPC})
	p.isExitExpected.Store(true)
	m.armTrigger(selected, func(memdisk.Operation) error { return failure })
	select {
	case <-p.exited:
		s.Statistics.AddCount("nodes that stopped on a failed disk", 1)
	case <-time.After(triggerTimeout):
	}
	r.TerminateNodes(syscall.SIGKILL, []string{m.Name})
	m.interceptDisk.Store(nil)
	return fmt.Sprintf("%s with %q from %+v", m.Name, failure, selected)
}
