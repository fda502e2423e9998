package integrity

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// newTestForkDetector returns the detector of a ledger whose batchCount batches each hold body.
func newTestForkDetector(t testing.TB, body string, batchCount int) *ForkDetector {
	return newDetectorFromGenesis(t, prooftest.NewGenesis(3, 1, 1), body, batchCount)
}

// newVersion3Genesis has one log node, which a quorum can replace only below format version 4.
func newVersion3Genesis() *proof.Genesis {
	genesis := prooftest.NewGenesis(3, 1, 1)
	prooftest.SetFormatVersion(genesis, 3)
	return genesis
}

func newDetectorFromGenesis(t testing.TB, genesis *proof.Genesis, body string, batchCount int) *ForkDetector {
	store := ledgertest.OpenStore(t, genesis)
	for range batchCount {
		ledgertest.CommitBatch(t, store, nil, []byte(body))
	}
	return openTestDetector(t, genesis, store, "party1-verifier", nil)
}

func openTestDetector(t testing.TB, genesis *proof.Genesis, store *ledger.Store, keyName string, peerAddresses map[string]string) *ForkDetector {
	chain, key, logger := anchor.GetChain(store.Membership()), prooftest.DeriveKey(keyName), slog.New(slog.DiscardHandler)
	endpoint, err := transport.NewEndpoint(transport.Options{PrivateKey: key, Membership: chain.Membership, PeerAddresses: peerAddresses})
	require.NoError(t, err)
	alarms, err := alarmstore.Open(vfs.NewMem(), "/alarms", logger, time.Now)
	require.NoError(t, err)
	runtime := &node.Runtime{Endpoint: endpoint, Alarms: alarms, Logger: logger, FS: vfs.NewMem(), Now: time.Now}
	runtime.Config = nodeconfig.Config{KeyFile: filepath.Join(t.TempDir(), "key"), DataDirectory: "/data", Machine: nodeconfig.Machine{FS: runtime.FS}}
	require.NoError(t, durable.MakeDirectory(runtime.FS, "/data"))
	runtime.Identity = nodeconfig.Identity{Genesis: genesis, Knowledge: anchor.Knowledge{Chain: chain}, KeyCreatedAt: proof.NewTimestamp(time.Now())}
	runtime.Self, _ = chain.Membership.FindNodeByKey(proof.GetPublicKey(key))
	detector, err := loadForkDetector(t.Context(), runtime, store, nil)
	require.NoError(t, err)
	return detector
}

func TestForkStopsWritesOnBothBranchesDespiteAcknowledgement(t *testing.T) {
	longer, shorter := newTestForkDetector(t, "one", 5), newTestForkDetector(t, "other", 3)
	require.True(t, shorter.AcceptReport(proof.Node{}, longer.NewReporter(proof.Node{}).BuildReport()))
	require.False(t, shorter.IsForked())
	for range 2 {
		longer.AcceptReport(proof.Node{}, shorter.NewReporter(proof.Node{}).BuildReport())
		shorter.AcceptReport(proof.Node{}, longer.NewReporter(proof.Node{}).BuildReport())
	}
	for _, detector := range []*ForkDetector{longer, shorter} {
		alarms := detector.runtime.Alarms.List()
		require.Len(t, alarms, 1)
		require.Len(t, detector.notices, 1)
		require.NoError(t, detector.runtime.Alarms.Acknowledge(alarms[0].ID))
		require.True(t, detector.IsForked())
	}
}

func TestForkUnderRetiredKeysOnlyRaisesAnAlarm(t *testing.T) {
	for _, isRetirementKnown := range []bool{true, false} {
		detector, foreign := newDetectorFromGenesis(t, newVersion3Genesis(), "one", 5), newDetectorFromGenesis(t, newVersion3Genesis(), "other", 3).store.Checkpoint()
		if !isRetirementKnown {
			detector.CheckCheckpoint(foreign)
			require.True(t, detector.IsForked(), "a node that is catching up still takes the keys as current")
		}
		replacement := proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(99, "log2", proof.RoleLog, 0)}
		change, err := prooftest.ApproveAction(detector.store.Membership().Latest(), proof.ConfigAction{ReplaceLogNode: &replacement})
		require.NoError(t, err)
		ledgertest.CommitBatch(t, detector.store, change)
		detector.runtime.Endpoint.SetMembership(detector.store.Membership().Latest())
		if isRetirementKnown {
			detector.CheckCheckpoint(foreign)
			require.Equal(t, alarmstore.KindRetiredKeyFork, detector.runtime.Alarms.List()[0].Kind)
		}
		require.False(t, detector.IsForked())
	}
}

// Without the log's keys, no report raises an alarm, stops writes or starts a recovery.
func FuzzAcceptReport(f *testing.F) {
	detector := newTestForkDetector(f, "one", 5)
	forged := *detector.store.Checkpoint()
	forged.Root[0] ^= 1
	f.Add(Report{Checkpoint: detector.store.Checkpoint()}.Append(nil))
	f.Add(Report{notices: [][]byte{append([]byte{noticeLegacyBranch}, `{"changes":[null],"statement":{}}`...)}}.Append(nil))
	f.Add(Report{&forged, [][]byte{
		append([]byte{noticeEvidence}, `{"type":"evidence","version":1,"fork":{}}`...),
		append([]byte{noticeStatement}, `{"epoch":2,"key_changes":[{"epoch":1,"sequence":1,"action":{"change_branch":{"surviving_height":1}}}]}`...),
		append([]byte{noticeAnchor}, `{"type":"anchor","version":1,"party":1,"issued_at":1}`...),
		append([]byte{noticeAuthorizedRecovery}, `{"chain":[],"statement":{"epoch":2}}`...),
	}}.Append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		reader := canon.NewReader(payload)
		if report := ReadReport(&reader); reader.Finish() == nil {
			detector.AcceptReport(detector.runtime.Self, report)
		}
		require.Empty(t, detector.runtime.Alarms.List())
		require.False(t, detector.IsForked() || detector.Follower.GetState() != anchor.Following)
	})
}
