package offline

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Change is one entry of a proven change list.
type Change struct {
	Origin
	Operation history.Operation `json:"operation"`
	// Table is the report's, except in the earlier history of a table that took that name.
	Table string `json:"table"`
	// Values is the row as it was written, or the primary key of a deleted row. OldValues is the row that it replaced.
	Values    Values `json:"values,omitempty"`
	OldValues Values `json:"old_values,omitempty"`
	// OtherKey, in a bundle, is the primary key of a row that the transaction of an insertion deleted, or that of a deletion inserted.
	OtherKey Values `json:"other_key,omitempty"`
	// IsImported is history.Change.IsImported.
	IsImported bool `json:"imported,omitempty"`
	// DiscardsRows says that no row from before this change remains.
	DiscardsRows bool `json:"discards_rows,omitempty"`
	// TableChange is set for an operation on a table.
	*history.TableChange

	// schema is that of Values and OldValues.
	schema    *table.Schema
	timestamp proof.Timestamp
}

func describeChanges(trust *proof.Trust, document *claim.ChangesDocument) (*Report, error) {
	verified, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	report := describeAnchor(trust, claim.TypeChanges, verified.VerifiedAnchor)
	report.setRangeStart(document.RangeStart)
	report.setTable(verified.Timeline.GetLastDefinition().Schema, verified.PartyNames)
	if err := report.setChanges(verified.Changes, verified.PartyNames); err != nil {
		return nil, err
	}
	gaps := append(listGaps(verified), listKeyGaps(verified, document.Key)...)
	if part := document.Part; !part.IsWhole() {
		report.Part, report.IsCompletePart = part, len(gaps) == 0
		gaps = append(gaps, fmt.Sprintf("INCOMPLETE: this is part %d of %d of the changes to rows. The other parts of the same heights have the rest.", part.Number, part.Count))
	}
	report.Question.Key, report.IsIncomplete = document.Key, len(gaps) > 0
	otherCount := len(verified.Changes) - len(selectChangesOfName(verified.Changes, document.Name))
	report.AddSentence("At height %d (%s), table %s had received %s%s from height %d on.", report.Height, report.Time, document.Quote(),
		report.formatChangeCount(len(verified.Changes)-otherCount), describeKey(document.Key), report.FromHeight)
	report.Summary = slices.Concat(report.Summary, gaps, listNotes(verified, document), report.listImportWarnings())
	if otherCount > 0 {
		report.AddSentence("The list also has %s made to a table before it took that name.", formatCount(otherCount, "change"))
	}
	report.addPayloads(verified.Payloads)
	report.describePayloads(claim.PayloadCounts{})
	report.describeFirstDefinition(verified)
	report.addAnchorSigners(verified.VerifiedAnchor)
	return report, nil
}

func selectChangesOfName(changes []claim.Change, name history.Name) []claim.Change {
	folded := name.Fold().String()
	return slices.DeleteFunc(slices.Clone(changes), func(change claim.Change) bool { return table.FoldName(change.Table) != folded })
}

func (report *Report) formatChangeCount(count int) string {
	if report.IsIncomplete {
		return "at least " + formatCount(count, "change")
	}
	return formatExactCount(count, "change")
}

func describeKey(key []string) string {
	if len(key) == 0 {
		return ""
	}
	texts := make([]string, len(key))
	for position, text := range key {
		texts[position] = display.QuoteUnlessNumber(text)
	}
	return " to its definition or to the row with primary key (" + strings.Join(texts, ", ") + ")"
}

// listGaps returns a sentence for each way in which the list may be incomplete.
func listGaps(verified *claim.VerifiedChanges) (sentences []string) {
	for _, vacancy := range verified.UnprovenVacancies {
		sentences = append(sentences, fmt.Sprintf(
			"INCOMPLETE: this does not show whether another table had that name in the heights %d to %d. Request those heights with a token for all tables.",
			max(vacancy.Start.Height, verified.Timeline.FirstHeight), min(vacancy.End.Height, verified.Timeline.LastHeight)))
	}
	for _, change := range verified.Changes {
		if change.AreCopiesOmitted {
			sentences = append(sentences, fmt.Sprintf("INCOMPLETE: the rows that the new table brought at height %d are not listed. Export that height.", change.Height))
		}
	}
	return sentences
}

// listKeyGaps returns a sentence for each way in which the list of key may lack changes of its row.
func listKeyGaps(verified *claim.VerifiedChanges, key []string) (sentences []string) {
	if len(key) == 0 {
		return nil
	}
	for _, change := range verified.Changes {
		if change.MayMoveRow {
			sentences = append(sentences, fmt.Sprintf(
				"INCOMPLETE: the list does not follow a row to another key across height %d. Request the changes of the whole table.", change.Height))
		}
	}
	for _, span := range verified.Timeline.ListTables() {
		if encoded, err := history.EncodeKey(span.Schema, key); err == nil {
			sentences = appendDistinct(sentences, listAmbiguousBounds(span.Schema, claim.KeyRange{From: encoded}))
		}
	}
	return sentences
}

