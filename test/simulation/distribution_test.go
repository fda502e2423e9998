package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
)

// requireFreshDuringPartition cuts each of cutOffNames off from all nodes except party1's verifier, which is following
// a replica node. After the takeover, no node of the party may be stale.
func (s *simulation) requireFreshDuringPartition(cutOffNames []string) {
	const settlingDuration, takeoverDuration, observedDuration = 8 * time.Second, 4 * time.Second, 8 * time.Second
	time.Sleep(settlingDuration) // The verifier closes its links to the log.
	for _, name := range cutOffNames {
		s.partition([]string{name}, s.Network.ListOtherNames(name, "party1-verifier"))
	}
	for start := time.Now(); time.Since(start) < takeoverDuration+observedDuration; time.Sleep(200 * time.Millisecond) {
		s.insertMarker(s.Network.GetNode("party2-replica1"))
		for _, result := range cluster.GetStatuses(s.t.Context(), s.listPartyNodes("party1")) {
			require.NoError(s.t, result.Err)
			require.False(s.t, result.Stale && time.Since(start) > takeoverDuration, "%s is stale after %v", result.Name, time.Since(start))
		}
	}
}

func TestNodesThatReachOnlyTheirVerifierStayFresh(t *testing.T) {
	runScenario(t, func(s *simulation) {
		replicaNames := slices.DeleteFunc(cluster.ListNames(s.listPartyNodes("party1")), func(name string) bool { return name == "party1-verifier" })
		s.requireFreshDuringPartition(replicaNames[len(replicaNames)-1:])
		s.Heal()
		s.requireFreshDuringPartition(replicaNames)
	})
}
