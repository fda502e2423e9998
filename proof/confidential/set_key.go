package confidential

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"sync"

	"github.com/vinterhall/vinterdb/proof/table"
)

// SetKeyLength is the length of the key of a reader set.
const SetKeyLength = 32

// SetKey wraps the keys of a reader set's payloads with AES-256 Key Wrap (RFC 3394). It is safe for concurrent use.
type SetKey struct{ block cipher.Block }

// PublicSetKey is the key of set 0, which BY ALL uses.
var PublicSetKey = NewSetKey([SetKeyLength]byte{})

// NewSetKey prepares key for use.
func NewSetKey(key [SetKeyLength]byte) *SetKey {
	block, _ := aes.NewCipher(key[:]) // The length is valid.
	return &SetKey{block}
}

// Equal reports whether both wrap under the same key.
func (setKey *SetKey) Equal(other *SetKey) bool {
	expected, actual := setKey.WrapKey(PayloadKey{}), other.WrapKey(PayloadKey{})
	return subtle.ConstantTimeCompare(expected[:], actual[:]) == 1
}

// A wrapped key consists of three words of 64 bits: the integrity check, and the two halves of the key.
const (
	wordLength    = 8
	initialValue  = 0xa6a6a6a6a6a6a6a6
	wrapStepCount = 6 * PayloadKeyLength / wordLength
)

// blockPool holds the argument that escapes through cipher.Block.
var blockPool = sync.Pool{New: func() any { return new([aes.BlockSize]byte) }}

func transformWords(transform func(destination, source []byte), block *[aes.BlockSize]byte, first, second uint64) (_, _ uint64) {
	binary.BigEndian.PutUint64(block[:], first)
	binary.BigEndian.PutUint64(block[wordLength:], second)
	transform(block[:], block[:])
	return binary.BigEndian.Uint64(block[:]), binary.BigEndian.Uint64(block[wordLength:])
}

// WrapKey encrypts key. The result is deterministic.
func (setKey *SetKey) WrapKey(key PayloadKey) (wrappedKey [table.WrappedKeyLength]byte) {
	block := blockPool.Get().(*[aes.BlockSize]byte)
	check, halves := uint64(initialValue), [2]uint64{binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[wordLength:])}
	for step := range uint64(wrapStepCount) {
		check, halves[step%2] = transformWords(setKey.block.Encrypt, block, check, halves[step%2])
		check ^= step + 1
	}
	blockPool.Put(block)
	for index, word := range [...]uint64{check, halves[0], halves[1]} {
		binary.BigEndian.PutUint64(wrappedKey[index*wordLength:], word)
	}
	return wrappedKey
}

// UnwrapKey is the inverse of WrapKey.
func (setKey *SetKey) UnwrapKey(wrappedKey *[table.WrappedKeyLength]byte) (key PayloadKey, isValid bool) {
	block := blockPool.Get().(*[aes.BlockSize]byte)
	check := binary.BigEndian.Uint64(wrappedKey[:])
	halves := [2]uint64{binary.BigEndian.Uint64(wrappedKey[wordLength:]), binary.BigEndian.Uint64(wrappedKey[2*wordLength:])}
	for step := uint64(wrapStepCount); step > 0; step-- {
		check, halves[(step-1)%2] = transformWords(setKey.block.Decrypt, block, check^step, halves[(step-1)%2])
	}
	blockPool.Put(block)
	if check != initialValue {
		return key, false
	}
	binary.BigEndian.PutUint64(key[:], halves[0])
	binary.BigEndian.PutUint64(key[wordLength:], halves[1])
	return key, true
}
