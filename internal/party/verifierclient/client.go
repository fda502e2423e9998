// Package verifierclient connects a replica node to its party's verifier, and defines the frames of
// that exchange. The two compare checkpoints and share evidence, and the replica learns the
// countersignatures and the verifier's alarms.
package verifierclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	reportInterval = time.Second
	// idleReportInterval applies while the checkpoint stays the same. It is below ReceiveTimeout.
	idleReportInterval = 3 * time.Second
)

// Config configures New. Every field is required.
type Config struct {
	Runtime      *node.Runtime
	Ledger       *ledger.Store
	ForkDetector *integrity.ForkDetector
}

// Client is safe for concurrent use. While the verifier is unreachable its getters return the last
// values received.
type Client struct {
	config     Config
	statements chan *proof.QuorumStatement

	mutex   sync.Mutex
	heights map[proof.PartyID]proof.Height
	// unchecked holds the oldest and the newest statement that GetQuorumStatement has not examined.
	// Keeping the oldest lets a node whose ledger always trails the newest still make progress.
	unchecked []*proof.QuorumStatement
	statement *proof.QuorumStatement
}

// New returns a Client, which connects during Run.
func New(config Config) *Client {
	return &Client{config: config, statements: make(chan *proof.QuorumStatement, 1)}
}

// Statements receives the quorum statements that the verifier reports, unverified. One that has not been
// received is replaced by the next, which covers its heights too.
func (client *Client) Statements() <-chan *proof.QuorumStatement { return client.statements }

func listOwnVerifiers(runtime *node.Runtime) []proof.Node {
	return slices.DeleteFunc(runtime.Endpoint.ListPartyNodes(runtime.Self.Party), func(peer proof.Node) bool { return peer.Role != proof.RoleVerifier })
}

// Run maintains the connection until ctx ends, and returns ctx.Err().
func (client *Client) Run(ctx context.Context) error {
	return MaintainPeers(ctx, client.config.Runtime, client.config.Ledger, listOwnVerifiers, SummaryService, client.runConnection)
}

