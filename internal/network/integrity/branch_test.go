package integrity

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// listBranchHeights returns the height of each transaction of the only branch, and the error that ended the response.
func listBranchHeights(t *testing.T, detector *ForkDetector) (heights []proof.Height, _ error) {
	branches, err := detector.ListBranches()
	require.NoError(t, err)
	require.Len(t, branches, 1)
	router := http.NewServeMux()
	router.HandleFunc("/{id}", detector.serveBranches)
	server := httptest.NewServer(router)
	defer server.Close()
	response, err := server.Client().Get(server.URL + "/" + branches[0].ID)
	require.NoError(t, err)
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); ; {
		var transaction BranchTransaction
		if err := decoder.Decode(&transaction); err != nil {
			return heights, err
		}
		heights = append(heights, transaction.Height)
	}
}

// newDamagedDetector returns a stopped node that has an anchor for a recovery at survivingHeight, and a peer serves the
// intact ledger. The batch at height h holds "body h;". damage runs while the ledger is closed.
func newDamagedDetector(t *testing.T, options ledger.Options, survivingHeight, lastHeight int, damage func(ledger.Options)) *ForkDetector {
	detector := newTestForkDetector(t, "", 0)
	options.Directory, options.Genesis = "/ledger", prooftest.NewGenesis(3, 1, 1)
	store, err := ledger.Open(options)
	require.NoError(t, err)
	var recovery *anchor.Anchor
	for height := 1; height <= lastHeight; height++ {
		batch := ledgertest.CommitBatch(t, detector.store, nil, fmt.Appendf(nil, "body %d;", height))
		require.NoError(t, store.AppendCommitted([]*proof.Batch{batch}, detector.store.Checkpoint()))
		if height == survivingHeight {
			recovery = signRecovery(t, detector, 100)
		}
	}
	require.NoError(t, store.Close())
	damage(options)
	detector.runtime.Endpoint = connectToPeer(t, detector.store, recovery.GetChain().Membership)
	detector.store, err = ledger.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, detector.store.Close()) })
	installAnchor(detector, recovery)
	return detector
}

// connectToPeer serves store as party1-replica1, and returns an endpoint that has that address for every node.
func connectToPeer(t *testing.T, store *ledger.Store, membership *proof.Membership) *transport.Endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	peer, err := transport.NewEndpoint(transport.Options{PrivateKey: prooftest.DeriveKey("party1-replica1"), Membership: membership})
	require.NoError(t, err)
	relay.NewServer(relay.ServerConfig{Endpoint: peer, Store: store, Logger: slog.New(slog.DiscardHandler)})
	var running sync.WaitGroup
	running.Go(func() { _ = peer.Serve(t.Context(), listener) })
	t.Cleanup(running.Wait)
	addresses := map[string]string{"log100": listener.Addr().String()}
	for member := range membership.Nodes() {
		addresses[member.Name] = listener.Addr().String()
	}
	endpoint, err := transport.NewEndpoint(transport.Options{PrivateKey: prooftest.DeriveKey("party1-verifier"), Membership: membership, PeerAddresses: addresses})
	require.NoError(t, err)
	return endpoint
}

func TestRecoveryKeepsTheIntactBatchesOfADamagedBranch(t *testing.T) {
	detector := restartDetector(t, newDamagedDetector(t, ledger.Options{FS: vfs.NewMem()}, 2, 6, func(options ledger.Options) {
		statetest.EditFile(t, options.FS, "/ledger/0000000001.segment", func(content []byte) []byte {
			return bytes.ReplaceAll(content, []byte("body 4;"), []byte("damaged"))
		})
	}))
	require.EqualValues(t, 2, detector.store.Height())
	require.Equal(t, []alarmstore.Kind{alarmstore.KindCorruptLedger}, listAlarmKinds(detector))
	heights, err := listBranchHeights(t, detector)
	require.Equal(t, []proof.Height{3, 5, 6}, heights)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF, "an incomplete list must not end normally")
}

