package replay

import (
	"math"
	"math/bits"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A few bytes of a body can make replay copy a row of megabytes, so size limits alone do not bound the
// time and memory of a batch. Replay meters work, in units of about one byte of row data. Each transaction
// has an allowance in proportion to its size. Work beyond that, committed or not, comes out of its
// party's budget, which holds MaxTransactionWorkBytes and refills with ledger time. The cost of an
// operation is often known only afterwards, so a budget can be overdrawn; all transactions of the party
// then abort at once until the debt is repaid.
//
// The numbers decide outcomes, so they are part of the format.
const (
	allowancePerTransaction = 8192
	allowancePerBodyByte    = 32
	// tableIDsPerBudget is the number of new table IDs that use up a full budget.
	tableIDsPerBudget = 1024
	// BudgetRefillTime is the time in which an empty budget becomes full.
	BudgetRefillTime = 4 * time.Second

	workPerRead          = 16
	workPerRange         = 512
	workPerLookup        = 256
	workPerScan          = 512
	workPerColumn        = 4
	workPerIndexEntry    = 128
	workPerCatalogObject = 64
	workPerCollatedByte  = 2
	workPerCopiedRow     = 1024
	workPerCheckByte     = 4
	expressionWorkShift  = 2
)

// DetailWorkBudget is the detail of an OutcomeLimitExceeded that is temporary: the party's recent
// transactions used up its work budget, which refills within seconds.
const DetailWorkBudget = "work budget"

// DetailAccessedRows is the detail of an OutcomeLimitExceeded for Limits.GetMaxAccessedRowBytes.
const DetailAccessedRows = "size of the accessed rows"

// workMeter counts the work of one transaction.
type workMeter struct {
	used, allowance uint64
	// limit is allowance plus what remains of the party's budget.
	limit         uint64
	hasFullBudget bool
	// maxAccessedBytes is 0 if accessedBytes has no limit.
	accessedBytes, maxAccessedBytes uint64
}

func newUnlimitedMeter() workMeter {
	return workMeter{allowance: math.MaxUint64, limit: math.MaxUint64}
}

func (meter *workMeter) isExhausted() bool { return meter.used > meter.limit }

func (meter *workMeter) exceedsAccessedBytes() bool {
	return meter.maxAccessedBytes > 0 && meter.accessedBytes > meter.maxAccessedBytes
}

func (meter *workMeter) isWithinLimit(work uint64) bool { return meter.used+work <= meter.limit }

// readBudget returns a party's budget, refilled up to the time of the batch.
func (executor *executor) readBudget(party proof.PartyID) (budget catalog.WorkBudget, err error) {
	budget, isCached := executor.budgets[party]
	if !isCached {
		if budget, err = catalog.ReadWorkBudget(executor.writer.GetData, party); err != nil {
			return budget, err
		}
		executor.budgets[party] = budget
	}
	if budget.Used > 0 {
		refillTime := uint64(BudgetRefillTime.Microseconds())
		high, low := bits.Mul64(uint64(executor.membership.Limits.MaxTransactionWorkBytes), uint64(executor.header.Timestamp-budget.Time))
		refill, _ := bits.Div64(min(high, refillTime-1), low, refillTime)
		budget.Used -= min(budget.Used, refill)
	}
	budget.Time = executor.header.Timestamp
	return budget, nil
}

// chargeBudget stages the use of work from a party's budget. The caller must commit the change.
func (executor *executor) chargeBudget(party proof.PartyID, work uint64) error {
	budget, err := executor.readBudget(party)
	if err != nil {
		return err
	}
	budget.Used += work
	executor.budgets[party] = budget
	return executor.stageSystemRow(budget.EncodeRow(party))
}

func computeAllowance(bodyLength int) uint64 {
	return allowancePerTransaction + allowancePerBodyByte*uint64(bodyLength)
}

// startMeter starts to meter a transaction of the current party. It aborts if the party is in debt.
func (executor *executor) startMeter(bodyLength int) error {
	budget, err := executor.readBudget(executor.party.ID)
	if err != nil {
		return err
	}
	capacity := uint64(executor.membership.Limits.MaxTransactionWorkBytes)
	if budget.Used > capacity {
		return newLimitAbort(DetailWorkBudget)
	}
	allowance := computeAllowance(bodyLength)
	executor.meter = workMeter{allowance: allowance, limit: allowance + capacity - budget.Used, hasFullBudget: budget.Used == 0}
	if executor.rules.LimitsAccessedRowBytes() {
		executor.meter.maxAccessedBytes = executor.membership.Limits.GetMaxAccessedRowBytes()
	}
	return nil
}

// chargeLookup charges for a lookup that found row, which may be nil.
func (executor *executor) chargeLookup(id table.ID, row []byte) error {
	if err := executor.chargeWork(workPerLookup + len(row)); err != nil || id < catalog.FirstUserTableID {
		return err
	}
	meter := &executor.meter
	meter.accessedBytes += uint64(len(row))
	if meter.exceedsAccessedBytes() {
		return newLimitAbort(DetailAccessedRows)
	}
	return nil
}

// chargeWork aborts the transaction if it has used up its allowance and its party's budget.
func (executor *executor) chargeWork(units int) error {
	meter := &executor.meter
	meter.used += uint64(units)
	switch {
	case !meter.isExhausted():
		return nil
	case !meter.hasFullBudget:
		return newLimitAbort(DetailWorkBudget)
	}
	return newLimitAbort("max_transaction_work_bytes")
}

// chargeExpressions charges the evaluations since its last call.
func (executor *executor) chargeExpressions() error {
	work := executor.evaluator.Work
	executor.evaluator.Work = 0
	return executor.chargeWork(int(work >> expressionWorkShift))
}

// stopMeter ends metering, and stages the party's budget if the transaction exceeded its allowance.
func (executor *executor) stopMeter() error {
	meter := executor.meter
	executor.meter = newUnlimitedMeter()
	if meter.used <= meter.allowance {
		return nil
	}
	return executor.chargeBudget(executor.party.ID, meter.used-meter.allowance)
}
