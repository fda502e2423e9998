package integrity

import (
	"context"
	"encoding/json"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// buildDocuments returns a receipt, a row proof and a proof of changes for each row write of RecordDispute.
func buildDocuments(t *testing.T, fixture *audittest.Verifier) (documents [][]byte) {
	prover := audit.NewProver(fixture.Source)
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

func TestOldSegmentsAreArchivedAndKeepProofsValid(t *testing.T) {
	const day = 24 * time.Hour
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	config := nodeconfig.Config{DataDirectory: directory, Storage: nodeconfig.StorageConfig{ArchiveDirectory: t.TempDir(), ArchiveAfterDays: 90}}
	sealed, err := config.NewArchive(vfs.Default, nil)
	require.NoError(t, err)
	countFiles := func(elements ...string) int {
		paths, _ := filepath.Glob(filepath.Join(elements...))
		return len(paths)
	}
	// Each batch has its own segment. The last one of day 0 stays, because it could hold newer batches.
	fixture := audittest.New(t, audittest.Options{Directory: directory, Ledger: ledger.Options{Archive: sealed, SegmentBytes: 1, CacheBytes: 1}})
	fixture.RecordDispute()
	oldCount := countFiles(directory, "ledger", "*.segment") - 1
	fixture.AppendBatch()
	fixture.Now = fixture.Now.Add(30 * day)
	for range 3 {
		fixture.AppendBatch()
	}
	fixture.Countersign()
	expectedDocuments, segmentCount := buildDocuments(t, fixture), countFiles(directory, "ledger", "*.segment")

	alarms, err := alarmstore.Open(vfs.NewMem(), "/alarms", logger, time.Now)
	require.NoError(t, err)
	now := fixture.GetTimestamp(1).Time().Add(91 * day)
	runtime := &node.Runtime{
		Config: config, FS: vfs.Default, Archive: sealed, Retention: nodeconfig.Retention(time.Second),
		Logger: logger, Alarms: alarms, Metrics: prometheus.NewRegistry(), Now: func() time.Time { return now },
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		result <- MaintainLedger(ctx, runtime, fixture.Source.Ledger, fixture.Source.Ledger.Height, nil)
	}()
	require.Eventually(t, func() bool { return countFiles(config.Storage.ArchiveDirectory, "*.zst") >= oldCount }, time.Minute, 5*time.Millisecond)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.Empty(t, alarms.List())
	require.Equal(t, segmentCount-oldCount, countFiles(directory, "ledger", "*.segment"))

	actualDocuments := buildDocuments(t, fixture)
	require.Equal(t, expectedDocuments, actualDocuments)
	for _, document := range actualDocuments {
		_, err := offline.VerifyDocument(fixture.Trust, document)
		require.NoError(t, err)
	}
}
