package console

import (
	"context"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof"
)

func (console *Console) buildBundle(ctx context.Context, request apiRequest) ([]byte, error) {
	selected, err := console.selectTable(request)
	if err != nil {
		return nil, err
	}
	if request.Has("column") || request.Has("text") {
		return nil, fmt.Errorf("%w: a proof needs a search by the primary key or an index, not by column or text", audit.ErrInvalidQuery)
	}
	searched, err := newSearch(selected.Schema, selected.query, request)
	if err != nil {
		return nil, err
	}
	query, includesChanges := searched.query, request.Has("changes")
	isNewest := query.Height == 0 && query.Time == nil
	if isNewest {
		query.Height = selected.snapshot.Height()
	}
	if isNewest || includesChanges {
		if err := console.waitForNewestStatement(ctx, console.source.State.Height()); err != nil {
			return nil, fmt.Errorf("%w. The newest changes cannot be proved yet: try again later, or choose an earlier moment without later changes", err)
		}
	}
	return console.prover.BuildBundle(ctx, console.source.Ledger.Membership().NewTrust(), query, includesChanges)
}

// waitForNewestStatement fails unless appliedHeight is current and a quorum countersigns it. The prover
// would otherwise substitute the last countersigned height, and the bundle would omit committed changes.
func (console *Console) waitForNewestStatement(ctx context.Context, appliedHeight proof.Height) error {
	if console.source.GetStatus().Stale {
		return fmt.Errorf("%w: this verifier is stale at height=%d", audit.ErrUnavailable, appliedHeight)
	}
	_, err := console.prover.ProveStatement(ctx, audit.Query{Height: appliedHeight})
	return err
}
