package clients

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/examples/trade"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func testExamples(t *testing.T, db *database) {
	_, err := db.openPool("multiStatements=true").Exec(trade.Schema)
	require.NoError(t, err)
	runExample := func(name string, arguments ...string) string {
		return db.runProgram("", clustertest.BuildBinary(t, "examples/"+name), arguments...)
	}

	db.requireCommittedReceipt(runExample("receipt", db.network.GenesisFile))

	output := runExample("retry")
	require.Equal(t, []int{3, 5}, []int{strings.Count(output, "reserved"), strings.Count(output, "sold out")}, output)
	require.Equal(t, "10", db.queryText("SELECT quantity FROM prices"))

	output = runExample("outcome", "delivery-4711")
	require.Contains(t, output, "committed at position")
	require.Equal(t, output, runExample("outcome", "delivery-4711"))
	require.Equal(t, "35", db.queryText("SELECT quantity FROM prices"))
}
