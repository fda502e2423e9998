package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// bundleSummaryHeader holds a bundleSummary as percent-encoded JSON.
	bundleSummaryHeader = "Vinterdb-Bundle-Summary"
	// These keep that header short. The report has the full text.
	maxSummaryWarningCount = 4
	maxSummaryCharacters   = 300
)

// bundleSummary is what the check of a bundle reports, and how the bundle differs from the request.
type bundleSummary struct {
	Claim    string   `json:"claim"`
	Warnings []string `json:"warnings"`
	// IsIncomplete says that the check fails unless it is told to accept gaps.
	IsIncomplete bool `json:"is_incomplete"`
}

func (console *Console) buildBundle(ctx context.Context, request apiRequest) ([]byte, error) {
	selected, err := console.selectTable(request)
	if err != nil {
		return nil, err
	}
	if request.Has("column") || request.Has("text") {
		return nil, fmt.Errorf("%w: a proof needs a search by the primary key or an index, not by column or text", audit.ErrInvalidQuery)
	}
	searched, err := console.newSearch(selected, request)
	if err != nil {
		return nil, err
	} else if searched.isEmpty {
		return nil, fmt.Errorf("%w: from=%q is above every value of the column's type, so there is nothing to prove", audit.ErrInvalidQuery, request.Values["from"])
	}
	query := searched.query
	isNewest := query.Height == 0 && query.Time == nil
	includesChanges := request.Has("changes") && !isNewest
	if isNewest || includesChanges {
		now, err := console.waitForPresent(ctx)
		if err != nil {
			return nil, fmt.Errorf("%w. The newest changes cannot be proved yet: try again later, or choose an earlier moment without later changes", err)
		} else if isNewest {
			query.Time = &now
		}
	}
	warnings, trust := []string{}, console.source.Ledger.Membership().NewTrust()
	content, err := console.prover.BuildBundle(ctx, trust, query, includesChanges)
	if errors.Is(err, audit.ErrLaterChanges) && errors.Is(err, audit.ErrInvalidQuery) {
		warnings = append(warnings, fmt.Sprintf("The %v.", err))
		content, err = console.prover.BuildBundle(ctx, trust, query, false)
	}
	if err != nil {
		return nil, err
	}
	report, err := offline.VerifyDocument(trust, content)
	if err != nil {
		return nil, fmt.Errorf("the bundle failed this verifier's own check: %w", err)
	}
	excessCount, err := selected.countExcessRows(ctx, &searched)
	if excessCount > 0 {
		warnings = append(warnings, fmt.Sprintf("The bundle has more rows than the search: %d of its %d do not match, because the index cannot select exactly the searched values.", excessCount, len(report.Rows)))
	}
	keyWarnings, keyErr := console.listKeyChangeWarnings(selected.Schema.ID, report)
	return content, errors.Join(err, keyErr, request.setBundleSummary(report, append(warnings, keyWarnings...)))
}

// listKeyChangeWarnings names the first transaction in report that may have updated a primary key of the table with id, and that
// the report does not link to another key.
func (console *Console) listKeyChangeWarnings(id table.ID, report *offline.Report) ([]string, error) {
	finder, isChecked := audit.NewKeyChangeFinder(console.source.State), map[proof.Position]bool{}
	for _, change := range slices.Concat(report.Changes, report.EarlierChanges) {
		if isChecked[change.Position] || change.OtherKey != nil || change.Operation != history.OperationInsert && change.Operation != history.OperationDelete {
			continue
		}
		isChecked[change.Position] = true
		if isFound, err := finder.HasInsertionAndDeletion(id, history.Moment{Height: change.Height, Position: change.Position}); err != nil {
			return nil, err
		} else if isFound {
			return []string{fmt.Sprintf("Transaction %d both deleted and inserted rows, as an update of a primary key does. "+
				"The report does not follow a row to its other key; the row's timeline links to it.", change.Position)}, nil
		}
	}
	return nil, nil
}

// waitForPresent returns the current time once a quorum has countersigned a later batch. The prover would otherwise substitute
// the last countersigned height, and the bundle would omit committed changes, or end at the last batch of an idle ledger.
func (console *Console) waitForPresent(ctx context.Context) (proof.Timestamp, error) {
	if status := console.source.GetStatus(); status.Stale {
		return 0, fmt.Errorf("%w: this verifier is stale at height=%d", audit.ErrUnavailable, status.Height)
	}
	now := max(proof.NewTimestamp(console.runtime.Now()), console.source.Ledger.LastHeader().Timestamp)
	_, err := console.prover.ProveStatement(ctx, audit.Query{Time: &now})
	return now, err
}

// countExcessRows returns the number of rows in the key range of searched that do not match it.
func (selected selection) countExcessRows(ctx context.Context, searched *search) (excessCount int, _ error) {
	bounds, _, err := searched.keyRange.Resolve(selected.Schema, selected.snapshot.Height())
	if err != nil {
		return 0, err
	}
	err = selected.scanRows(ctx, state.Range{Index: bounds.Index, Lower: bounds.Lower, Upper: bounds.Upper}, func(row scannedRow) (shouldContinue bool) {
		if !searched.matchesRow(row.values) {
			excessCount++
		}
		return true
	})
	return excessCount, err
}

func (request apiRequest) setBundleSummary(report *offline.Report, warnings []string) error {
	shortenText := func(text string) string {
		if prefix := fmt.Sprintf("%.*s", maxSummaryCharacters, text); prefix != text {
			return prefix + "…"
		}
		return text
	}
	summary := bundleSummary{Claim: shortenText(report.Narrative.State), Warnings: []string{}, IsIncomplete: report.IsIncomplete}
	for index, warning := range slices.Concat(warnings, report.Narrative.Warnings) {
		if index == maxSummaryWarningCount {
			summary.Warnings = append(summary.Warnings, "The report has more warnings.")
			break
		}
		summary.Warnings = append(summary.Warnings, shortenText(warning))
	}
	encoded, err := json.Marshal(summary)
	request.responseHeader.Set(bundleSummaryHeader, url.PathEscape(string(encoded)))
	return err
}
