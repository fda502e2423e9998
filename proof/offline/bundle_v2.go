package offline

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// verifyAndRenderV2 returns what the proofs establish, and the rendering of version 2, which can claim more.
func (document *bundleDocument) verifyAndRenderV2(trust *proof.Trust) (*Report, []byte, error) {
	stated, err := document.buildReport(trust, bundleRules{isVersion2: true})
	if err != nil {
		return nil, nil, err
	}
	report, err := document.buildReport(trust, bundleRules{})
	if err != nil {
		return nil, nil, err
	}
	hasOtherName := func(change Change) bool { return table.FoldName(change.Table) != table.FoldName(report.Table) }
	if report.IsIncomplete != stated.IsIncomplete || slices.ContainsFunc(report.Changes, hasOtherName) {
		report.IsIncomplete = true
		report.AddSentence("INCOMPLETE: the readable report in this file is unedited, but has version 2 and misstates the number of later changes. Request the bundle again.")
	} else {
		report.AddSentence(matchingReportNote)
	}
	return report, renderReport(stated, MaxDocumentBytes), nil
}
