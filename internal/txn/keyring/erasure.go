package keyring

import (
	"cmp"
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof/confidential"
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
	if keyring.deriveErasures(ctx) != nil {
		return cmp.Or[error](ctx.Err(), &UnreadableError{Reason: NotFetched, Author: cell.Author})
	}
	return nil
}

func (keyring *Keyring) deriveErasures(ctx context.Context) error {
	if keyring.Erasures().CountUnderived() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, erasureTimeout)
	defer cancel()
	_, err := keyring.config.Erasures.Derive(ctx)
	return err
}

func (keyring *Keyring) checkErasure(cell *table.Cell) error {
	if height, isErased := keyring.config.Erasures.FindErasure(payload.NewCellReference(&cell.PayloadReference)); isErased {
		return &UnreadableError{Reason: Erased, Author: cell.Author, ErasureHeight: height}
	}
	return nil
}

// Salt is the random start of a payload, which no other stored byte determines.
type Salt [confidential.SaltLength]byte

// GetSalt pads a short content with zeros.
func GetSalt(content []byte) (salt Salt) {
	copy(salt[:], content)
	return salt
}

// ReadSalts returns the concatenated salts of committed payloads. Its errors are those of payload.Reader.
func (keyring *Keyring) ReadSalts(ctx context.Context, references []payload.Reference) (salts []byte, err error) {
	_ = keyring.deriveErasures(ctx) // A current value must not become unavailable, and a salt reveals nothing by itself.
	var content []byte
	for _, reference := range references {
		if _, isErased := keyring.config.Erasures.FindErasure(reference); isErased {
			return nil, payload.ErrErased
		} else if content, err = keyring.config.Payloads.ReadPayload(ctx, reference, content[:0]); err != nil {
			return nil, err
		}
		salt := GetSalt(content)
		salts = append(salts, salt[:]...)
	}
	return salts, nil
}
