// Package bench is the self-checking load generator behind `vinterdb bench`.
// docs/reference/benchmark.md defines its workloads, figures and checks.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/proof"
)

// parallelDialCount keeps thousands of new connections from overflowing a server's listen queue.
const parallelDialCount = 32

// Benchmark is one run of a workload, with what it must remember to check the target afterwards.
type Benchmark struct {
	target        Target
	options       Options
	progress      *cli.Progress
	distributions *distributions

	// share is nil unless this process is a worker.
	share *workerShare

	// The groups from firstGroup to groupCount were loaded for this run.
	firstGroup, groupCount, runNumber int64
	// oldRows is nil unless Options.SkipsOldRows is set.
	oldRows *oldRowBounds
	// pools has an element for each party with Options.UseProduction. Otherwise all use the first.
	pools    [][stageCount]recentPool
	model    *model
	receipts *receiptLog // nil without a manifest
	quorum   int         // 0 without a manifest

	schedule *schedule
	recorder *recorder
	// clientErr is the first wrong answer or permanent error that a client got.
	clientErr error
}

// New validates options. Progress is reported on progressOutput.
func New(target Target, options Options, progressOutput io.Writer) (*Benchmark, error) {
	if len(target.parties) == 0 {
		return nil, errors.New("the target has no replica node")
	}
	options.UseConstraints = options.UseConstraints || options.UseProduction
	if err := errors.Join(options.validate(), options.assignWarehouses(int64(len(target.parties)))); err != nil {
		return nil, err
	}
	b := &Benchmark{
		target: target, options: options, progress: cli.NewProgress(progressOutput),
		distributions: newDistributions(options, target.parties), model: newModel(), pools: make([][stageCount]recentPool, len(target.parties)),
	}
	if target.manifest != nil {
		trust, err := target.manifest.LoadTrust()
		if err != nil {
			return nil, err
		}
		genesis, err := trust.ResolveKeys(nil)
		if err != nil {
			return nil, err
		}
		b.receipts, b.quorum = newReceiptLog(trust, options), genesis.Quorum()
	}
	return b, nil
}

// Run loads the data, runs the workload and checks the result. A failed check is part of the
// report, not an error. Run may be called once.
func (b *Benchmark) Run(ctx context.Context) (*Report, error) {
	if err := b.LoadData(ctx); err != nil {
		return nil, fmt.Errorf("load data: %w", err)
	}
	clients := b.createClients()
	usageSamples, err := b.runClients(ctx, clients, time.Time{})
	if err != nil {
		return nil, err
	}
	report := b.buildReport(len(clients), usageSamples)
	report.Checks = b.RunChecks(ctx)
	return report, ctx.Err()
}

func (b *Benchmark) getTrafficShare(partyIndex int) float64 {
	if b.options.Workload == TPCC {
		return 1 / float64(len(b.target.parties))
	}
	return b.target.getTrafficShare(partyIndex)
}

func (b *Benchmark) getPools(partyIndex int) *[stageCount]recentPool {
	if b.options.UseProduction {
		return &b.pools[partyIndex]
	}
	return &b.pools[0]
}

func (b *Benchmark) createClients() []*client {
	var clients []*client
	var nodeIndex int64
	var cumulativeShare float64
	var assignedCount int
	for partyIndex, party := range b.target.parties {
		throttle := new(sqlclient.Throttle)
		lastIDs := make([]atomic.Int64, len(party.dsns))
		for index := range lastIDs {
			lastIDs[index].Store(b.runNumber<<runNumberShift | nodeIndex<<nodeIndexShift)
			nodeIndex++
		}
		cumulativeShare += b.getTrafficShare(partyIndex)
		connectionCount := max(1, int(math.Round(cumulativeShare*float64(b.options.ConnectionCount)))-assignedCount)
		assignedCount += connectionCount
		for streamIndex, source := range b.options.listStreams() {
			if source.kind != workloadMix {
				connectionCount = source.connectionsPerParty
			}
			for index := range connectionCount {
				clients = append(clients, &client{
					generator: b.distributions.newGenerator(uint64(b.runNumber)<<runNumberShift|uint64(len(clients)), partyIndex),
					benchmark: b, throttle: throttle, pools: b.getPools(partyIndex), streamIndex: streamIndex, kind: source.kind,
					connectionIndex: index, dsnIndex: index % len(party.dsns), lastID: &lastIDs[index%len(lastIDs)],
				})
				if b.options.Workload == TPCC {
					clients[len(clients)-1].attachTerminal(connectionCount)
				}
			}
		}
	}
	return clients
}

func (b *Benchmark) connectClients(ctx context.Context, clients []*client) error {
	dials, ctx := errgroup.WithContext(ctx)
	dials.SetLimit(parallelDialCount)
	for index, client := range clients {
		dials.Go(func() error { return client.connect(ctx) })
		b.progress.Printf("connecting: %d of %d", index, len(clients))
	}
	return dials.Wait()
}

