package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tidwall/btree"

	"github.com/vinterhall/vinterdb/internal/base/signature"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

var startTime = time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC)

// signatureVerifier is shared by all runs, which use the same keys.
var signatureVerifier = new(signature.Verifier)

// defect is an injected bug, which the checks must catch. All are outside the production code.
type defect string

const (
	noDefect defect = ""
	// trustsAnyDisk gives a restarted node a mark that matches its disk, which disables the restart rule.
	trustsAnyDisk defect = "trusts any disk"
	// queriesMajority lets a recovering node resume without the voters that it cannot reach.
	queriesMajority defect = "queries only a majority"
	skipsSync       defect = "skips sync"
	// resendsEarly makes an origin resend a transaction before its first submission is settled.
	resendsEarly defect = "resends early"
)

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

// verdict is what the network does with a message.
type verdict uint8

const (
	deliver verdict = iota
	drop
	// hold keeps the message until releaseHeldMessages.
	hold
)

// world is one simulated network.
type world struct {
	random     *rand.Rand
	defect     defect
	logger     *slog.Logger
	now        time.Duration
	events     *btree.BTreeG[event]
	eventCount uint64

	genesis *proof.MembershipHistory
	hosts   []*host
	origins []*origin
	checker checker
	// violation is the first failed check. It ends the run.
	violation error
	// counts records how often each fault and outcome occurred.
	counts map[string]int

	maxLatency, maxSyncDuration time.Duration
	// disorderProbability applies separately to the loss, duplication and long delay of each message.
	disorderProbability float64
	// filterMessage, if set, is applied when a log node sends a message.
	filterMessage func(sender, receiver *host, message consensus.Message) verdict
	heldMessages  []func()
}

func newWorld(seed uint64, logNodeCount int, injected defect) *world {
	return newWorldWithParties(seed, 2, logNodeCount, injected)
}

func newWorldWithParties(seed uint64, partyCount, logNodeCount int, injected defect) *world {
	genesis := prooftest.NewGenesis(partyCount, 1, logNodeCount)
	genesis.SignatureVerifier = signatureVerifier
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), defect: injected, logger: slog.New(slog.DiscardHandler),
		genesis: mustGet(proof.NewMembershipHistory(genesis)), counts: map[string]int{},
		maxLatency: time.Millisecond, maxSyncDuration: time.Millisecond,
		events: btree.NewBTreeG(func(left, right event) bool {
			return cmp.Or(cmp.Compare(left.time, right.time), cmp.Compare(left.sequence, right.sequence)) < 0
		}),
	}
	w.checker = newChecker(w)
	for _, logNode := range genesis.LogNodes {
		w.schedule(w.drawDuration(50*time.Millisecond), w.addHost(logNode, w.genesis.Latest()).start)
	}
	for _, replica := range w.genesis.Latest().ListNodes(proof.RoleReplica) {
		w.origins = append(w.origins, newOrigin(w, replica))
	}
	return w
}

func mustGet[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (w *world) reportViolation(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %s: %w", w.now, fmt.Errorf(format, arguments...))
	}
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	w.events.Set(event{w.now + max(delay, 0), w.eventCount, run})
}

// runUntil runs events until isDone or for timeout, and reports whether isDone.
func (w *world) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := w.now + timeout
	for w.violation == nil && !isDone() {
		next, found := w.events.Min()
		if !found || next.time > deadline {
			w.now = deadline
			return false
		}
		w.events.PopMin()
		w.now = next.time
		next.run()
	}
	return w.violation == nil
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }

func (w *world) drawDuration(maximum time.Duration) time.Duration {
	return 1 + time.Duration(w.random.Int64N(int64(maximum)))
}

func (w *world) drawBool(probability float64) bool { return w.random.Float64() < probability }

func drawElement[T any](w *world, elements ...T) T { return elements[w.random.IntN(len(elements))] }

// transmit runs receive zero or more times after a network delay.
func (w *world) transmit(receive func()) {
	if !w.drawBool(w.disorderProbability) {
		w.schedule(w.drawDuration(w.maxLatency), receive)
	}
	if w.drawBool(w.disorderProbability) {
		w.schedule(w.drawDuration(drawElement(w, w.maxLatency, 3*time.Second)), receive)
	}
}

// sendMessage passes message through its wire encoding. It can reach a later run of the receiver.
func (w *world) sendMessage(sender, receiver *host, message consensus.Message) {
	kind, parts := message.Encode()
	receive := func() {
		decoded := mustGet(consensus.DecodeMessage(kind, bytes.Join(parts, nil)))
		receiver.handleInput(func(core *consensus.Node) { core.HandleMessage(sender.ID, decoded) })
	}
	result := deliver
	if w.filterMessage != nil {
		result = w.filterMessage(sender, receiver, message)
	}
	switch result {
	case deliver:
		w.transmit(receive)
	case hold:
		w.heldMessages = append(w.heldMessages, receive)
	}
}

func (w *world) releaseHeldMessages() {
	for _, receive := range w.heldMessages {
		w.transmit(receive)
	}
	w.heldMessages = nil
}

// findLeader returns the running leader with the highest term, or nil.
func (w *world) findLeader() (leader *host) {
	for _, candidate := range w.hosts {
		if candidate.core != nil && candidate.core.Status().AcceptsRequests &&
			(leader == nil || candidate.core.Status().Term > leader.core.Status().Term) {
			leader = candidate
		}
	}
	return leader
}
