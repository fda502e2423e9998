package mainjob

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/bench"
	"github.com/vinterhall/vinterdb/internal/dev/bench/tpcc"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestTPCCChecksFindInjectedViolations(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 2, ReplicaCount: 1, LogNodeCount: 1}})
	options := newBenchOptions()
	options.Workload, options.TPCCScale, options.Rates = bench.TPCC, tpcc.Scale{ItemCount: 1000, CustomersPerDistrict: 30}, []int{100}
	benchmark, _, _ := runDistributedBenchmark(t, &network.Manifest, options)

	conn := network.Dial("party1-replica1", sqlclient.Options{})
	const firstLine, firstOrder = "ol_w_id = 1 AND ol_d_id = 1 AND ol_o_id = 1 AND ol_number = 1", "o_w_id = 1 AND o_d_id = 1 AND o_id = 1"
	for _, violation := range []struct {
		table, column, condition string
		// Without inject and undo, the column is increased by 1.
		inject, undo string
		expected     []string
	}{
		{"warehouse", "w_ytd", "w_id = 2", "", "", []string{"condition 1:", "condition 8:", `"totals"`}},
		{"district", "d_ytd", "d_id = 3", "", "", []string{"condition 1:", "condition 9:"}},
		{"district", "d_next_o_id", "TRUE", "", "", []string{"= max(o_id)", "= max(no_o_id)"}},
		{"new_order", "no_o_id", "no_o_id % 2 = 0", "-no_o_id", "-no_o_id", []string{"condition 3:", "condition 5:"}},
		{"orders", "o_ol_cnt", firstOrder, "", "", []string{"condition 4:", "condition 6:"}},
		{"orders", "o_carrier_id", firstOrder, "NULL", "1", []string{"condition 5:", "condition 7:"}},
		{"order_line", "ol_delivery_d", firstLine, "NULL", "NOW()", []string{"condition 7:"}},
		{"order_line", "ol_amount", firstLine, "", "", []string{"condition 10:", "condition 12:"}},
		{"history", "h_amount", "h_id = 31", "", "", []string{"condition 8:", "condition 9:", "condition 10:"}},
		{"customer", "c_delivery_cnt", "c_id = 1", "", "", []string{"condition 11:", `"totals"`}},
		{"customer", "c_ytd_payment", "c_id = 1", "", "", []string{"condition 12:"}},
		{"customer", "c_payment_cnt", "c_id = 1", "", "", []string{"c_payment_cnt ="}},
		{"stock", "s_quantity", "s_i_id = 1", "", "", []string{"s_quantity ="}},
		{"stock", "s_ytd", "s_i_id = 1", "", "", []string{"s_ytd ="}},
		{"stock", "s_order_cnt", "s_i_id = 1", "", "", []string{"s_order_cnt ="}},
		{"stock", "s_remote_cnt", "s_i_id = 1", "", "", []string{"s_remote_cnt ="}},
	} {
		if violation.inject == "" {
			violation.inject, violation.undo = violation.column+" + 1", violation.column+" - 1"
		}
		setColumn := func(value string) {
			_, err := conn.Exec(fmt.Sprintf("UPDATE bench_tpcc_%s SET %s = %s WHERE %s", violation.table, violation.column, value, violation.condition))
			require.NoError(t, err)
		}
		setColumn(violation.inject)
		actual := benchmark.RunChecks(t.Context()).Err()
		for _, expected := range violation.expected {
			require.ErrorContains(t, actual, expected, violation.column)
		}
		setColumn(violation.undo)
	}
	options.ReuseData, options.UseTextProtocol = true, true
	runBenchmark(t, &network.Manifest, options)
}
