package confidential

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/binary"
	"errors"
)

// This file implements the instance Cobblestone-128 of https://c2sp.org/chunked-encryption.
const (
	// SaltLength is the number of random bytes at the start of a payload.
	SaltLength       = 24
	commitmentLength = 32
	headerLength     = SaltLength + commitmentLength
	chunkLength      = 16 << 10
	nonceLength      = 12
	tagLength        = 16
	infoPrefix       = "c2sp.org/chunked-encryption@v1+AEAD_AES_128_GCM\x00"
)

// ErrWrongKey means that a payload does not commit to the given key and context, which says nothing about its content.
var ErrWrongKey = errors.New("the payload was not encrypted under this key by this author")

// ErrInvalidPayload is wrapped by every error about a payload that no key opens to valid values.
var ErrInvalidPayload = errors.New("invalid payload")

// messageKeys holds the AES key, the base nonce and the commitment of one message, in this order.
type messageKeys [sha512.Size]byte

// deriveMessageKeys is HKDF-Expand with SHA-512 for one block of output, which is one HMAC. Package hkdf allocates
// 11 times for that, and takes 60% longer. See journal/confidential-cells.md.
func deriveMessageKeys(key *PayloadKey, salt, context []byte) messageKeys {
	const innerPad, outerPad = 0x36, 0x5c
	var storage [2 * sha512.BlockSize]byte
	padKey := func(pad uint64) []byte {
		copy(storage[:], key[:])
		clear(storage[len(key):sha512.BlockSize])
		for offset := 0; offset < sha512.BlockSize; offset += 8 {
			binary.LittleEndian.PutUint64(storage[offset:], binary.LittleEndian.Uint64(storage[offset:])^pad*0x0101010101010101)
		}
		return storage[:sha512.BlockSize]
	}
	inner := sha512.Sum512(append(append(append(append(padKey(innerPad), infoPrefix...), salt...), context...), 1))
	return sha512.Sum512(append(padKey(outerPad), inner[:]...))
}

func (keys *messageKeys) getCommitment() []byte {
	return keys[PayloadKeyLength+nonceLength:][:commitmentLength]
}

// appendNonce appends the nonce of the chunk with the given number.
func (keys *messageKeys) appendNonce(buffer []byte, chunkNumber uint64) []byte {
	base := keys[PayloadKeyLength:][:nonceLength]
	return binary.BigEndian.AppendUint64(append(buffer, base[:4]...), binary.BigEndian.Uint64(base[4:])^chunkNumber)
}

func newGCM(key []byte) cipher.AEAD {
	// Both calls fail only for a key that is not an AES key.
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return aead
}

func encryptMessage(key *PayloadKey, salt *[SaltLength]byte, context, plaintext []byte) []byte {
	keys := deriveMessageKeys(key, salt[:], context)
	aead, length := newGCM(keys[:PayloadKeyLength]), headerLength+len(plaintext)+tagLength*(1+len(plaintext)/chunkLength)
	// A nonce escapes through the interface, so it shares the result's allocation.
	storage := make([]byte, nonceLength+length)
	message := append(append(storage[nonceLength:nonceLength], salt[:]...), keys.getCommitment()...)
	for chunkNumber := uint64(0); len(message) < length; chunkNumber++ {
		chunk := plaintext[:min(len(plaintext), chunkLength)]
		message, plaintext = aead.Seal(message, keys.appendNonce(storage[:0], chunkNumber), chunk, nil), plaintext[len(chunk):]
	}
	clear(storage[:nonceLength])
	return message
}

// decryptMessage returns a new slice. The error is ErrWrongKey or ErrInvalidPayload.
func decryptMessage(key *PayloadKey, context, message []byte) (_ []byte, err error) {
	if len(message) < headerLength {
		return nil, ErrWrongKey
	}
	keys := deriveMessageKeys(key, message[:SaltLength], context)
	if subtle.ConstantTimeCompare(keys.getCommitment(), message[SaltLength:headerLength]) == 0 {
		return nil, ErrWrongKey
	}
	aead, chunks := newGCM(keys[:PayloadKeyLength]), message[headerLength:]
	storage := make([]byte, nonceLength+max(len(chunks)-tagLength, 0))
	plaintext := storage[nonceLength:nonceLength]
	for chunkNumber := uint64(0); ; chunkNumber++ {
		chunk := chunks[:min(len(chunks), chunkLength+tagLength)]
		if plaintext, err = aead.Open(plaintext, keys.appendNonce(storage[:0], chunkNumber), chunk, nil); err != nil {
			return nil, ErrInvalidPayload
		} else if chunks = chunks[len(chunk):]; len(chunk) < chunkLength+tagLength {
			return plaintext, nil
		}
	}
}