// MaintainPeers keeps a connection to each result of listPeers until ctx ends. Only a batch can change
// the membership, so it calls listPeers again only after store has changed.
func MaintainPeers(ctx context.Context, runtime *node.Runtime, store *ledger.Store, listPeers func(*node.Runtime) []proof.Node, service string, handler transport.Handler) error {
	var peers logclient.PeerGroup
	defer peers.Wait()
	for {
		changed := store.Changed()
		runtime.Endpoint.SetPartyMembership(store.Membership(), runtime.Self.Party)
		peers.Update(ctx, listPeers(runtime), func(ctx context.Context, peer proof.Node) { runtime.Endpoint.Maintain(ctx, peer, service, handler) })
		if err := notify.Sleep(ctx, reportInterval); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (client *Client) runConnection(ctx context.Context, conn *transport.Conn) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for {
			_, payload, err := conn.Receive(ReceiveTimeout)
			if err == nil {
				err = client.acceptSummary(conn.Peer(), payload)
			}
			if err != nil {
				return err
			}
		}
	})
	group.Go(func() error {
		for reporter := client.config.ForkDetector.NewReporter(conn.Peer()); ; {
			evidenceChanged, ledgerChanged := client.config.ForkDetector.Changed(), client.config.Ledger.Changed()
			if err := conn.Send(FrameKind, reporter.BuildReport().Append(nil)); err != nil {
				return err
			}
			select {
			case <-evidenceChanged:
			case <-time.After(reportInterval):
			case <-ctx.Done():
			}
			select {
			case <-evidenceChanged:
			case <-ledgerChanged:
			case <-time.After(idleReportInterval - reportInterval):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return group.Wait()
}

func (client *Client) acceptSummary(verifier proof.Node, payload []byte) error {
	summary, err := decodeSummary(payload)
	if err != nil {
		return err
	}
	client.config.ForkDetector.AcceptReport(verifier, summary.Report)
	for _, alarm := range summary.Alarms {
		alarm.Subject += ", reported by " + verifier.Name
		if err := client.config.Runtime.Alarms.Raise(alarm, nil); err != nil {
			client.config.Runtime.Logger.Error("store an alarm", "error", err)
		}
	}
	if summary.Statement != nil {
		client.acceptPrunedStatement(summary.Statement)
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.heights = summary.CountersignedHeights
	if summary.Statement != nil {
		client.unchecked = append(client.unchecked[:min(len(client.unchecked), 1)], summary.Statement)
		select {
		case <-client.statements:
		default:
		}
		client.statements <- summary.Statement // Every sender holds the mutex, so this does not block.
	}
	return nil
}

// acceptPrunedStatement verifies a statement whose log root only the verifier can supply, so that no commit waits for that.
func (client *Client) acceptPrunedStatement(statement *proof.QuorumStatement) {
	if statement.LastHeight >= client.config.Ledger.PrunedHeight() || !isNewer(statement, client.GetQuorumStatement()) || verifyStatement(client.config.Ledger, statement) != nil {
		return
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if isNewer(statement, client.statement) {
		client.statement = statement
	}
}

func isNewer(statement, current *proof.QuorumStatement) bool {
	return current == nil || statement.LastHeight > current.LastHeight
}

// GetCountersignedHeight returns the newest height that party is known to have countersigned, or 0.
func (client *Client) GetCountersignedHeight(party proof.PartyID) proof.Height {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return client.heights[party]
}

// GetQuorumStatement returns the newest verified quorum statement about this node's ledger, or nil.
// Replay may not have reached it yet. Signatures are verified here, once, so a node that needs no
// statement pays nothing for them. It never waits for the verifier.
func (client *Client) GetQuorumStatement() *proof.QuorumStatement {
	store := client.config.Ledger
	client.mutex.Lock()
	defer client.mutex.Unlock()
	for index, statement := range slices.Backward(client.unchecked) {
		if statement.LastHeight > store.Height() {
			continue
		}
		if isNewer(statement, client.statement) && statement.LastHeight >= store.PrunedHeight() && verifyStatement(store, statement) == nil {
			client.statement = statement
		}
		client.unchecked = client.unchecked[index+1:]
		break
	}
	return client.statement
}

// ReadCountersignatures returns up to limit of this party's countersignatures in ascending order,
// starting with the interval that contains from, or the first one after it. It fails if only a verifier that was
// added after from could answer, because such a verifier lacks the party's earlier countersignatures.
func (client *Client) ReadCountersignatures(ctx context.Context, from proof.Height, limit int) ([]proof.Countersignature, error) {
	var signatures []proof.Countersignature
	readPages := func(_ context.Context, conn *transport.Conn) error {
		for len(signatures) < limit {
			pageLimit := min(limit-len(signatures), MaxSignaturesPerReply)
			if err := conn.Send(FrameKind, canon.AppendCount(canon.AppendUvarint(nil, from), pageLimit)); err != nil {
				return err
			}
			_, payload, err := conn.Receive(ReceiveTimeout)
			if err != nil {
				return err
			}
			reader := canon.NewReader(payload)
			page := make([]proof.Countersignature, reader.ReadCount(len(proof.Signature{})))
			for index := range page {
				page[index] = proof.ReadCountersignature(&reader)
			}
			if err := reader.Finish(); err != nil {
				return err
			}
			signatures = append(signatures, page...)
			if len(page) < pageLimit {
				break
			}
			from = page[len(page)-1].LastHeight + 1
		}
		return nil
	}
	err := fmt.Errorf("party %s has no verifier", client.config.Runtime.PartyName)
	for _, verifier := range listOwnVerifiers(client.config.Runtime) {
		if height := findLastHeightWithoutVerifier(client.config.Ledger.Membership(), verifier); height >= max(from, 1) {
			err = fmt.Errorf("%s has no countersignatures up to height=%d, at which it was added, and no earlier verifier is reachable; select last_height >= %d", verifier.Name, height, height+1)
			continue
		}
		if err = client.config.Runtime.Endpoint.Call(ctx, verifier, SignatureService, readPages); err == nil {
			return signatures, nil
		}
	}
	return nil, fmt.Errorf("read countersignatures from the party's verifier: %w", err)
}

// findLastHeightWithoutVerifier returns the last height that only other verifiers of the same party could sign, or 0.
func findLastHeightWithoutVerifier(history *proof.MembershipHistory, verifier proof.Node) proof.Height {
	isOfSameParty := func(peer proof.Node) bool { return peer.Party == verifier.Party }
	for _, change := range slices.Backward(history.Changes()) {
		membership := history.At(change.Height)
		if _, isMember := membership.FindNode(verifier.ID); !isMember && slices.ContainsFunc(membership.ListNodes(proof.RoleVerifier), isOfSameParty) {
			return change.Height
		}
	}
	return 0
}
