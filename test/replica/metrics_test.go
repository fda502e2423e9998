package replica_test

import (
	"fmt"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/role/replica/sibling"
)

// readStageDurations returns the total time that member has recorded for each stage of its commits.
func readStageDurations(t *testing.T, member cluster.Node) map[string]time.Duration {
	metrics, err := member.Get(t.Context(), "/metrics")
	require.NoError(t, err)
	durations := map[string]time.Duration{}
	for _, match := range regexp.MustCompile(`vinterdb_commit_stage_seconds_sum\{.*stage="(\w+)".*\} (\S+)`).FindAllStringSubmatch(string(metrics), -1) {
		seconds, err := strconv.ParseFloat(match[2], 64)
		require.NoError(t, err)
		durations[match[1]] = time.Duration(seconds * float64(time.Second))
	}
	require.Len(t, durations, int(committrace.Siblings)+1)
	return durations
}

func TestCommitStageMetricAttributesDelaysToTheirStages(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	network := startOneParty(t)
	db, origin := network.OpenDB(replicaNames[0]), network.GetNode(replicaNames[0])
	executeStatements(t, db, "CREATE TABLE items (id INT PRIMARY KEY)")
	requireStageMinimums := func(id int, minimums map[string]time.Duration) {
		before := readStageDurations(t, origin)
		executeStatements(t, db, fmt.Sprintf("INSERT INTO items VALUES (%d)", id))
		after := readStageDurations(t, origin)
		for stage, expectedMinimum := range minimums {
			require.Greater(t, after[stage]-before[stage], expectedMinimum, "stage=%s", stage)
		}
	}

	require.NoError(t, network.SignalNodes(syscall.SIGSTOP, replicaNames[1:]...))
	requireStageMinimums(-1, map[string]time.Duration{"queue": 0, "replay": 0, "siblings": sibling.MaxCommitDelay / 2})

	// The stage "deliver" is the delay above a connection's minimum. So the origin must be the fetcher, and must have sampled its connection.
	network.KillNodes(network.ListOtherNames("log1", origin.Name)...)
	for id := range 20 {
		executeStatements(t, db, fmt.Sprintf("INSERT INTO items VALUES (%d)", id))
	}
	network.Network.SetRoundTrip(replicaNames, []string{"log1"}, roundTrip)
	requireStageMinimums(-2, map[string]time.Duration{"order": roundTrip / 2, "deliver": roundTrip / 4})
}
