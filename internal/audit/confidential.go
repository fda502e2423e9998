package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (query *Query) authorizeDisclosure() error {
	if query.Disclose && !query.Grant.HasScope(httpapi.ScopeDisclose) {
		return fmt.Errorf("%w: token %q lacks the scope %q", ErrForbidden, query.Grant.Name, httpapi.ScopeDisclose)
	}
	return nil
}

// ignoreUnreadable returns nil for a value that this party can never read, and otherwise gives err its class.
func ignoreUnreadable(err error) error {
	switch unreadable, isUnreadable := errors.AsType[*keyring.UnreadableError](err); {
	case !isUnreadable || unreadable.Reason == keyring.OtherSecret:
		return err
	case unreadable.Reason == keyring.NotFetched:
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// disclosePayload returns nil if this party has no key for the payload of cell.
func (prover *Prover) disclosePayload(ctx context.Context, cell *table.Cell) (*claim.Disclosure, error) {
	key, content, err := prover.source.Keyring.Disclose(ctx, cell)
	if err != nil {
		return nil, ignoreUnreadable(err)
	}
	return &claim.Disclosure{Position: proof.Position(cell.Position), Index: cell.Index, PayloadKey: key[:], Payload: content}, nil
}

type rowVisitor interface {
	VisitRows(visit func(*table.Schema, []table.Value) error) error
}

// listDisclosures opens the rows that a document reports. It takes them from the verification, so it opens none that the
// document holds only as evidence, such as a row's successor.
func listDisclosures[Verified rowVisitor](ctx context.Context, prover *Prover, document verifiable[Verified]) ([]claim.Disclosure, error) {
	verified, err := document.Verify(prover.getTrust())
	if err != nil {
		return nil, newSelfCheckError(err)
	}
	disclosures, remainingBytes := map[table.PayloadID]claim.Disclosure{}, prover.source.MaxDocumentBytes
	err = verified.VisitRows(func(schema *table.Schema, values []table.Value) error {
		return schema.VisitCells(values, func(_ *table.ConfidentialRule, cell *table.Cell) error {
			if _, isListed := disclosures[cell.PayloadID]; isListed {
				return nil
			}
			disclosure, err := prover.disclosePayload(ctx, cell)
			if disclosure == nil {
				return err
			}
			const memberBytes = 128
			disclosures[cell.PayloadID], remainingBytes = *disclosure, remainingBytes-memberBytes-2*len(disclosure.Payload)
			if remainingBytes < 0 {
				return fmt.Errorf("%w: the disclosures exceed %d bytes; request fewer rows, or export the table", ErrInvalidQuery, prover.source.MaxDocumentBytes)
			}
			return nil
		})
	})
	return slices.SortedFunc(maps.Values(disclosures), claim.CompareDisclosures), err
}

// writeDisclosures writes what follows the record of version in an export with disclosures.
func (exporter *exporter) writeDisclosures(version proof.Version) error {
	if version.IsTombstone {
		return nil
	}
	schema := exporter.findDisclosedSchema(&version)
	values := make([]table.Value, len(schema.Columns))
	if err := schema.DecodeRow(values, version.Row); err != nil {
		return err
	}
	return schema.VisitCells(values, func(_ *table.ConfidentialRule, cell *table.Cell) error {
		disclosure, err := exporter.prover.disclosePayload(exporter.ctx, cell)
		if err == nil {
			_, isErased := exporter.prover.source.Keyring.Erasures().FindErasure(payload.NewCellReference(&cell.PayloadReference))
			_, err = exporter.writer.Output.Write(claim.AppendStreamDisclosure(nil, disclosure, isErased))
		}
		return err
	})
}

// OpenRow replaces the sealed values of a decoded row that this party can read, if grant has httpapi.ScopeDisclose. It marks the erased ones.
func (prover *Prover) OpenRow(ctx context.Context, grant httpapi.Grant, schema *table.Schema, values []table.Value) error {
	return schema.VisitCells(values, func(rule *table.ConfidentialRule, cell *table.Cell) error {
		err := prover.source.Keyring.AwaitErasures(ctx, cell)
		if _, isErased := prover.source.Keyring.Erasures().FindErasure(payload.NewCellReference(&cell.PayloadReference)); isErased {
			schema.MarkErased(values, rule)
			return nil
		} else if err != nil || !grant.HasScope(httpapi.ScopeDisclose) {
			return ignoreUnreadable(err)
		}
		opened, err := prover.source.Keyring.Open(ctx, cell)
		if row := slices.Clone(values); err == nil && confidential.DecodePlaintext(row, schema, rule, cell.LastColumn, opened.Plaintext) == nil {
			copy(values, row)
		}
		return ignoreUnreadable(err)
	})
}
