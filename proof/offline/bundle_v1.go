package offline

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
)

// bundleDocumentV1 is version 1 of bundleDocument, which provers no longer build.
type bundleDocumentV1 struct {
	proof.Envelope
	Rows    claim.RowsDocument        `json:"rows"`
	Changes []claim.ChangesDocumentV1 `json:"changes,omitempty"`
}

// verifyAndRenderV1 returns what the proofs establish, and the rendering of version 1, which can claim more.
func verifyAndRenderV1(trust *proof.Trust, encoded, content []byte) (*Report, []byte, error) {
	document, err := proof.ParseDocument[bundleDocumentV1](encoded)
	if err == nil {
		err = trust.VerifyEnvelope(document.Envelope, TypeBundle)
	}
	if err != nil {
		return nil, nil, err
	}
	rows, err := document.Rows.Verify(trust)
	if err != nil {
		return nil, nil, err
	}
	report := describeVerifiedRows(trust, TypeBundle, rows)
	histories, err := document.addLaterChanges(trust, report, rows)
	if err != nil {
		return nil, nil, err
	}
	if report.IsIncomplete {
		report.AddSentence("The readable report in this file is unedited, and its rows are proven. Disregard its later changes, which can be wrong.")
	} else {
		report.AddSentence(matchingReportNote)
	}
	expected, err := renderReportV1(document.NetworkID, rows, histories, content)
	return report, expected, err
}

func (document *bundleDocumentV1) addLaterChanges(trust *proof.Trust, report *Report, rows *claim.VerifiedRows) (histories []*claim.VerifiedChangesV1, err error) {
	if err := checkHistoryCount(rows, len(document.Changes)); err != nil {
		return nil, err
	}
	if len(document.Changes) == 0 {
		report.AddSentence(noLaterChangesNote)
		return nil, nil
	}
	last := &document.Changes[0].Batch.Header
	report.FromHeight, report.Changes = report.Height+1, []Change{}
	for index := range document.Changes {
		verified, err := document.Changes[index].Verify(trust)
		if err != nil {
			return nil, err
		}
		if verified.FromHeight != report.FromHeight || verified.Header.Height != last.Height || !bytes.Equal(verified.Key, rows.Rows[index].Key) ||
			!slices.ContainsFunc(verified.Tables, func(versions claim.TableVersions) bool { return versions.Definition.Schema.ID == rows.Schema.ID }) {
			return nil, newHistoryMismatchError(index, report.FromHeight, last.Height)
		}
		if err := report.addChangesV1(verified); err != nil {
			return nil, err
		}
		histories = append(histories, verified)
	}
	report.mergeHistories(last)
	report.addGapV1(histories[0])
	report.Summary = append(report.Summary, report.listImposedKeyWarnings()...)
	return histories, nil
}
