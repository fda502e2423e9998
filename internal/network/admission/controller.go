package admission

import (
	"math"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// NoDeadline is later than every reading of the clock.
	NoDeadline = time.Duration(math.MaxInt64)
	// MinWeightPerSecond is the rate that every party keeps, whatever the nodes report.
	MinWeightPerSecond = 4 << 10
	// maxHoldTime is the longest that a throttle delays one submission after the one before.
	maxHoldTime = 5 * time.Second
	// maxCreditTime is the unused time that a throttled party may make up for.
	maxCreditTime = 20 * time.Millisecond
	// rateTimeConstant averages the ordered traffic of a party.
	rateTimeConstant = 100 * time.Millisecond
	// A node that is behind reports at each sample, so its report expires sooner than that of a current node.
	behindReportLifetime  = 10 * SampleInterval
	currentReportLifetime = 3 * currentReportInterval
	// minPublishedChange is the factor by which a limit must change for ListThrottles to show it.
	minPublishedChange = 1.25
)

// Controller is a leader's state of admission. It is not safe for concurrent use.
type Controller struct {
	window     window
	reports    map[proof.NodeID]receivedReport
	accounts   map[proof.PartyID]*account
	regulators [len(policies)]regulator
	// nextUpdateTime is NoDeadline while no node is behind and no party is throttled.
	nextUpdateTime, lastUpdateTime time.Duration
	throttles                      []Throttle
}

type receivedReport struct {
	Report
	time time.Duration
}

// account is the traffic of one party.
type account struct {
	// weightRate and transactionRate are per second, as of chargeTime.
	weightRate, transactionRate float64
	chargeTime                  time.Duration
	// allowedRate is the lowest limit of the regulators, in weight per second, or 0 without one.
	allowedRate float64
	// debt is the weight that was ordered ahead of allowedRate, as of debtTime. It is negative for credit.
	debt     float64
	debtTime time.Duration
	// lastHoldTime is when allowedRate last delayed a submission.
	lastHoldTime time.Duration
}

// NewController returns a Controller that admits everything until it has reports.
func NewController() *Controller {
	controller := &Controller{
		window:  window{progress: map[proof.PartyID]progressReport{}, weightByParty: map[proof.PartyID]int{}},
		reports: map[proof.NodeID]receivedReport{}, accounts: map[proof.PartyID]*account{}, nextUpdateTime: NoDeadline,
	}
	for index, policy := range policies {
		controller.regulators[index] = regulator{policy: policy, limits: map[proof.PartyID]*limit{}, lateSince: NoDeadline, severeSince: NoDeadline}
	}
	return controller
}

// AddProgress records that a node of party has replayed the ledger up to height.
func (controller *Controller) AddProgress(now time.Duration, party proof.PartyID, height proof.Height) {
	controller.window.addProgress(now, party, height)
}

// AddReport replaces the report of an authenticated party node.
func (controller *Controller) AddReport(now time.Duration, reporter proof.NodeID, report Report) {
	controller.reports[reporter] = receivedReport{report, now}
	if report.Delay >= policies[0].behindDelay && len(controller.throttles) == 0 {
		controller.nextUpdateTime = controller.lastUpdateTime + minSampleInterval
	}
}

func (controller *Controller) getAccount(party proof.PartyID) *account {
	if controller.accounts[party] == nil {
		controller.accounts[party] = &account{}
	}
	return controller.accounts[party]
}

// GetReadyTime returns the time from which the next submission of party, with nextWeight, may be ordered, which is at least now.
// The caller asks again after AddProgress and Advance.
func (controller *Controller) GetReadyTime(now time.Duration, party proof.PartyID, nextWeight int, membership *proof.Membership) time.Duration {
	return max(controller.getAccount(party).getReadyTime(now), controller.window.getReadyTime(now, party, nextWeight, membership.Parties))
}

// Charge records that submission of party is ordered in the batch at height.
func (controller *Controller) Charge(now time.Duration, party proof.PartyID, height proof.Height, submission *proof.Submission) {
	weight, own := GetWeight(submission), controller.getAccount(party)
	controller.window.addSubmission(now, party, height, weight)
	decay := own.computeDecay(now)
	own.weightRate = own.weightRate*decay + float64(weight)/rateTimeConstant.Seconds()
	own.transactionRate = own.transactionRate*decay + float64(len(submission.Transactions))/rateTimeConstant.Seconds()
	own.chargeTime = now
	if own.allowedRate > 0 {
		own.repayDebt(now)
		own.debt = min(own.debt, 0) + float64(weight) // Debt remains only after maxHoldTime.
	}
}

func (own *account) computeDecay(now time.Duration) float64 {
	return math.Exp(-float64(now-own.chargeTime) / float64(rateTimeConstant))
}

