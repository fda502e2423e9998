package dishonest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	heartbeatInterval    = 200 * time.Millisecond
	closingDelay         = 100 * time.Millisecond
	maxQueuedSubmissions = 4096
)

// Branch is one version of the log. Each is well formed and signed by a majority of the log keys.
type Branch struct {
	service *Service
	store   *ledger.Store
	relay   *relay.Server
	clients *ordering.ClientServer
	term    uint64

	mutex                        sync.Mutex
	queue                        []proof.Submission
	isSilent                     bool
	clockOffset                  time.Duration
	lastBatchTime, lastHeartbeat time.Time
}

// copyBranch returns a branch with the batches of source up to height, whose own batches have term.
func (service *Service) copyBranch(source *ledger.Store, height proof.Height, term uint64) (*Branch, error) {
	store, err := ledger.Open(ledger.Options{FS: vfs.NewMem(), Directory: "/ledger", Genesis: service.identities[0].Genesis})
	if err != nil {
		return nil, err
	}
	keys := map[proof.NodeID]ed25519.PrivateKey{}
	for _, identity := range service.identities {
		keys[identity.Self.ID] = identity.PrivateKey
	}
	branch := &Branch{service: service, store: store, term: term, relay: relay.NewServer(relay.ServerConfig{Store: store, Logger: service.logger, SigningKeys: keys})}
	branch.clients = ordering.NewClientServer(sequencer{branch})
	if err := ordering.CopyBatches(context.Background(), store, source, height, func(proof.Height) {}); err != nil || height == 0 {
		return branch, err
	}
	return branch, branch.signCheckpoint()
}

// Store returns the branch's ledger, from which a receipt for a single client can be built.
func (branch *Branch) Store() *ledger.Store { return branch.store }

// SetSilent makes the branch discard submissions without a reply, while its heartbeats continue.
func (branch *Branch) SetSilent(isSilent bool) {
	branch.mutex.Lock()
	defer branch.mutex.Unlock()
	branch.isSilent, branch.queue = isSilent, nil
}

// SetClockOffset shifts the timestamps of new batches. They cannot decrease, so a negative offset
// backdates batches by holding ledger time still.
func (branch *Branch) SetClockOffset(offset time.Duration) {
	branch.mutex.Lock()
	defer branch.mutex.Unlock()
	branch.clockOffset = offset
}

// AppendEmptyBatch appends and signs a batch without submissions.
func (branch *Branch) AppendEmptyBatch() error {
	branch.mutex.Lock()
	defer branch.mutex.Unlock()
	return branch.appendBatch(branch.readClock(), nil)
}

func (branch *Branch) readClock() proof.Timestamp {
	return proof.NewTimestamp(branch.service.readWallClock().Add(branch.clockOffset))
}

// advance orders the queued submissions, closes an idle interval and sends a heartbeat, each if due.
func (branch *Branch) advance() error {
	branch.mutex.Lock()
	defer branch.mutex.Unlock()
	last, limits := branch.store.LastHeader(), branch.store.Membership().Latest().Limits
	if time.Since(branch.lastHeartbeat) >= heartbeatInterval && last.Height > 0 {
		branch.lastHeartbeat = time.Now()
		branch.relay.PublishHeartbeat(relay.Heartbeat{Term: branch.term, Height: last.Height, ConfirmedAt: branch.lastHeartbeat})
	}
	mustCloseInterval := !branch.isSilent && !limits.EndsInterval(&last) && time.Since(branch.lastBatchTime) >= closingDelay
	if len(branch.queue) == 0 && !mustCloseInterval {
		return nil
	}
	var content consensus.BatchContent
	for len(branch.queue) > 0 && content.Add(&branch.queue[0], &limits) {
		branch.queue = branch.queue[1:]
	}
	return branch.appendBatch(branch.readClock(), content.Submissions)
}

func (branch *Branch) appendBatch(timestamp proof.Timestamp, submissions []proof.Submission) error {
	return branch.appendBatchWithChange(timestamp, submissions, nil)
}

func (branch *Branch) appendBatchWithChange(timestamp proof.Timestamp, submissions []proof.Submission, change *proof.ConfigChange) error {
	previous := branch.store.LastHeader()
	branch.lastBatchTime = time.Now()
	batch, err := branch.service.payloads.addBatch(proof.NewBatch(branch.store.Membership().Latest(), &previous, branch.term, timestamp, submissions, change))
	if err == nil {
		err = branch.store.Append(batch)
	}
	if err != nil {
		return err
	}
	return branch.signCheckpoint()
}

func (branch *Branch) signCheckpoint() error {
	header := branch.store.LastHeader()
	root, err := branch.store.RootAt(header.Height)
	if err != nil {
		return err
	}
	head := proof.LogHead{Epoch: header.Epoch, Term: header.Term, Height: header.Height, Root: root}
	membership := branch.store.Membership().At(header.Height)
	var signatures []proof.NodeSignature
	for _, identity := range branch.service.identities {
		if len(signatures) < membership.Majority() {
			signatures = append(signatures, head.Sign(membership.GetSigningID(), identity.Self.ID, identity.PrivateKey))
		}
	}
	return branch.store.SetCheckpoint(new(proof.NewCheckpoint(head, signatures)))
}

// sequencer implements ordering.Sequencer.
type sequencer struct{ *Branch }

func (branch sequencer) WatchStatus() (logclient.Status, <-chan struct{}) {
	return logclient.Status{Term: branch.term, IsLeader: true}, nil
}

func (branch sequencer) GetLimits() *proof.Limits { return &branch.store.Membership().Latest().Limits }

func (branch sequencer) Submit(client consensus.Client, requestID uint64, submission proof.Submission) {
	branch.mutex.Lock()
	defer branch.mutex.Unlock()
	if len(branch.queue) >= maxQueuedSubmissions {
		client.SendReply(logclient.Reply{RequestID: requestID, Code: logclient.CodeOverloaded})
	} else if !branch.isSilent {
		branch.queue = append(branch.queue, submission)
	}
}

func (branch sequencer) Propose(client consensus.Client, requestID uint64, change *proof.ConfigChange) {
	height, err := branch.orderChange(change)
	reply := logclient.Reply{RequestID: requestID, Height: height}
	if err != nil {
		reply.Code, reply.Detail = logclient.CodeInvalid, err.Error()
	}
	client.SendReply(reply)
}

// orderChange returns the height of the batch that carries change, and appends that batch if there is none.
func (branch *Branch) orderChange(change *proof.ConfigChange) (proof.Height, error) {
	if change.Action.SetPartyNodes == nil {
		return 0, errors.New("the dishonest ordering service orders only changes of a party's nodes")
	}
	branch.mutex.Lock()
	defer branch.mutex.Unlock()
	for _, applied := range branch.store.Membership().Changes() {
		if applied.Change.ProposalHash() == change.ProposalHash() {
			return applied.Height, nil
		}
	}
	if err := branch.appendBatchWithChange(branch.readClock(), nil, change); err != nil {
		return 0, err
	}
	branch.service.addPeers(change.Action.SetPartyNodes.Nodes)
	return branch.store.Height(), nil
}

// ObservePartyClock implements ordering.Sequencer. This service has one clock.
func (sequencer) ObservePartyClock(proof.PartyID, proof.Timestamp) {}

// ObserveReplay implements ordering.Sequencer. This service throttles no party.
func (sequencer) ObserveReplay(proof.NodeID, admission.Report) {}

// ObserveProgress implements ordering.Sequencer. This service does not wait for replay.
func (sequencer) ObserveProgress(proof.PartyID, proof.Height) {}