// runClients runs the schedule from startTime, or as soon as the clients have connected if that is later.
// It returns the resource counters at each step boundary.
func (b *Benchmark) runClients(ctx context.Context, clients []*client, startTime time.Time) ([]usageSample, error) {
	nodeMonitors := map[int]*sqlclient.Monitor{}
	defer func() {
		for _, client := range clients {
			client.disconnect()
		}
		for _, monitor := range nodeMonitors {
			monitor.Close()
		}
	}()
	for _, client := range clients {
		if dsns := b.target.parties[client.partyIndex].dsns; len(dsns) > 1 && nodeMonitors[client.partyIndex] == nil {
			monitor, err := sqlclient.StartMonitor(ctx, dsns, b.options.Timeout)
			if err != nil {
				return nil, err
			}
			nodeMonitors[client.partyIndex] = monitor
		}
		client.monitor = nodeMonitors[client.partyIndex]
	}
	if err := b.connectClients(ctx, clients); err != nil {
		return nil, err
	}
	if err := notify.Sleep(ctx, time.Until(startTime)); err != nil {
		return nil, err
	}
	verifiers := b.target.listNodes(proof.RoleVerifier)
	b.schedule = &schedule{time.Now(), b.options.Warmup, b.options.StepDuration, max(1, len(b.options.Rates))}
	b.recorder = newRecorder(b.schedule, b.options.Timeout, len(b.target.parties), len(verifiers))

	runContext, abortRun := context.WithCancelCause(ctx)
	defer abortRun(nil)
	var arrivals [][]*arrivalProcess
	for _, source := range b.options.listStreams() {
		arrivals = append(arrivals, b.createArrivalProcesses(source))
	}
	tasksByThread := make([][]*task, b.options.ThreadCount)
	for index, client := range clients {
		client.task.body = func() {
			if err := client.runOperations(runContext, arrivals[client.streamIndex][client.partyIndex]); err != nil {
				abortRun(err)
			}
		}
		thread := index % len(tasksByThread)
		tasksByThread[thread] = append(tasksByThread[thread], &client.task)
	}
	threads, clientContext := errgroup.WithContext(runContext)
	for _, tasks := range tasksByThread {
		threads.Go(func() error { return runTasks(tasks) })
	}
	var monitors sync.WaitGroup
	for index, verifier := range verifiers {
		if b.share == nil || verifier.Party == b.target.parties[b.share.partyIndex].name {
			monitors.Go(func() { b.measureLag(runContext, index, verifier, clientContext) })
		}
	}
	usageSamples := make([]usageSample, b.schedule.stepCount+1)
	for step := range usageSamples {
		monitors.Go(func() {
			b.schedule.sleepUntil(runContext, b.schedule.getStepStart(step), time.Sleep)
			usageSamples[step] = b.sampleUsage(ctx)
		})
	}
	if len(clients) > 0 {
		monitors.Go(func() { b.printProgress(runContext) })
	}
	if err := threads.Wait(); err != nil {
		abortRun(err)
	}
	b.clientErr, b.model.keyedCommits = context.Cause(runContext), sampleKeyedCommits(clients)
	monitors.Wait()
	return usageSamples, ctx.Err()
}

// createArrivalProcesses returns one process per party, all nil in a closed loop.
func (b *Benchmark) createArrivalProcesses(source stream) []*arrivalProcess {
	processes := make([]*arrivalProcess, len(b.target.parties))
	for index := 0; index < len(processes) && len(source.rates) > 0; index++ {
		share, senderIndex := 1/float64(len(processes)), index
		if source.kind == workloadMix {
			share = b.getTrafficShare(index)
		}
		if b.share != nil {
			share, senderIndex = share/float64(len(b.target.parties[index].dsns)), b.share.nodeIndex
		}
		random := b.distributions.newGenerator(^(uint64(source.kind-workloadMix)<<32 | uint64(senderIndex)), 0).random
		processes[index] = &arrivalProcess{schedule: b.schedule, rates: source.rates, share: share, random: random}
	}
	return processes
}

func (b *Benchmark) printProgress(ctx context.Context) {
	const secondsPerLine = 2
	secondCount := int((b.schedule.getEnd() - b.schedule.warmup) / time.Second)
	for elapsed := secondsPerLine; elapsed <= secondCount; elapsed += secondsPerLine {
		if !b.schedule.sleepUntil(ctx, b.schedule.warmup+time.Duration(elapsed)*time.Second, time.Sleep) {
			return
		}
		second := b.recorder.getSecondReport(elapsed - 1)
		b.progress.Printf("running: %d of %d s, %d tx/s, p99 %.1f ms", elapsed, secondCount, second.Completed, second.Latency.P99)
	}
}

func (b *Benchmark) checkAnswers(checks *Checks) {
	clientErr := b.clientErr
	if clientErr == nil && b.recorder.lastCommit == b.schedule.warmup {
		clientErr = errors.New("no transaction committed after the warm-up")
	}
	checks.addResult("answers", clientErr, "no invalid row, affected-row count or error")
}

// RunChecks compares the target with what the clients were told. Run calls it; calling it again
// after a fault shows whether anything acknowledged was lost.
func (b *Benchmark) RunChecks(ctx context.Context) Checks {
	var checks Checks
	b.checkAnswers(&checks)
	dsns, err := b.waitForFinalOutcomes(ctx, b.synchronizeReplicas)
	checks.addResult("convergence", err, "%d of %d SQL nodes are current", len(dsns), len(b.target.listDSNs()))
	b.printChecks(checks)
	if err != nil {
		return checks
	}
	if b.options.Workload == TPCC {
		checks = append(checks, b.printChecks(b.checkTPCCTables(ctx, dsns))...)
	} else {
		checks = append(checks, b.printChecks(b.checkTradeTables(ctx, dsns))...)
	}
	if b.options.UseConstraints {
		checks = append(checks, b.printChecks(b.checkConstraints(ctx, dsns))...)
	}
	if b.options.UseProduction {
		checks = append(checks, b.printChecks(b.checkConfidentiality(ctx, dsns))...)
	}
	if b.receipts != nil && b.receipts.receiptCount > 0 {
		checks = append(checks, b.printChecks(b.checkLedger(ctx, dsns))...)
	}
	return checks
}

// printChecks returns checks after printing them as progress, so that an interrupted run keeps the results that it had.
func (b *Benchmark) printChecks(checks Checks) Checks {
	for _, check := range checks {
		b.progress.PrintResult("check %s: passed=%t", check.Name, check.HasPassed)
	}
	return checks
}
