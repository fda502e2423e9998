package payloadsync

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

// ErasureService lets verifiers tell a log node, which has no state, what they have erased. It erases a payload once a quorum of the
// parties has reported it. The request is the result of EncodeRequest. The reply has a byte per payload, which is 1 if the node has or may yet get it.
const ErasureService = "payload-erasures/1"

const (
	minReportDelay, maxReportDelay = 500 * time.Millisecond, 30 * time.Second
	// reportLifetime exceeds the time for which a log node keeps a countersigned payload.
	reportLifetime = LogRetention + 15*time.Minute
	// A log node counts maxPartyReports of each party, and forgets all after tallyLifetime. Verifiers repeat theirs.
	maxPartyReports = 4 * maxRequestCount
	tallyLifetime   = 10 * time.Minute
)

// reportQueue passes a verifier's erasures to reportErasures. One without a channel drops them.
type reportQueue struct {
	mutex      sync.Mutex
	references []payload.Reference
	added      chan struct{}
}

func (queue *reportQueue) addErasures(erasures []payload.Erasure) {
	if queue.added == nil || len(erasures) == 0 {
		return
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, erased := range erasures {
		queue.references = append(queue.references, erased.Reference)
	}
	sendIfEmpty(queue.added, struct{}{})
}

func (queue *reportQueue) takeReferences() (references []payload.Reference) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	references, queue.references = queue.references, nil
	return references
}

// report is one request. It is repeated to all log nodes for the payloads that any of them may have, because they copy from each other.
type report struct {
	references          []payload.Reference
	startTime, nextTime time.Time
}

// reportErasures runs on a verifier. A report that is lost in a restart leaves the payload to the other verifiers, or to LogRetention.
func (keeper *Keeper) reportErasures(ctx context.Context) error {
	for reports := []*report(nil); ; {
		if len(reports) == 0 {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-keeper.reports.added:
			}
		}
		for references := keeper.reports.takeReferences(); len(references) > 0; {
			count := countRequestable(references)
			reports, references = append(reports, &report{references: references[:count], startTime: time.Now()}), references[count:]
		}
		keeper.sendReports(ctx, slices.DeleteFunc(slices.Clone(reports), func(waiting *report) bool { return time.Now().Before(waiting.nextTime) }))
		reports = slices.DeleteFunc(reports, func(sent *report) bool {
			return len(sent.references) == 0 || time.Since(sent.startTime) > reportLifetime
		})
		if err := notify.Sleep(ctx, minReportDelay); err != nil {
			return err
		}
	}
}

// sendReports removes from reports the payloads that every log node denies having, and schedules the others.
func (keeper *Keeper) sendReports(ctx context.Context, reports []*report) {
	if len(reports) == 0 {
		return
	}
	replies := transport.QueryPeers(keeper.ledger.Membership().Latest().LogNodes, func(peer proof.Node) [][]byte { return keeper.exchangeReports(ctx, peer, reports) })
	for number, sent := range reports {
		var remaining []payload.Reference
		for index, reference := range sent.references {
			if slices.ContainsFunc(replies, func(received [][]byte) bool { return len(received) <= number || received[number][index] != 0 }) {
				remaining = append(remaining, reference)
			}
		}
		sent.references, sent.nextTime = remaining, time.Now().Add(min(time.Since(sent.startTime), maxReportDelay))
	}
}

// exchangeReports returns the replies of peer up to the first failure.
func (keeper *Keeper) exchangeReports(ctx context.Context, peer proof.Node, reports []*report) (replies [][]byte) {
	_ = keeper.runtime.Endpoint.Call(ctx, peer, ErasureService, func(_ context.Context, conn *transport.Conn) error {
		for _, sent := range reports {
			if err := conn.Send(frameRequest, EncodeRequest(sent.references)); err != nil {
				return err
			}
			_, reply, err := conn.Receive(replyTimeout)
			if err != nil || len(reply) != len(sent.references) {
				return err
			}
			replies = append(replies, reply)
		}
		return nil
	})
	return replies
}

// reportTally has the parties that have reported each payload to a log node.
type reportTally struct {
	mutex       sync.Mutex
	startTime   time.Time
	parties     map[payload.Reference][]proof.PartyID
	partyCounts map[proof.PartyID]int
}

// addReport reports whether a quorum of membership has now reported reference.
func (tally *reportTally) addReport(membership *proof.Membership, party proof.PartyID, reference payload.Reference) bool {
	tally.mutex.Lock()
	defer tally.mutex.Unlock()
	if tally.parties == nil || time.Since(tally.startTime) > tallyLifetime {
		tally.startTime, tally.parties, tally.partyCounts = time.Now(), map[payload.Reference][]proof.PartyID{}, map[proof.PartyID]int{}
	}
	parties := tally.parties[reference]
	if !slices.Contains(parties, party) && tally.partyCounts[party] < maxPartyReports {
		parties = append(parties, party)
		tally.parties[reference], tally.partyCounts[party] = parties, tally.partyCounts[party]+1
	}
	if len(parties) < membership.Quorum() {
		return false
	}
	for _, reporter := range parties {
		tally.partyCounts[reporter]--
	}
	delete(tally.parties, reference)
	return true
}

func (keeper *Keeper) serveErasureReports(ctx context.Context, conn *transport.Conn) error {
	if conn.Peer().Role != proof.RoleVerifier {
		return fmt.Errorf("%s is not a verifier", conn.Peer().Name)
	}
	for {
		_, request, err := conn.Receive(idleTimeout)
		if err != nil {
			return err
		}
		references, err := DecodeRequest(request)
		if err != nil {
			return fmt.Errorf("report of erasures: %w", err)
		}
		var erased []payload.Reference
		reply, membership := make([]byte, len(references)), keeper.ledger.Membership().Latest()
		nextPosition := keeper.findNextPosition()
		for index, reference := range references {
			if _, state := keeper.Read(reference, nil); reference.Position >= nextPosition {
				reply[index] = 1
			} else if state != payload.StatePresent && !keeper.IsAwaited(reference) {
				continue
			} else if keeper.tally.addReport(membership, conn.Peer().Party, reference) {
				erased = append(erased, reference)
			} else {
				reply[index] = 1
			}
		}
		if err := keeper.eraseReported(ctx, erased); err != nil {
			return err
		}
		if err := conn.Send(frameReply, reply); err != nil {
			return err
		}
	}
}

func (keeper *Keeper) eraseReported(ctx context.Context, references []payload.Reference) error {
	if len(references) == 0 {
		return nil
	} else if err := keeper.WriteTombstones(ctx, references); err != nil {
		return err
	}
	keeper.runtime.Logger.Info("erased payloads", "count", len(references))
	lastHeight, err := keeper.ledger.FindHeightByPosition(references[len(references)-1].Position) // They are sorted now.
	keeper.ledger.EvictCachedBatches(lastHeight)
	return err
}

// findNextPosition returns the position that follows the committed batches in the store, or 0 if that is unknown.
func (keeper *Keeper) findNextPosition() proof.Position {
	header, err := keeper.ledger.ReadHeader(min(keeper.Height(), keeper.ledger.CommittedHeight()))
	if err != nil {
		return 0
	}
	return header.NextPosition()
}
