package relay

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A signature alone would not date a heartbeat, because a source could repeat it. So each poll has a challenge: a random nonce
// of the subscriber and, toward the log, those of its siblings. A majority of the log nodes sign each heartbeat together with
// the root of a tree over all challenges, which proves it to be newer than each nonce.
const (
	heartbeatContext = "vinterdb/4/heartbeat"
	nonceSize        = 16
	// A node uses a nonce for nonceLifetime, and recognizes the last nonceCount.
	nonceLifetime = 50 * time.Millisecond
	nonceCount    = 128
	// maxChallengeAge is how much newer than its nonce a heartbeat can count as. A nonce takes up to two heartbeats to reach the
	// leader through a sibling. So a lying source can hide a batch for this much longer than MaxStaleness.
	maxChallengeAge = time.Second
	// maxChallengePathLength covers more connections than a log node accepts.
	maxChallengePathLength = 32
)

type nonce [nonceSize]byte

// challenge is 1 to proof.MaxPartyNodes nonces, of which the first is the sender's own.
type challenge []byte

func readChallenge(reader *canon.Reader) challenge {
	encoded := reader.ReadBytes()
	if count := len(encoded) / nonceSize; count < 1 || count > proof.MaxPartyNodes || len(encoded)%nonceSize != 0 {
		reader.Failf("a challenge has %d bytes, expected 1 to %d nonces of %d", len(encoded), proof.MaxPartyNodes, nonceSize)
	}
	return bytes.Clone(encoded)
}

// attestation proves that a majority of the log nodes signed a heartbeat after challenge existed.
type attestation struct {
	challenge challenge
	// path leads from the leaf at index to the root of the tree over treeSize challenges.
	index, treeSize uint64
	path            []proof.Hash
	signatures      []proof.NodeSignature
}

func (attestation *attestation) append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(canon.AppendUvarint(canon.AppendBytes(buffer, attestation.challenge), attestation.index), attestation.treeSize)
	buffer = canon.AppendCount(proof.AppendHashes(buffer, attestation.path), len(attestation.signatures))
	for _, signature := range attestation.signatures {
		buffer = append(canon.AppendUvarint(buffer, signature.Node), signature.Signature[:]...)
	}
	return buffer
}

func readAttestation(reader *canon.Reader) *attestation {
	decoded := &attestation{challenge: readChallenge(reader), index: reader.ReadUvarint(), treeSize: reader.ReadUvarint(), path: proof.ReadHashes(reader)}
	count := reader.ReadCount(len(proof.Signature{}))
	if count > 2*proof.MaxLogNodes || len(decoded.path) > maxChallengePathLength {
		reader.Failf("an attestation has %d signatures and %d hashes, the limits are %d and %d", count, len(decoded.path), 2*proof.MaxLogNodes, maxChallengePathLength)
	}
	for len(decoded.signatures) < count && reader.Err() == nil {
		signature := proof.NodeSignature{Node: proof.NodeID(reader.ReadUvarint32())}
		reader.ReadInto(signature.Signature[:])
		decoded.signatures = append(decoded.signatures, signature)
	}
	return decoded
}

// heartbeatClaim is what the log nodes sign.
type heartbeatClaim struct {
	head          proof.LogHead
	challengeRoot proof.Hash
}

func (claim heartbeatClaim) append(buffer []byte) []byte {
	return append(claim.head.Append(buffer), claim.challengeRoot[:]...)
}

func (claim heartbeatClaim) buildMessage(networkID proof.Hash) []byte {
	return claim.append(append(canon.AppendString(nil, heartbeatContext), networkID[:]...))
}

// listSigningMemberships returns those whose majority can sign a heartbeat at height. They differ if that batch replaces a log node.
func listSigningMemberships(history *proof.MembershipHistory, height proof.Height) []*proof.Membership {
	return slices.Compact([]*proof.Membership{history.At(height), history.At(height + 1)})
}

