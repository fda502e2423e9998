package verifier

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	maxRequestedHeights = 4
	// recentSignatureCount is the number of each peer's newest signatures that are kept unrequested.
	recentSignatureCount = 4
	// disputeTimeout is how long a disagreement waits for a quorum before it raises an alarm without evidence.
	disputeTimeout = 5 * time.Second
)

// quorumCollector collects the other verifiers' countersignatures into quorum statements and finds dissent.
//
// A statement covers all earlier heights, so a quorum is needed only for some recent interval and not
// for each one. The collector requests signatures for one target interval at a time, which a quorum is
// known to have reached, and for each disputed interval. Its work per gossip message is constant.
type quorumCollector struct {
	*environment
	// onQuorum is called with each new quorum statement that equals this verifier's own.
	onQuorum func(proof.QuorumStatement)
	changes  notify.Signal

	mutex        sync.Mutex
	peers        map[proof.NodeID]*peerRecord
	statement    *proof.QuorumStatement
	targetHeight proof.Height // 0 if there is none
}

type verifiedSignature struct {
	proof.Countersignature
	// membership verified the signature. It was a guess if the ledger had not reached that height.
	membership *proof.Membership
}

type peerRecord struct {
	node             proof.Node
	newest           proof.Countersignature
	signatures       map[proof.Height]verifiedSignature
	requestedHeights []proof.Height // by the peer

	// uncomparedHeight is that of the oldest signature that awaits this verifier's own, or 0.
	uncomparedHeight proof.Height
	agreedHeight     proof.Height
	isDiverged       bool
	// disputedHeight is that of the first signature seen that differs for the same log, or 0.
	disputedHeight proof.Height
	disputedAt     time.Time
	// misalignedStatement awaits checkMisalignedStatements, or is nil.
	misalignedStatement *proof.Statement
}

// acceptSignatures takes the signatures and the requests of one gossip message. It ignores a
// signature that is invalid or not from the party of peer.
func (collector *quorumCollector) acceptSignatures(peer proof.Node, signatures []proof.Countersignature, requestedHeights []proof.Height) error {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	record := collector.peers[peer.ID]
	if record == nil {
		record = &peerRecord{node: peer, signatures: map[proof.Height]verifiedSignature{}}
		collector.peers[peer.ID] = record
	}
	if !slices.Equal(record.requestedHeights, requestedHeights) {
		record.requestedHeights = requestedHeights
		collector.changes.Broadcast()
	}
	var newHeights []proof.Height
	for _, signature := range signatures {
		height := signature.LastHeight
		verified := verifiedSignature{signature, collector.ledger.Membership().At(height)}
		if record.signatures[height] == verified {
			continue
		}
		if signer, err := signature.Verify(verified.membership); err != nil || signer.Party != peer.Party || !signature.IsPortable(verified.membership) {
			continue
		}
		record.signatures[height], newHeights = verified, append(newHeights, height)
		if signature.Epoch > record.newest.Epoch || signature.Epoch == record.newest.Epoch && height > record.newest.LastHeight {
			record.newest = signature
		}
		if err := collector.compareWithOwn(record, height); err != nil {
			return err
		}
	}
	if len(newHeights) == 0 {
		return nil
	}
	defer collector.pruneSignatures(record)
	return collector.countSignatures(newHeights)
}

// acceptOwnProgress must be called after this verifier has published signatures.
func (collector *quorumCollector) acceptOwnProgress() error {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	heights := []proof.Height{collector.signatures.getNewest().LastHeight}
	for _, record := range collector.peers {
		if height := record.uncomparedHeight; height != 0 && height <= heights[0] {
			record.uncomparedHeight, heights = 0, append(heights, height)
			if err := errors.Join(collector.compareWithOwn(record, height), collector.compareWithOwn(record, record.newest.LastHeight)); err != nil {
				return err
			}
		}
	}
	return collector.countSignatures(heights)
}

