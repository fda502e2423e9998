package auditor

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// MaxBundleHistories is the largest number of rows whose later changes BuildBundle includes.
const MaxBundleHistories = 100

// BuildBundle returns a dispute bundle for the rows that query selects. It does not check that query.Grant
// covers the table.
func BuildBundle(ctx context.Context, prover *audit.Prover, trust *proof.Trust, query audit.Query, includesChanges bool) ([]byte, error) {
	rows, err := prover.ProveRows(ctx, query)
	if err != nil {
		return nil, err
	}
	var changes []claim.ChangesDocument
	if includesChanges {
		if changes, err = proveLaterChanges(ctx, prover, trust, query, rows); err != nil {
			return nil, fmt.Errorf("later changes cannot be included: %w", err)
		}
	}
	content, err := offline.RenderBundle(trust, rows, changes)
	if len(content) > offline.MaxDocumentBytes {
		return nil, fmt.Errorf("%w: the bundle exceeds %d bytes", audit.ErrInvalidQuery, offline.MaxDocumentBytes)
	}
	return content, err
}

func proveLaterChanges(ctx context.Context, prover *audit.Prover, trust *proof.Trust, query audit.Query, document *claim.RowsDocument) (histories []claim.ChangesDocument, err error) {
	rows, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	newest, err := prover.ProveStatement(ctx, audit.Query{})
	if err != nil || newest.Statement.LastHeight <= document.Height {
		return nil, err
	}
	if len(rows.Rows) > MaxBundleHistories {
		return nil, fmt.Errorf("%w: the selection has %d rows, and the limit is %d", audit.ErrInvalidQuery, len(rows.Rows), MaxBundleHistories)
	}
	totalBytes := 0
	for _, row := range rows.Rows {
		changes, err := prover.ProveChanges(ctx, audit.Query{
			Table: query.Table, Key: history.FormatKeyValues(rows.Schema, row.Values), Grant: query.Grant,
			FromHeight: document.Height + 1, Height: newest.Statement.LastHeight,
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
