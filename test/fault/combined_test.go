package fault

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
	"github.com/vinterhall/vinterdb/proof"
)

var (
	combinedFaultCount = flag.Int("combined-faults", 0, "number of faults to inject in the network that uses all features")
	combinedLimitMiB   = flag.Int64("combined-limit-mib", nodeconfig.MinLocalMiB, "storage.max_local_mib in that network")
)

const (
	readOnlyNodeName = "party1-replica3"
	admittedParty    = "party4"
	// completeParty has neither a limit nor an archive.
	completeParty = "party3"
)

// combinedRun is the extension that uses every feature of format version 4 in one network.
type combinedRun struct {
	*Session
	archive *archivetest.S3Server
	// restoredNodes holds the names of the nodes that may still exceed their limit after a restore.
	restoredNodes sync.Map
	snapshotFeeds []*subscription
	backup        *backupDirectory
}

// TestGuaranteesHoldWithAllFeatures runs on request, because it takes minutes.
func TestGuaranteesHoldWithAllFeatures(t *testing.T) {
	if *combinedFaultCount == 0 {
		t.Skip("it needs -combined-faults N")
	}
	totals, run := NewStatistics(), &combinedRun{archive: archivetest.StartSeaweedFS(t)}
	run.archive.WaitForVolumes(t)
	t.Cleanup(func() { t.Logf("seed=%d\n%v", *seed, totals) })
	backend := newProcessBackend(t, prepareCombinedNetwork(t, run.archive.URL))
	backend.publishNodes(false)
	run.Session = NewSession(t, backend, Workload{
		ItemClientCount: 2, UsesConstraints: true, UsesCommitHint: true, UsesPayloads: true, UsesErasure: true, AddedThinkTime: 100 * time.Millisecond,
	}, totals)
	run.Network.catchUpTimeout = 3 * time.Minute // A node with an empty disk reads hundreds of objects beside the load.
	run.extension, run.backup = run, newBackupDirectory(run.Session)
	run.createFeatureTables()
	run.backup.extendNow(completeNodeName)

	random := rand.New(rand.NewPCG(*seed, 0))
	kinds := slices.Concat(CommonKinds, membershipFaultKinds, run.listRepeatableKinds())
	firstKinds := slices.Clone(kinds)
	random.Shuffle(len(firstKinds), func(i, j int) { firstKinds[i], firstKinds[j] = firstKinds[j], firstKinds[i] })
	firstKinds = slices.Insert(firstKinds, 4+random.IntN(8), Kind{"admission", 0, run.admitParty})
	run.InjectFaults(random, firstKinds, kinds, *combinedFaultCount)
	run.CheckHistory(backend.DataDirectory)
	run.requireFeatureUse()
}

// isUsedNode leaves party1 two writing nodes and the read-only one, party2 three nodes, and the other parties one.
func isUsedNode(name string) bool {
	return !slices.Contains([]string{"party3-replica2", "party3-replica3", "party4-replica2", "party4-replica3"}, name)
}

func prepareCombinedNetwork(t *testing.T, archiveURL string) cluster.Options {
	options := prepareNetwork(t, scenario{
		topologies: []cluster.Topology{{PartyCount: 4, ReplicaCount: 3, LogNodeCount: 3}}, cacheMiB: 16, historyRetention: nodeconfig.Retention(5 * time.Second),
	}, 0)
	options.ArchiveURL, options.MaxLocalMiB = archiveURL, *combinedLimitMiB
	options.EditGenesis = func(genesis *proof.Genesis) {
		genesis.Limits.ConflictWindowWrites, genesis.Limits.SchemaStepRows = 10_000, 256
		genesis.Parties = genesis.Parties[:len(genesis.Parties)-1]
		for index := range genesis.Parties {
			genesis.Parties[index].Nodes = slices.DeleteFunc(genesis.Parties[index].Nodes, func(member proof.Node) bool { return !isUsedNode(member.Name) })
		}
	}
	editCommonSettings := options.EditConfig
	options.EditConfig = func(name string, config *nodeconfig.Config) {
		editCommonSettings(name, config)
		config.SQL.IsReadOnly = name == readOnlyNodeName
		if strings.HasPrefix(name, completeParty) {
			config.Storage.ArchiveURL, config.Storage.MaxLocalMiB = "", 0
		}
	}
	return options
}

// publishNodes selects the planned nodes that are members.
func (b *processBackend) publishNodes(includesAdmittedParty bool) {
	manifest := b.Manifest
	manifest.Nodes = slices.DeleteFunc(slices.Clone(manifest.Nodes), func(member cluster.Node) bool {
		return !isUsedNode(member.Name) || member.Party == admittedParty && !includesAdmittedParty
	})
	manifest.Nodes[slices.Index(cluster.ListNames(manifest.Nodes), readOnlyNodeName)].Role = roleReadOnly
	b.manifest.Store(&manifest)
}