func (collector *quorumCollector) compareWithOwn(record *peerRecord, height proof.Height) error {
	if height > collector.signatures.getNewest().LastHeight {
		if record.uncomparedHeight == 0 || height < record.uncomparedHeight {
			record.uncomparedHeight = height
		}
		return nil
	}
	own, found, err := collector.signatures.findCovering(height)
	if !found {
		return err
	}
	theirs := record.signatures[height].Statement
	record.isDiverged = theirs != own.Statement
	if !record.isDiverged {
		record.agreedHeight = max(record.agreedHeight, height)
		return nil
	}
	// A statement about another log is no dissent. The witness proves that fork from checkpoints.
	switch {
	case theirs.LastHeight == own.LastHeight && theirs.LogRoot == own.LogRoot:
		record.openDispute(height)
	case theirs.LastHeight != own.LastHeight && record.misalignedStatement == nil:
		record.misalignedStatement = &theirs
	}
	return nil
}

// countSignatures looks for a quorum at each of heights, and then selects a new target if needed.
func (collector *quorumCollector) countSignatures(heights []proof.Height) error {
	defer collector.changes.Broadcast()
	slices.Sort(heights)
	for _, height := range slices.Compact(heights) {
		if err := collector.countSignaturesAt(height); err != nil {
			return err
		}
	}
	if collector.targetHeight > collector.getQuorumHeight() {
		return nil
	}
	// The target is one of this verifier's own intervals, so every honest peer reaches it, whatever
	// heights the others claim.
	collector.targetHeight = 0
	ownHeight, partyHeights := collector.signatures.getNewest().LastHeight, slices.Sorted(maps.Values(collector.listHeightsLocked()))
	surplusCount := len(partyHeights) - collector.ledger.Membership().At(ownHeight).Quorum()
	if surplusCount < 0 {
		return nil
	}
	target, found, err := collector.signatures.findCovering(min(partyHeights[surplusCount], ownHeight))
	if !found || target.LastHeight <= collector.getQuorumHeight() {
		return err
	}
	collector.targetHeight = target.LastHeight
	return collector.countSignaturesAt(target.LastHeight)
}

func (collector *quorumCollector) countSignaturesAt(height proof.Height) error {
	own, found, err := collector.signatures.findCovering(height)
	if !found || own.LastHeight != height {
		return err
	}
	membership := collector.ledger.Membership().At(height)
	all := []proof.Countersignature{own}
	signers := map[proof.Statement]map[proof.PartyID]proof.NodeSignature{own.Statement: {collector.runtime.Self.Party: own.NodeSignature}}
	for _, record := range collector.peers {
		if signature := record.signatures[height]; signature.membership == membership {
			if signers[signature.Statement] == nil {
				signers[signature.Statement] = map[proof.PartyID]proof.NodeSignature{}
			}
			signers[signature.Statement][record.node.Party] = signature.NodeSignature
			all = append(all, signature.Countersignature)
		}
	}
	for statement, partySignatures := range signers {
		if len(partySignatures) < membership.Quorum() {
			continue
		}
		agreed := proof.NewQuorumStatement(statement, slices.Collect(maps.Values(partySignatures)))
		if statement == own.Statement && height > collector.getQuorumHeight() {
			collector.statement = &agreed
			collector.onQuorum(agreed)
		}
		for _, dissent := range all {
			if dissent.Statement != statement && dissent.LogRoot == statement.LogRoot && !collector.forkDetector.IsAccused(dissent.Node) {
				evidence := collector.ledger.NewEvidence()
				evidence.WrongStatement = &proof.WrongStatementEvidence{Statement: collector.ledger.Membership().ProveMembership(agreed), Dissent: dissent}
				collector.forkDetector.ReportEvidence(evidence)
			}
		}
	}
	return nil
}

func (collector *quorumCollector) pruneSignatures(record *peerRecord) {
	heights := slices.Sorted(maps.Keys(record.signatures))
	keptHeights := append(collector.listRequestedHeights(), record.uncomparedHeight, record.disputedHeight, record.newest.LastHeight)
	for _, height := range heights[:max(0, len(heights)-recentSignatureCount)] {
		if !slices.Contains(keptHeights, height) {
			delete(record.signatures, height)
		}
	}
}

