package verifier

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/party/contention"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/party/partynode/partynodetest"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestSignaturesSurvivePowerLossAndAreEqualAfterDiskLoss(t *testing.T) {
	network, random := newTestNetwork(t, 1), rand.New(rand.NewPCG(1, 1))
	disk := crashfs.New()
	var oldDisk *crashfs.FS
	for round := range 8 {
		previousHeight := network.Log.Height()
		network.CommitBatches(100)
		verifier := network.startVerifier(1, disk)
		status := network.WaitForStatus(verifier, func(status httpapi.Status) bool { return status.CountersignedHeight > previousHeight })
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: round % 2 * 50, RNG: random})
		verifier.Stop()
		log, err := openSignatureLog(disk, "/data/"+signatureFileName)
		require.NoError(t, err)
		require.GreaterOrEqual(t, log.getNewest().LastHeight, status.CountersignedHeight, "a published signature was not durable")
		require.NoError(t, log.close())
		if round == 2 {
			oldDisk = disk.CrashClone(vfs.CrashCloneCfg{})
		}
	}
	var expected []proof.Countersignature
	for _, fileSystem := range []vfs.FS{disk, oldDisk, vfs.NewMem()} {
		verifier := network.startVerifier(1, fileSystem)
		actual := network.requireContiguousSignatures(verifier)
		verifier.Stop()
		if expected == nil {
			expected = actual
		}
		require.Equal(t, expected, actual)
	}
	// Intervals end at multiples of 5 batches and before multiples of 7 ms, however far replay lags.
	for index, lastHeight := range []proof.Height{5, 6, 10, 13, 15, 20, 25, 27} {
		require.Equal(t, lastHeight, expected[index].LastHeight)
	}
}

func TestQuorumFormsOnlyWithEnoughPartiesAndSurvivesRestart(t *testing.T) {
	network, disk := newTestNetwork(t, 4), vfs.NewMem()
	height := network.CommitBatches(30)
	first, second := network.startVerifier(1, disk), network.startVerifier(2, vfs.NewMem())
	status := network.WaitForStatus(first, func(status httpapi.Status) bool {
		return status.CountersignedHeight == height && status.Parties[1].CountersignedHeight == height
	})
	require.Zero(t, status.QuorumHeight)

	hasQuorum := func(status httpapi.Status) bool { return status.QuorumHeight == height }
	third := network.startVerifier(3, vfs.NewMem())
	network.WaitForStatus(first, hasQuorum)
	statement, err := verifierclient.FetchQuorumStatement(t.Context(), second.Runtime, network.Log)
	require.NoError(t, err)
	require.Equal(t, height, statement.LastHeight)

	third.Stop()
	network.CommitBatches(30)
	for name, expected := range map[string]proof.Height{"party3-verifier": height, "party4-verifier": 0} {
		idle := network.StartNode(name, proof.RoleVerifier, vfs.NewMem(), partynodetest.WaitForCancellation)
		actual, err := findMaxTransferHeight(t.Context(), idle.Runtime, network.Log)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "%s may copy only what it has signed", name)
	}
	second.Stop()
	first.Stop()
	network.WaitForStatus(network.startVerifier(1, disk), hasQuorum)
}

func TestEmptyDiskCopiesSignedHeightsAndReplaysTheRest(t *testing.T) {
	network := newTestNetwork(t, 3)
	signedHeight := network.CommitBatches(1200)
	first, second, _ := network.startVerifier(1, vfs.NewMem()), network.startVerifier(2, vfs.NewMem()), network.startVerifier(3, vfs.NewMem())
	network.WaitForStatus(second, func(status httpapi.Status) bool {
		return status.QuorumHeight == signedHeight && status.Parties[0].CountersignedHeight == signedHeight
	})
	expected := network.requireContiguousSignatures(first)
	first.Stop()
	height := network.CommitBatches(50)
	network.WaitForStatus(second, func(status httpapi.Status) bool { return status.QuorumHeight == height })

	first = network.startVerifier(1, vfs.NewMem())
	require.Equal(t, expected, network.requireContiguousSignatures(first)[:len(expected)])
	require.NotSame(t, first.Runtime, first.Current.Load(), "installing a snapshot restarts the role")
}

