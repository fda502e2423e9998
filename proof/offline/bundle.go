package offline

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
)

// TypeBundle is the type of the JSON document inside a dispute bundle.
const TypeBundle proof.DocumentType = "bundle"

const (
	bundleDocumentPrefix = `<script type="application/json" id="vinterdb-bundle">`
	bundleDocumentSuffix = `</script>`
)

// bundleVersion is the version of new bundles. Version 2 has the same members, and differs by bundleRules.
const bundleVersion = 3

const (
	noLaterChangesNote = "This bundle makes no claim about later changes."
	matchingReportNote = "The readable report in this file matches its proofs."
)

// bundleRules select how a bundle's report is derived from its proofs.
type bundleRules struct {
	// isVersion2 omits the later changes under other table names, the gaps that renames and key changes leave, the
	// values that a rewrite changed, the notes on reused keys and votes, and the fractions of the changes' times.
	isVersion2 bool
	budget     *reportBudget
}

// bundleDocument holds the proofs of a dispute bundle. The bundle is an HTML file whose every other
// byte is a function of this document, so verification renders it again and compares.
type bundleDocument struct {
	proof.Envelope
	Rows claim.RowsDocument `json:"rows"`
	// Changes is empty, or has for each proven row, in order, the changes of its key from at most the height
	// of its version up to one common height, which is at least that of Rows.
	Changes   []claim.ChangesDocument `json:"changes,omitempty"`
	OtherKeys []OtherKeyProof         `json:"other_keys,omitempty"`
}

// RenderBundle verifies rows and their changes, which may be empty, and returns their dispute bundle.
func RenderBundle(trust *proof.Trust, rows *claim.RowsDocument, changes []claim.ChangesDocument, otherKeys ...OtherKeyProof) ([]byte, error) {
	document := bundleDocument{proof.Envelope{Type: TypeBundle, Version: bundleVersion, NetworkID: trust.NetworkID()}, *rows, changes, otherKeys}
	report, err := document.buildReport(trust, bundleRules{budget: new(reportBudget(maxReportBytes))})
	if err != nil {
		return nil, err
	}
	rendered := renderReport(report, maxReportBytes)
	if len(rendered) > maxReportBytes {
		return nil, ErrReportTooLarge
	}
	encoded, err := json.Marshal(document) // It escapes "<".
	if err != nil {
		return nil, err
	}
	return appendDocument(rendered, encoded), nil
}

func appendDocument(rendered, encoded []byte) []byte {
	return fmt.Appendf(rendered, "%s%s%s\n", bundleDocumentPrefix, encoded, bundleDocumentSuffix)
}

func (document *bundleDocument) buildReport(trust *proof.Trust, rules bundleRules) (*Report, error) {
	if err := trust.VerifyVersionedEnvelope(document.Envelope, TypeBundle, bundleVersion); err != nil {
		return nil, err
	}
	rows, err := document.Rows.Verify(trust)
	if err == nil {
		err = checkHistoryCount(rows, len(document.Changes))
	}
	if err == nil && len(document.OtherKeys) > 0 && (len(document.Changes) == 0 || !document.Changes[0].Batch.Header.Rules().LinksKeysInBundles()) {
		err = proof.NewInvalidError(`the member "other_keys" needs changes that end at a batch of format version 4`)
	}
	for index := 0; err == nil && index < len(rows.Rows); index++ {
		err = rules.budget.chargeRow(rows.Schema, rows.Rows[index].Row)
	}
	if err != nil {
		return nil, err
	}
	report := describeVerifiedRows(trust, TypeBundle, rows)
	report.Narrative = &Narrative{State: describeStateInWords(rows)}
	if len(document.Changes) > 0 {
		if err := document.addHistories(trust, report, rows, rules); err != nil {
			return nil, err
		}
	} else if len(rows.Rows) > 0 {
		report.Narrative.Coverage = []string{"This bundle does not show who wrote the rows. A bundle of fewer rows can."}
	}
	report.Narrative.Warnings = slices.Concat(report.Narrative.Warnings, report.listImportWarnings(), report.describePayloads(claim.PayloadCounts{}))
	if report.FromHeight == 0 {
		report.AddSentence(noLaterChangesNote)
		report.Narrative.Coverage = append(report.Narrative.Coverage, noLaterChangesNote)
	}
	return report, nil
}

func checkHistoryCount(rows *claim.VerifiedRows, historyCount int) error {
	if historyCount != 0 && historyCount != len(rows.Rows) {
		return proof.NewInvalidError("expected the changes of %d rows, actual %d", len(rows.Rows), historyCount)
	}
	return nil
}

func newHistoryMismatchError(index int, firstHeight, lastHeight proof.Height) error {
	return proof.NewInvalidError("changes[%d] does not cover that row's table and key from height=%d to height=%d", index, firstHeight, lastHeight)
}

func isBundle(content []byte) bool { return bytes.HasPrefix(content, []byte("<")) }

// verifyBundle checks the proofs in an HTML bundle, and that the remainder is exactly their rendering.
func verifyBundle(trust *proof.Trust, content []byte) (*Report, error) {
	// A browser also converts these line ends, and the rendering has no carriage return.
	content = bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))
	_, remainder, _ := bytes.Cut(content, []byte(bundleDocumentPrefix))
	// The document is not encoded again, because its escapes can depend on the toolchain. Without "<", it cannot end its element.
	encoded, _, isFound := bytes.Cut(remainder, []byte("<"))
	if !isFound {
		return nil, proof.NewInvalidError("the HTML file contains no bundle document")
	}
	report, rendered, err := renderEmbeddedDocument(trust, encoded, content)
	if err != nil {
		return nil, err
	}
	if len(rendered) > MaxDocumentBytes {
		return nil, proof.NewInvalidError("the report of the proofs exceeds %d bytes", MaxDocumentBytes)
	}
	report.addAmbiguousBounds()
	if expected := appendDocument(rendered, encoded); !bytes.Equal(expected, content) {
		offset := 0
		for offset < min(len(expected), len(content)) && expected[offset] == content[offset] {
			offset++
		}
		return nil, proof.NewInvalidError("the report was edited: line %d differs from what the proofs establish", 1+bytes.Count(content[:offset], []byte("\n")))
	}
	return report, nil
}

func renderEmbeddedDocument(trust *proof.Trust, encoded, content []byte) (*Report, []byte, error) {
	if isVersion1(encoded) {
		return verifyAndRenderV1(trust, encoded, content)
	}
	document, err := proof.ParseDocument[bundleDocument](encoded)
	if err != nil {
		return nil, nil, err
	}
	if document.Version == 2 {
		return document.verifyAndRenderV2(trust)
	}
	report, err := document.buildReport(trust, bundleRules{})
	if err != nil {
		return nil, nil, err
	}
	rendered := renderReport(report, MaxDocumentBytes)
	report.AddSentence(matchingReportNote)
	return report, rendered, nil
}