func (collector *quorumCollector) getQuorumHeight() proof.Height {
	if collector.statement == nil {
		return 0
	}
	return collector.statement.LastHeight
}

func (collector *quorumCollector) hasOpenDispute(record *peerRecord) bool {
	return record.disputedHeight != 0 && !collector.forkDetector.IsAccused(record.node.ID) && !collector.forkDetector.IsAccused(collector.runtime.Self.ID)
}

// listRequestedHeights returns the target first, and then every disputed height.
func (collector *quorumCollector) listRequestedHeights() (heights []proof.Height) {
	for _, record := range collector.peers {
		if collector.hasOpenDispute(record) {
			heights = append(heights, record.disputedHeight)
		}
	}
	slices.Sort(heights)
	heights = slices.Compact(heights)
	if collector.targetHeight > collector.getQuorumHeight() {
		return slices.Insert(heights, 0, collector.targetHeight)
	}
	return heights
}

// buildOffer returns what the next gossip message to peer says about countersignatures.
func (collector *quorumCollector) buildOffer(peer proof.NodeID) (offer signatureOffer, err error) {
	collector.mutex.Lock()
	offer.requestedHeights = collector.listRequestedHeights()
	heights := []proof.Height{collector.signatures.getNewest().LastHeight}
	if record := collector.peers[peer]; record != nil {
		heights = append(heights, record.requestedHeights...)
	}
	collector.mutex.Unlock()
	offer.requestedHeights = offer.requestedHeights[:min(len(offer.requestedHeights), maxRequestedHeights)]
	for _, height := range heights {
		signature, found, err := collector.signatures.findCovering(height)
		if err != nil {
			return offer, err
		}
		if found && !slices.Contains(offer.signatures, signature) {
			offer.signatures = append(offer.signatures, signature)
		}
	}
	return offer, nil
}

// getNewestSignature returns the newest signature received from peer, or the zero value.
func (collector *quorumCollector) getNewestSignature(peer proof.NodeID) proof.Countersignature {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	if record := collector.peers[peer]; record != nil {
		return record.newest
	}
	return proof.Countersignature{}
}

// getStatement returns the newest quorum statement that equals this verifier's own, or nil.
func (collector *quorumCollector) getStatement() *proof.QuorumStatement {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	return collector.statement
}

// listHeights returns each party's countersigned height. That of a party that signs other statements
// than this verifier stays where the two last agreed.
func (collector *quorumCollector) listHeights() map[proof.PartyID]proof.Height {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	return collector.listHeightsLocked()
}

func (collector *quorumCollector) listHeightsLocked() map[proof.PartyID]proof.Height {
	heights := make(map[proof.PartyID]proof.Height, len(collector.peers)+1)
	heights[collector.runtime.Self.Party] = collector.signatures.getNewest().LastHeight
	for _, record := range collector.peers {
		height := record.newest.LastHeight
		if record.isDiverged {
			height = record.agreedHeight
		}
		heights[record.node.Party] = max(heights[record.node.Party], height)
	}
	return heights
}

// raiseOpenDisputes raises an alarm for each disagreement that no quorum has decided by now.
func (collector *quorumCollector) raiseOpenDisputes(now time.Time) (err error) {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	for _, record := range collector.peers {
		if !collector.hasOpenDispute(record) || now.Sub(record.disputedAt) < disputeTimeout {
			continue
		}
		subject := fmt.Sprintf("%s or %s", collector.runtime.Self.Name, record.node.Name)
		message := fmt.Sprintf("Either %s signed a wrong statement: they differ about the same log at height %d, and no quorum has decided. "+
			"To decide, run vinterdb-audit replay --from-height %d --to-height %[2]d.",
			subject, record.disputedHeight, min(record.agreedHeight+1, record.disputedHeight))
		err = errors.Join(err, collector.runtime.Alarms.Raise(alarmstore.Alarm{Kind: alarmstore.KindWrongState, Subject: subject, Message: message, Height: record.disputedHeight}, nil))
	}
	return err
}
