package offline

import (
	"fmt"
	"slices"
	"strings"
)

const importExplanation = "A member inserted such a row under an approved import, without the checks of the table's policy, so it shows no other member's consent."

// listImportWarnings returns a sentence if any row of the report, or else any of its changes, stems from an import.
func (report *Report) listImportWarnings() []string {
	const maxListedRows = 20
	switch {
	case len(report.ImportedRows) > 0 && len(report.ImportedRows) <= maxListedRows:
		numbers := make([]string, len(report.ImportedRows))
		for position, index := range report.ImportedRows {
			numbers[position] = fmt.Sprint("row ", index+1)
		}
		return []string{fmt.Sprintf("IMPORTED: %s. %s", strings.Join(numbers, ", "), importExplanation)}
	case report.ImportedRowCount > 0:
		return []string{fmt.Sprintf("IMPORTED: %d of the rows. %s", report.ImportedRowCount, importExplanation)}
	case slices.ContainsFunc(slices.Concat(report.EarlierChanges, report.Changes), func(change Change) bool { return change.IsImported }):
		return []string{"IMPORTED: the rows of some changes. " + importExplanation}
	}
	return nil
}
