package keyring

import (
	"cmp"
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof/table"
)

// erasureTimeout is how long a read of a past value waits until the node has derived the erasures in its state.
const erasureTimeout = 3 * time.Second

// Erasures returns Config.Erasures, or nil for a nil keyring.
func (keyring *Keyring) Erasures() *erasure.Tracker {
	if keyring == nil {
		return nil
	}
	return keyring.config.Erasures
}

// AwaitErasures must precede each use of a stored cell that may not be in the newest state. Errors are as for Open.
func (keyring *Keyring) AwaitErasures(ctx context.Context, cell *table.Cell) error {
	if keyring.Erasures().CountUnderived() == 0 {
		return nil
	}
	deriveContext, cancel := context.WithTimeout(ctx, erasureTimeout)
	defer cancel()
	if _, err := keyring.config.Erasures.Derive(deriveContext); err != nil {
		return cmp.Or[error](ctx.Err(), &UnreadableError{Reason: NotFetched, Author: cell.Author})
	}
	return nil
}

func (keyring *Keyring) checkErasure(cell *table.Cell) error {
	if height, isErased := keyring.config.Erasures.FindErasure(payload.NewCellReference(&cell.PayloadReference)); isErased {
		return &UnreadableError{Reason: Erased, Author: cell.Author, ErasureHeight: height}
	}
	return nil
}
