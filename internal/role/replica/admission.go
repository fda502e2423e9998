package replica

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vinterhall/vinterdb/internal/base/priority"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// errOverloaded is built once, because an overloaded node sends it more often than any other reply.
var errOverloaded = sqlerror.NewError(sqlerror.CodeOverloaded,
	"This node is overloaded: new transactions wait for over %v. The statement did not run; back off and retry", priority.MaxQueueDelay)

// admission decides which new transactions the node refuses, and counts them.
type admission struct {
	overdueCount prometheus.Counter
}

func newAdmission(metrics prometheus.Registerer) *admission {
	counts := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "vinterdb_shed_transactions_total", Help: "New transactions that got error 1637 before they ran, by the resource that was overloaded.",
	}, []string{"reason"})
	metrics.MustRegister(counts)
	return &admission{overdueCount: counts.WithLabelValues("cpu")}
}

// admitTransaction is an engine.Config.AdmitTransaction.
func (admission *admission) admitTransaction(isOverdue, _ bool) error {
	if isOverdue {
		admission.overdueCount.Inc()
		return errOverloaded
	}
	return nil
}
