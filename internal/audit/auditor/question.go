package auditor

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
)

func newMismatchError(field string, expected, actual any) error {
	return proof.NewInvalidError("the verifier answered another question: expected %s %v, actual %v", field, expected, actual)
}

// checkAnswer rejects an authentic proof about another table, key range, party, height or time.
func (client *Client) checkAnswer(query *audit.Query, report *offline.Report) error {
	question := &report.Question
	switch {
	case query.FromTime == nil && report.FromHeight != query.FromHeight:
		return newMismatchError("from_height", query.FromHeight, report.FromHeight)
	case !matchesTime(query.FromTime, question.FromTime):
		return newMismatchError("from_time", query.FromTime, question.FromTime)
	case !matchesTime(query.Time, question.Time):
		return newMismatchError("time", query.Time, question.Time)
	case query.Part != report.Part:
		return newMismatchError("part", query.Part, report.Part)
	case query.Party != question.Party:
		return newMismatchError("party", query.Party, question.Party)
	}
	return cmp.Or(checkSelection(query, question), client.checkHeight(query, report.Height))
}

func matchesTime(expected, actual *proof.Timestamp) bool {
	return expected == nil || actual != nil && *actual == *expected
}

func checkSelection(query *audit.Query, question *offline.Question) error {
	if question.Name == (history.Name{}) {
		return nil
	}
	name, err := query.ParseTableName()
	switch {
	case err != nil:
		return err
	case name.Fold() != question.Name.Fold():
		return newMismatchError("table", query.Table, question.Name.Quote())
	case question.Schema == nil && !slices.Equal(query.Key, question.Key):
		return newMismatchError("key", query.Key, fmt.Sprintf("%q", question.Key))
	case question.Schema == nil:
		return nil
	}
	expected, err := query.EncodeRange(question.Schema)
	if actual := question.Range; err != nil || expected.Index != actual.Index || !bytes.Equal(expected.From, actual.From) || !bytes.Equal(expected.To, actual.To) {
		return newMismatchError("key range", expected, actual)
	}
	return nil
}

// checkHeight cannot tell whether a height is the newest one, except that a pin gives a lower bound.
func (client *Client) checkHeight(query *audit.Query, actual proof.Height) error {
	if query.Height != 0 && actual != query.Height {
		return newMismatchError("height", query.Height, actual)
	}
	if pinned := client.trust.PinnedHeight(); query.Height == 0 && query.Time == nil && actual < pinned {
		return newMismatchError("a height of at least", pinned, actual)
	}
	return nil
}
