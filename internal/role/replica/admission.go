package replica

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vinterhall/vinterdb/internal/base/priority"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
)

// errOverloaded is built once, because an overloaded node sends it more often than any other reply.
var errOverloaded = sqlerror.NewError(sqlerror.CodeOverloaded,
	"This node is overloaded: new transactions wait for over %v. The statement did not run; back off and retry", priority.MaxQueueDelay)

// admission implements engine.Admission, and counts its refusals.
type admission struct {
	disk                        *diskspace.Monitor
	overdueCount, fullDiskCount prometheus.Counter
}

func newAdmission(metrics prometheus.Registerer, disk *diskspace.Monitor) *admission {
	counts := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "vinterdb_shed_transactions_total", Help: "Transactions that were refused before their first statement or write, by the resource that was exhausted.",
	}, []string{"reason"})
	metrics.MustRegister(counts)
	return &admission{disk: disk, overdueCount: counts.WithLabelValues("cpu"), fullDiskCount: counts.WithLabelValues("disk")}
}

func (admission *admission) AdmitTransaction(isOverdue bool) error {
	if isOverdue {
		admission.overdueCount.Inc()
		return errOverloaded
	}
	return nil
}

func (admission *admission) AdmitWrite() error {
	if err := admission.disk.Check(); err != nil {
		admission.fullDiskCount.Inc()
		return sqlerror.NewError(sqlerror.CodeWriteRefused, "This node refuses writes because %v. Use another node of the party, or retry later", err)
	}
	return nil
}
