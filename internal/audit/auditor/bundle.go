package auditor

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
)

const (
	// TypeBundle is the type of the JSON document inside a dispute bundle.
	TypeBundle proof.DocumentType = "bundle"
	// MaxBundleHistories is the largest number of rows whose later changes BuildBundle includes.
	MaxBundleHistories = 100
)

// bundleDocument holds the proofs of a dispute bundle. The bundle is an HTML file whose every byte is a
// function of this document, so verification renders it again and compares.
type bundleDocument struct {
	proof.Envelope
	Rows claim.RowsDocument `json:"rows"`
	// Changes is empty, or has for each proven row, in order, its changes from the next height up to
	// one common height.
	Changes []claim.ChangesDocument `json:"changes,omitempty"`
}

// BuildBundle returns a dispute bundle for the rows that query selects. It does not check grants.
func BuildBundle(ctx context.Context, prover *audit.Prover, trust *proof.Trust, query audit.Query, includesChanges bool) ([]byte, error) {
	rows, err := prover.ProveRows(ctx, query)
	if err != nil {
		return nil, err
	}
	document := &bundleDocument{Envelope: proof.NewEnvelope(TypeBundle, trust.NetworkID()), Rows: *rows}
	if includesChanges {
		if err := document.addChanges(ctx, prover, trust, query.Table); err != nil {
			return nil, fmt.Errorf("later changes cannot be included: %w", err)
		}
	}
	report, err := describeBundle(trust, document)
	if err != nil {
		return nil, err
	}
	return renderBundle(document, report)
}

func (document *bundleDocument) addChanges(ctx context.Context, prover *audit.Prover, trust *proof.Trust, tableName string) error {
	rows, err := describeRows(trust, &document.Rows)
	if err != nil {
		return err
	}
	newest, err := prover.ProveStatement(ctx, audit.Query{})
	if err != nil || newest.Statement.LastHeight <= rows.Height {
		return err
	}
	if len(rows.Rows) > MaxBundleHistories {
		return fmt.Errorf("%w: the selection has %d rows, and the limit is %d", audit.ErrInvalidQuery, len(rows.Rows), MaxBundleHistories)
	}
	schema, totalBytes := rows.subject.Schema, 0
	for _, values := range rows.Rows {
		query := audit.Query{Table: tableName, FromHeight: rows.Height + 1, Height: newest.Statement.LastHeight}
		for _, id := range schema.PrimaryKey {
			query.Key = append(query.Key, *values[schema.GetColumn(id).Name])
		}
		changes, err := prover.ProveChanges(ctx, query)
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(changes)
		if err != nil {
			return err
		}
		if totalBytes += len(encoded); totalBytes > audit.DefaultMaxDocumentBytes {
			return fmt.Errorf("%w: their proofs exceed %d bytes", audit.ErrInvalidQuery, audit.DefaultMaxDocumentBytes)
		}
		document.Changes = append(document.Changes, *changes)
	}
	return nil
}

func describeBundle(trust *proof.Trust, document *bundleDocument) (*Report, error) {
	if err := trust.VerifyEnvelope(document.Envelope, TypeBundle); err != nil {
		return nil, err
	}
	report, err := describeRows(trust, &document.Rows)
	if err != nil {
		return nil, err
	}
	if report.Type = TypeBundle; len(document.Changes) == 0 {
		report.addSentence("This bundle makes no claim about later changes.")
		return report, nil
	}
	if len(document.Changes) != len(report.Rows) {
		return nil, proof.NewInvalidError("expected the changes of %d rows, actual %d", len(report.Rows), len(document.Changes))
	}
	lastHeight := document.Changes[0].Height
	report.FromHeight, report.Changes = report.Height+1, []Change{}
	for index := range document.Changes {
		history, err := describeChanges(trust, &document.Changes[index])
		if err != nil {
			return nil, err
		}
		if history.FromHeight != report.FromHeight || history.Height != lastHeight ||
			!bytes.Equal(history.keyRange.From, report.rowKeys[index]) || !slices.Contains(history.tableIDs, report.subject.Schema.ID) {
			return nil, proof.NewInvalidError("changes[%d] does not cover that row's table and key from height=%d to height=%d", index, report.FromHeight, lastHeight)
		}
		for _, name := range history.Columns {
			report.addColumn(name)
		}
		report.Changes = append(report.Changes, history.Changes...)
	}
	report.sortChanges()
	report.addSentence("After height %d and up to height %d (%s), those rows received %s. Rows that entered the selection later are not covered.",
		report.Height, lastHeight, document.Changes[0].Batch.Header.Timestamp, formatExactCount(len(report.Changes), "change"))
	return report, nil
}

func isBundle(content []byte) bool { return bytes.HasPrefix(content, []byte("<")) }

// verifyBundle checks the proofs in an HTML bundle, and that the remainder is exactly their rendering.
func verifyBundle(trust *proof.Trust, content []byte) (*Report, error) {
	_, remainder, _ := bytes.Cut(content, []byte(bundleDocumentPrefix))
	encoded, _, found := bytes.Cut(remainder, []byte(bundleDocumentSuffix))
	if !found {
		return nil, proof.NewInvalidError("the HTML file contains no bundle document")
	}
	document, err := proof.ParseDocument[bundleDocument](encoded)
	if err != nil {
		return nil, err
	}
	report, err := describeBundle(trust, document)
	if err != nil {
		return nil, err
	}
	expected, err := renderBundle(document, report)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(expected, content) {
		offset := 0
		for offset < min(len(expected), len(content)) && expected[offset] == content[offset] {
			offset++
		}
		return nil, proof.NewInvalidError("the report was edited: line %d differs from what the proofs establish", 1+bytes.Count(content[:offset], []byte("\n")))
	}
	report.addSentence("The readable report in this file matches its proofs.")
	return report, nil
}
