package offline

import (
	"fmt"
	"maps"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// OperationWrite is an update of all columns or an insert after a deletion, in a version 1 document that
// lacks the previous version which would tell them apart.
const OperationWrite history.Operation = "write"

func describeChangesV1(trust *proof.Trust, document *claim.ChangesDocumentV1) (*Report, error) {
	verified, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	report := describeAnchor(trust, claim.TypeChanges, verified.VerifiedAnchor)
	report.setTable(verified.Schema, verified.PartyNames)
	report.FromHeight, report.Changes = verified.FromHeight, []Change{}
	report.Question.Schema, report.Question.Range = verified.Schema, claim.KeyRange{From: verified.Key, To: verified.Key}
	if err := report.addChangesV1(verified); err != nil {
		return nil, err
	}
	subject := "table"
	if report.IsIncomplete {
		subject = fmt.Sprintf("the table with ID %d, then named", verified.Schema.ID)
	}
	report.AddSentence("At height %d (%s), %s %s had received %s%s from height %d on.", report.Height, report.Time, subject, report.Question.Name.Quote(),
		report.formatChangeCount(len(report.Changes)), describeRange(rowSelection{verified.Schema, report.Question.Range, nil}), report.FromHeight)
	report.addGapV1(verified)
	report.addAmbiguousBounds()
	report.addAnchorSigners(verified.VerifiedAnchor)
	return report, nil
}

// getDefinitionHeightV1 returns the height from which the document proves the table's name and schema.
func getDefinitionHeightV1(verified *claim.VerifiedChangesV1) proof.Height {
	return verified.Tables[len(verified.Tables)-1].Definition.Start.Height
}

func (report *Report) addGapV1(verified *claim.VerifiedChangesV1) {
	if report.IsIncomplete {
		report.AddSentence("INCOMPLETE: this document has version 1. Up to height %d it shows neither which table had that name, nor schema changes, nor the values of dropped columns. "+
			"A column whose name at that time is unproven appears as # and its ID. Request the proof again.", getDefinitionHeightV1(verified))
	}
}

func (report *Report) addChangesV1(verified *claim.VerifiedChangesV1) error {
	report.IsIncomplete = getDefinitionHeightV1(verified) >= verified.FromHeight
	var replacement history.Moment
	for _, versions := range verified.Tables {
		unnamed, err := removeColumnNames(versions.Definition.Schema)
		if err != nil {
			return err
		}
		for _, version := range versions.Versions {
			moment, schema := history.GetMoment(&version), versions.Definition.Schema
			if moment.Compare(replacement) <= 0 {
				continue // A rewrite made this copy. The replaced table has the row as it was written.
			}
			if moment.Compare(versions.Definition.Start) < 0 {
				schema = unnamed
			}
			values, err := formatWrittenValuesV1(schema, schema == unnamed, &version)
			if err != nil {
				return err
			}
			previous, isKnown := versions.ByIndex[version.Previous]
			report.addChange(Change{
				Origin: newOrigin(moment, verified.Transactions[moment.Position].Origin), Table: report.Table,
				Operation: classifyVersionV1(&version, isKnown, previous.IsTombstone), Values: values, schema: schema,
			})
		}
		replacement = versions.Definition.End
		if replacement != history.Never {
			origin := newOrigin(replacement, verified.Transactions[replacement.Position].Origin)
			report.addChange(Change{Origin: origin, Operation: history.OperationReplaceTable, Table: report.Table})
		}
	}
	return nil
}

// removeColumnNames returns what a later schema proves about earlier rows: the ID of each remaining column,
// and a type that can only have been widened since.
func removeColumnNames(schema *table.Schema) (*table.Schema, error) {
	unnamed := schema.Clone()
	for ordinal := range unnamed.Columns {
		column := &unnamed.Columns[ordinal]
		column.Name, column.Fill = fmt.Sprint("#", column.ID), table.Value{}
	}
	return unnamed, unnamed.Finalize()
}

// formatWrittenValuesV1 omits NULLs under an unnamed schema, because their columns may not have existed yet.
func formatWrittenValuesV1(schema *table.Schema, isUnnamed bool, version *proof.Version) (Values, error) {
	if version.IsTombstone {
		keyValues, _ := schema.RestoreKey(schema.GetIndex(table.PrimaryIndex), version.Key)
		return formatKeyValues(schema, keyValues), nil
	}
	values, err := formatRow(schema, version.Row, nil)
	maps.DeleteFunc(values, func(_ string, text *string) bool { return isUnnamed && text == nil })
	return values, err
}

func formatKeyValues(schema *table.Schema, keyValues []table.Value) Values {
	values := Values{}
	for position, value := range keyValues {
		column := schema.GetColumn(schema.PrimaryKey[position])
		values[column.Name] = new(string(column.Type.AppendPrintableText(nil, value)))
	}
	return values
}

func classifyVersionV1(version *proof.Version, isPreviousKnown, isPreviousTombstone bool) history.Operation {
	switch {
	case version.IsTombstone:
		return history.OperationDelete
	case !version.HasPrevious || isPreviousTombstone:
		return history.OperationInsert
	case isPreviousKnown || version.Columns != table.AllColumns:
		return history.OperationUpdate
	}
	return OperationWrite
}
