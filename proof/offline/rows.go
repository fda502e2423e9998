package offline

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/table"
)

// describeSubject starts the report with a sentence whose subject is the table and whose remainder is predicate.
func describeSubject(trust *proof.Trust, documentType proof.DocumentType, subject *claim.VerifiedSubject, predicate string) *Report {
	report := describeAnchor(trust, documentType, subject.VerifiedAnchor)
	report.setTable(subject.Schema, subject.PartyNames)
	report.Question.Schema = subject.Schema
	report.AddSentence("At height %d (%s), table %s %s.", report.Height, report.Time, report.Question.Name.Quote(), predicate)
	report.AddSentence("The table had ID %d, the owner %s and the policy (%s).", subject.Schema.ID, report.Schema.Owner, report.Schema.Policy)
	report.addAnchorSigners(subject.VerifiedAnchor)
	return report
}

func describeRows(trust *proof.Trust, document *claim.RowsDocument) (*Report, error) {
	verified, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	return describeVerifiedRows(trust, claim.TypeRows, verified), nil
}

func describeVerifiedRows(trust *proof.Trust, documentType proof.DocumentType, verified *claim.VerifiedRows) *Report {
	rows := make([][]table.Value, len(verified.Rows))
	for index, row := range verified.Rows {
		rows[index] = row.Values
	}
	predicate := "had " + formatExactCount(len(rows), "row") + describeRange(verified.Schema, verified.Range, rows)
	report := describeSubject(trust, documentType, verified.VerifiedSubject, predicate)
	report.Question.Range, report.RowCount, report.Rows = verified.Range, new(uint64(len(rows))), formatRows(verified)
	return report
}

func formatRows(verified *claim.VerifiedRows) []Values {
	rows := make([]Values, len(verified.Rows))
	for index, row := range verified.Rows {
		rows[index] = formatValues(verified.Schema, row.Values)
	}
	return rows
}

// describeRange takes the spelling of a case-insensitive bound from rows, if one has it.
func describeRange(schema *table.Schema, keyRange claim.KeyRange, rows [][]table.Value) string {
	note := ""
	phrase := formatRange(schema, keyRange, display.QuoteName, func(index *table.Index, bound []byte) (texts []string) {
		values, isExact := schema.RestoreKey(index, bound, rows...)
		if !isExact {
			note = table.InexactKeyNote
		}
		for position, value := range values {
			texts = append(texts, display.QuoteValue(&schema.GetColumn(index.Columns[position]).Type, value))
		}
		return texts
	})
	return phrase + note
}

// formatRange returns a phrase with a leading space, or "" for an unbounded range.
func formatRange(schema *table.Schema, keyRange claim.KeyRange, quoteName func(string) string, formatBound func(*table.Index, []byte) []string) string {
	index := schema.GetIndex(keyRange.Index)
	describeBound := func(operator string, bound []byte) string {
		texts := formatBound(index, bound)
		names := make([]string, len(texts))
		for position := range names {
			names[position] = quoteName(schema.GetColumn(index.Columns[position]).Name)
			if index.PrefixLengths != nil && index.PrefixLengths[position] > 0 {
				names[position] = fmt.Sprintf("LEFT(%s, %d)", names[position], index.PrefixLengths[position])
			}
		}
		return fmt.Sprintf("(%s) %s (%s)", strings.Join(names, ", "), operator, strings.Join(texts, ", "))
	}
	switch {
	case len(keyRange.From)+len(keyRange.To) == 0:
		return ""
	case bytes.Equal(keyRange.From, keyRange.To):
		return " with " + describeBound("=", keyRange.From)
	case len(keyRange.To) == 0:
		return " with " + describeBound(">=", keyRange.From)
	case len(keyRange.From) == 0:
		return " with " + describeBound("<=", keyRange.To)
	}
	return " with " + describeBound(">=", keyRange.From) + " and " + describeBound("<=", keyRange.To)
}