// listNotes returns a sentence for each change after which rows continue outside the list.
func listNotes(verified *claim.VerifiedChanges, document *claim.ChangesDocument) (sentences []string) {
	for _, change := range selectChangesOfName(verified.Changes, document.Name) {
		switch {
		case change.OldSchema == nil || change.Schema == nil:
		case history.GetName(change.Schema).Fold() != document.Fold() && (change.LeavesList || verified.Timeline.IsForBundleV2):
			sentences = append(sentences, fmt.Sprintf("At height %d the table became %s. Its later changes are under that name.", change.Height, history.GetName(change.Schema).Quote()))
		case len(document.Key) > 0 && !history.HaveEqualKeyEncoding(change.OldSchema, change.Schema):
			sentences = append(sentences, fmt.Sprintf("The primary key changed at height %d, so a row may have another key before and after it.", change.Height))
		}
	}
	return sentences
}

// describeFirstDefinition states the owner and policy that the list starts from.
func (report *Report) describeFirstDefinition(verified *claim.VerifiedChanges) {
	first, parties := verified.Timeline.GetFirstDefinition(), verified.PartyNames
	switch {
	case first == nil:
		report.AddSentence("The table with ID %d had lost that name at height %d.", verified.Timeline.Earlier.Schema.ID, verified.Timeline.Earlier.End.Height)
	case first.Start.Height < report.FromHeight:
		report.AddSentence("Before height %d the table had ID %d, the owner %s and the policy (%s).",
			report.FromHeight, first.Schema.ID, parties.GetName(first.Schema.Owner), history.DescribePolicy(first.Schema, parties))
	case verified.Timeline.FindCreation() != nil:
		report.creator = newOrigin(first.Start, verified.Creator)
		report.AddSentence("The table was created by %s at height %d (%s), with ID %d and the policy (%s).",
			verified.Creator.Party, first.Start.Height, verified.Creator.Timestamp, first.Schema.ID, history.DescribePolicy(first.Schema, parties))
	}
}

func (report *Report) setChanges(changes []claim.Change, parties proof.PartyNames) error {
	report.Changes = make([]Change, 0, len(changes))
	for _, change := range changes {
		values, newErr := formatRow(change.Schema, change.Row, change.Payloads)
		oldValues, oldErr := formatOldRow(&change)
		if err := cmp.Or(newErr, oldErr); err != nil {
			return err
		}
		if change.Operation == history.OperationDelete {
			values = selectKeyValues(change.Schema, oldValues)
		}
		report.addChange(Change{
			Origin: newOrigin(change.Moment, change.Origin), Operation: change.Operation, Table: change.Table, Values: values, OldValues: oldValues,
			IsImported: change.IsImported(), DiscardsRows: change.DiscardsRows, TableChange: change.DescribeTableChange(parties), schema: change.Schema, timestamp: change.Timestamp,
		})
	}
	return nil
}

func selectKeyValues(schema *table.Schema, values Values) Values {
	keyValues := Values{}
	for _, id := range schema.PrimaryKey {
		name := schema.GetColumn(id).Name
		keyValues[name] = values[name]
	}
	return keyValues
}

func (report *Report) addChange(change Change) {
	if count := len(report.Changes); change.schema != nil && (count == 0 || report.Changes[count-1].schema != change.schema) {
		report.addColumns(listColumnNames(change.schema))
	}
	report.Changes = append(report.Changes, change)
}

// formatOldRow returns the values before a change, under the names that their columns have after it.
func formatOldRow(change *claim.Change) (Values, error) {
	values, err := formatRow(cmp.Or(change.OldSchema, change.Schema), change.OldRow, change.Payloads)
	if values == nil || change.OldSchema == nil {
		return values, err
	}
	renamed := Values{}
	for _, column := range change.Schema.Columns {
		if oldColumn := change.OldSchema.GetColumn(column.ID); oldColumn != nil && !change.Schema.IsCellColumn(column.ID) {
			renamed[column.Name] = values[oldColumn.Name]
		}
	}
	return renamed, err
}

// formatRow returns nil for a nil row. payloads may be nil.
func formatRow(schema *table.Schema, row []byte, payloads *claim.Payloads) (Values, error) {
	if row == nil {
		return nil, nil
	}
	values := make([]table.Value, len(schema.Columns))
	err := schema.DecodeRow(values, row)
	if err == nil {
		err = payloads.OpenRow(schema, values)
	}
	return formatValues(schema, values), err
}
