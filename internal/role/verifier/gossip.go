package verifier

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// Every verifier dials every other. The dialer sends a gossipMessage whenever it has news, and the
// listener replies with its own. A missing reply ends the connection, so news is sent again on a new
// one as soon as a partition heals, without waiting for TCP's retransmission backoff.
const (
	gossipService      = "gossip/1"
	gossipFrame   byte = 1
	replyTimeout       = 2 * time.Second

	// The intervals grow with the number of parties, which keeps a verifier's message rate constant.
	gossipIntervalPerParty    = 25 * time.Millisecond
	maxGossipInterval         = time.Second
	keepaliveIntervalPerParty = 2 * time.Second
)

// signatureOffer holds the sender's newest countersignature, those that the receiver has requested,
// and the heights for which the sender requests the receiver's.
type signatureOffer struct {
	signatures       []proof.Countersignature
	requestedHeights []proof.Height
}

func (offer signatureOffer) encode() []byte {
	buffer := canon.AppendCount(make([]byte, 0, 512), len(offer.signatures))
	for _, signature := range offer.signatures {
		buffer = signature.Append(buffer)
	}
	buffer = canon.AppendCount(buffer, len(offer.requestedHeights))
	for _, height := range offer.requestedHeights {
		buffer = canon.AppendUvarint(buffer, height)
	}
	return buffer
}

type gossipMessage struct {
	report integrity.Report
	clock  proof.Timestamp
	offer  signatureOffer
}

func (message gossipMessage) encode() []byte {
	return append(canon.AppendVarint(message.report.Append(make([]byte, 0, 1024)), message.clock), message.offer.encode()...)
}

func decodeGossipMessage(payload []byte) (gossipMessage, error) {
	reader := canon.NewReader(payload)
	readCount := func(maxCount int) int {
		count := reader.ReadCount(1)
		if count > maxCount {
			reader.Failf("count=%d, expected at most %d", count, maxCount)
			return 0
		}
		return count
	}
	message := gossipMessage{report: integrity.ReadReport(&reader), clock: proof.Timestamp(reader.ReadVarint())}
	for range readCount(maxRequestedHeights + 1) {
		message.offer.signatures = append(message.offer.signatures, proof.ReadCountersignature(&reader))
	}
	for range readCount(maxRequestedHeights) {
		message.offer.requestedHeights = append(message.offer.requestedHeights, proof.Height(reader.ReadUvarint()))
	}
	return message, reader.Finish()
}

// gossip exchanges checkpoints, evidence, clock readings and countersignatures with the other verifiers.
type gossip struct {
	*environment
	collector *quorumCollector
	witness   *witness
	clocks    *clockMonitor
}

func (gossip *gossip) run(ctx context.Context) error {
	gossip.runtime.Endpoint.Handle(gossipService, gossip.serveConnection)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return gossip.collector.checkMisalignedStatements(ctx) })
	group.Go(func() error {
		return verifierclient.MaintainPeers(ctx, gossip.runtime, gossip.ledger, verifierclient.ListOtherVerifiers, gossipService, gossip.runConnection)
	})
	return group.Wait()
}

func (gossip *gossip) scaleByPartyCount(perParty time.Duration) time.Duration {
	return perParty * time.Duration(len(gossip.runtime.Endpoint.Membership().Parties))
}

func (gossip *gossip) runConnection(ctx context.Context, conn *transport.Conn) error {
	reporter := gossip.forkDetector.NewReporter(conn.Peer())
	var sentOffer []byte
	var keepaliveAt time.Time
	for {
		ledgerChanged, collectorChanged, evidenceChanged := gossip.ledger.Changed(), gossip.collector.changes.Changed(), gossip.forkDetector.Changed()
		offer, err := gossip.collector.buildOffer(conn.Peer().ID)
		if err != nil {
			return err
		}
		if encodedOffer := offer.encode(); reporter.HasChanges() || !bytes.Equal(encodedOffer, sentOffer) || !time.Now().Before(keepaliveAt) {
			sentOffer, keepaliveAt = encodedOffer, time.Now().Add(gossip.scaleByPartyCount(keepaliveIntervalPerParty))
			if err := gossip.sendMessage(conn, reporter, offer); err != nil {
				return err
			}
			if err := gossip.receiveMessage(conn, replyTimeout); err != nil {
				return err
			}
			// New evidence does not wait for the rate limit.
			select {
			case <-time.After(min(gossip.scaleByPartyCount(gossipIntervalPerParty), maxGossipInterval)):
			case <-evidenceChanged:
			case <-ctx.Done():
				return ctx.Err()
			}
			continue
		}
		select {
		case <-ledgerChanged:
		case <-collectorChanged:
		case <-evidenceChanged:
		case <-time.After(time.Until(keepaliveAt)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (gossip *gossip) serveConnection(_ context.Context, conn *transport.Conn) error {
	if peer := conn.Peer(); peer.Role != proof.RoleVerifier {
		return fmt.Errorf("%s has role %s, expected %s", peer.Name, peer.Role, proof.RoleVerifier)
	}
	for reporter := gossip.forkDetector.NewReporter(conn.Peer()); ; {
		if err := gossip.receiveMessage(conn, 2*gossip.scaleByPartyCount(keepaliveIntervalPerParty)+replyTimeout); err != nil {
			return err
		}
		offer, err := gossip.collector.buildOffer(conn.Peer().ID)
		if err == nil {
			err = gossip.sendMessage(conn, reporter, offer)
		}
		if err != nil {
			return err
		}
		// A peer that ignores the rate limit cannot make this node verify signatures without pause.
		time.Sleep(gossipIntervalPerParty)
	}
}

func (gossip *gossip) sendMessage(conn *transport.Conn, reporter *integrity.Reporter, offer signatureOffer) error {
	return conn.Send(gossipFrame, gossipMessage{reporter.BuildReport(), proof.NewTimestamp(gossip.runtime.Now()), offer}.encode())
}

func (gossip *gossip) receiveMessage(conn *transport.Conn, timeout time.Duration) error {
	_, payload, err := conn.Receive(timeout)
	if err != nil {
		return err
	}
	message, err := decodeGossipMessage(payload)
	if err != nil {
		return err
	}
	gossip.clocks.recordPeerClock(conn.Peer().Party, message.clock)
	gossip.witness.acceptReport(conn.Peer(), message.report)
	return gossip.collector.acceptSignatures(conn.Peer(), message.offer.signatures, message.offer.requestedHeights)
}
