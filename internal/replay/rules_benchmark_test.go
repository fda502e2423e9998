package replay_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// BenchmarkRules reports the time of replay's serial stage, and the CPU time of all stages, for a transaction that
// inserts one booking. Its contract is a recent one, which gets bookingsPerContract bookings in all.
func BenchmarkRules(b *testing.B) {
	const sumRule = "(SELECT SUM(quantity) FROM bookings WHERE contract = NEW.contract) < 1000"
	for _, rule := range []struct {
		name, condition     string
		kind                policy.CheckKind
		bookingsPerContract int64
	}{
		{"none", "", 0, 3},
		{"row", "quantity > 0", policy.InsertCheck, 3},
		{"lookup", "quantity < (SELECT quantity FROM items WHERE id = NEW.contract)", policy.InsertCheck, 3},
		{"sum", sumRule, policy.InsertCheck, 3},
		{"sum of a hot contract", sumRule, policy.InsertCheck, 30},
		{"transaction", "SUM(NEW.quantity) >= SUM(OLD.quantity) GROUP BY contract", policy.TransactionCheck, 3},
	} {
		b.Run(rule.name, func(b *testing.B) {
			ledger := replaytest.New(b, replaytest.Options{State: state.Options{Directory: b.TempDir()}, DiscardsBatches: true})
			items, bookings := ledger.CreateTable(1, newItemSchema("items")), newBookingSchema("bookings")
			if rule.kind == policy.TransactionCheck {
				bookings.Policy.Transaction.GroupBy = []table.ColumnID{2}
				setRule(b, ledger, bookings, rule.kind, rule.condition[:len(rule.condition)-len(" GROUP BY contract")])
			} else if rule.condition != "" {
				setRule(b, ledger, bookings, rule.kind, rule.condition)
			}
			measureBookings(b, ledger, items, ledger.CreateTable(1, bookings), rule.bookingsPerContract)
		})
	}
}

func measureBookings(b *testing.B, ledger *replaytest.Ledger, items, bookings *table.Schema, bookingsPerContract int64) {
	const bookingsPerBatch, openBatchCount = 300, 20
	contractsPerBatch := bookingsPerBatch / bookingsPerContract
	random, contractCount, bookingCount := rand.New(rand.NewPCG(1, 6)), int64(0), int64(0)
	var executeTimes []time.Duration
	var cpuTime time.Duration
	for b.Loop() {
		var contracts []txbody.Write
		for range contractsPerBatch {
			contracts, contractCount = append(contracts, insertItem(items, contractCount, 1000, "a label of a typical length for an item")), contractCount+1
		}
		ledger.CommitWrites(1, items, contracts...)
		transactions := make([]proof.Transaction, bookingsPerBatch)
		for index := range transactions {
			write := replaytest.NewInsert(bookings, newIntegers(bookingCount, contractCount-1-random.Int64N(min(contractCount, openBatchCount*contractsPerBatch)), 1)...)
			transactions[index], bookingCount = replaytest.NewTransaction(1, ledger.NewBody(bookings, write)), bookingCount+1
		}
		submission := ledger.SignSubmission(ledger.GetReplica(1), transactions...)
		cpuTime -= getCPUTime(b)
		result := ledger.AppendBatch(submission)
		cpuTime += getCPUTime(b)
		require.True(b, result.Outcomes[bookingsPerBatch-1].IsCommitted())
		executeTimes = append(executeTimes, result.Durations.Execute)
	}
	slices.Sort(executeTimes)
	b.ReportMetric(float64(executeTimes[len(executeTimes)/2])/bookingsPerBatch, "median-serial-ns/tx")
	b.ReportMetric(float64(cpuTime)/float64(bookingCount), "cpu-ns/tx")
}
