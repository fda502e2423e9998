package auditor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// MaxBundleHistories is the largest number of rows whose changes BuildBundle includes.
const MaxBundleHistories = 100

// maxEarlierVersionCount bounds how far the history of a row reaches back from its disputed version.
const maxEarlierVersionCount = 20

// BuildBundle returns a dispute bundle for the rows that query selects. It does not check that query.Grant
// covers the table.
func BuildBundle(ctx context.Context, prover *audit.Prover, trust *proof.Trust, query audit.Query, includesChanges bool) ([]byte, error) {
	rows, err := prover.ProveRows(ctx, query)
	if err != nil {
		return nil, err
	}
	lastHeight := rows.Height
	if includesChanges {
		newest, err := prover.ProveStatement(ctx, audit.Query{})
		if err != nil {
			return nil, err
		}
		lastHeight = max(lastHeight, newest.Statement.LastHeight)
	}
	changes, err := proveHistories(ctx, prover, trust, query, rows, lastHeight, maxEarlierVersionCount)
	if errors.Is(err, audit.ErrInvalidQuery) { // The proofs may fit without the earlier versions.
		changes, err = proveHistories(ctx, prover, trust, query, rows, lastHeight, 0)
	}
	switch {
	case err != nil && lastHeight > rows.Height:
		return nil, fmt.Errorf("later changes cannot be included: %w", err)
	case err != nil && !errors.Is(err, audit.ErrInvalidQuery): // Above a limit, the report says that it omits the authors.
		return nil, err
	}
	content, err := offline.RenderBundle(trust, rows, changes)
	if len(content) > offline.MaxDocumentBytes {
		return nil, fmt.Errorf("%w: the bundle exceeds %d bytes", audit.ErrInvalidQuery, offline.MaxDocumentBytes)
	}
	return content, err
}

func proveHistories(
	ctx context.Context, prover *audit.Prover, trust *proof.Trust, query audit.Query, document *claim.RowsDocument, lastHeight proof.Height, earlierVersionCount int,
) (histories []claim.ChangesDocument, err error) {
	rows, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	if len(rows.Rows) > MaxBundleHistories {
		return nil, fmt.Errorf("%w: the selection has %d rows, and the limit is %d", audit.ErrInvalidQuery, len(rows.Rows), MaxBundleHistories)
	}
	totalBytes := 0
	for _, row := range rows.Rows {
		firstHeight, err := prover.FindInsertionHeight(rows.Schema.ID, row.Version, earlierVersionCount)
		if err != nil {
			return nil, err
		}
		changes, err := prover.ProveChanges(ctx, audit.Query{
			Table: query.Table, Key: history.FormatKeyValues(rows.Schema, row.Values), Grant: query.Grant,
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
		if totalBytes > audit.DefaultMaxDocumentBytes {
			return nil, fmt.Errorf("%w: their proofs exceed %d bytes", audit.ErrInvalidQuery, audit.DefaultMaxDocumentBytes)
		}
		histories = append(histories, *changes)
	}
	return histories, nil
}
