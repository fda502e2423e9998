package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/vinterhall/vinterdb/internal/dev/bench/tpcc"
	"github.com/vinterhall/vinterdb/proof"
)

// workerResult is a worker's message to the coordinator. A worker's model starts empty, so Balances and the
// quantities in Prices are changes.
type workerResult struct {
	StartTime    time.Time
	ClientError  string
	GeneratorCPU []time.Duration // at each step boundary

	// Counts and Histograms have the order of recorder.listMeasurements.
	Counts           []Counts
	Histograms       []hdrhistogram.Snapshot
	MaximumLags      []time.Duration // by second
	LongestCommitGap time.Duration
	LastCommit       time.Duration

	Tables       [tableCount]exportedSummary
	Balances     map[int64]int64
	Prices       map[int64]exportedPrice
	Orders       []order
	PriceChanges []priceChange
	KeyedCommits []keyedCommit

	WarehouseTotals, UncertainTotals map[int64]tpcc.Totals

	Buckets                 map[proof.Position]exportedBucket
	ReceiptSample           [][]byte
	FirstHeight, LastHeight proof.Height
	LastPosition            proof.Position
}

type exportedSummary struct {
	RowCount int64
	HashSum  uint64
}

func (s rowSummary) export() exportedSummary { return exportedSummary{s.rowCount, s.hashSum} }

func (s *rowSummary) addExported(other exportedSummary) {
	s.add(rowSummary{other.RowCount, other.HashSum})
}

type exportedPrice struct {
	Cents, Quantity                    int64
	Position                           proof.Position
	QuantityDecrease, QuantityIncrease int64
	PossibleCents                      []int64
}

type exportedBucket struct {
	Acknowledged [positionsPerBucket / 64]uint64
	Summary      exportedSummary
}

// listMeasurements returns every counter and histogram of a finished run, in an order that depends only on
// the plan and the target.
func (r *recorder) listMeasurements() (counts []*Counts, histograms []*latencyHistogram) {
	addAccumulator := func(a *accumulator) {
		counts, histograms = append(counts, &a.counts), append(histograms, &a.latency, &a.refusalLatency)
	}
	for stepIndex := range r.steps {
		step := &r.steps[stepIndex]
		addAccumulator(&step.writes)
		addAccumulator(&step.reads)
		addAccumulator(&step.recentWrites)
		addAccumulator(&step.oldWrites)
		for kind := range step.kinds {
			addAccumulator(&step.kinds[kind])
		}
		for index := range step.lockingByParty {
			addAccumulator(&step.writesByParty[index])
			addAccumulator(&step.lockingByParty[index])
		}
		for index := range step.lagByVerifier {
			histograms = append(histograms, &step.lagByVerifier[index])
		}
	}
	r.getSecond(r.schedule.getEnd() - 1)
	for index := range r.seconds {
		addAccumulator(&r.seconds[index].writes)
	}
	return counts, histograms
}

func (b *Benchmark) buildWorkerResult(startTime time.Time, usageSamples []usageSample) *workerResult {
	result := &workerResult{
		StartTime: startTime, LongestCommitGap: b.recorder.getLongestCommitGap(), LastCommit: b.recorder.lastCommit,
		Balances: b.model.expected.balances, Prices: map[int64]exportedPrice{}, Buckets: map[proof.Position]exportedBucket{},
		Orders: b.model.orders, PriceChanges: b.model.priceChanges, KeyedCommits: b.model.keyedCommits,
		WarehouseTotals: b.model.warehouseTotals, UncertainTotals: b.model.uncertainTotals,
		ReceiptSample: b.receipts.sample, LastHeight: b.receipts.lastHeight, LastPosition: b.receipts.lastPosition,
	}
	if b.clientErr != nil {
		result.ClientError = b.clientErr.Error()
	}
	for _, sample := range usageSamples {
		result.GeneratorCPU = append(result.GeneratorCPU, sample.generatorCPU)
	}
	counts, histograms := b.recorder.listMeasurements()
	for _, count := range counts {
		result.Counts = append(result.Counts, *count)
	}
	result.Histograms = make([]hdrhistogram.Snapshot, len(histograms))
	for index, h := range histograms {
		if h.histogram != nil {
			result.Histograms[index] = *h.histogram.Export()
		}
	}
	for _, second := range b.recorder.seconds {
		result.MaximumLags = append(result.MaximumLags, second.maximumLag)
	}
	for table, summary := range b.model.expected.tables {
		result.Tables[table] = summary.export()
	}
	for id := int64(1); id <= int64(b.options.PriceCount); id++ {
		price, uncertainty := b.model.expected.prices[id], b.model.uncertainties[id]
		result.Prices[id] = exportedPrice{
			price.cents, price.quantity, b.model.pricePositions[id], uncertainty.quantityDecrease, uncertainty.quantityIncrease, uncertainty.possibleCents,
		}
	}
	for firstPosition, bucket := range b.receipts.buckets {
		result.Buckets[firstPosition] = exportedBucket{bucket.acknowledged, bucket.summary.export()}
	}
	if samples := b.receipts.heightSamples; len(samples) > 0 {
		result.FirstHeight = samples[0].height
	}
	return result
}

