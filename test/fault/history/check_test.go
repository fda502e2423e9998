package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newRead(key Key, height uint64, elements ...int64) Operation {
	return Operation{Key: key, Elements: elements, Label: Label{Height: height}}
}

func newAppend(key Key, value int64) Operation { return Operation{Key: key, Appended: value} }

// buildHistory commits one transaction per argument, 10 s apart. The one at index i has the ID and
// position i+1 and the height i+2. Its reads are taken as given.
func buildHistory(operations ...[]Operation) *History {
	history := &History{FinalLists: map[Key][]int64{}, Replicas: []ReplicaState{{Node: "a1", Party: "a"}, {Node: "b1", Party: "b"}}}
	digests := []string{"digest1"}
	var entries []LedgerEntry
	for index, transactionOperations := range operations {
		entries = append(entries, LedgerEntry{uint64(index + 1), uint64(index + 2), fmt.Sprint("hash", index), true})
		digests = append(digests, fmt.Sprint("digest", index+2))
		start := time.Duration(index) * 10 * time.Second
		history.Transactions = append(history.Transactions, &Transaction{
			ID: int64(index + 1), Party: "a", Node: "a1", Start: start, End: start + time.Millisecond, Outcome: Committed,
			Receipt: &Receipt{entries[index], digests[index+1]}, Operations: transactionOperations,
		})
		for _, operation := range transactionOperations {
			if operation.Appended != 0 {
				old := history.FinalLists[operation.Key]
				history.FinalLists[operation.Key] = append(slices.Clone(old), operation.Appended)
				history.FeedChanges = append(history.FeedChanges, FeedChange{uint64(index + 1), operation.Key, old, history.FinalLists[operation.Key]})
			}
		}
	}
	for index := range history.Replicas {
		replica := &history.Replicas[index]
		replica.Entries, replica.Digests, replica.Rows = slices.Clone(entries), slices.Clone(digests), []string{"row"}
		replica.AbortReasons = make([]string, len(entries))
		replica.Countersignatures = []Countersignature{{1, 1, "first"}, {2, 2, "second"}, {3, uint64(len(digests)), "third"}}
	}
	return history
}

func buildValidHistory() *History {
	history := buildHistory(
		[]Operation{newRead(1, 1), newAppend(1, 10), newAppend(2, 11)},
		[]Operation{newAppend(1, 20), newRead(1, 2, 10, 20)},
		nil,
		[]Operation{newRead(1, 4, 10, 20), newRead(2, 4, 11)},
		nil,
	)
	history.Transactions[2].Transfer = &Transfer{Source: 0, Destination: 1, Amount: 30}
	history.Transactions[4].Balances = &BalanceRead{Minimum: 51, Balances: map[int64]int64{1: 80}, Label: Label{Height: 5}}
	history.SignatureSamples = map[string][]Countersignature{"b": {{2, 2, "second"}}}
	history.Exports = []Export{{Height: 2, Lists: map[Key][]int64{1: {10}, 2: {11}}}}
	return history
}

// addDamageWithAlarm returns a replica node's copy of a justified alarm.
func addDamageWithAlarm(history *History) *Alarm {
	history.Damages = []Damage{{Node: "a-verifier", RelayNodes: []string{"a1"}, Start: 10 * time.Second, End: 20 * time.Second}}
	history.Alarms = []Alarm{{Node: "a1", Kind: "corrupt_state", Subject: "a-verifier table trade.lists", Message: "a-verifier", SeenAt: 19 * time.Second}}
	return &history.Alarms[0]
}

// addMisbehaviorWithAlarm returns a justified alarm.
func addMisbehaviorWithAlarm(history *History) *Alarm {
	history.Misbehaviors = []Misbehavior{{AlarmKind: "wrong_state", SubjectPrefix: "a-verifier", Start: 10 * time.Second, End: 20 * time.Second}}
	history.Alarms = []Alarm{{Node: "b1", Kind: "wrong_state", Subject: "a-verifier, reported by b-verifier", SeenAt: 19 * time.Second}}
	return &history.Alarms[0]
}

