package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
)

// buildRangeDocument is buildDocument for a query with FromHeight or FromTime.
func buildRangeDocument[T any](ctx context.Context, prover *Prover, query *Query, build func(*builder, claim.RangeStart) *T) (*T, error) {
	fromHeight, err := prover.resolveFromHeight(ctx, query)
	if err != nil {
		return nil, err
	}
	return buildDocument(ctx, prover, query, func(builder *builder) *T {
		if height := builder.snapshot.Height(); query.FromTime != nil && fromHeight > height {
			builder.recordError(fmt.Errorf("%w: the range has no batch, because it ends at height=%d, which is before from_time=%s; start at that height to prove it",
				ErrInvalidQuery, height, *query.FromTime))
		}
		if builder.recordError(validateHeightRange(fromHeight, builder.snapshot.Height())) {
			return nil
		}
		start := claim.RangeStart{FromHeight: fromHeight}
		if query.FromTime != nil {
			start.FromTime = &claim.StartTimeProof{Timestamp: *query.FromTime, Batch: builder.proveHeader(fromHeight)}
			if fromHeight > 1 {
				start.FromTime.PreviousBatch = new(builder.proveHeader(fromHeight - 1))
			}
		}
		return build(builder, start)
	})
}

func (prover *Prover) resolveFromHeight(ctx context.Context, query *Query) (proof.Height, error) {
	switch {
	case query.FromTime == nil:
		return query.FromHeight, nil
	case query.FromHeight != 0:
		return 0, fmt.Errorf("%w: from_height excludes from_time", ErrInvalidQuery)
	}
	previousHeight, err := prover.resolveHeight(ctx, &Query{Time: new(max(*query.FromTime, 1) - 1)})
	if errors.Is(err, ErrNotFound) {
		return 1, nil // The ledger starts later.
	}
	return previousHeight + 1, err
}

func validateHeightRange(fromHeight, toHeight proof.Height) error {
	if fromHeight < 1 || fromHeight > toHeight {
		return fmt.Errorf("%w: from_height=%d is outside [1, %d]", ErrInvalidQuery, fromHeight, toHeight)
	}
	return nil
}
