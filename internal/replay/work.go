package replay

import (
	"math"
	"math/bits"
	"time"

	"github.com/vinterhall/vinterdb/internal/catalog"
)

// A few bytes of a body can make replay copy a row of megabytes, so size limits alone do not bound the
// time and memory of a batch. Replay meters work, in units of about one byte of row data. Each transaction
// has an allowance in proportion to its size. Work beyond that, committed or not, comes out of its
// party's budget, which holds MaxTransactionWorkBytes and refills with ledger time.
//
// The numbers decide outcomes, so they are part of the format.
const (
	allowancePerTransaction = 8192
	allowancePerBodyByte    = 32
	budgetRefillTime        = 4 * time.Second

	workPerRead          = 16
	workPerRange         = 512
	workPerLookup        = 256
	workPerScan          = 1024
	workPerColumn        = 4
	workPerIndexEntry    = 128
	workPerCatalogObject = 64
	expressionWorkShift  = 2
)

// DetailWorkBudget is the detail of an OutcomeLimitExceeded that is temporary: the party's recent
// transactions used up its work budget, which refills within four seconds.
const DetailWorkBudget = "work budget"

// workMeter counts the work of one transaction.
type workMeter struct {
	used, allowance uint64
	// limit equals allowance until the party's budget has been read.
	limit     uint64
	hasBudget bool
	budget    catalog.WorkBudget
}

func newUnlimitedMeter() workMeter { return workMeter{limit: math.MaxUint64} }

func newTransactionMeter(bodyLength int) workMeter {
	allowance := allowancePerTransaction + allowancePerBodyByte*uint64(bodyLength)
	return workMeter{allowance: allowance, limit: allowance}
}

func (meter *workMeter) isExhausted() bool { return meter.used > meter.limit }

// chargeWork aborts the transaction if it has used up its allowance and its party's budget.
func (executor *executor) chargeWork(units int) error {
	if executor.meter.used += uint64(units); !executor.meter.isExhausted() {
		return nil
	}
	return executor.drawOnBudget()
}

// chargeExpressions charges the evaluations since its last call.
func (executor *executor) chargeExpressions() error {
	work := executor.evaluator.Work
	executor.evaluator.Work = 0
	return executor.chargeWork(int(work >> expressionWorkShift))
}

func (executor *executor) drawOnBudget() error {
	meter := &executor.meter
	if !meter.hasBudget {
		budget, err := catalog.ReadWorkBudget(executor.writer.GetData, executor.party.ID)
		if err != nil {
			return err
		}
		capacity, refillTime := uint64(executor.membership.Limits.MaxTransactionWorkBytes), uint64(budgetRefillTime.Microseconds())
		high, low := bits.Mul64(capacity, min(uint64(executor.header.Timestamp-budget.Time), refillTime))
		refill, _ := bits.Div64(high, low, refillTime)
		used := min(budget.Used, capacity)
		meter.budget = catalog.WorkBudget{Used: used - min(used, refill), Time: executor.header.Timestamp}
		meter.hasBudget, meter.limit = true, meter.allowance+capacity-meter.budget.Used
	}
	switch {
	case !meter.isExhausted():
		return nil
	case meter.budget.Used > 0:
		return newLimitAbort(DetailWorkBudget)
	}
	return newLimitAbort("max_transaction_work_bytes")
}

// stageBudget ends metering, and records the work of meter that exceeded its allowance.
func (executor *executor) stageBudget(meter workMeter) error {
	executor.meter = newUnlimitedMeter()
	if !meter.hasBudget {
		return nil
	}
	meter.budget.Used += meter.used - meter.allowance
	return executor.stageSystemRow(meter.budget.EncodeRow(executor.party.ID))
}