// addWorkerResult has the effect of that worker's clients running in this process. It returns their error.
func (b *Benchmark) addWorkerResult(result *workerResult, usageSamples []usageSample) error {
	if err := b.recorder.addWorkerResult(result); err != nil {
		return err
	}
	for step, duration := range result.GeneratorCPU {
		usageSamples[step].generatorCPU += duration
	}
	b.model.addWorkerResult(result)
	if err := b.receipts.addWorkerResult(result); err != nil || result.ClientError == "" {
		return err
	}
	return errors.New(result.ClientError)
}

func (r *recorder) addWorkerResult(result *workerResult) error {
	counts, histograms := r.listMeasurements()
	if len(result.Counts) != len(counts) || len(result.Histograms) != len(histograms) {
		return fmt.Errorf("expected %d histograms, actual %d: the worker has another cluster.json", len(histograms), len(result.Histograms))
	}
	for index, other := range result.Counts {
		sum := counts[index]
		*sum = Counts{
			sum.Completed + other.Completed, sum.UnknownOutcomes + other.UnknownOutcomes, sum.TimedOut + other.TimedOut, sum.Refused + other.Refused,
			sum.Aborts + other.Aborts, sum.EmptyAttempts + other.EmptyAttempts, sum.RetriedErrors + other.RetriedErrors,
		}
	}
	for index, sum := range histograms {
		if snapshot := &result.Histograms[index]; len(snapshot.Counts) > 0 {
			sum.getHistogram().Merge(hdrhistogram.Import(snapshot))
		}
	}
	for index, lag := range result.MaximumLags {
		r.seconds[index].maximumLag = max(r.seconds[index].maximumLag, lag)
	}
	r.longestCommitGap, r.lastCommit = max(r.longestCommitGap, result.LongestCommitGap), max(r.lastCommit, result.LastCommit)
	return nil
}

func (m *model) addWorkerResult(result *workerResult) {
	m.orders, m.priceChanges = append(m.orders, result.Orders...), append(m.priceChanges, result.PriceChanges...)
	m.keyedCommits = append(m.keyedCommits, result.KeyedCommits...)
	for id, totals := range result.WarehouseTotals {
		m.applyEffect(&effect{warehouse: id, totals: totals}, 0)
	}
	for id, totals := range result.UncertainTotals {
		m.uncertainTotals[id] = m.uncertainTotals[id].Add(totals)
	}
	for table, summary := range result.Tables {
		m.expected.tables[table].addExported(summary)
	}
	for id, change := range result.Balances {
		m.expected.balances[id] += change
	}
	for id, price := range result.Prices {
		m.applyEffect(&effect{priceID: id, newPriceCents: price.Cents, quantityDelta: price.Quantity}, price.Position)
		sum := m.uncertainties[id]
		m.uncertainties[id] = priceUncertainty{
			sum.quantityDecrease + price.QuantityDecrease, sum.quantityIncrease + price.QuantityIncrease, append(sum.possibleCents, price.PossibleCents...),
		}
	}
}

func (l *receiptLog) addWorkerResult(result *workerResult) (err error) {
	for firstPosition, other := range result.Buckets {
		bucket := l.getBucket(firstPosition)
		for index, word := range other.Acknowledged {
			if first := firstPosition + proof.Position(64*index); bucket.acknowledged[index]&word != 0 {
				err = fmt.Errorf("two workers got a receipt for one of the positions %d to %d", first, first+63)
			}
			bucket.acknowledged[index] |= word
		}
		bucket.summary.addExported(other.Summary)
		l.receiptCount += other.Summary.RowCount
	}
	l.sample = append(l.sample, result.ReceiptSample...)
	if result.FirstHeight > 0 && (len(l.heightSamples) == 0 || result.FirstHeight < l.heightSamples[0].height) {
		l.heightSamples = []heightSample{{height: result.FirstHeight}}
	}
	l.lastHeight, l.lastPosition = max(l.lastHeight, result.LastHeight), max(l.lastPosition, result.LastPosition)
	return err
}
