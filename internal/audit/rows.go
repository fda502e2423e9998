package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/audit/keyindex"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

var errNoKeyIndexAnchor = fmt.Errorf("%w: this verifier's key index has no countersigned state", ErrUnavailable)

// ProveRows proves a row, its absence, or all rows of a key range.
func (prover *Prover) ProveRows(ctx context.Context, query Query) (*claim.RowsDocument, error) {
	document, err := buildDocument(ctx, prover, &query, func(builder *builder) *claim.RowsDocument {
		document := builder.proveRows()
		if document != nil {
			document.Erasures = proveErasures(builder, prover.getTrust(), document)
		}
		return document
	})
	if err == nil && query.Disclose {
		document.Disclosures, err = listDisclosures(ctx, prover, document)
	}
	return document, err
}

func (builder *builder) proveRows() *claim.RowsDocument {
	subject, schema := builder.proveSubject(claim.TypeRows)
	if schema == nil {
		return nil
	}
	query := builder.query
	keyRange, err := query.EncodeRange(schema)
	if builder.recordError(err) {
		return nil
	}
	selection, isSingleKey, err := keyRange.Resolve(schema, builder.snapshot.Height())
	if err == nil && bytes.Compare(selection.Lower, selection.Upper) >= 0 {
		err = fmt.Errorf("%w: from=%q is above to=%q", ErrInvalidQuery, query.From, query.To)
	}
	if builder.recordError(err) {
		return nil
	}
	document := &claim.RowsDocument{Subject: subject, Range: keyRange, Table: builder.proveTable(builder.newest, schema.ID)}
	if isSingleKey {
		if version, found := builder.findVersion(schema.ID, keyRange.From); found {
			document.Rows = []claim.RowProof{builder.proveRow(schema.ID, version)}
			return document
		}
	}
	document.KeyIndex = builder.proveKeyRange(schema, selection)
	if builder.err != nil {
		return nil
	}
	keys, hasUndatedKeys, err := claim.VerifyCandidateKeys(document.KeyIndex, &builder.statement.Statement, schema, selection)
	builder.recordError(err)
	for index := 0; index < len(keys) && builder.err == nil; index++ {
		if version, found := builder.findVersion(schema.ID, keys[index]); found || !hasUndatedKeys {
			builder.requireVersion(found, schema.ID, keys[index])
			document.Rows = append(document.Rows, builder.proveRow(schema.ID, version))
		} else {
			document.LaterRows = append(document.LaterRows, builder.proveFirstVersion(schema.ID, keys[index]))
		}
	}
	return document
}

// proveFirstVersion is for a key of a base run.
func (builder *builder) proveFirstVersion(id table.ID, key []byte) claim.VersionProof {
	first, found, err := builder.State.FindFirstVersion(id, key)
	if builder.recordError(err); !builder.requireVersion(found, id, key) {
		return claim.VersionProof{}
	}
	return builder.proveVersion(id, first)
}

func (builder *builder) proveKeyRange(schema *table.Schema, selection keyrun.Range) *keyrun.RangeProof {
	if builder.KeyIndex == nil {
		builder.recordError(fmt.Errorf("%w: a backup has no key index, so it proves only a key that had a row; export the table to prove an absence or a range", ErrInvalidQuery))
		return nil
	}
	if builder.keyIndex == nil {
		builder.recordError(fmt.Errorf("%w at height=%d; it has reached height=%d", errNoKeyIndexAnchor, selection.Height, builder.KeyIndex.Height()))
		return nil
	}
	// Blocks are hexadecimal in JSON and expand again as keys, so they get a fraction of the budget.
	rangeProof, err := builder.keyIndex.ProveRange(builder.ctx, selection, builder.remainingBytes/8)
	if errors.Is(err, keyindex.ErrRangeTooLarge) {
		err = fmt.Errorf("%w: %w; request fewer keys, or export the table", ErrInvalidQuery, err)
	} else if errors.Is(err, keyindex.ErrNotCovered) {
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
	} else if err == nil {
		err = builder.disclosure.checkRangeProof(builder.ctx, schema, schema.GetIndex(selection.Index), rangeProof)
	}
	builder.recordError(err)
	return rangeProof
}
