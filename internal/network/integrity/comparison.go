package integrity

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A comparison has the four rounds of runRounds. In each, the dialer sends one frame and the listener replies with one.
const (
	comparisonService      = "comparison/1"
	comparisonFrame   byte = 1
	roundTimeout           = 2 * time.Second
	// maxNoticeHashes bounds the notices that a node remembers from comparisons, and those that it sends in one.
	maxNoticeHashes = 1024
)

// comparison is one side of one session of comparisonService.
type comparison struct {
	*Comparer
	conn      *transport.Conn
	isDialer  bool
	startedAt time.Time

	peer proof.Node
	// isPeerApproved is set if the peer's key is in this node's membership, or its current administration keys
	// approved that key. Otherwise the key is retired, or of a branch that retired keys could have forged.
	isPeerApproved bool
	// peerParty is the peer's party on the chain that it showed, also if that is not approved.
	peerParty proof.PartyID
	// A checkpoint is nil if the ledger has none.
	ownCheckpoint, peerCheckpoint *proof.CheckpointProof
	peerNoticeHashes              []proof.Hash
}

func (session *comparison) runRounds() error {
	session.startedAt = time.Now()
	if checkpoint := session.store.Checkpoint(); checkpoint != nil {
		session.ownCheckpoint = new(session.store.Membership().ProveCheckpoint(*checkpoint))
	}
	for _, round := range []struct {
		encode func() []byte
		accept func(*canon.Reader) error
	}{
		{session.encodeKeyProof, session.acceptKeyProof},
		{session.encodeHead, session.acceptHead},
		{session.encodeBranch, session.acceptBranch},
		{session.encodeNotices, session.acceptNotices},
	} {
		if session.isDialer {
			if err := session.conn.Send(comparisonFrame, round.encode()); err != nil {
				return err
			}
		}
		_, payload, err := session.conn.Receive(roundTimeout)
		if err == nil {
			err = round.accept(new(canon.NewReader(payload)))
		}
		if err == nil && !session.isDialer {
			err = session.conn.Send(comparisonFrame, round.encode())
		}
		if err != nil {
			return err
		}
	}
	// The notices precede the answer, so a node stops for another branch before that answer confirms it.
	if session.detector != nil && session.isDialer && session.isPeerApproved && session.peer.Role == proof.RoleVerifier {
		session.detector.Follower.acceptAnswer(session.peer.Party, session.peerCheckpoint)
	}
	return nil
}

// isPeerAuthorized reports whether the peer's documents count as a member's do. This node dials only members' addresses.
func (session *comparison) isPeerAuthorized() bool { return session.isPeerApproved || session.isDialer }

func appendKeyChanges(buffer []byte, changes proof.KeyChanges) []byte {
	buffer = canon.AppendCount(buffer, len(changes))
	for index := range changes {
		buffer = changes[index].Append(buffer)
	}
	return buffer
}

// readKeyChanges accepts one change of a party's nodes, which suffices for one key. Each further change costs its
// author a quorum of approvals, so a single administration key cannot make the verification expensive.
func readKeyChanges(reader *canon.Reader) (changes proof.KeyChanges) {
	hasPartyChange := false
	for count := reader.ReadCount(len(proof.Signature{})); len(changes) < count && reader.Err() == nil; {
		change := proof.ReadConfigChange(reader)
		if change.Action.SetPartyNodes != nil {
			if hasPartyChange {
				reader.Failf("expected at most 1 key change with the action set_party_nodes")
			}
			hasPartyChange = true
		}
		changes = append(changes, *change)
	}
	return changes
}

func (session *comparison) encodeKeyProof() []byte {
	return appendKeyChanges(nil, session.store.Membership().ProveNodeKey(math.MaxUint64, session.runtime.Self.ID))
}