// addSkewWithAlarm returns a replica node's copy of a justified alarm.
func addSkewWithAlarm(history *History) *Alarm {
	history.VerifierCount = 3
	for _, verifier := range []string{"a-verifier", "b-verifier"} {
		history.ClockSkews = append(history.ClockSkews, ClockSkew{verifier, -time.Hour, 10 * time.Second, 20 * time.Second})
	}
	history.Alarms = []Alarm{{Node: "a1", Kind: "clock_skew", Subject: "log, reported by a-verifier", ClockReading: 15*time.Second - time.Hour}}
	return &history.Alarms[0]
}

func requireViolation(t *testing.T, history *History, expected Guarantee, expectedDetail string) {
	t.Helper()
	actual := slices.DeleteFunc(Check(history), func(violation Violation) bool { return violation.Guarantee != expected })
	require.Contains(t, fmt.Sprint(actual), expectedDetail, "all violations: %v", Check(history))
}

func TestValidHistoriesPass(t *testing.T) {
	for name, edit := range map[string]func(*History){
		"unchanged":                     func(*History) {},
		"unknown but applied":           func(h *History) { h.Transactions[0].Outcome, h.Transactions[0].Receipt = Unknown, nil },
		"alarm for real skew":           func(h *History) { addSkewWithAlarm(h) },
		"alarm for a real misbehavior":  func(h *History) { addMisbehaviorWithAlarm(h) },
		"alarm for real damage":         func(h *History) { addDamageWithAlarm(h) },
		"relayed alarm without a table": func(h *History) { addDamageWithAlarm(h).Subject = "a-verifier, reported by a-verifier" },
		"read before a look-up": func(h *History) {
			h.Transactions[2].WasLookedUp, h.Transactions[2].LookupEnd, h.Transactions[3].Operations[0].Height = true, 31*time.Second, 3
		},
		"old read, but stale": func(h *History) {
			h.Transactions[3].Operations = []Operation{{Key: 1, Label: Label{Height: 1, IsStale: true}}}
		},
		"cut off for only 1 s": func(h *History) { h.CutOffs = []CutOff{{"a1", 29 * time.Second, 31 * time.Second}} },
	} {
		history := buildValidHistory()
		edit(history)
		require.Empty(t, Check(history), name)
	}
}

func TestInjectedAnomaliesFormCycles(t *testing.T) {
	for name, transactions := range map[string][][]Operation{
		"lost update":               {{newRead(1, 1), newAppend(1, 10)}, {newRead(1, 1), newAppend(1, 20)}},
		"write skew on absent rows": {{newRead(2, 1), newAppend(1, 10)}, {newRead(1, 1), newAppend(2, 20)}},
		"read skew":                 {{newAppend(1, 10), newAppend(2, 11)}, {newRead(1, 1), newRead(2, 2, 11)}},
		"intermediate read":         {{newAppend(1, 10), newAppend(1, 11)}, {newRead(1, 2, 10)}},
		"circular information flow": {{newAppend(1, 10), newRead(2, 3, 20)}, {newAppend(2, 20), newRead(1, 2, 10)}},
		"long fork": {
			{newAppend(1, 10)}, {newAppend(2, 20)}, {newRead(1, 2, 10), newRead(2, 2)}, {newRead(1, 1), newRead(2, 3, 20)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireViolation(t, buildHistory(transactions...), Serializable, "dependency cycle")
		})
	}
	writeCycle := buildHistory([]Operation{newAppend(1, 10), newAppend(2, 11)}, []Operation{newAppend(1, 20), newAppend(2, 21)})
	slices.Reverse(writeCycle.FinalLists[2])
	requireViolation(t, writeCycle, Serializable, "-ww(key=2)->")
}

