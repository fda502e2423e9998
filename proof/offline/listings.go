package offline

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
)

// Table is one definition of a table.
type Table struct {
	*history.SchemaDescription
	// FirstHeight is the height that installed the definition. EndHeight, unless 0, is the one that ended it.
	FirstHeight proof.Height `json:"first_height"`
	EndHeight   proof.Height `json:"end_height,omitempty"`
}

// describeDefinition omits an end above lastHeight.
func describeDefinition(definition *history.Definition, parties proof.PartyNames, lastHeight proof.Height) Table {
	described := Table{SchemaDescription: history.DescribeSchema(definition.Schema, parties), FirstHeight: definition.Start.Height}
	if definition.End.Height <= lastHeight {
		described.EndHeight = definition.End.Height
	}
	return described
}

func describeTables(trust *proof.Trust, document *claim.TablesDocument) (*Report, error) {
	verified, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	report := describeAnchor(trust, claim.TypeTables, verified.VerifiedAnchor)
	report.Tables = make([]Table, len(verified.Definitions))
	for index, definition := range verified.Definitions {
		report.Tables[index] = describeDefinition(definition, verified.PartyNames, report.Height)
	}
	slices.SortStableFunc(report.Tables, func(left, right Table) int { return cmp.Compare(left.Table, right.Table) })
	report.AddSentence("Up to height %d (%s), tables had the listed definitions. One without an end was in force at that height.", report.Height, report.Time)
	report.AddSentence("This does not show that there was no other table.")
	report.addAnchorSigners(verified.VerifiedAnchor)
	return report, nil
}

// Transaction is one entry of a proven list of transactions.
type Transaction struct {
	Origin
	Outcome      proof.Status `json:"outcome"`
	AffectedRows uint64       `json:"affected_rows"`
	AbortReason  string       `json:"abort_reason,omitempty"`
}

func describeTransactions(trust *proof.Trust, document *claim.TransactionsDocument) (*Report, error) {
	verified, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	report := describeAnchor(trust, claim.TypeTransactions, verified.VerifiedAnchor)
	report.setRangeStart(document.RangeStart)
	report.Question.Party, report.Transactions = document.Party, make([]Transaction, len(verified.Transactions))
	for index, listed := range verified.Transactions {
		report.Transactions[index] = Transaction{Origin: newOrigin(listed.Moment, listed.Origin), Outcome: listed.Outcome.Status(), AffectedRows: listed.Outcome.AffectedRows}
		if !listed.Outcome.IsCommitted() {
			report.Transactions[index].AbortReason = listed.Outcome.Code.String()
		}
	}
	counted := formatExactCount(len(report.Transactions), "transaction")
	if document.Party != "" {
		counted += " in the name of party " + document.Party
	}
	report.AddSentence("At height %d (%s), the ledger had received %s from height %d on.", report.Height, report.Time, counted, report.FromHeight)
	report.AddSentence("A node of the named party signed each committed transaction. This does not show who signed an aborted one.")
	report.addAnchorSigners(verified.VerifiedAnchor)
	return report, nil
}
