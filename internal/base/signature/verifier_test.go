package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func signMessage(signerName string, message []byte) (proof.PublicKey, proof.Signature) {
	privateKey := prooftest.DeriveKey(signerName)
	return proof.GetPublicKey(privateKey), proof.Signature(ed25519.Sign(privateKey, message))
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(bytes.Join(parts, nil))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
	return scalar
}

func newMinusOne() *edwards25519.Scalar {
	one, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	return one.Negate(one)
}

// requireSameVerdict compares the table with crypto/ed25519, and returns their verdict.
func requireSameVerdict(t testing.TB, table *pointTable, key proof.PublicKey, message []byte, signature proof.Signature) bool {
	expected := ed25519.Verify(key[:], message, signature[:])
	for _, checkCount := range []int{1, 2} { // Only a group of several uses vector instructions.
		var group checkGroup
		checks := slices.Repeat([]proof.SignatureCheck{{Key: key, Message: message, Signature: signature}}, checkCount)
		for index := 0; index < checkCount && table != nil; index++ {
			group.addCheck(&checks[index], table)
		}
		group.finishChecks()
		require.Equal(t, expected, checks[checkCount-1].IsValid, "key=%s signature=%s checkCount=%d", key, signature, checkCount)
	}
	return expected
}

func TestTermsSumToScalarMultiple(t *testing.T) {
	point := new(edwards25519.Point).ScalarBaseMult(hashToScalar())
	scalars := []*edwards25519.Scalar{newMinusOne()}
	for pattern := range 256 { // Repeated bytes give zero digits, the extreme digits and long carry chains.
		repeated, err := new(edwards25519.Scalar).SetCanonicalBytes(append(bytes.Repeat([]byte{byte(pattern)}, 31), byte(pattern%16)))
		require.NoError(t, err)
		scalars = append(scalars, repeated, hashToScalar([]byte{byte(pattern)}))
	}
	for _, windowBits := range []int{keyWindowBits, baseWindowBits} {
		table := newPointTable(point, windowBits)
		for _, scalar := range scalars {
			expected := [32]byte(new(edwards25519.Point).ScalarMult(scalar, point).Bytes())
			terms := termList(slices.Repeat([]term{{point: &identityPoint}}, termCount))
			table.appendTerms(terms[:0], [32]byte(scalar.Bytes()))
			// Nine lists fill the lanes of a vector, and leave one for the scalar code.
			lists, sums := slices.Repeat([]termList{terms}, 9), make([]projectivePoint, 10)
			computePortableSums(lists[:1], sums)
			computeSums(lists, sums[1:])
			divideByZ(sums)
			for _, actual := range sums {
				require.Equal(t, expected, encodePoint(&actual))
			}
		}
	}
}

func TestVerifierRejectsEveryFlippedBit(t *testing.T) {
	var verifier Verifier
	for bit := range 8 * ed25519.SignatureSize {
		message := bytes.Repeat([]byte{1}, bit)
		key, signature := signMessage("node", message)
		require.True(t, verifier.VerifySignature(key, message, signature))
		require.Equal(t, bit+1 >= tableThreshold, verifier.keys[key].negatedKey.Load() != nil)
		require.False(t, verifier.VerifySignature(key, append(message, 1), signature))
		signature[bit/8] ^= 1 << (bit % 8)
		require.False(t, verifier.VerifySignature(key, message, signature))
	}
}

func TestVerdictsInAGroupAreIndependent(t *testing.T) {
	var verifier Verifier
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 100 {
		checks := make([]proof.SignatureCheck, round%20)
		for index := range checks {
			check := &checks[index]
			check.Message, check.IsValid = fmt.Append(nil, round, index), random.IntN(2) == 0
			check.Key, check.Signature = signMessage(fmt.Sprint(random.IntN(1+round/10)), check.Message)
			if random.IntN(3) == 0 {
				check.Signature[random.IntN(ed25519.SignatureSize)] ^= 0x80
			}
		}
		verifier.VerifySignatures(checks)
		for index, check := range checks {
			require.Equal(t, ed25519.Verify(check.Key[:], check.Message, check.Signature[:]), check.IsValid, "round=%d index=%d", round, index)
		}
	}
}

func TestEachInvalidSignatureRejectsACheckpoint(t *testing.T) {
	genesis := prooftest.NewGenesis(1, 1, 7)
	genesis.SignatureVerifier = new(Verifier)
	membership, err := proof.NewMembership(genesis)
	require.NoError(t, err)
	for round := range 2 * tableThreshold { // The keys get their tables meanwhile.
		valid := prooftest.SignCheckpoint(membership, proof.LogHead{Epoch: membership.Epoch, Height: proof.Height(1 + round)})
		require.NoError(t, valid.Verify(membership))
		for index := range valid.Signatures {
			forged := valid
			forged.Signatures = slices.Clone(valid.Signatures)
			forged.Signatures[index].Signature[2*round%ed25519.SignatureSize] ^= 0x80
			require.ErrorContains(t, forged.Verify(membership), membership.LogNodes[index].Name, "round=%d", round)
			forged.Signatures[index].Signature = valid.Signatures[(index+1)%len(valid.Signatures)].Signature
			require.ErrorContains(t, forged.Verify(membership), membership.LogNodes[index].Name, "round=%d", round)
		}
	}
}