func TestInjectedViolationsAreFound(t *testing.T) {
	for name, test := range map[string]struct {
		expected       Guarantee
		expectedDetail string
		inject         func(h *History)
	}{
		"lost write":            {Saved, "lacks element=20", func(h *History) { h.FinalLists[1] = []int64{10} }},
		"truncated ledger":      {Saved, "ledger ends", func(h *History) { h.Replicas[0].Entries = h.Replicas[0].Entries[:4] }},
		"replaced transaction":  {Saved, "but the ledger has", func(h *History) { h.Transactions[1].Receipt.TransactionHash = "other" }},
		"missing receipt":       {Saved, "no receipt", func(h *History) { h.Transactions[1].Receipt = nil }},
		"applied abort":         {TruthfulOutcome, "holds element=20", func(h *History) { h.Transactions[1].Outcome = Aborted }},
		"applied refusal":       {TruthfulOutcome, "holds element=20", func(h *History) { h.Transactions[1].Outcome = Refused }},
		"applied not_committed": {TruthfulOutcome, "holds element=20", func(h *History) { h.Transactions[1].Outcome = NotCommitted }},
		"invented element":      {TruthfulOutcome, "no client appended", func(h *History) { h.FinalLists[3] = []int64{10} }},
		"unsettled outcome":     {TruthfulOutcome, "never settled", func(h *History) { h.Transactions[2].Outcome = Unknown }},
		"shared receipt":        {TruthfulOutcome, "got the receipt of", func(h *History) { h.Transactions[4].Receipt = h.Transactions[3].Receipt }},
		"repeated append":       {AppliedOnce, "twice", func(h *History) { h.FinalLists[1] = []int64{10, 20, 20} }},
		"repeated transaction":  {AppliedOnce, "positions 1 and 5", func(h *History) { h.Replicas[0].Entries[4].TransactionHash = "hash0" }},
		"partial transaction":   {AppliedOnce, "in part", func(h *History) { h.Transactions[0].Outcome, h.FinalLists[2] = Unknown, nil }},
		"dirty read":            {Serializable, "no prefix", func(h *History) { h.Transactions[3].Operations[1].Elements = []int64{11, 99} }},
		"own write missing":     {Serializable, "own appends", func(h *History) { h.Transactions[1].Operations[1].Elements = []int64{10} }},
		"phantom reservation":   {Serializable, "reservations", func(h *History) { h.Transactions[3].ReservationCount = ReservationLimit + 1 }},
		"reordered appends":     {LedgerOrder, "before that of", func(h *History) { slices.Reverse(h.FinalLists[1]) }},
		"ignored guard":         {LedgerOrder, "moved 51", func(h *History) { h.Transactions[2].Transfer.Amount = 51 }},
		"different digest":      {Identical, "height 3", func(h *History) { h.Replicas[1].Digests[2] = "other" }},
		"digest changed later":  {Identical, "state digest", func(h *History) { h.Transactions[0].Receipt.StateDigest = "other" }},
		"different outcome":     {Identical, "position 2", func(h *History) { h.Replicas[1].Entries[1].IsCommitted = false }},
		"different reason":      {Identical, "abort reason 2", func(h *History) { h.Replicas[1].AbortReasons[1] = "conflict" }},
		"different rows":        {Identical, "result row", func(h *History) { h.Replicas[1].Rows = nil }},
		"missing height":        {ExactHeight, "without a height", func(h *History) { h.Transactions[0].Operations[0].Height = 0 }},
		"height too low":        {ExactHeight, "visible=true", func(h *History) { h.Transactions[3].Operations[0].Height = 2 }},
		"height too high":       {ExactHeight, "visible=false", func(h *History) { h.Transactions[3].Operations[0].Elements = []int64{10} }},
		"missing index entry":   {ExactHeight, "balances", func(h *History) { h.Transactions[4].Balances.Balances = nil }},
		"own commit unread":     {ReadYourWrites, "height=3", func(h *History) { h.Transactions[3].Operations[0].Height = 3 }},
		"old read elsewhere": {BoundedStaleness, "height=3", func(h *History) {
			h.Transactions[3].Party, h.Transactions[3].Operations[0].Height = "b", 3
		}},
		"unlabeled while cut off":      {CutOffIsStale, "stale label", func(h *History) { h.CutOffs = []CutOff{{"a1", 25 * time.Second, 35 * time.Second}} }},
		"commit while cut off":         {CutOffIsStale, "got a receipt", func(h *History) { h.CutOffs = []CutOff{{"a1", 15 * time.Second, 25 * time.Second}} }},
		"fork alarm":                   {NoFalseAlarm, "fork", func(h *History) { addSkewWithAlarm(h).Kind = "fork" }},
		"alarm after a misbehavior":    {NoFalseAlarm, "wrong_state", func(h *History) { addMisbehaviorWithAlarm(h).SeenAt += 2 * time.Second }},
		"alarm about an honest node":   {NoFalseAlarm, "wrong_state", func(h *History) { addMisbehaviorWithAlarm(h).Subject = "b-verifier" }},
		"alarm of another misbehavior": {NoFalseAlarm, "fork", func(h *History) { addMisbehaviorWithAlarm(h).Kind = "fork" }},
		"signature before admission":   {NeverSkipped, "from height=2", func(h *History) { h.AdmissionHeights = map[string]uint64{h.Replicas[0].Party: 1} }},
		"alarm before the skew":        {NoFalseAlarm, "clock_skew", func(h *History) { addSkewWithAlarm(h).ClockReading -= 6 * time.Second }},
		"alarm after the skew":         {NoFalseAlarm, "clock_skew", func(h *History) { addSkewWithAlarm(h).ClockReading += 7 * time.Second }},
		"alarm with a right clock":     {NoFalseAlarm, "clock_skew", func(h *History) { addSkewWithAlarm(h).Subject = "log, reported by c-verifier" }},
		"skew of a minority":           {NoFalseAlarm, "clock_skew", func(h *History) { addSkewWithAlarm(h); h.VerifierCount = 4 }},
		"skews that disagree":          {NoFalseAlarm, "clock_skew", func(h *History) { addSkewWithAlarm(h); h.ClockSkews[1].Offset = time.Hour }},
		"alarm without skew":           {NoFalseAlarm, "clock_skew", func(h *History) { h.Alarms = []Alarm{{Kind: "clock_skew"}} }},
		"alarm about an intact node":   {NoFalseAlarm, "corrupt_state", func(h *History) { addDamageWithAlarm(h).Subject = "a1" }},
		"alarm at another party":       {NoFalseAlarm, "corrupt_state", func(h *History) { addDamageWithAlarm(h).Node = "b1" }},
		"alarm before the damage":      {NoFalseAlarm, "corrupt_state", func(h *History) { addDamageWithAlarm(h).SeenAt = time.Second }},
		"alarm after the repair":       {NoFalseAlarm, "corrupt_state", func(h *History) { addDamageWithAlarm(h).SeenAt = time.Minute }},
		"contradicted signature":       {NoFalseAlarm, "corrupt_state", func(h *History) { addDamageWithAlarm(h).Subject = "countersignatures of a-verifier" }},
		"reservation without a receipt": {Saved, "no receipt", func(h *History) {
			h.Transactions = append(h.Transactions, &Transaction{Outcome: Committed, ChangesReservation: true})
		}},
		"looked-up commit unread": {ReadYourWrites, "height=3", func(h *History) {
			h.Transactions[2].WasLookedUp, h.Transactions[2].LookupEnd, h.Transactions[3].Operations[0].Height = true, 29*time.Second, 3
		}},
		"skipped interval": {NeverSkipped, "from height=2", func(h *History) {
			h.Replicas[0].Countersignatures = slices.Delete(h.Replicas[0].Countersignatures, 1, 2)
		}},
		"widened interval": {NeverSkipped, "another node's", func(h *History) { h.Replicas[0].Countersignatures = []Countersignature{{1, 6, "all"}} }},
		"unsigned end":     {NeverSkipped, "heights 3 to 6", func(h *History) { h.Replicas[0].Countersignatures = h.Replicas[0].Countersignatures[:2] }},
		"skipped event":    {CompleteFeed, "follows", func(h *History) { h.FeedChanges = h.FeedChanges[1:] }},
		"repeated event":   {CompleteFeed, "follows", func(h *History) { h.FeedChanges = append(h.FeedChanges, h.FeedChanges[2]) }},
		"reordered events": {CompleteFeed, "follows position=2", func(h *History) { slices.Reverse(h.FeedChanges[1:]) }},
		"wrong position":   {CompleteFeed, "has the append", func(h *History) { h.FeedChanges[2].Position++ }},
		"truncated feed":   {CompleteFeed, "final list", func(h *History) { h.FeedChanges = h.FeedChanges[:2] }},
		"omitted row":      {Auditable, "visible=false", func(h *History) { delete(h.Exports[0].Lists, 2) }},
		"invented row":     {Auditable, "no prefix", func(h *History) { h.Exports[0].Lists[3] = []int64{1} }},
		"second statement": {SignedOnce, "now has", func(h *History) { h.Replicas[1].Countersignatures[1].Signature = "other" }},
	} {
		t.Run(name, func(t *testing.T) {
			history := buildValidHistory()
			test.inject(history)
			requireViolation(t, history, test.expected, test.expectedDetail)
		})
	}
}