// acceptKeyProof ends the session unless the peer's key belongs to a node on some chain from the genesis file.
func (session *comparison) acceptKeyProof(reader *canon.Reader) error {
	if session.peer = session.conn.Peer(); session.peer.ID != 0 {
		session.isPeerApproved, session.peerParty = true, session.peer.Party
		return nil
	}
	publicKey, changes := session.peer.PublicKey, readKeyChanges(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	foreign, err := session.trust.ResolveKeys(changes)
	if err != nil {
		return err
	}
	claimed, found := foreign.FindNodeByKey(publicKey)
	if !found {
		return fmt.Errorf("%w: its key changes do not lead to key=%s", transport.ErrUnknownPeer, publicKey)
	}
	session.peerParty = claimed.Party
	if extended, err := session.runtime.Endpoint.Membership().Extend(changes); err == nil {
		if peer, found := extended.FindNodeByKey(publicKey); found {
			session.peer, session.isPeerApproved = peer, true
		}
	}
	return nil
}

// encodeHead returns the checkpoint, a log node's last heartbeat with its age, and the hashes of the known notices.
func (session *comparison) encodeHead() []byte {
	buffer := ledger.AppendOptionalCheckpoint(nil, nil)
	if own := session.ownCheckpoint; own != nil {
		buffer = appendKeyChanges(ledger.AppendOptionalCheckpoint(nil, &own.Checkpoint), own.KeyChanges)
	}
	var heartbeat *relay.Confirmation
	if session.logServer != nil {
		heartbeat = session.logServer.GetHeartbeat()
	}
	if buffer = canon.AppendBool(buffer, heartbeat != nil); heartbeat != nil {
		buffer = canon.AppendVarint(heartbeat.Append(buffer), time.Since(heartbeat.ConfirmedAt))
	}
	return proof.AppendHashes(buffer, session.listKnownNoticeHashes())
}

func (session *comparison) acceptHead(reader *canon.Reader) error {
	if checkpoint := ledger.ReadOptionalCheckpoint(reader); checkpoint != nil {
		session.peerCheckpoint = &proof.CheckpointProof{Checkpoint: *checkpoint, KeyChanges: readKeyChanges(reader)}
	}
	var confirmation relay.Confirmation
	if reader.ReadBool() {
		// The peer measured the age after startedAt, so ConfirmedAt is never later than the true instant.
		confirmation.LogHead = proof.ReadLogHead(reader)
		confirmation.ConfirmedAt = session.startedAt.Add(-max(0, time.Duration(reader.ReadVarint())))
	}
	session.peerNoticeHashes = proof.ReadHashes(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	// A heartbeat is unsigned, so only the key of a current log node authenticates it.
	if session.conn.Peer().Role == proof.RoleLog {
		session.recordConfirmation(confirmation)
	}
	return nil
}

// encodeBranch returns this ledger's root at the peer's height and its consistency path, if that height is lower
// and the root differs. Without them the node with the shorter ledger could not prove the fork.
func (session *comparison) encodeBranch() []byte {
	own, foreign := session.ownCheckpoint, session.peerCheckpoint
	if own != nil && foreign != nil && foreign.Height > 0 && foreign.Height < own.Height {
		// A node that has pruned that height leaves the comparison to the verifiers.
		if root, err := session.store.RootAt(foreign.Height); err == nil && root != foreign.Root {
			branch, err := proof.ProveBranch(session.store.Tree(), *own, foreign.Height)
			if err == nil {
				return proof.AppendHashes(append(canon.AppendBool(nil, true), branch.Root[:]...), branch.ConsistencyPath)
			}
			session.runtime.Logger.Warn("prove a branch", "height", foreign.Height, "error", err)
		}
	}
	return canon.AppendBool(nil, false)
}

func (session *comparison) acceptBranch(reader *canon.Reader) error {
	var branch proof.Branch
	hasBranch := reader.ReadBool()
	if hasBranch {
		branch.Root, branch.ConsistencyPath = proof.ReadHash(reader), proof.ReadHashes(reader)
	}
	own, foreign := session.ownCheckpoint, session.peerCheckpoint
	if err := reader.Finish(); err != nil || session.detector == nil || own == nil || foreign == nil {
		return err
	}
	switch branch.Checkpoint = *foreign; {
	case foreign.Height <= own.Height:
		session.reportIfForked(foreign.Height, proof.Branch{Checkpoint: *foreign, Root: foreign.Root})
	case hasBranch:
		session.reportIfForked(own.Height, branch)
	default:
		if handler := session.onCheckpointAhead.Load(); handler != nil && foreign.VerifyFrom(session.runtime.Endpoint.Membership()) == nil {
			(*handler)(foreign)
		}
	}
	return nil
}

func (session *comparison) reportIfForked(height proof.Height, foreign proof.Branch) {
	evidence, err := session.store.CompareBranch(height, foreign)
	if err != nil {
		// That is expected of another branch. The next round delivers its statement.
		session.runtime.Logger.Debug("a differing checkpoint proves no fork", "peer", session.peer.Name, "error", err)
	}
	// Retired log keys can sign anything, so they must not raise an alarm through a retired node key.
	if evidence != nil && (session.isPeerAuthorized() || foreign.Checkpoint.VerifyFrom(session.runtime.Endpoint.Membership()) == nil) {
		session.detector.ReportEvidence(evidence)
	}
}

func (comparer *Comparer) listNotices() [][]byte {
	if comparer.detector == nil {
		return nil
	}
	return comparer.detector.NewReporter(proof.Node{}).listUnsentNotices()
}

func (comparer *Comparer) listKnownNoticeHashes() (hashes []proof.Hash) {
	for _, notice := range comparer.listNotices() {
		hashes = append(hashes, sha256.Sum256(notice))
	}
	comparer.mutex.Lock()
	defer comparer.mutex.Unlock()
	for hash, isAccepted := range comparer.noticeResults {
		if isAccepted {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// encodeNotices returns the notices that the peer lacks. Those that do not fit follow in a later comparison.
// Evidence can contain a receipt, so only an approved peer gets it.
func (session *comparison) encodeNotices() (buffer []byte) {
	noticeCount := 0
	for _, notice := range session.listNotices() {
		isWithheld := notice[0] == noticeEvidence && !session.isPeerApproved || isSiblingNotice(notice[0]) && session.peerParty != session.runtime.Self.Party
		if isWithheld || slices.Contains(session.peerNoticeHashes, sha256.Sum256(notice)) {
			continue
		}
		if extended := canon.AppendBytes(buffer, notice); len(extended) <= transport.MaxOpenPayloadSize && noticeCount < maxNoticeHashes {
			buffer, noticeCount = extended, noticeCount+1
		}
	}
	return buffer
}

func (session *comparison) acceptNotices(reader *canon.Reader) error {
	if session.detector == nil || !session.isPeerAuthorized() {
		return nil
	}
	for reader.Remaining() > 0 {
		notice := reader.ReadBytes()
		if len(notice) == 0 {
			return fmt.Errorf("%w: a notice is empty or truncated", canon.ErrMalformed)
		}
		if !session.detector.allowNotice(noticeSource{session.peer.Party, true}, notice) {
			return fmt.Errorf("the notices of party=%d exceed %d bytes per second", session.peer.Party, noticeBytesPerSecond)
		}
		err := session.detector.acceptNotice(session.peerParty, notice[0], notice[1:])
		if isFirst := session.recordNoticeResult(sha256.Sum256(notice), err == nil); isFirst && err != nil {
			session.runtime.Logger.Warn("refused a notice", "peer", session.peer.Name, "error", err)
		}
	}
	return nil
}

func (comparer *Comparer) recordNoticeResult(hash proof.Hash, isAccepted bool) (isFirst bool) {
	comparer.mutex.Lock()
	defer comparer.mutex.Unlock()
	_, found := comparer.noticeResults[hash]
	if !found && len(comparer.noticeResults) == maxNoticeHashes {
		clear(comparer.noticeResults)
	}
	comparer.noticeResults[hash] = isAccepted
	return !found
}