// The zero key has small order, so anyone can sign for it. It must not stand in for the key of an unknown node.
func TestSubmissionsOfUnknownNodesAreRejected(t *testing.T) {
	for _, verifier := range []proof.SignatureVerifier{nil, new(Verifier)} {
		genesis := prooftest.NewGenesis(1, 1, 1)
		genesis.SignatureVerifier = verifier
		membership, err := proof.NewMembership(genesis)
		require.NoError(t, err)
		var submissions []proof.Submission
		for _, node := range slices.Concat(membership.ListNodes(proof.RoleReplica), membership.ListNodes(proof.RoleLog)) {
			submissions = append(submissions, proof.Submission{Node: node.ID})
			submissions[len(submissions)-1].Sign(membership, prooftest.DeriveKey(node.Name))
		}
		for sequence := range uint64(40) {
			submissions = append(submissions, proof.Submission{Node: 999, Sequence: sequence, Signature: proof.Signature{1}})
		}
		for index, check := range proof.VerifySubmissions(nil, membership, submissions) {
			require.Equal(t, index == 0, check.IsValid, "index=%d", index)
		}
	}
}

func TestUnreducedResponseIsRejected(t *testing.T) {
	key, signature := signMessage("node", nil)
	response, orderMinusOne := signature[32:], newMinusOne().Bytes()
	slices.Reverse(response)
	slices.Reverse(orderMinusOne)
	sum := new(big.Int).SetBytes(response)
	sum.Add(sum, new(big.Int).SetBytes(orderMinusOne)).Add(sum, big.NewInt(1)).FillBytes(response)
	slices.Reverse(response)
	require.False(t, requireSameVerdict(t, newKeyTable(key), key, nil, signature))
}

// listTorsionPoints returns the eight points whose order divides the cofactor.
func listTorsionPoints() (points []*edwards25519.Point) {
	for seed := byte(0); len(points) < 8; seed++ {
		point, err := new(edwards25519.Point).SetBytes(bytes.Repeat([]byte{seed}, 32))
		if err != nil {
			continue
		}
		point.Add(new(edwards25519.Point).ScalarMult(newMinusOne(), point), point)
		if !slices.ContainsFunc(points, func(other *edwards25519.Point) bool { return other.Equal(point) == 1 }) {
			points = append(points, point)
		}
	}
	return points
}

// Ed25519 implementations disagree on keys and commitments outside the prime-order subgroup. If the two
// here did, a dishonest party could split the digests.
func TestTorsionComponentsGiveTheStandardVerdict(t *testing.T) {
	verdictCounts, torsionPoints := map[bool]int{}, listTorsionPoints()
	for _, secret := range []*edwards25519.Scalar{edwards25519.NewScalar(), hashToScalar()} {
		for _, keyTorsion := range torsionPoints {
			keyPoint := new(edwards25519.Point).ScalarBaseMult(secret)
			key := proof.PublicKey(keyPoint.Add(keyPoint, keyTorsion).Bytes())
			for range 2 { // If x is 0, the second round has a non-canonical encoding of the same key.
				table := newKeyTable(key)
				for number := range byte(32) {
					message, nonce := []byte{number}, hashToScalar([]byte{number})
					commitment := new(edwards25519.Point).ScalarBaseMult(nonce)
					encoded := commitment.Add(commitment, torsionPoints[number%8]).Bytes()
					response := new(edwards25519.Scalar).MultiplyAdd(hashToScalar(encoded, key[:], message), secret, nonce)
					verdictCounts[requireSameVerdict(t, table, key, message, proof.Signature(append(encoded, response.Bytes()...)))]++
				}
				key[31] ^= 0x80
			}
		}
	}
	require.Greater(t, verdictCounts[true], 50)
	require.Greater(t, verdictCounts[false], 50)
}

func TestKeyCountIsBounded(t *testing.T) {
	var verifier Verifier
	for number := range maxKeyCount + 10 {
		require.False(t, verifier.VerifySignature(proof.PublicKey{byte(number), byte(number >> 8)}, nil, proof.Signature{63: 0xff}))
	}
	require.LessOrEqual(t, len(verifier.keys), maxKeyCount)
}

func FuzzVerify(f *testing.F) {
	key, signature := signMessage("node", []byte("message"))
	f.Add(slices.Concat(key[:], signature[:], []byte("message")))
	f.Add(make([]byte, 96))
	f.Fuzz(func(t *testing.T, input []byte) {
		if len(input) >= 96 {
			key := proof.PublicKey(input)
			requireSameVerdict(t, newKeyTable(key), key, input[96:], proof.Signature(input[32:]))
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	const keyCount, sampleCount = 120, 120 * 64
	var verifier Verifier
	keys, signatures, messages := make([]proof.PublicKey, sampleCount), make([]proof.Signature, sampleCount), make([][]byte, sampleCount)
	for i := range sampleCount {
		messages[i] = fmt.Appendf(nil, "%120d", i)
		keys[i], signatures[i] = signMessage(fmt.Sprint(i%keyCount), messages[i])
		require.True(b, verifier.VerifySignature(keys[i], messages[i], signatures[i]))
	}
	b.Run("standard", func(b *testing.B) {
		for i := 0; b.Loop(); i = (i + 1) % sampleCount {
			ed25519.Verify(keys[i][:], messages[i], signatures[i][:])
		}
	})
	b.Run("tables", func(b *testing.B) {
		for i := 0; b.Loop(); i = (i + 1) % sampleCount {
			verifier.VerifySignature(keys[i], messages[i], signatures[i])
		}
	})
	checks := make([]proof.SignatureCheck, sampleCount)
	for i := range checks {
		checks[i] = proof.SignatureCheck{Key: keys[i], Message: messages[i], Signature: signatures[i]}
	}
	for _, length := range []int{2, 3, GroupLength} {
		b.Run(fmt.Sprint("group of ", length), func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + length) % sampleCount {
				verifier.VerifySignatures(checks[i : i+length])
			}
		})
	}
	b.Run("build table", func(b *testing.B) {
		for b.Loop() {
			newKeyTable(keys[0])
		}
	})
}
