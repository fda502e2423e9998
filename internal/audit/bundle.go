package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxBundleHistories is the largest number of rows whose changes BuildBundle includes.
const maxBundleHistories = 100

// maxEarlierVersionCount bounds how far the history of a row reaches back from its disputed version.
const maxEarlierVersionCount = 20

// maxOtherKeyBytes bounds the proofs of other keys in one bundle.
const maxOtherKeyBytes = 4 << 20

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
	otherKeys, err := prover.proveOtherKeys(ctx, trust, query, changes)
	if err != nil {
		return nil, err
	}
	content, err := offline.RenderBundle(trust, rows, changes, otherKeys...)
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

// proveOtherKeys links the insertions and deletions in histories to their other keys, as far as the limits and the grant allow.
func (prover *Prover) proveOtherKeys(ctx context.Context, trust *proof.Trust, query Query, histories []claim.ChangesDocument) (proofs []offline.OtherKeyProof, _ error) {
	finder, remainingBytes := NewKeyChangeFinder(prover.source.State), maxOtherKeyBytes
	for rowIndex := 0; rowIndex < len(histories) && histories[rowIndex].Batch.Header.Rules().LinksKeysInBundles(); rowIndex++ {
		verified, err := histories[rowIndex].VerifyForBundle(trust, false)
		if err != nil {
			return nil, newSelfCheckError(err)
		}
		for index, change := range verified.Changes {
			if change.PrecedesInsert || index > 0 && verified.Changes[index-1].PrecedesInsert { // The key only has another spelling.
				continue
			}
			changes, err := prover.proveOtherKey(ctx, trust, finder, query, &change.Change)
			if err != nil && !isRefusal(err) {
				return nil, err
			} else if err != nil || changes == nil {
				continue
			}
			encoded, err := json.Marshal(changes)
			if remainingBytes -= len(encoded); err != nil || remainingBytes < 0 {
				return proofs, err
			}
			proofs = append(proofs, offline.OtherKeyProof{RowIndex: rowIndex, Position: change.Position, Changes: *changes})
		}
	}
	return proofs, nil
}

// proveOtherKey returns nil if change has none, or if its table then had another name than in query.
func (prover *Prover) proveOtherKey(ctx context.Context, trust *proof.Trust, finder *KeyChangeFinder, query Query, change *history.Change) (*claim.ChangesDocument, error) {
	other, err := finder.FindOtherKey(change)
	if other == nil {
		return nil, err
	}
	values := make([]table.Value, len(change.Schema.Columns))
	if err := change.Schema.DecodeRow(values, other.row); err != nil {
		return nil, err
	}
	document, err := prover.ProveChanges(ctx, Query{
		Table: query.Table, Key: history.FormatKeyValues(change.Schema, values), Grant: query.Grant, FromHeight: change.Height, Height: change.Height,
	})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	verified, err := document.Verify(trust)
	if err != nil || !slices.ContainsFunc(verified.Changes, func(listed claim.Change) bool {
		return listed.Position == change.Position && listed.IsRowChange() && listed.Schema.ID == change.Schema.ID && bytes.Equal(listed.Key, other.Key)
	}) {
		return nil, newSelfCheckError(err)
	}
	return document, nil
}
