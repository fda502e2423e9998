package requestrecord

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
)

const valueLabelPrefix = "value:"

// ErrOtherSecret means that a value was encrypted under a secret that is neither the cipher's nor one that it replaced.
var ErrOtherSecret = errors.New("the value was written under another party secret")

// EncryptValue returns the content of the party record with that name. Each call has another result.
func (c Cipher) EncryptValue(name string, value []byte) []byte {
	return newAEAD(c.rootKey, valueLabelPrefix+name).Seal(nil, nil, value, nil)
}

// GetFingerprint returns a public value that is equal exactly for the ciphers of one secret.
func (c Cipher) GetFingerprint() []byte { return deriveKey(c.rootKey, "fingerprint") }

// DecryptValue is the inverse of EncryptValue.
func (c Cipher) DecryptValue(get catalog.Getter, name string, encrypted []byte) ([]byte, error) {
	rootKeys, err := c.readRootKeys(get)
	if err != nil {
		return nil, err
	}
	for rootKey := range slices.Chunk(rootKeys, sha256.Size) {
		if value, err := newAEAD(rootKey, valueLabelPrefix+name).Open(nil, nil, encrypted, nil); err == nil {
			return value, nil
		}
	}
	return nil, ErrOtherSecret
}
