// Package signature verifies Ed25519 signatures of keys that sign often, several times faster than
// crypto/ed25519.
//
// A node hears from the same few hundred keys for months, so it can afford a table of multiples of each.
// With tables for the key and the base point, verification needs no point doubling. It evaluates the same
// cofactorless equation as crypto/ed25519 and accepts exactly the same signatures, even for keys of small
// or mixed order, so a node's result never depends on which tables it has. Batch verification lacks that
// property. Nothing here is constant-time, because nothing is secret.
package signature

import (
	"crypto/ed25519"
	"crypto/sha512"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// The table of a key takes 161 KiB, and that of the base point 480 KiB.
	keyWindowBits  = 6
	baseWindowBits = 8
	// tableThreshold is the number of valid signatures after which a key gets a table. They cost about as
	// much as building one.
	tableThreshold = 16
	// maxKeyCount bounds memory when parties rotate their keys.
	maxKeyCount = 1280
)

// Verifier is safe for concurrent use. The zero value is ready to use.
type Verifier struct {
	mutex sync.Mutex
	keys  map[proof.PublicKey]*keyState
}

type keyState struct {
	validCount atomic.Int32
	// negatedKey is nil until validCount reaches tableThreshold.
	negatedKey atomic.Pointer[pointTable]
}

var getBaseTable = sync.OnceValue(func() *pointTable { return newPointTable(edwards25519.NewGeneratorPoint(), baseWindowBits) })

// VerifySignature returns what ed25519.Verify returns.
func (verifier *Verifier) VerifySignature(key proof.PublicKey, message []byte, signature proof.Signature) bool {
	state := verifier.getKeyState(key)
	if negatedKey := state.negatedKey.Load(); negatedKey != nil {
		return verifyWithTable(negatedKey, &key, message, &signature)
	}
	isValid := ed25519.Verify(key[:], message, signature[:])
	if isValid && state.validCount.Add(1) == tableThreshold {
		state.negatedKey.Store(newKeyTable(key))
	}
	return isValid
}

func (verifier *Verifier) getKeyState(key proof.PublicKey) *keyState {
	verifier.mutex.Lock()
	defer verifier.mutex.Unlock()
	state := verifier.keys[key]
	if state == nil {
		if verifier.keys == nil || len(verifier.keys) == maxKeyCount {
			verifier.keys = map[proof.PublicKey]*keyState{}
		}
		state = new(keyState)
		verifier.keys[key] = state
	}
	return state
}

// newKeyTable returns the table of -key, or nil if key is not a point.
func newKeyTable(key proof.PublicKey) *pointTable {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil
	}
	return newPointTable(point.Negate(point), keyWindowBits)
}

// verifyWithTable checks that R is the encoding of [S]B - [k]A, as in RFC 8032, section 5.1.7.
func verifyWithTable(negatedKey *pointTable, key *proof.PublicKey, message []byte, signature *proof.Signature) bool {
	var response, challenge edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	var scratch [320]byte
	digest := sha512.Sum512(append(append(append(scratch[:0], signature[:32]...), key[:]...), message...))
	if _, err := challenge.SetUniformBytes(digest[:]); err != nil {
		return false
	}
	// Copying the terms before adding them lets the processor overlap their cache misses.
	var terms [scalarBits/baseWindowBits + scalarBits/keyWindowBits + 2]term
	selected := getBaseTable().appendTerms(terms[:0], [32]byte(signature[32:]))
	selected = negatedKey.appendTerms(selected, [32]byte(challenge.Bytes()))
	return encodeSum(selected) == [32]byte(signature[:32])
}
