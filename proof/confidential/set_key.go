package confidential

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"sync"

	"github.com/vinterhall/vinterdb/proof/table"
)

// SetKeyLength is the length of the key of a reader set.
const SetKeyLength = 32

// SetKey wraps the keys of a reader set's payloads with https://c2sp.org/XAES-256-GCM. It is safe for concurrent use.
type SetKey struct {
	block cipher.Block
	// subkey is K1 of CMAC.
	subkey [aes.BlockSize]byte
}

// PublicSetKey is the key of set 0, which BY ALL uses.
var PublicSetKey = NewSetKey([SetKeyLength]byte{})

// NewSetKey prepares key for use.
func NewSetKey(key [SetKeyLength]byte) *SetKey {
	setKey := new(SetKey)
	setKey.block, _ = aes.NewCipher(key[:]) // The length is valid.
	setKey.block.Encrypt(setKey.subkey[:], setKey.subkey[:])
	const reductionPolynomial = 0x87
	high, low := binary.BigEndian.Uint64(setKey.subkey[:]), binary.BigEndian.Uint64(setKey.subkey[8:])
	binary.BigEndian.PutUint64(setKey.subkey[:], high<<1|low>>63)
	binary.BigEndian.PutUint64(setKey.subkey[8:], low<<1^reductionPolynomial*(high>>63))
	return setKey
}

const extendedNonceLength = 24

// wrapBuffers holds the arguments that escape through the interfaces of package cipher.
type wrapBuffers struct {
	derivedKey [2 * aes.BlockSize]byte
	nonce      [extendedNonceLength]byte
	text       [table.WrappedKeyLength]byte
}

var wrapBuffersPool = sync.Pool{New: func() any { return new(wrapBuffers) }}

// deriveAEAD returns the cipher for buffers.nonce, and the nonce to use with it.
func (setKey *SetKey) deriveAEAD(buffers *wrapBuffers) (_ cipher.AEAD, nonce []byte) {
	for index := range 2 {
		half := buffers.derivedKey[index*aes.BlockSize:][:aes.BlockSize]
		half[0], half[1], half[2], half[3] = 0, byte(index+1), 'X', 0
		copy(half[4:], buffers.nonce[:])
		subtle.XORBytes(half, half, setKey.subkey[:])
		setKey.block.Encrypt(half, half)
	}
	return newGCM(buffers.derivedKey[:]), buffers.nonce[extendedNonceLength-nonceLength:]
}

// WrapKey encrypts the key of the payload with the given hash, from which it takes the nonce. So that one nonce never meets
// two keys, the caller must have encrypted or decrypted that payload with key.
func (setKey *SetKey) WrapKey(key PayloadKey, payloadHash *[sha256.Size]byte) [table.WrappedKeyLength]byte {
	buffers := wrapBuffersPool.Get().(*wrapBuffers)
	defer wrapBuffersPool.Put(buffers)
	copy(buffers.nonce[:], payloadHash[:])
	aead, nonce := setKey.deriveAEAD(buffers)
	return [table.WrappedKeyLength]byte(aead.Seal(buffers.text[:0], nonce, append(buffers.text[:0], key[:]...), nil))
}

// UnwrapKey is the inverse of WrapKey.
func (setKey *SetKey) UnwrapKey(wrappedKey *[table.WrappedKeyLength]byte, payloadHash *[sha256.Size]byte) (_ PayloadKey, isValid bool) {
	buffers := wrapBuffersPool.Get().(*wrapBuffers)
	defer wrapBuffersPool.Put(buffers)
	copy(buffers.nonce[:], payloadHash[:])
	buffers.text = *wrappedKey
	aead, nonce := setKey.deriveAEAD(buffers)
	key, err := aead.Open(buffers.text[:0], nonce, buffers.text[:], nil)
	if err != nil {
		return PayloadKey{}, false
	}
	return PayloadKey(key), true
}
