package fault

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

var (
	faultCount        = flag.Int("faults", len(CommonKinds), "number of faults to inject")
	faultsPerNetwork  = flag.Int("faults-per-network", 50, "number of faults after which a network's history is checked")
	loadFaultCount    = flag.Int("load-faults", len(loadFaultKinds), "number of faults to inject under heavy load")
	loadClientCount   = flag.Int("load-clients", 24, "number of clients without think time in each network under heavy load")
	pruningFaultCount = flag.Int("pruning-faults", len(pruningFaultKinds)+2, "number of faults to inject with a short history retention")
	powerFaultCount   = flag.Int("power-faults", len(powerFaultKinds), "number of faults to inject in the networks with power losses")
	seed              = flag.Uint64("seed", 1, "seed of the fault schedules")
)

// completeNodeName keeps all history in every scenario.
const completeNodeName = "party3-replica1"

const archiveName = "party1-archive"

// scenario describes the networks of one test, which use its topologies in turn.
type scenario struct {
	faultCount, itemClientCount int
	extraKinds                  []Kind
	topologies                  []cluster.Topology
	// conflictWindowWrites is small enough for the workload to fill the window.
	conflictWindowWrites int
	cacheMiB             int
	// historyRetention applies to every replica node but one.
	historyRetention nodeconfig.Retention
	// If activatedVersion is not 0, the network starts at format version 3, the oldest that accepts writes, and activates it.
	activatedVersion uint32
	usesConstraints  bool
	// baseMiB, unless 0, replaces the default limit, which the workload never reaches.
	baseMiB int
	// usesArchive gives party1 one, so that its replica nodes read base runs too. A node that awaits a power loss runs
	// in memory, where it would not see that directory.
	usesArchive bool
}

func TestGuaranteesHoldUnderFaults(t *testing.T) {
	runScenario(t, scenario{
		faultCount: *faultCount, conflictWindowWrites: 1000,
		topologies: []cluster.Topology{{PartyCount: 3, ReplicaCount: 2, LogNodeCount: 3}, {PartyCount: 3, ReplicaCount: 3, LogNodeCount: 5}},
	})
}

// The small cache causes frequent sync points and reads from disk. With nine parties, followers of the log also stream batches.
func TestGuaranteesHoldUnderHeavyLoad(t *testing.T) {
	runScenario(t, scenario{
		faultCount: *loadFaultCount, itemClientCount: *loadClientCount, extraKinds: loadFaultKinds, conflictWindowWrites: 30_000, cacheMiB: 16,
		topologies: []cluster.Topology{{PartyCount: 3, ReplicaCount: 2, LogNodeCount: 3}, {PartyCount: 1, ReplicaCount: 3, LogNodeCount: 3}, {PartyCount: 9, ReplicaCount: 1, LogNodeCount: 5}},
	})
}

func TestGuaranteesHoldWithAShortRetention(t *testing.T) {
	runScenario(t, scenario{
		faultCount: *pruningFaultCount, itemClientCount: 6, extraKinds: pruningFaultKinds, conflictWindowWrites: 10_000, cacheMiB: 16, baseMiB: 6, usesArchive: true,
		historyRetention: nodeconfig.Retention(time.Second), topologies: []cluster.Topology{{PartyCount: 3, ReplicaCount: 2, LogNodeCount: 3}},
	})
}

func TestGuaranteesHoldAfterPowerLosses(t *testing.T) {
	runScenario(t, scenario{
		faultCount: *powerFaultCount, itemClientCount: 4, extraKinds: powerFaultKinds, conflictWindowWrites: 10_000, cacheMiB: 16, baseMiB: 2,
		historyRetention: nodeconfig.Retention(time.Second), topologies: []cluster.Topology{{PartyCount: 3, ReplicaCount: 1, LogNodeCount: 3}},
	})
}

func runScenario(t *testing.T, tested scenario) {
	t.Parallel()
	totals := NewStatistics()
	t.Cleanup(func() { t.Logf("seed=%d\n%v", *seed, totals) })
	for index := 0; index**faultsPerNetwork < tested.faultCount; index++ {
		t.Run(fmt.Sprintf("network%02d", index), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(*seed, uint64(index)))
			backend := newProcessBackend(t, prepareNetwork(t, tested, index))
			s := NewSession(t, backend, Workload{ItemClientCount: tested.itemClientCount, UsesConstraints: tested.usesConstraints, UsesPayloads: tested.activatedVersion == 0}, totals)
			if tested.activatedVersion != 0 {
				backend.activationArguments = backend.ApproveProposal("party1-replica1", "activate-format", fmt.Sprint(tested.activatedVersion))
			}
			s.InjectFaults(random, tested.extraKinds, slices.Concat(CommonKinds, tested.extraKinds), min(*faultsPerNetwork, tested.faultCount-index**faultsPerNetwork))
			s.waitForActivation(cmp.Or(tested.activatedVersion, proof.FormatVersion))
			s.CheckHistory(backend.DataDirectory)
			if runs, _ := filepath.Glob(filepath.Join(backend.DataDirectory, archiveName, "sections-*")); tested.usesArchive {
				totals.AddCount("base runs in the archive of party1", len(runs))
			}
		})
	}
}

func prepareNetwork(t *testing.T, tested scenario, index int) cluster.Options {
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
	certificate, _ := clustertest.WriteCertificate(t)
	return cluster.Options{
		Topology: tested.topologies[index%len(tested.topologies)], DataDirectory: directory, Binary: binary, UseProxies: true, CacheMiB: tested.cacheMiB,
		HistoryRetention: tested.historyRetention,
		// With the default limit, so little data would never need a second backfill step.
		EditGenesis: func(genesis *proof.Genesis) {
			genesis.Limits.ConflictWindowWrites, genesis.Limits.SchemaStepRows = tested.conflictWindowWrites, 4
			genesis.Limits.BaseMiB = cmp.Or(tested.baseMiB, genesis.Limits.BaseMiB)
			if tested.activatedVersion != 0 {
				genesis.Version, genesis.Limits = 3, genesis.Limits.ConvertToVersion(3)
			}
		},
		EditConfig: func(nodeName string, config *nodeconfig.Config) {
			if nodeName == completeNodeName && tested.historyRetention != 0 {
				config.Storage.HistoryRetention = nodeconfig.RetainAll
			}
			if tested.usesArchive && strings.HasPrefix(nodeName, "party1-") {
				config.Storage.ArchiveURL, config.Storage.MaxLocalMiB = "file://"+filepath.Join(directory, archiveName), 2048
			}
			if strings.HasSuffix(nodeName, "-replica2") {
				config.TLS = certificate
			}
		},
	}
}
