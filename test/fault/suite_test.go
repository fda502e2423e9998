package fault

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/cluster"
	"github.com/vinterhall/vinterdb/internal/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

var (
	faultCount       = flag.Int("faults", len(faultKinds), "number of faults to inject")
	faultsPerNetwork = flag.Int("faults-per-network", 50, "number of faults after which a network's history is checked")
	seed             = flag.Uint64("seed", 1, "seed of the fault schedules")
)

var topologies = []cluster.Topology{
	{PartyCount: 3, ReplicaCount: 2, LogNodeCount: 3},
	{PartyCount: 3, ReplicaCount: 3, LogNodeCount: 5},
}

func TestGuaranteesHoldUnderFaults(t *testing.T) {
	totals := newStatistics()
	t.Cleanup(func() { t.Logf("seed=%d\n%v", *seed, totals) })
	for index := 0; index**faultsPerNetwork < *faultCount; index++ {
		t.Run(fmt.Sprintf("network%02d", index), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(*seed, uint64(index)))
			s := newSession(t, prepareNetwork(t, index), totals)
			injector := newInjector(s, random)
			s.startClients(random.Uint64())
			injector.injectFaults(min(*faultsPerNetwork, *faultCount-index**faultsPerNetwork))
			s.stopClients()
			s.readFinalState()
			s.logEvent("checking %d transactions", len(s.history.Transactions))
			totals.addHistory(&s.history)
			for _, violation := range history.Check(&s.history) {
				t.Error(violation)
			}
			if t.Failed() {
				content, err := json.Marshal(&s.history)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(filepath.Join(s.network.DataDirectory, "history.json"), content, 0o600))
			}
		})
	}
}

func prepareNetwork(t *testing.T, index int) cluster.Options {
	binary := clustertest.BuildBinary(t, "cmd/vinterdb", "vinterdb_faults")
	directory, err := os.MkdirTemp("", "vinterdb-fault-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs and data are kept in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return cluster.Options{
		Topology: topologies[index%len(topologies)], DataDirectory: directory, Binary: binary, UseProxies: true,
		// With the default limits, so little data would never fill the conflict window or need a second backfill step.
		EditGenesis: func(genesis *proof.Genesis) {
			genesis.Limits.ConflictWindowWrites, genesis.Limits.SchemaStepRows = 1000, 4
		},
	}
}
