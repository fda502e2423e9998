package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// maxBundleHistories is the largest number of rows whose changes BuildBundle includes.
const maxBundleHistories = 100

// maxEarlierVersionCount bounds how far the history of a row reaches back from its disputed version.
const maxEarlierVersionCount = 20

// ErrLaterChanges is wrapped by an error of BuildBundle that concerns only the changes after the selected height.
var ErrLaterChanges = errors.New("later changes cannot be included")

// BuildBundle returns a dispute bundle for the rows that query selects. It does not check that query.Grant
// covers the table.
func (prover *Prover) BuildBundle(ctx context.Context, trust *proof.Trust, query Query, includesChanges bool) ([]byte, error) {
	rows, err := prover.ProveRows(ctx, query)
	if err != nil {
		return nil, err
	}
	lastHeight := rows.Height
	if includesChanges {
		newest, err := prover.ProveStatement(ctx, Query{})
		if err != nil {
			return nil, err
		}
		lastHeight = max(lastHeight, newest.Statement.LastHeight)
	}
	changes, err := prover.proveHistories(ctx, trust, query, rows, lastHeight, maxEarlierVersionCount)
	if isRefusal(err) { // The proofs may fit, and be within the grant, without the earlier versions.
		changes, err = prover.proveHistories(ctx, trust, query, rows, lastHeight, 0)
	}
	switch {
	case err != nil && lastHeight > rows.Height:
		return nil, fmt.Errorf("%w: %w", ErrLaterChanges, err)
	case err != nil && !isRefusal(err): // Otherwise the report says that it omits the authors.
		return nil, err
	}
	content, err := offline.RenderBundle(trust, rows, changes)
	if errors.Is(err, offline.ErrReportTooLarge) && lastHeight == rows.Height && len(changes) > 0 {
		content, err = offline.RenderBundle(trust, rows, nil)
	}
	if errors.Is(err, offline.ErrReportTooLarge) {
		return nil, fmt.Errorf("%w: %w", ErrInvalidQuery, err)
	}
	return content, err
}

// isRefusal reports whether a query exceeded a limit or its grant.
func isRefusal(err error) bool {
	return errors.Is(err, ErrInvalidQuery) || errors.Is(err, ErrForbidden)
}

func (prover *Prover) proveHistories(
	ctx context.Context, trust *proof.Trust, query Query, document *claim.RowsDocument, lastHeight proof.Height, earlierVersionCount int,
) (histories []claim.ChangesDocument, err error) {
	rows, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	if len(rows.Rows) > maxBundleHistories {
		return nil, fmt.Errorf("%w: the selection has %d rows, and the limit is %d", ErrInvalidQuery, len(rows.Rows), maxBundleHistories)
	}
	totalBytes := 0
	for _, row := range rows.Rows {
		firstHeight, err := prover.FindInsertionHeight(rows.Schema.ID, row.Version, earlierVersionCount)
		if err != nil {
			return nil, err
		}
		changes, err := prover.ProveChanges(ctx, Query{
			Table: query.Table, Key: history.FormatKeyValues(rows.Schema, row.Values), Grant: query.Grant, Disclose: query.Disclose,
			FromHeight: firstHeight, Height: lastHeight,
		})
		if err != nil {
			return nil, err
		}
		encoded, err := json.Marshal(changes)
		if err != nil {
			return nil, err
		}
		totalBytes += len(encoded)
		if totalBytes > DefaultMaxDocumentBytes {
			return nil, fmt.Errorf("%w: their proofs exceed %d bytes", ErrInvalidQuery, DefaultMaxDocumentBytes)
		}
		histories = append(histories, *changes)
	}
	return histories, nil
}