func (own *account) repayDebt(now time.Duration) {
	own.debt = max(own.debt-own.allowedRate*(now-own.debtTime).Seconds(), -own.allowedRate*maxCreditTime.Seconds())
	own.debtTime = now
}

func (own *account) getReadyTime(now time.Duration) time.Duration {
	if own.allowedRate == 0 {
		return now
	}
	readyTime := min(own.debtTime+time.Duration(own.debt/own.allowedRate*float64(time.Second)), own.chargeTime+maxHoldTime)
	if readyTime <= now {
		return now
	}
	own.lastHoldTime = now
	return readyTime
}

// Advance adjusts the throttles if that is due, and returns the time of the next adjustment.
func (controller *Controller) Advance(now time.Duration, membership *proof.Membership) time.Duration {
	if now < controller.nextUpdateTime {
		return controller.nextUpdateTime
	}
	controller.nextUpdateTime, controller.lastUpdateTime = NoDeadline, now
	for index := range controller.regulators {
		regulator := &controller.regulators[index]
		measured := controller.summarizeReports(now, membership.Parties, &regulator.policy)
		if regulator.adjustLimits(now, measured); measured.delay >= regulator.behindDelay || len(regulator.limits) > 0 {
			controller.nextUpdateTime = now + SampleInterval
		}
	}
	controller.applyLimits(now, membership.Parties)
	return controller.nextUpdateTime
}

// summarizeReports returns the delay, and each party's cost, that more than a third of the parties report or exceed.
// So each is at most what an honest party has reported, unless more than a third lie. A missing value counts as 0.
func (controller *Controller) summarizeReports(now time.Duration, parties []proof.Party, policy *policy) (measured measurement) {
	var delays []time.Duration
	costs := make(map[proof.PartyID][]time.Duration, len(parties))
	for index := range parties {
		if report, found := controller.findFastestReport(now, &parties[index], policy); found {
			delays = append(delays, report.Delay)
			if report.Delay <= policy.maxMinorityDelay {
				measured.minorityDelay = max(measured.minorityDelay, report.Delay)
			}
			for _, entry := range report.Costs {
				costs[entry.Party] = append(costs[entry.Party], entry.Cost)
			}
		}
	}
	selectValue := func(values []time.Duration) time.Duration {
		if index := len(values) - 1 - len(parties)/3; index >= 0 {
			slices.Sort(values)
			return values[index]
		}
		return 0
	}
	measured.delay, measured.loads = selectValue(delays), make([]partyLoad, len(parties))
	for index, party := range parties {
		own, secondsPerWeight := controller.getAccount(party.ID), selectValue(costs[party.ID]).Seconds()/weightPerCost
		measured.loads[index] = partyLoad{party.ID, secondsPerWeight, own.weightRate * own.computeDecay(now) * secondsPerWeight, own.lastHoldTime}
	}
	return measured
}

func (controller *Controller) findFastestReport(now time.Duration, party *proof.Party, policy *policy) (fastest Report, found bool) {
	for index := range party.Nodes {
		report, hasReported := controller.reports[party.Nodes[index].ID]
		lifetime := currentReportLifetime
		if report.Delay >= policy.behindDelay {
			lifetime = behindReportLifetime
		}
		if hasReported && party.Nodes[index].Role == policy.role && now-report.time < lifetime && (!found || report.Delay < fastest.Delay) {
			fastest, found = report.Report, true
		}
	}
	return fastest, found
}

// applyLimits gives each party the lowest of its limits.
func (controller *Controller) applyLimits(now time.Duration, parties []proof.Party) {
	var throttles []Throttle
	for _, party := range parties {
		var lowest *limit
		for index := range controller.regulators {
			if own := controller.regulators[index].limits[party.ID]; own != nil && (lowest == nil || own.rate < lowest.rate) {
				lowest = own
			}
		}
		own := controller.getAccount(party.ID)
		if lowest == nil {
			own.allowedRate, own.debt = 0, 0
			continue
		}
		own.repayDebt(now)
		own.allowedRate = lowest.rate
		throttle := lowest.cause
		throttle.TransactionsPerSecond = uint64(math.Ceil(lowest.rate * own.transactionRate / max(1, own.weightRate)))
		throttles = append(throttles, throttle)
	}
	if !slices.EqualFunc(throttles, controller.throttles, Throttle.isSimilar) {
		controller.throttles = throttles
	}
}

func (throttle Throttle) isSimilar(other Throttle) bool {
	rate, otherRate := float64(throttle.TransactionsPerSecond), float64(other.TransactionsPerSecond)
	other.TransactionsPerSecond = throttle.TransactionsPerSecond
	return throttle == other && max(rate, otherRate) <= minPublishedChange*min(rate, otherRate)
}

// ListThrottles returns an immutable list. It changes only when a change is worth sending to every node.
func (controller *Controller) ListThrottles() []Throttle { return controller.throttles }
