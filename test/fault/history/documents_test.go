package history

import "testing"

func buildDocumentHistory() *History {
	history := buildHistory(nil, nil, nil, nil)
	for index, statement := range []DocumentStatement{
		{IsWrite: true, First: 7}, {IsWrite: true, First: 7},
		{First: 5, Last: 8, Revisions: map[int64]int64{7: 2}, Label: Label{Height: 3}},
		{First: 7, Last: 7, Revisions: map[int64]int64{7: 1}, Label: Label{Height: 2, IsHistorical: true}},
	} {
		history.Transactions[index].DocumentStatement = &statement
	}
	return history
}

func TestInjectedDocumentViolationsAreFound(t *testing.T) {
	requireInjectedViolations(t, buildDocumentHistory, map[string]injectedViolation{
		"lost revision":          {ExactHeight, "T3(", func(all []*Transaction) { all[2].DocumentStatement.Revisions[7] = 1 }},
		"revision of a refusal":  {ExactHeight, "T3(", func(all []*Transaction) { all[1].Outcome, all[1].Receipt = Refused, nil }},
		"past read sees too far": {ExactHeight, "T4(", func(all []*Transaction) { all[3].DocumentStatement.Revisions[7] = 2 }},
		"old read":               {ReadYourWrites, "T4(", func(all []*Transaction) { all[3].DocumentStatement.IsHistorical = false }},
	})
}
