package requestrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
)

// Cipher encrypts records under a party's secret, because a fingerprint would let other parties test guesses at a
// statement's literals. Each idempotency key has its own AES-256-GCM key, so random nonces do not limit the number of records.
type Cipher struct {
	party   proof.PartyID
	rootKey []byte
}

// NewCipher derives the root key from the secret that all nodes of party share.
func NewCipher(party proof.PartyID, partySecret []byte) Cipher {
	return Cipher{party, deriveKey(partySecret, "vinterdb request records")}
}

func deriveKey(parentKey []byte, label string) []byte {
	mac := hmac.New(sha256.New, parentKey)
	mac.Write([]byte(label))
	return mac.Sum(nil)
}

func newAEAD(rootKey []byte, label string) cipher.AEAD {
	// Both calls fail only for a key that is not an AES key.
	block, _ := aes.NewCipher(deriveKey(rootKey, label))
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

const recordLabelPrefix, keyringLabel = "record:", "keyring"

// Encrypt returns txbody.Body.RequestRecord.
func (c Cipher) Encrypt(idempotencyKey string, record *Record) []byte {
	return newAEAD(c.rootKey, recordLabelPrefix+idempotencyKey).Seal(nil, nil, record.appendEncoding(nil), nil)
}

// Decrypt returns nil if encrypted is empty, or was written under a secret that is neither the cipher's nor one that it replaced.
func (c Cipher) Decrypt(get catalog.Getter, idempotencyKey string, encrypted []byte) (*Record, error) {
	rootKeys, err := c.readRootKeys(get)
	for rootKey := range slices.Chunk(rootKeys, sha256.Size) {
		if encoded, err := newAEAD(rootKey, recordLabelPrefix+idempotencyKey).Open(nil, nil, encrypted, nil); err == nil {
			return decodeRecord(encoded)
		}
	}
	return nil, err
}

// BuildKeyring returns the party record with which successor decrypts everything that c does.
func (c Cipher) BuildKeyring(get catalog.Getter, successor Cipher) (name string, keyring []byte, _ error) {
	rootKeys, err := c.readRootKeys(get)
	return successor.getKeyringName(), newAEAD(successor.rootKey, keyringLabel).Seal(nil, nil, rootKeys, nil), err
}

func (c Cipher) getKeyringName() string {
	return fmt.Sprintf("request_keys/%.8x", deriveKey(c.rootKey, "keyring name"))
}

// readRootKeys returns the concatenated root keys of the cipher and its predecessors, newest first.
func (c Cipher) readRootKeys(get catalog.Getter) ([]byte, error) {
	keyring, err := catalog.ReadPartyRecord(get, c.party, c.getKeyringName())
	if keyring == nil || err != nil {
		return c.rootKey, err
	}
	return newAEAD(c.rootKey, keyringLabel).Open(slices.Clone(c.rootKey), nil, keyring, nil)
}