// hasSerialOrder searches all orders of the remaining transactions for one that explains their reads and the final lists.
func hasSerialOrder(remaining [][]Operation, lengths [3]int, finalLists map[Key][]int64) bool {
	for index, operations := range remaining {
		nextLengths, isPossible := lengths, true
		for _, operation := range operations {
			list, length := finalLists[operation.Key], nextLengths[operation.Key]
			if operation.Appended != 0 {
				isPossible = isPossible && list[length] == operation.Appended
				nextLengths[operation.Key]++
			} else {
				isPossible = isPossible && slices.Equal(list[:length], operation.Elements)
			}
		}
		if isPossible && hasSerialOrder(slices.Delete(slices.Clone(remaining), index, index+1), nextLengths, finalLists) {
			return true
		}
	}
	return len(remaining) == 0
}

// The simulated database reads from old snapshots and never validates, so only some of its histories are serializable.
func TestSerializabilityCheckEqualsExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	resultCounts := map[bool]int{}
	for range 3000 {
		snapshots := make([][3][]int64, 1)
		transactions := make([][]Operation, 5)
		for index := range transactions {
			view, next := snapshots[max(0, index-random.IntN(3))], snapshots[index]
			for step := range 1 + random.IntN(3) {
				key, value := Key(random.IntN(3)), int64(10*index+step+1)
				operation := newRead(key, 1, view[key]...)
				if random.IntN(2) == 0 {
					operation = newAppend(key, value)
					view[key], next[key] = append(slices.Clip(view[key]), value), append(slices.Clip(next[key]), value)
				}
				transactions[index] = append(transactions[index], operation)
			}
			snapshots = append(snapshots, next)
		}
		history := buildHistory(transactions...)
		expected := hasSerialOrder(transactions, [3]int{}, history.FinalLists)
		actual := !slices.ContainsFunc(Check(history), func(violation Violation) bool { return violation.Guarantee == Serializable })
		require.Equal(t, expected, actual, "%+v", transactions)
		resultCounts[expected]++
	}
	require.Greater(t, min(resultCounts[true], resultCounts[false]), 300)
}

type injectedViolation struct {
	expected       Guarantee
	expectedDetail string
	inject         func(transactions []*Transaction)
}

// requireInjectedViolations injects each violation in a history of its own, which must be valid without it.
func requireInjectedViolations(t *testing.T, buildValidHistory func() *History, violations map[string]injectedViolation) {
	require.Empty(t, Check(buildValidHistory()))
	for name, violation := range violations {
		t.Run(name, func(t *testing.T) {
			history := buildValidHistory()
			violation.inject(history.Transactions)
			requireViolation(t, history, violation.expected, violation.expectedDetail)
		})
	}
}