// hasMajority reports whether a majority of the log nodes of one of memberships have a signature for which isValid holds.
func hasMajority(memberships []*proof.Membership, signatures []proof.NodeSignature, isValid func(proof.Node, proof.Signature) bool) bool {
	return slices.ContainsFunc(memberships, func(membership *proof.Membership) bool {
		count := 0
		for _, logNode := range membership.LogNodes {
			index := slices.IndexFunc(signatures, func(signature proof.NodeSignature) bool { return signature.Node == logNode.ID })
			if count < membership.Majority() && index >= 0 && isValid(logNode, signatures[index].Signature) {
				count++
			}
		}
		return count >= membership.Majority()
	})
}

func (claim heartbeatClaim) isSignedBy(networkID proof.Hash, signer proof.Node, signature proof.Signature) bool {
	return ed25519.Verify(signer.PublicKey[:], claim.buildMessage(networkID), signature[:])
}

// challenger issues a node's nonces and checks the attestations for them. The zero value is ready for use.
type challenger struct {
	mutex sync.Mutex
	// issued ascends in time.
	issued []issuedNonce
	// verified is the last claim whose signatures were valid. Every source delivers it.
	verified           heartbeatClaim
	verifiedSignatures []proof.NodeSignature
}

type issuedNonce struct {
	nonce nonce
	time  time.Time
}

func (challenger *challenger) getNonce() nonce {
	challenger.mutex.Lock()
	defer challenger.mutex.Unlock()
	issued, now := challenger.issued, time.Now()
	if len(issued) == 0 || now.Sub(issued[len(issued)-1].time) >= nonceLifetime {
		next := issuedNonce{time: now}
		_, _ = rand.Read(next.nonce[:]) // It never fails.
		challenger.issued = append(issued[max(0, len(issued)+1-nonceCount):], next)
	}
	return challenger.issued[len(challenger.issued)-1].nonce
}

// limitConfirmation returns confirmation with no later a time than its attestation supports, or false if that supports none.
// history must reach the confirmation's height.
func (challenger *challenger) limitConfirmation(confirmation Confirmation, history *proof.MembershipHistory) (Confirmation, bool) {
	attestation := confirmation.attestation
	if !history.At(confirmation.Height + 1).Rules().HasSignedHeartbeats() {
		return confirmation, true
	} else if attestation == nil {
		return confirmation, false
	}
	challenger.mutex.Lock()
	defer challenger.mutex.Unlock()
	var nonceTime time.Time
	for received := range slices.Chunk(attestation.challenge, nonceSize) {
		if index := slices.IndexFunc(challenger.issued, func(own issuedNonce) bool { return own.nonce == nonce(received) }); index >= 0 {
			nonceTime = challenger.issued[index].time
		}
	}
	root, err := merkle.ComputeRootFromPath(merkle.HashLeaf(attestation.challenge), attestation.index, attestation.treeSize, attestation.path)
	if nonceTime.IsZero() || err != nil {
		return confirmation, false
	}
	claim, networkID := heartbeatClaim{confirmation.LogHead, root}, history.Latest().NetworkID
	isValid := func(signer proof.Node, signature proof.Signature) bool {
		return claim.isSignedBy(networkID, signer, signature)
	}
	// The signatures are compared too, because the node passes them on.
	if claim != challenger.verified || !slices.Equal(attestation.signatures, challenger.verifiedSignatures) {
		if !hasMajority(listSigningMemberships(history, confirmation.Height), attestation.signatures, isValid) {
			return confirmation, false
		}
		challenger.verified, challenger.verifiedSignatures = claim, attestation.signatures
	}
	if limit := nonceTime.Add(maxChallengeAge); confirmation.ConfirmedAt.After(limit) {
		confirmation.ConfirmedAt = limit
	}
	return confirmation, true
}

// buildChallenge returns the node's nonce and, for a log node, the newest one of each sibling.
func (subscriber *Subscriber) buildChallenge(isForLogNode bool) challenge {
	own := subscriber.freshness.challenger.getNonce()
	built := challenge(own[:])
	if server := subscriber.config.Server; server != nil && isForLogNode {
		for _, received := range server.challenges.listNewest() {
			if received.sender.Party == subscriber.config.Self.Party && len(built) < proof.MaxPartyNodes*nonceSize {
				built = append(built, received.challenge[:nonceSize]...)
			}
		}
	}
	return built
}