func TestKeyRotationDuringAnOutageSkipsNoInterval(t *testing.T) {
	network := newTestNetwork(t, 1)
	network.CommitBatches(12)
	membership := network.Log.Membership().Latest()
	nodes := slices.Clone(membership.Parties[0].Nodes)
	nodes[1].PublicKey = proof.GetPublicKey(prooftest.DeriveKey("rotated"))
	change, err := prooftest.ApproveAction(membership, proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 1, Nodes: nodes}})
	require.NoError(t, err)
	ledgertest.CommitBatch(t, network.Log, change)
	network.CommitBatches(12)
	network.WriteJSON("membership", nodeconfig.NewMembershipFile([]*proof.ConfigChange{change}))
	network.WriteKey("party1-verifier", "rotated")
	network.WriteKey("party1-verifier"+nodeconfig.PreviousKeySuffix, "party1-verifier")
	network.requireContiguousSignatures(network.startVerifier(1, vfs.NewMem()))
}

func TestAddedVerifierDoesNotAnswerForEarlierHeights(t *testing.T) {
	const name = "party1-verifier2"
	network := newTestNetwork(t, 1)
	network.CommitBatches(12)
	membership := network.Log.Membership().Latest()
	nodes := slices.Clone(membership.Parties[0].Nodes)
	nodes[1].ID, nodes[1].Name, nodes[1].PublicKey = membership.FindUnusedPartyNodeID(1), name, proof.GetPublicKey(prooftest.DeriveKey(name))
	change, err := prooftest.ApproveAction(membership, proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 1, Nodes: nodes}})
	require.NoError(t, err)
	changeHeight := ledgertest.CommitBatch(t, network.Log, change).Header.Height
	lastHeight := network.CommitBatches(12)
	network.WriteJSON("membership", nodeconfig.NewMembershipFile([]*proof.ConfigChange{change}))
	network.WriteKey(name, name)
	added := network.StartNode(name, proof.RoleVerifier, vfs.NewMem(), Run)
	network.WaitForStatus(added, func(status httpapi.Status) bool { return status.CountersignedHeight == lastHeight })

	network.replica.Endpoint.SetMembership(network.Log.Membership().Latest())
	client := verifierclient.New(verifierclient.Config{Runtime: network.replica.Runtime, Ledger: network.Log})
	signatures, err := client.ReadCountersignatures(t.Context(), changeHeight+1, 1)
	require.NoError(t, err)
	require.Equal(t, changeHeight+1, signatures[0].FirstHeight)
	for _, from := range []proof.Height{0, 1, changeHeight} {
		_, err = client.ReadCountersignatures(t.Context(), from, 1)
		require.ErrorContains(t, err, "has no countersignatures up to height=", "from=%d", from)
	}
}

func sendGossip(t *testing.T, sender, receiver partynodetest.Node, message gossipMessage) {
	clustertest.WaitUntil(t, func() error {
		return sender.Endpoint.Call(t.Context(), receiver.Self, gossipService, func(_ context.Context, conn *transport.Conn) error {
			err := conn.Send(gossipFrame, message.encode())
			if err == nil {
				_, _, err = conn.Receive(clustertest.Timeout)
			}
			return err
		})
	})
}

func TestDissentWithoutQuorumRaisesAnAlarmThatAccusesNeitherSide(t *testing.T) {
	network := newTestNetwork(t, 2)
	network.CommitBatches(12)
	honest := network.startVerifier(1, vfs.NewMem())
	signatures := network.requireContiguousSignatures(honest)
	dishonest := network.StartNode("party2-verifier", proof.RoleVerifier, vfs.NewMem(), partynodetest.WaitForCancellation)
	signAsLiar := func(statement proof.Statement) proof.Countersignature {
		return statement.Sign(dishonest.InitialMembership.GetSigningID(), dishonest.Self.ID, dishonest.PrivateKey)
	}
	badlySigned := signAsLiar(signatures[3].Statement)
	badlySigned.Signature[0] ^= 1
	signatures[1].ResultRoot[0] ^= 1
	sendGossip(t, dishonest, honest, gossipMessage{offer: signatureOffer{signatures: []proof.Countersignature{
		signAsLiar(signatures[0].Statement), signAsLiar(signatures[1].Statement), signatures[2], badlySigned,
	}}})
	status := network.WaitForStatus(honest, func(status httpapi.Status) bool { return len(status.Alarms) > 0 })
	require.EqualValues(t, 5, status.QuorumHeight)
	require.EqualValues(t, 5, status.Parties[1].CountersignedHeight)
	require.Empty(t, status.Alarms[0].EvidenceFile)
	require.Contains(t, status.Alarms[0].Message, "--from-height 6 --to-height 6")
}

