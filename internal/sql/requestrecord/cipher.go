package requestrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
)

// Cipher encrypts records under a party's secret, because a fingerprint would let other parties test guesses at a
// statement's literals. It is safe for concurrent use.
type Cipher struct {
	party   proof.PartyID
	rootKey []byte
	// current is the key of the newest period in which Encrypt was called, or nil.
	current *atomic.Pointer[periodKey]
}

// periodHeightCount is the number of heights whose records share an AES-256-GCM key. A key with random nonces
// may encrypt 2^32 records, which is more than the nodes of one party can submit during so many batches.
const periodHeightCount = 1 << 14

type periodKey struct {
	period uint64
	aead   cipher.AEAD
}

func newPeriodAEAD(rootKey []byte, period uint64) cipher.AEAD {
	return newAEAD(rootKey, periodLabelPrefix+strconv.FormatUint(period, 10))
}

// NewCipher derives the root key from the secret that all nodes of party share.
func NewCipher(party proof.PartyID, partySecret []byte) Cipher {
	return Cipher{party, deriveKey(partySecret, "vinterdb request records"), new(atomic.Pointer[periodKey])}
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

const periodLabelPrefix, recordLabelPrefix, keyringLabel = "period:", "record:", "keyring"

// Encrypt returns txbody.Body.RequestRecord. height is the node's newest one.
func (c Cipher) Encrypt(rules format.Rules, height proof.Height, idempotencyKey string, record *Record) []byte {
	const nonceAndTagSize = 12 + 16
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	*buffer = record.appendEncoding(append((*buffer)[:0], idempotencyKey...))
	additionalData, encoded := (*buffer)[:len(idempotencyKey)], (*buffer)[len(idempotencyKey):]
	if !rules.SharesRequestKeys() {
		return newAEAD(c.rootKey, recordLabelPrefix+idempotencyKey).Seal(nil, nil, encoded, nil)
	}
	key, period := c.current.Load(), uint64(height/periodHeightCount)
	if key == nil || key.period != period {
		key = &periodKey{period, newPeriodAEAD(c.rootKey, period)}
		c.current.Store(key)
	}
	encrypted := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+nonceAndTagSize+len(encoded)), period)
	return key.aead.Seal(encrypted, nil, encoded, additionalData)
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Decrypt returns nil if encrypted is empty, or was written under a secret that is neither the cipher's nor one that it replaced.
func (c Cipher) Decrypt(get catalog.Getter, idempotencyKey string, encrypted []byte) (*Record, error) {
	rootKeys, err := c.readRootKeys(get)
	period, periodSize := binary.Uvarint(encrypted)
	for rootKey := range slices.Chunk(rootKeys, sha256.Size) {
		// Only authentication tells the two forms apart, because a body can be ordered after an activation.
		if periodSize > 0 {
			if encoded, err := newPeriodAEAD(rootKey, period).Open(nil, nil, encrypted[periodSize:], []byte(idempotencyKey)); err == nil {
				return decodeRecord(encoded)
			}
		}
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

// HasPredecessor reports whether the party has stored a result of BuildKeyring for c.
func (c Cipher) HasPredecessor(get catalog.Getter) (bool, error) {
	keyring, err := catalog.ReadPartyRecord(get, c.party, c.getKeyringName())
	return keyring != nil, err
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
