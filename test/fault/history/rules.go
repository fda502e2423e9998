package history

import "slices"

// Sizes of the tables with rules across rows. Wallet i belongs to WalletOwners[i].
const (
	BookingCount    = 6
	InitialCapacity = 10
)

// WalletOwners names the only party that may debit each wallet.
var WalletOwners = [...]string{"party1", "party2", "party3"}

// RuledRows holds a voyage's capacity, each booking's quantity or 0 for an absent row, and each wallet's balance.
type RuledRows struct {
	Capacity   int64
	Quantities [BookingCount]int64
	Balances   [len(WalletOwners)]int64
}

// RuledAction is the kind of a RuledStatement.
type RuledAction string

const (
	ReadRuledRows RuledAction = "read"
	// BookUnits must leave the sum of all quantities within the capacity.
	BookUnits     RuledAction = "book"
	CancelBooking RuledAction = "cancel"
	// SetCapacity runs no rule, so it may go below that sum.
	SetCapacity RuledAction = "set capacity"
	// MoveMoney must debit the party's own wallet, by as much as it credits.
	MoveMoney RuledAction = "move"
)

// RuledStatement is an autocommit statement on the tables with rules.
type RuledStatement struct {
	Action RuledAction
	// ID is a booking or the debited wallet, and Amount a quantity, a capacity or the debit.
	ID, Amount         int64
	CreditedID, Credit int64
	// IsDenied means error 1142, and DeniedPosition is the ledger position that it named, if any.
	IsDenied       bool
	DeniedPosition uint64
	// Result and Label are set for ReadRuledRows.
	Result RuledRows
	Label
}

// executeStatement returns the rows after the statement, and whether party may run it with its recorded result.
func (rows RuledRows) executeStatement(statement *RuledStatement, party string) (_ RuledRows, isValid bool) {
	switch statement.Action {
	case ReadRuledRows:
		return rows, rows == statement.Result
	case BookUnits:
		isAbsent, total := rows.Quantities[statement.ID] == 0, int64(0)
		rows.Quantities[statement.ID] = statement.Amount
		for _, quantity := range rows.Quantities {
			total += quantity
		}
		return rows, isAbsent && total <= rows.Capacity
	case CancelBooking:
		rows.Quantities[statement.ID] = 0
	case SetCapacity:
		rows.Capacity = statement.Amount
	case MoveMoney:
		rows.Balances[statement.ID] -= statement.Amount
		rows.Balances[statement.CreditedID] += statement.Credit
		return rows, WalletOwners[statement.ID] == party && statement.Amount == statement.Credit
	}
	return rows, true
}

// checkRules requires each commit to satisfy the rules at its ledger position, and each denial to violate one there.
func (c *checker) checkRules() {
	steps := c.listSerialSteps(func(transaction *Transaction) (read *Label, isIncluded bool) {
		statement := transaction.RuledStatement
		if statement != nil && statement.Action == ReadRuledRows {
			read = &statement.Label
		}
		return read, statement != nil
	})
	if len(steps) == 0 {
		return
	}
	steps = append(steps, c.listDenials()...)
	slices.SortFunc(steps, func(a, b serialStep) int { return a.compareWith(b.serialPoint) })
	rows := RuledRows{Capacity: InitialCapacity}
	for _, step := range steps {
		statement := step.transaction.RuledStatement
		after, isValid := rows.executeStatement(statement, step.transaction.Party)
		if isValid == statement.IsDenied {
			c.reportViolation(Authorized, "%v: %+v is impossible at height=%d, where the rows are %+v", step.transaction, *statement, step.height, rows)
		}
		if !statement.IsDenied {
			rows = after
		}
	}
}

// listDenials puts a denial without a position first, because only a rule that reads no other row can give one.
func (c *checker) listDenials() (steps []serialStep) {
	entries := c.Replicas[0].Entries
	for _, transaction := range c.Transactions {
		switch statement := transaction.RuledStatement; {
		case statement == nil || !statement.IsDenied:
		case statement.DeniedPosition == 0:
			steps = append(steps, serialStep{transaction: transaction})
		case statement.DeniedPosition > uint64(len(entries)) || entries[statement.DeniedPosition-1].IsCommitted:
			c.reportViolation(TruthfulOutcome, "%v was denied at position=%d, where the ledger has no abort", transaction, statement.DeniedPosition)
		default:
			steps = append(steps, serialStep{serialPoint{entries[statement.DeniedPosition-1].Height, statement.DeniedPosition}, transaction})
		}
	}
	return steps
}