func TestWitnessNeedsNoReplay(t *testing.T) {
	network := newTestNetwork(t, 2)
	witness := network.StartNode("party1-verifier", proof.RoleVerifier, vfs.NewMem(), func(ctx context.Context, runtime *node.Runtime) error {
		source, err := partynode.Open(ctx, runtime, partynode.Options{})
		if err != nil {
			return err
		}
		defer source.Close(ctx)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return source.Subscriber.Run(ctx) })
		group.Go(func() error { return verifySource(ctx, runtime, source, new(contention.Tracker)) })
		return group.Wait()
	})
	peer := network.StartNode("party2-verifier", proof.RoleVerifier, vfs.NewMem(), partynodetest.WaitForCancellation)
	otherBranch := ledgertest.OpenStore(t, peer.Genesis)
	for range 3 {
		ledgertest.CommitBatch(t, otherBranch, nil, []byte("other"))
	}
	// The checkpoint arrives once, before the ledger has reached it.
	sendGossip(t, peer, witness, gossipMessage{report: integrity.Report{Checkpoint: otherBranch.Checkpoint()}})
	network.CommitBatches(5)
	status := network.WaitForStatus(witness, func(status httpapi.Status) bool { return len(status.Alarms) > 0 })
	require.Zero(t, status.Height)
	require.Equal(t, alarmstore.KindFork, status.Alarms[0].Kind)
	require.EqualValues(t, 3, status.Alarms[0].Height)
}

func TestSignatureLogRecoversATornTailAndAbandonsABranch(t *testing.T) {
	const baseHeight, syncedCount = math.MaxUint64 - 10_000, 1000
	disk := crashfs.New()
	log, err := openSignatureLog(disk, "/log")
	require.NoError(t, err)
	var expected []proof.Countersignature
	for index := range proof.Height(syncedCount + maxUnsyncedSignatures) {
		if index == syncedCount {
			require.NoError(t, log.syncEntries())
		}
		statement := proof.Statement{Epoch: math.MaxUint64, FirstHeight: baseHeight + 2*index, LastHeight: baseHeight + 2*index + 1}
		expected = append(expected, proof.Countersignature{Statement: statement, NodeSignature: proof.NodeSignature{Node: math.MaxUint32, Signature: proof.Signature{63: 1}}})
		require.NoError(t, log.appendEntry(expected[index]))
	}
	require.Equal(t, expected[syncedCount-1], log.getNewest())
	readAll := func(fileSystem vfs.FS) []proof.Countersignature {
		log, err := openSignatureLog(fileSystem, "/log")
		require.NoError(t, err)
		signatures, err := log.readFrom(0, math.MaxInt)
		require.NoError(t, err)
		return signatures
	}
	for seed := range uint64(10) {
		crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: rand.New(rand.NewPCG(seed, 0))})
		actual := readAll(crashed)
		require.Equal(t, expected[:max(len(actual), syncedCount)], actual)
		require.NoError(t, abandonSignatures(crashed, "/log", "/", expected[300].LastHeight))
		require.Equal(t, expected[:300], readAll(crashed))
	}

	require.NoError(t, log.entries.Overwrite(7, make([]byte, signatureEntrySize)))
	_, _, err = log.findCovering(expected[7].LastHeight)
	require.Error(t, err)
	require.ErrorContains(t, log.getFailure(), "index=7")
}

func FuzzDecodeGossipMessage(f *testing.F) {
	f.Add(gossipMessage{integrity.Report{Checkpoint: &proof.Checkpoint{}}, 5, signatureOffer{make([]proof.Countersignature, 2), []proof.Height{7}}}.encode())
	f.Add([]byte{0, 1, 2, 1, '{', 0, 0, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if message, err := decodeGossipMessage(payload); err == nil {
			require.Equal(t, payload, message.encode())
		}
	})
}
