// Package signature verifies Ed25519 signatures of keys that sign often, several times faster than
// crypto/ed25519.
//
// A node hears from the same few hundred keys for months, so it can afford a table of multiples of each.
// With tables for the key and the base point, verification needs no point doubling. It evaluates the same
// cofactorless equation as crypto/ed25519 and accepts exactly the same signatures, even for keys of small
// or mixed order, so a node's result never depends on which tables it has. Batch verification lacks that
// property; a group of signatures here shares only an inversion.
// Nothing here is constant-time, because nothing is secret.
package signature

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// GroupLength signatures share an inversion, which costs as much as one of them.
	GroupLength = 16
	// The table of a key takes 222 KiB, and that of the base point 2.3 MiB.
	keyWindowBits  = 7
	baseWindowBits = 11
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

// BuildBaseTable builds the table that all keys share, which otherwise holds up every verification after the first few.
// That takes over a second with the race detector.
func BuildBaseTable() { getBaseTable() }

// VerifySignature returns what ed25519.Verify returns.
func (verifier *Verifier) VerifySignature(key proof.PublicKey, message []byte, signature proof.Signature) bool {
	checks := []proof.SignatureCheck{{Key: key, Message: message, Signature: signature}}
	verifier.VerifySignatures(checks)
	return checks[0].IsValid
}

// VerifySignatures implements proof.GroupVerifier.
func (verifier *Verifier) VerifySignatures(checks []proof.SignatureCheck) {
	for chunk := range slices.Chunk(checks, GroupLength) {
		group := groupPool.Get().(*checkGroup)
		for index := range chunk {
			check, state := &chunk[index], verifier.getKeyState(chunk[index].Key)
			if negatedKey := state.negatedKey.Load(); negatedKey != nil {
				group.addCheck(check, negatedKey)
				continue
			}
			check.IsValid = ed25519.Verify(check.Key[:], check.Message, check.Signature[:])
			if check.IsValid {
				newValidCount := state.validCount.Add(1)
				if newValidCount == tableThreshold {
					state.negatedKey.Store(newKeyTable(check.Key))
				}
			}
		}
		group.finishChecks()
		groupPool.Put(group)
	}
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

// checkGroup checks for up to GroupLength signatures that R is the encoding of [S]B - [k]A, as in RFC 8032, section 5.1.7.
type checkGroup struct {
	checks     [GroupLength]*proof.SignatureCheck
	terms      [GroupLength]termList
	checkCount int
}

// groupPool keeps the groups off the stacks of short-lived goroutines, which would have to grow.
var groupPool = sync.Pool{New: func() any { return new(checkGroup) }}

func (group *checkGroup) addCheck(check *proof.SignatureCheck, negatedKey *pointTable) {
	check.IsValid = false
	var response, challenge edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(check.Signature[32:]); err != nil {
		return
	}
	var scratch [320]byte
	digest := sha512.Sum512(append(append(append(scratch[:0], check.Signature[:32]...), check.Key[:]...), check.Message...))
	if _, err := challenge.SetUniformBytes(digest[:]); err != nil {
		return
	}
	terms := getBaseTable().appendTerms(group.terms[group.checkCount][:0], [32]byte(check.Signature[32:]))
	negatedKey.appendTerms(terms, [32]byte(challenge.Bytes()))
	group.terms[group.checkCount].prefetchFirstTerms()
	group.checks[group.checkCount] = check
	group.checkCount++
}

// finishChecks sets the verdicts and empties the group.
func (group *checkGroup) finishChecks() {
	if group.checkCount == 0 {
		return
	}
	var buffer [GroupLength]projectivePoint
	sums := buffer[:group.checkCount]
	computeSums(group.terms[:group.checkCount], sums)
	divideByZ(sums)
	for index, check := range group.checks[:group.checkCount] {
		check.IsValid = encodePoint(&sums[index]) == [32]byte(check.Signature[:32])
	}
	group.checkCount = 0
}
