package offline

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/history"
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
	report := describeVerifiedRows(trust, claim.TypeRows, verified)
	report.addAmbiguousBounds()
	report.describePayloads(claim.PayloadCounts{})
	return report, nil
}

// listAmbiguousBounds returns a sentence for each value of a verified keyRange whose text also denotes another value.
func listAmbiguousBounds(schema *table.Schema, keyRange claim.KeyRange) (sentences []string) {
	index := schema.GetIndex(keyRange.Index)
	for _, bound := range [][]byte{keyRange.From, keyRange.To} {
		values, _, _ := schema.DecodeKey(index, bound)
		for position, value := range values {
			if column := schema.GetColumn(index.Columns[position]); column.Type.HasAmbiguousText(value) {
				sentences = append(sentences, fmt.Sprintf(`INCOMPLETE: two values of column %s have the text "". The claim concerns only the one with the number %d.`,
					display.QuoteName(column.Name), value.Uint()))
			}
		}
	}
	return sentences
}

func (report *Report) addAmbiguousBounds() {
	if gaps := listAmbiguousBounds(report.Question.Schema, report.Question.Range); len(gaps) > 0 {
		report.Summary, report.IsIncomplete = appendDistinct(report.Summary, gaps), true
	}
}

func describeVerifiedRows(trust *proof.Trust, documentType proof.DocumentType, verified *claim.VerifiedRows) *Report {
	predicate := "had " + formatExactCount(len(verified.Rows), "row") + describeRange(rowSelection{verified.Schema, verified.Range, verified.Rows})
	report := describeSubject(trust, documentType, verified.VerifiedSubject, predicate)
	report.Question.Range, report.RowCount, report.Rows = verified.Range, new(uint64(len(verified.Rows))), formatRows(verified)
	for index, row := range verified.Rows {
		if table.IsImportedRow(row.Row) {
			report.ImportedRowCount, report.ImportedRows = report.ImportedRowCount+1, append(report.ImportedRows, index)
		}
	}
	report.Summary = append(report.Summary, report.listImportWarnings()...)
	report.addPayloads(verified.Payloads)
	return report
}

func formatRows(verified *claim.VerifiedRows) []Values {
	rows := make([]Values, len(verified.Rows))
	for index, row := range verified.Rows {
		rows[index] = formatValues(verified.Schema, row.Values)
	}
	return rows
}

// rowSelection is a key range with the rows in it, if they are known.
type rowSelection struct {
	Schema *table.Schema
	Range  claim.KeyRange
	Rows   []claim.Row
}

// quoteBound takes the spelling of a case-insensitive bound from the rows. If none has it, note says so.
func quoteBound(selected rowSelection, bound []byte) (texts []string, note string) {
	rows := make([][]table.Value, len(selected.Rows))
	for index, row := range selected.Rows {
		rows[index] = row.Values
	}
	schema, index := selected.Schema, selected.Schema.GetIndex(selected.Range.Index)
	values, isExact := schema.RestoreKey(index, bound, rows...)
	if !isExact {
		note = table.InexactKeyNote
	}
	for position, value := range values {
		texts = append(texts, display.QuoteValue(&schema.GetColumn(index.Columns[position]).Type, value))
	}
	return texts, note
}

func describeRange(selected rowSelection) string {
	note := ""
	phrase := formatRange(selected.Schema, selected.Range, display.QuoteName, func(_ *table.Index, bound []byte) []string {
		texts, boundNote := quoteBound(selected, bound)
		note = cmp.Or(note, boundNote)
		return texts
	})
	return phrase + note
}

// formatStateTime returns the requested time, or else that of the batch.
func formatStateTime(verified *claim.VerifiedRows) string {
	return formatTime(*cmp.Or(verified.Time, &verified.Header.Timestamp), stateTimeLayout)
}

func describeStateInWords(verified *claim.VerifiedRows) string {
	return fmt.Sprintf("On %s, the table %s had %s%s.", formatStateTime(verified),
		history.GetName(verified.Schema).Quote(), formatExactCount(len(verified.Rows), "row"),
		describeRangeInWords(rowSelection{verified.Schema, verified.Range, verified.Rows}))
}

// describeRangeInWords states one condition per column. It uses describeRange for bounds that have no such form.
func describeRangeInWords(selected rowSelection) string {
	from, fromNote := quoteBound(selected, selected.Range.From)
	to, toNote := quoteBound(selected, selected.Range.To)
	index, columnCount := selected.Schema.GetIndex(selected.Range.Index), max(len(from), len(to))
	if columnCount == 0 || index.PrefixLengths != nil {
		return describeRange(selected)
	}
	conditions := make([]string, columnCount)
	for position := range conditions {
		column, hasFrom, hasTo := selected.Schema.GetColumn(index.Columns[position]), position < len(from), position < len(to)
		var condition string
		switch {
		case hasFrom && hasTo && from[position] == to[position]:
			condition = from[position]
		case position < columnCount-1:
			return describeRange(selected)
		case hasFrom && hasTo:
			condition = "at least " + from[position] + " and at most " + to[position]
		case hasFrom:
			condition = "at least " + from[position]
		case column.Nullable:
			condition = "either NULL or at most " + to[position]
		default:
			condition = "at most " + to[position]
		}
		conditions[position] = display.QuoteName(column.Name) + " is " + condition
	}
	return " where " + strings.Join(conditions, " and ") + cmp.Or(fromNote, toNote)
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
