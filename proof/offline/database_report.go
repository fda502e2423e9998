package offline

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ExportedTable describes one table ID of a database export.
type ExportedTable struct {
	// Table is the last name in the database.
	Table     string   `json:"table"`
	TableID   table.ID `json:"table_id"`
	Directory string   `json:"directory"`
	// FirstHeight is 0 for a table that was in the database at the export's height, and otherwise the height at which it entered.
	// EndHeight is 0 for one that was in the database at the last height, and otherwise the height at which it left.
	FirstHeight proof.Height `json:"first_height,omitempty"`
	EndHeight   proof.Height `json:"end_height,omitempty"`
	// Replaces is the ID of the table that TRUNCATE or a rewriting ALTER TABLE replaced with this one, within the export's heights.
	Replaces table.ID `json:"replaces,omitempty"`
	// RowCount counts the rows at the export's height or, with FirstHeight, the copies.
	RowCount    uint64  `json:"row_count"`
	ChangeCount uint64  `json:"change_count"`
	Definitions []Table `json:"definitions"`
}

func (export *DatabaseExport) describeTables(counts map[table.ID]*claim.RowCounts) *Report {
	report := describeAnchor(export.trust, claim.TypeDatabaseExport, export.VerifiedAnchor)
	report.Database, report.ChangesTo, report.RowCount, report.ExportedTables = export.Database, export.GetChangesTo(), new(uint64), []ExportedTable{}
	var total claim.RowCounts
	var tableCount int
	for _, exported := range export.Tables {
		described := export.describeTable(exported, counts[exported.ID])
		if described.FirstHeight == 0 {
			tableCount++
			*report.RowCount += described.RowCount
		}
		total.Add(*counts[exported.ID])
		report.ExportedTables = append(report.ExportedTables, described)
	}
	slices.SortStableFunc(report.ExportedTables, func(left, right ExportedTable) int { return cmp.Compare(left.Table, right.Table) })
	content := formatExactCount(tableCount, "table")
	if tableCount > 0 {
		content += fmt.Sprintf(" with %s, as listed in the files rows-*", formatExactCount(*report.RowCount, "row"))
	}
	report.AddSentence("At height %d (%s), database %s had %s.", report.Height, report.Time, display.QuoteName(export.Database), content)
	if report.ChangesTo != 0 {
		report.ChangeCount = &total.ChangeCount
		report.AddSentence("Up to height %d (%s), its rows had %s, as listed in the files changes-*. They lead to the state at that height, and the database had no table but the listed ones.",
			report.ChangesTo, export.LastHeader.Timestamp, formatExactCount(total.ChangeCount, "change"))
	}
	if report.ImportedRowCount = total.ImportedRowCount; total.ImportedRowCount > 0 {
		report.AddSentence("IMPORTED: %d of the rows and changes, in which ledger_imported is 1. %s", total.ImportedRowCount, importExplanation)
	}
	report.addAnchorSigners(export.VerifiedAnchor)
	report.describePayloads(total.Payloads)
	return report
}

func (export *DatabaseExport) describeTable(exported *claim.ExportedTable, counts *claim.RowCounts) ExportedTable {
	described := ExportedTable{
		Table: exported.Name.String(), TableID: exported.ID, Directory: FormatTableDirectory(exported), RowCount: counts.RowCount, ChangeCount: counts.ChangeCount,
	}
	if first := exported.Definitions[0]; exported.FindSchema(export.Header.Height) == nil {
		if described.FirstHeight = exported.StartHeight + 1; !first.HasPrevious && first.Start.Height == described.FirstHeight {
			described.Replaces = first.Predecessor
		}
	}
	if exported.FindSchema(exported.EndHeight) == nil {
		described.EndHeight = exported.EndHeight
	}
	for _, definition := range exported.Definitions {
		described.Definitions = append(described.Definitions, describeDefinition(definition, export.PartyNames, export.LastHeader.Height))
	}
	return described
}

func (described ExportedTable) listCells() []string {
	formatUnlessZero := func(number uint64) string {
		if number == 0 {
			return ""
		}
		return fmt.Sprint(number)
	}
	return []string{
		described.Table, fmt.Sprint(described.TableID), formatUnlessZero(uint64(described.FirstHeight)), formatUnlessZero(uint64(described.EndHeight)),
		formatUnlessZero(uint64(described.Replaces)), fmt.Sprint(len(described.Definitions)), fmt.Sprint(described.RowCount), fmt.Sprint(described.ChangeCount), described.Directory,
	}
}