func TestRecoveryRepairsTheLastCommonBatch(t *testing.T) {
	detector := restartDetector(t, newDamagedDetector(t, ledger.Options{FS: vfs.NewMem(), SegmentBytes: 1}, 2, 6, func(options ledger.Options) {
		require.NoError(t, options.FS.Remove("/ledger/0000000002.segment"))
	}))
	require.EqualValues(t, 2, detector.store.Height())
	require.Equal(t, []alarmstore.Kind{alarmstore.KindCorruptLedger}, listAlarmKinds(detector))
	heights, err := listBranchHeights(t, detector)
	require.Equal(t, []proof.Height{3, 4, 5, 6}, heights)
	require.Equal(t, io.EOF, err)
}

// newSealedDetector is newDamagedDetector for 300 batches, sealed into /archive, of which 20 survive.
func newSealedDetector(t *testing.T, disk vfs.FS, damage func()) *ForkDetector {
	sealed, err := archive.New(archive.Options{FS: disk, Directory: "/archive"})
	require.NoError(t, err)
	return newDamagedDetector(t, ledger.Options{FS: disk, Archive: sealed, SegmentBytes: 1}, 20, 300, func(options ledger.Options) {
		store, err := ledger.Open(options)
		require.NoError(t, err)
		require.NoError(t, store.SealBefore(t.Context(), math.MaxInt64, store.Height()))
		require.NoError(t, store.Close())
		damage()
	})
}

// logObserver receives each line of a log.
type logObserver func(line []byte)

func (observer logObserver) Write(line []byte) (int, error) {
	observer(line)
	return len(line), nil
}

// moveAbandonedObject moves the object that starts at height 100 to /lost.
func moveAbandonedObject(t *testing.T, disk vfs.FS) (formerPath string) {
	stub, err := durable.Format{Name: "vinterdb sealed file", Version: 1}.ReadFile(disk, "/ledger/0000000100.segment.sealed")
	require.NoError(t, err)
	formerPath = fmt.Sprintf("/archive/%x.zst", sha256.Sum256(stub))
	require.NoError(t, disk.Rename(formerPath, "/lost"))
	return formerPath
}

func TestRecoveryWaitsForAMissingObjectOfTheBranch(t *testing.T) {
	t.Parallel()
	disk, objectPath := vfs.NewMem(), ""
	stopped := newSealedDetector(t, disk, func() { objectPath = moveAbandonedObject(t, disk) })
	stopped.runtime.Logger = slog.New(slog.NewTextHandler(logObserver(func(line []byte) {
		if bytes.Contains(line, []byte("waiting for an archive object")) {
			require.NoError(t, disk.Rename("/lost", objectPath))
		}
	}), nil))
	detector, err := loadForkDetector(t.Context(), stopped.runtime, stopped.store, func(proof.Height) error { return nil })
	require.NoError(t, err)
	heights, err := listBranchHeights(t, detector)
	require.Equal(t, io.EOF, err)
	require.Len(t, heights, 280)
}

func TestBranchOmitsAMissingObjectAfterTheLastRetry(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	detector := newSealedDetector(t, disk, func() { moveAbandonedObject(t, disk) })
	require.NoError(t, detector.saveBranch(t.Context(), 21, 1))
	heights, err := listBranchHeights(t, detector)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NotContains(t, heights, proof.Height(100))
	require.Subset(t, heights, []proof.Height{21, 99, 300})
}

func TestRecoveryWithALostSealedSegmentAtTheFork(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	stopped := newSealedDetector(t, disk, func() { require.NoError(t, disk.Remove("/ledger/0000000021.segment.sealed")) })
	discardedAbove := stopped.store.Height()
	_, err := loadForkDetector(t.Context(), stopped.runtime, stopped.store, func(height proof.Height) error {
		discardedAbove = height
		return nil
	})
	require.ErrorIs(t, err, ErrLedgerUnusable)
	require.Zero(t, discardedAbove)
	require.Contains(t, listAlarmKinds(stopped), alarmstore.KindCorruptLedger)
	heights, _ := listBranchHeights(t, stopped)
	require.Subset(t, heights, []proof.Height{100, 300})
}
