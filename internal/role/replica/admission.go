package replica

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vinterhall/vinterdb/internal/base/priority"
	"github.com/vinterhall/vinterdb/internal/role/replica/sibling"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

var (
	// errOverloaded is built once, because an overloaded node sends it more often than any other reply.
	errOverloaded = &sqlerror.Error{Code: sqlerror.CodeOverloaded, HasRolledBack: true, Message: fmt.Sprintf(
		"This node is overloaded: new transactions wait for over %v. The transaction did not start; back off and retry", priority.MaxQueueDelay)}
	errBacklogged = &sqlerror.Error{Code: sqlerror.CodeOverloaded, HasRolledBack: true, Message: fmt.Sprintf(
		"This node is overloaded: at least %d long statements wait for a core. The transaction did not start; back off and retry", priority.MinOverloadLength)}
	errSlowNode = sqlerror.NewError(sqlerror.CodeWriteRefused, "This node is slower than the party's other nodes, and closes the connection. Nothing ran; connect to another node")
)

// admission implements engine.Admission, and counts its refusals.
type admission struct {
	scheduler                                                    *priority.Scheduler
	replica                                                      *replica
	overdueCount, backloggedCount, throttledCount, fullDiskCount prometheus.Counter
}

func newAdmission(r *replica, scheduler *priority.Scheduler) *admission {
	counts := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "vinterdb_shed_transactions_total", Help: "Transactions that were refused before their first statement or write, by the reason.",
	}, []string{"reason"})
	r.runtime.Metrics.MustRegister(counts)
	return &admission{
		scheduler: scheduler, replica: r, overdueCount: counts.WithLabelValues("cpu"), backloggedCount: counts.WithLabelValues("long_statements"),
		throttledCount: counts.WithLabelValues("log"), fullDiskCount: counts.WithLabelValues("disk"),
	}
}

func (admission *admission) CheckClients() error {
	if admission.replica.siblings.GetWithdrawal() == sibling.MovingClients {
		return errSlowNode
	}
	return nil
}

func (admission *admission) AdmitTransaction(isOverdue, isLong bool) error {
	if isOverdue {
		admission.overdueCount.Inc()
		return errOverloaded
	}
	if isLong && admission.scheduler.IsBacklogged() {
		admission.backloggedCount.Inc()
		return errBacklogged
	}
	return nil
}

func (admission *admission) AdmitWrite() error {
	if err := admission.replica.runtime.Disk.Check(); err != nil {
		admission.fullDiskCount.Inc()
		return sqlerror.NewError(sqlerror.CodeWriteRefused, "This node refuses writes because %v. Use another node of the party, or retry later", err)
	}
	err := admission.replica.submitter.checkLogCapacity()
	if err != nil {
		admission.throttledCount.Inc()
	}
	return err
}
