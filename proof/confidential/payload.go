// Package confidential encrypts and decrypts the values of confidential columns. docs/reference/confidential-format.md
// specifies the bytes and the threat model.
//
// A payload has its own PayloadKey. A cell holds that key wrapped under a SetKey, and a reader set holds the SetKey wrapped
// to the public key of each member.
package confidential

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// PayloadKeyLength is the length of a PayloadKey.
const PayloadKeyLength = 16

// PayloadKey opens one payload and nothing else. The payload commits to it, so no other key gives another plaintext.
type PayloadKey [PayloadKeyLength]byte

// Authorship is the context of a payload's encryption. It keeps a party from attaching another's payload as its own.
type Authorship struct {
	NetworkID [sha256.Size]byte
	Author    table.PartyID
}

// maxContextLength keeps the key derivation within one block of SHA-512.
const maxContextLength = sha256.Size + binary.MaxVarintLen32

func (authorship *Authorship) appendContext(buffer []byte) []byte {
	return canon.AppendUvarint(append(buffer, authorship.NetworkID[:]...), authorship.Author)
}

// Encrypt returns a payload and its new, random key.
func (authorship *Authorship) Encrypt(plaintext []byte) (payload []byte, key PayloadKey) {
	var random [PayloadKeyLength + SaltLength]byte
	rand.Read(random[:])
	key = PayloadKey(random[:])
	return encryptMessage(&key, (*[SaltLength]byte)(random[PayloadKeyLength:]), authorship.appendContext(make([]byte, 0, maxContextLength)), plaintext), key
}

// Decrypt returns the plaintext in a new slice. The error is ErrWrongKey or wraps ErrInvalidPayload.
func (authorship *Authorship) Decrypt(payload []byte, key PayloadKey) ([]byte, error) {
	plaintext, err := decryptMessage(&key, authorship.appendContext(make([]byte, 0, maxContextLength)), payload)
	if err == ErrInvalidPayload { //nolint:errorlint // decryptMessage wraps no error.
		return nil, fmt.Errorf("%w: its authentication fails", err)
	}
	return plaintext, err
}
