package relay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

// Log keys that were retired during a node's outage are still current in its ledger, so their holders could serve it
// another branch. After its start and after each outage, the node therefore asks its peers for successors of its log
// keys before it uses a heartbeat or a batch. If a peer proves one, the node accepts only that branch.
const (
	// minOutageDuration is the time without a heartbeat or a commit frame that counts as an outage.
	minOutageDuration      = 5 * time.Second
	successorSurveyTimeout = time.Second
	// logSuccessorSurveyTimeout can be longer, because a log node's other work does not wait for its survey.
	logSuccessorSurveyTimeout = 5 * time.Second
)

type successorSurvey struct {
	// contactAt is the arrival of the last heartbeat or commit frame, or nil.
	contactAt atomic.Pointer[time.Time]
	// mutex makes all links wait for one survey.
	mutex notify.Mutex
	// newest is the proven successor with the highest changeHeight, or nil. It applies even if no holder delivers its
	// branch. That lets no peer halt the node, except with keys that could also sign it a branch and then stop.
	newest atomic.Pointer[successor]
	// pending holds the successors whose holders are yet to be followed, newest first. It may be nil.
	pending atomic.Pointer[[]successor]
	// results wakes followSuccessors.
	results chan struct{}
}

func (survey *successorSurvey) hasRecentContact() bool {
	contactAt := survey.contactAt.Load()
	return contactAt != nil && time.Since(*contactAt) < minOutageDuration
}

// recordContact precedes the use of a heartbeat or a commit frame. After an outage it waits for a survey.
func (subscriber *Subscriber) recordContact(ctx context.Context) error {
	survey := &subscriber.survey
	if !survey.hasRecentContact() {
		if err := survey.mutex.LockContext(ctx); err != nil {
			return err
		}
		defer survey.mutex.Unlock()
		if !survey.hasRecentContact() {
			successors := subscriber.findSuccessors(ctx)
			if err := ctx.Err(); err != nil {
				return err // The next link repeats the survey, so a source cannot skip it by disconnecting.
			}
			if len(successors) > 0 {
				if subscriber.getSuccessor() == nil || successors[0].changeHeight > survey.newest.Load().changeHeight {
					survey.newest.Store(&successors[0])
				}
				survey.pending.Store(&successors)
				select {
				case survey.results <- struct{}{}:
				default:
				}
			}
		}
	}
	survey.contactAt.Store(new(time.Now()))
	return nil
}

func (subscriber *Subscriber) findSuccessors(ctx context.Context) []successor {
	ctx, cancel := context.WithTimeout(ctx, successorSurveyTimeout)
	defer cancel()
	config := &subscriber.config
	known := config.Endpoint.Membership()
	return fetchSuccessors(ctx, config.Endpoint, listFallbackSources(known, config.Self), known, config.Logger)
}

// FindNewestSuccessor asks the log nodes and the verifiers for replacements of log nodes that the membership of endpoint lacks.
// It returns the membership after the newest proven one, or nil. The result omits the parties' changes of their own nodes.
func FindNewestSuccessor(ctx context.Context, endpoint *transport.Endpoint, logger *slog.Logger) *proof.Membership {
	ctx, cancel := context.WithTimeout(ctx, logSuccessorSurveyTimeout)
	defer cancel()
	known := endpoint.Membership()
	successors := fetchSuccessors(ctx, endpoint, slices.Concat(known.LogNodes, known.ListNodes(proof.RoleVerifier)), known, logger)
	if len(successors) == 0 {
		return nil
	}
	return successors[0].membership
}

// fetchSuccessors returns one successor of known for each of peers that proves one, newest first.
func fetchSuccessors(ctx context.Context, endpoint *transport.Endpoint, peers []proof.Node, known *proof.Membership, logger *slog.Logger) []successor {
	successors := make([]successor, len(peers))
	var polls sync.WaitGroup
	for index, peer := range peers {
		polls.Go(func() {
			found, err := fetchSuccessor(ctx, endpoint, peer, known)
			if err != nil {
				logger.Debug("ask for successors of the log keys", "peer", peer.Name, "error", err)
			} else if found != nil {
				successors[index] = *found
			}
		})
	}
	polls.Wait()
	successors = slices.DeleteFunc(successors, func(candidate successor) bool { return candidate.membership == nil })
	slices.SortStableFunc(successors, func(left, right successor) int {
		return cmp.Compare(right.membership.Sequence, left.membership.Sequence)
	})
	return successors
}

// getSuccessor returns the membership that the ledger must reach next, or nil. A recovery into a later epoch voids
// the successor, because it may abandon the replacement.
func (subscriber *Subscriber) getSuccessor() *proof.Membership {
	newest, config := subscriber.survey.newest.Load(), &subscriber.config
	if newest == nil || config.Store.Height() >= newest.changeHeight || config.Endpoint.Membership().Epoch > newest.membership.Epoch {
		return nil
	}
	return newest.membership
}

// followSuccessors takes batches from each holder in turn, once. If none delivers, followFallbackSources retries all peers.
func (subscriber *Subscriber) followSuccessors(ctx context.Context) error {
	survey := &subscriber.survey
	for ctx.Err() == nil {
		pending := survey.pending.Load()
		if pending == nil || len(*pending) == 0 {
			select {
			case <-survey.results:
			case <-ctx.Done():
			}
			continue
		}
		if subscriber.getSuccessor() != nil {
			subscriber.followFallbackSource(ctx, (*pending)[0].holder, false)
		}
		survey.pending.CompareAndSwap(pending, new((*pending)[1:]))
	}
	return ctx.Err()
}

// checkLogKeys returns an error unless the log nodes of expected, or later ones, signed checkpoint. The checkpoint
// must be valid in history. expected may be nil.
func checkLogKeys(checkpoint *proof.Checkpoint, history *proof.MembershipHistory, expected *proof.Membership) error {
	if expected == nil || history.At(checkpoint.Height).HasQuorumHash(expected.GetQuorumHash()) || checkpoint.Verify(expected) == nil {
		return nil
	}
	return fmt.Errorf("the checkpoint at height=%d has log keys from before the quorum's change with hash=%s", checkpoint.Height, expected.GetQuorumHash())
}