func (run *combinedRun) createFeatureTables() {
	for index, statement := range slices.Concat(ruledTableDefinitions, []string{offerTableDefinition}, listDocumentStatements()) {
		run.executeOnce("party1-replica1", fmt.Sprint("features-", index), statement)
	}
	run.LogEvent("loaded the documents")
	run.schemaHeight = int64(run.waitForHeightOf("party1-replica1"))
}

// waitForHeightOf returns the node's height once all replica nodes have reached it.
func (s *Session) waitForHeightOf(name string) proof.Height {
	height := s.Network.WaitForStatus(name, func(httpapi.Status) bool { return true }).Height
	for _, replica := range s.Network.listReadingNodes() {
		s.Network.WaitForStatus(replica.Name, func(status httpapi.Status) bool { return status.Height >= height })
	}
	return height
}

func (run *combinedRun) startClients(ctx context.Context, seed uint64) {
	startClient := func(timeout time.Duration, nodes []cluster.Node, bodies ...func(*attempt) error) {
		seed++
		c := run.newClient(seed, timeout)
		run.clients.Go(func() { c.runWorkload(ctx, nodes, bodies, meanThinkTime) })
	}
	for _, party := range run.Network.ListParties() {
		for _, timeout := range []time.Duration{shortClientTimeout, longClientTimeout} {
			startClient(timeout, run.replicas[party], (*attempt).readRuledRows, (*attempt).changeRuledRows, (*attempt).changeRuledRows)
			startClient(timeout, run.replicas[party], (*attempt).readRandomOffer, (*attempt).changeOffer, (*attempt).changeOffer)
			startClient(timeout, run.replicas[party], (*attempt).readRandomDocuments, (*attempt).reviseDocument)
		}
	}
	startClient(longClientTimeout, run.Network.ListNodes(roleReadOnly), (*attempt).readInAutocommit, (*attempt).readPastHeight, (*attempt).readBalances,
		(*attempt).sumItems, (*attempt).readRandomOffer, (*attempt).readRandomDocuments, (*attempt).expectReadOnlyRefusal)
	for _, runTask := range []func(context.Context, *rand.Rand){run.indexDocuments, run.followSnapshotFeeds, run.exportRepeatedly, run.backup.extendRepeatedly, run.watchLimits, run.relieveLaggingNodes} {
		seed++
		random := rand.New(rand.NewPCG(seed, 0))
		run.clients.Go(func() { runTask(ctx, random) })
	}
}

// relieveLaggingNodes slows the clients once a running node has not been ready for 15 s. Such a node gets no witnesses, and on
// a busy machine would replay little faster than the network commits.
func (run *combinedRun) relieveLaggingNodes(ctx context.Context, _ *rand.Rand) {
	const maxLagDuration, slowThinkTime = 15 * time.Second, time.Second
	defer run.catchUpThinkTime.Store(0)
	for readyTime := time.Now(); notify.Sleep(ctx, time.Second) == nil; {
		running := slices.DeleteFunc(slices.Clone(run.getProcesses().Nodes), func(member cluster.Node) bool { return !run.Network.IsRunning(member.Name) })
		if !slices.ContainsFunc(cluster.GetStatuses(ctx, running), func(result cluster.StatusResult) bool { return !result.Ready }) {
			readyTime = time.Now()
			run.catchUpThinkTime.Store(0)
		} else if time.Since(readyTime) > maxLagDuration {
			run.catchUpThinkTime.Store(int64(slowThinkTime))
			run.Statistics.AddCount("seconds with slowed clients", 1)
		}
	}
}

func (run *combinedRun) readFinalState() {
	run.LogEvent("read the ledger at each node")
	run.runAtEachNode(func(cluster.Node) []func(*attempt) error {
		return []func(*attempt) error{(*attempt).readRuledRows, func(a *attempt) error { return a.readDocuments(0, documentCount-1, 0) }}
	})
	run.LogEvent("read all documents at each node")
	run.finishSnapshotFeeds()
	run.checkOffersInFiles()
	run.auditFinalState(uint64(len(run.history.Replicas[0].Digests)))
}

// runAtEachNode runs each node's transactions in order, and all nodes at once. It repeats one that fails, because a node can
// refuse a statement for a short time without any fault.
func (s *Session) runAtEachNode(listBodies func(cluster.Node) []func(*attempt) error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), s.Network.catchUpTimeout)
	defer cancel()
	var clients errgroup.Group
	for _, replica := range s.Network.listReadingNodes() {
		c, bodies := s.newClient(0, s.Network.catchUpTimeout), listBodies(replica)
		clients.Go(func() (err error) {
			defer c.closeConnections()
			for ; len(bodies) > 0 && err == nil; bodies = bodies[1:] {
				err = cluster.WaitUntil(ctx, func() error {
					_, err := c.runTransaction(replica, bodies[0])
					return err
				})
			}
			return err
		})
	}
	require.NoError(s.t, clients.Wait())
	s.lookups.Wait()
}
