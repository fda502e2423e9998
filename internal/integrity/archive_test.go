package integrity

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/ledger"
	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

const (
	day              = 24 * time.Hour
	archiveAfterDays = 90
	pollInterval     = 5 * time.Millisecond
)

// archiveFixture is a verifier with one segment per batch and no batch cache. Its last three batches
// are from day 30, and the others from day 0.
type archiveFixture struct {
	*audittest.Verifier
	t                                 *testing.T
	ledgerDirectory, archiveDirectory string
	// oldSegments precede the last segment of day 0, which stays because it could hold newer batches.
	oldSegments []string

	// age is the node's clock as a time.Duration since the first batch. Each archive pass reads it once.
	age, passCount atomic.Int64
}

func newArchiveFixture(t *testing.T) *archiveFixture {
	directory := t.TempDir()
	fixture := &archiveFixture{t: t, ledgerDirectory: filepath.Join(directory, "ledger"), archiveDirectory: filepath.Join(directory, "archive")}
	fixture.Verifier = audittest.New(t, audittest.Options{
		Directory: directory, Ledger: ledger.Options{ArchiveDirectory: fixture.archiveDirectory, SegmentBytes: 1, CacheBytes: 1},
	})
	fixture.RecordDispute()
	segments := fixture.listSegments(fixture.ledgerDirectory)
	fixture.oldSegments = segments[:len(segments)-1]
	fixture.AppendBatch()
	fixture.Now = fixture.Now.Add(30 * day)
	for range 3 {
		fixture.AppendBatch()
	}
	fixture.Countersign()
	return fixture
}

// startMaintenance runs the scrub and the archive loop. stop waits for both and requires that no alarm was raised.
func (fixture *archiveFixture) startMaintenance(afterDays int, age time.Duration) (stop func()) {
	t, logger := fixture.t, slog.New(slog.DiscardHandler)
	alarms, err := node.OpenAlarmStore(vfs.NewMem(), "/alarms", logger, time.Now)
	require.NoError(t, err)
	startTime := fixture.GetTimestamp(1).Time()
	fixture.age.Store(int64(age))
	runtime := &node.Runtime{
		Config: node.Config{Storage: node.StorageConfig{ArchiveDirectory: fixture.archiveDirectory, ArchiveAfterDays: afterDays}},
		FS:     vfs.NewMem(), Logger: logger, Alarms: alarms, Metrics: prometheus.NewRegistry(),
		Now: func() time.Time {
			fixture.passCount.Add(1)
			return startTime.Add(time.Duration(fixture.age.Load()))
		},
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- maintainLedger(ctx, runtime, fixture.Source.Ledger, pollInterval) }()
	return func() {
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		require.Empty(t, alarms.List())
	}
}

// waitForPass returns after an archive pass has started and ended.
func (fixture *archiveFixture) waitForPass() {
	expected := fixture.passCount.Load() + 2
	require.Eventually(fixture.t, func() bool { return fixture.passCount.Load() >= expected }, time.Minute, pollInterval)
}

// requireOldSegmentsArchived polls, because a segment moves only after the ledger's asynchronous sync point.
func (fixture *archiveFixture) requireOldSegmentsArchived() {
	isComplete := func() bool { return len(fixture.listSegments(fixture.archiveDirectory)) >= len(fixture.oldSegments) }
	require.Eventually(fixture.t, isComplete, time.Minute, pollInterval)
	fixture.waitForPass()
	require.Equal(fixture.t, fixture.oldSegments, fixture.listSegments(fixture.archiveDirectory))
}

func (fixture *archiveFixture) listSegments(directory string) (names []string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.segment"))
	require.NoError(fixture.t, err)
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

// buildDocuments returns a receipt, a row proof and a proof of changes for each row write of RecordDispute.
func (fixture *archiveFixture) buildDocuments() (documents [][]byte) {
	t, prover := fixture.t, audit.NewProver(fixture.Source)
	defer prover.Close()
	addDocument := func(document any, err error) {
		require.NoError(t, err)
		encoded, err := json.Marshal(document)
		require.NoError(t, err)
		documents = append(documents, encoded)
	}
	for height := proof.Height(3); height <= 8; height++ {
		header, err := fixture.Source.Ledger.ReadHeader(height)
		require.NoError(t, err)
		receipt, err := prover.ProveReceipt(t.Context(), header.FirstPosition)
		addDocument(json.RawMessage(receipt), err)
		addDocument(prover.ProveRows(t.Context(), audit.Query{Table: audittest.OffersTable, Key: []string{"2"}, Time: &header.Timestamp}))
		addDocument(prover.ProveChanges(t.Context(), audit.Query{Table: audittest.OffersTable, FromHeight: height, Height: height}))
	}
	return documents
}

func TestArchiveMovesOldSegmentsAndKeepsProofsValid(t *testing.T) {
	fixture := newArchiveFixture(t)
	segments, expectedDocuments := fixture.listSegments(fixture.ledgerDirectory), fixture.buildDocuments()
	defer fixture.startMaintenance(archiveAfterDays, archiveAfterDays*day-time.Minute)()
	fixture.waitForPass()
	require.Empty(t, fixture.listSegments(fixture.archiveDirectory), "no batch is older than archive_after_days yet")

	fixture.age.Add(int64(2 * time.Minute))
	fixture.requireOldSegmentsArchived()
	require.Equal(t, segments[len(fixture.oldSegments):], fixture.listSegments(fixture.ledgerDirectory))

	actualDocuments := fixture.buildDocuments()
	require.Equal(t, expectedDocuments, actualDocuments)
	for _, document := range actualDocuments {
		_, err := offline.VerifyDocument(fixture.Trust, document)
		require.NoError(t, err)
	}
}

func TestArchiveIsDisabledByZeroDays(t *testing.T) {
	fixture := newArchiveFixture(t)
	stop := fixture.startMaintenance(0, 1000*day)
	stop() // An enabled loop creates the directory before it checks for cancellation.
	require.NoDirExists(t, fixture.archiveDirectory)
}

func TestArchiveRetriesAfterFailure(t *testing.T) {
	fixture := newArchiveFixture(t)
	expectedSegments := fixture.listSegments(fixture.ledgerDirectory)
	require.NoError(t, os.WriteFile(fixture.archiveDirectory, nil, 0o600))
	defer fixture.startMaintenance(archiveAfterDays, 100*day)()
	fixture.waitForPass()
	require.Equal(t, expectedSegments, fixture.listSegments(fixture.ledgerDirectory))

	require.NoError(t, os.Remove(fixture.archiveDirectory))
	fixture.requireOldSegmentsArchived()
}
