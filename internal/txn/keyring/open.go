package keyring

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Opened is a decrypted payload.
type Opened struct {
	Key       confidential.PayloadKey
	Plaintext []byte
	// Salt is set only by Open.
	Salt Salt
}

// IsReadable reports whether the party is in the set of a stored cell whose payload is not erased. A nil keyring reads nothing.
func (keyring *Keyring) IsReadable(ctx context.Context, cell *table.Cell) (bool, error) {
	if keyring == nil || keyring.checkErasure(cell) != nil {
		return false, nil
	}
	set, err := keyring.getSet(ctx, proof.Position(cell.ReaderSet))
	return err == nil && set.isMember, err
}

var payloadBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Open decrypts the payload of a stored cell. If the node cannot, the error is an *UnreadableError. keyring may be nil.
func (keyring *Keyring) Open(ctx context.Context, cell *table.Cell) (opened Opened, err error) {
	const maxPooledBytes = 64 << 10
	if opened.Key, err = keyring.unwrapKey(ctx, cell); err != nil {
		return opened, err
	}
	buffer := payloadBufferPool.Get().(*[]byte)
	defer payloadBufferPool.Put(buffer)
	content, err := keyring.readPayload(ctx, cell, (*buffer)[:0])
	if err != nil {
		return opened, err
	} else if cap(content) <= maxPooledBytes {
		*buffer = content
	}
	opened.Salt = GetSalt(content)
	authorship := confidential.Authorship{NetworkID: keyring.networkID, Author: cell.Author}
	if opened.Plaintext, err = authorship.Decrypt(content, opened.Key); errors.Is(err, confidential.ErrWrongKey) {
		return opened, keyring.newBadWrapError(ctx, cell)
	} else if err != nil {
		return opened, &UnreadableError{Reason: Invalid, Author: cell.Author}
	}
	return opened, nil
}

// Disclose returns the payload of a stored cell and the key that it commits to, also if its content is invalid. Errors are as for Open.
func (keyring *Keyring) Disclose(ctx context.Context, cell *table.Cell) (key confidential.PayloadKey, content []byte, err error) {
	if err := keyring.AwaitErasures(ctx, cell); err != nil {
		return key, nil, err
	}
	if key, err = keyring.unwrapKey(ctx, cell); err == nil {
		content, err = keyring.readPayload(ctx, cell, nil)
	}
	if err != nil {
		return key, nil, err
	}
	authorship := confidential.Authorship{NetworkID: keyring.networkID, Author: cell.Author}
	if _, err := authorship.Decrypt(content, key); errors.Is(err, confidential.ErrWrongKey) {
		return key, nil, keyring.newBadWrapError(ctx, cell)
	}
	return key, content, nil
}

// newBadWrapError blames the party that wrapped the cell's key, which is the creator of its set.
func (keyring *Keyring) newBadWrapError(ctx context.Context, cell *table.Cell) error {
	set, err := keyring.getSet(ctx, proof.Position(cell.ReaderSet))
	if err != nil {
		return err
	}
	return &UnreadableError{Reason: Invalid, Author: cmp.Or(set.Creator, cell.Author), IsBadWrap: true}
}

// unwrapKey returns the key that a stored cell holds for this party. Only a decryption shows that it is the payload's. Errors are as for Open.
func (keyring *Keyring) unwrapKey(ctx context.Context, cell *table.Cell) (key confidential.PayloadKey, _ error) {
	if keyring == nil {
		return key, &UnreadableError{Reason: NotReader, Author: cell.Author}
	} else if err := keyring.checkErasure(cell); err != nil {
		return key, err
	}
	set, err := keyring.getSet(ctx, proof.Position(cell.ReaderSet))
	if err != nil {
		return key, err
	} else if explain := keyring.config.ExplainExclusion; !set.isMember && explain != nil {
		return key, &UnreadableError{Reason: explain(cell), Author: cell.Author}
	} else if !set.isMember {
		return key, &UnreadableError{Reason: NotReader, Author: cell.Author}
	}
	setKey, err := keyring.getSetKey(ctx, set)
	if err != nil {
		return key, err
	} else if setKey != nil {
		if key, isValid := setKey.UnwrapKey(&cell.WrappedKey); isValid {
			return key, nil
		}
	}
	return key, keyring.newBadWrapError(ctx, cell)
}

// readPayload appends the ciphertext of a stored cell to buffer. Errors are as for Open.
func (keyring *Keyring) readPayload(ctx context.Context, cell *table.Cell, buffer []byte) ([]byte, error) {
	switch content, err := keyring.config.Payloads.ReadPayload(ctx, payload.NewCellReference(&cell.PayloadReference), buffer); {
	case err == nil:
		return content, nil
	case errors.Is(err, payload.ErrUnavailable):
		return nil, &UnreadableError{Reason: NotFetched, Author: cell.Author}
	case errors.Is(err, payload.ErrErased):
		return nil, &UnreadableError{Reason: Erased, Author: cell.Author}
	case errors.Is(err, payload.ErrLost):
		return nil, &UnreadableError{Reason: Lost, Author: cell.Author}
	default:
		return nil, err
	}
}

// Encrypt returns a new payload of this party.
func (keyring *Keyring) Encrypt(plaintext []byte) (proof.Attachment, confidential.PayloadKey) {
	authorship := confidential.Authorship{NetworkID: keyring.networkID, Author: keyring.config.Party}
	content, key := authorship.Encrypt(plaintext)
	return proof.NewAttachment(proof.AttachmentPayload, content), key
}
