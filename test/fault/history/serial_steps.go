package history

import (
	"math"
	"slices"
)

// serialStep is an autocommit statement at its point in the serial order.
type serialStep struct {
	serialPoint
	transaction *Transaction
}

// listSerialSteps returns the successful statements that classify includes, in ledger order. For a read, classify
// also returns the label. There are no steps if an outcome is unknown, which is a violation.
func (c *checker) listSerialSteps(classify func(*Transaction) (read *Label, isIncluded bool)) (steps []serialStep) {
	for _, transaction := range c.Transactions {
		switch read, isIncluded := classify(transaction); {
		case !isIncluded:
		case transaction.Outcome == Unknown:
			c.reportUnsettled(transaction)
			return nil
		case transaction.Outcome != Committed:
		case read != nil:
			steps = append(steps, serialStep{serialPoint{read.Height, math.MaxUint64}, transaction})
		case transaction.Receipt == nil:
			c.reportViolation(Saved, "%v has no receipt", transaction)
		default:
			steps = append(steps, serialStep{serialPoint{transaction.Receipt.Height, transaction.Receipt.Position}, transaction})
		}
	}
	slices.SortFunc(steps, func(a, b serialStep) int { return a.compareWith(b.serialPoint) })
	return steps
}
