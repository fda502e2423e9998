package ordering

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

// BenchmarkOrder measures three log nodes and one subscriber in one process, from Submit to a verified
// checkpoint. An operation is one submission.
func BenchmarkOrder(b *testing.B) {
	for _, load := range []struct{ transactionCount, inflightCount int }{{1, 1}, {50, 40}} {
		b.Run(fmt.Sprintf("transactions=%d/inflight=%d", load.transactionCount, load.inflightCount), func(b *testing.B) {
			party := startNetwork(b, 3).connectParty("party1-replica1")
			firstHeight := party.commit()
			encoded, header, firstCPUTime := party.signSubmission(load.transactionCount, 300).Encoded, party.store.LastHeader(), readCPUNanoseconds(b)
			nextPosition := int(header.NextPosition())
			for b.Loop() {
				require.NoError(b, party.client.Submit(0, encoded))
				nextPosition += load.transactionCount
				for ; int(header.NextPosition()) <= nextPosition-load.inflightCount*load.transactionCount; header = party.store.LastHeader() {
					require.NoError(b, party.store.WaitForHeight(b.Context(), header.Height+1))
				}
			}
			totalCount := float64(b.N * load.transactionCount)
			b.ReportMetric(totalCount/b.Elapsed().Seconds(), "tx/s")
			b.ReportMetric(totalCount/float64(max(header.Height-firstHeight, proof.Height(1))), "tx/batch")
			b.ReportMetric(float64(readCPUNanoseconds(b)-firstCPUTime)/totalCount, "cpu-ns/tx")
		})
	}
}

func readCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}
