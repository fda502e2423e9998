package backup

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// serveLedger returns the client of a node that has store and no quorum statement.
func serveLedger(t *testing.T, store *ledger.Store) *apiclient.Client {
	mux := http.NewServeMux()
	mux.Handle(formatStreamPattern(ledgerStream), stores{ledger: store}.newStreamHandler(ledgerStream, slog.New(slog.DiscardHandler)))
	mux.HandleFunc(httpPath, func(response http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(response, http.StatusOK, Manifest{
			Envelope:   proof.Envelope{Type: manifestType, Version: initialVersion, NetworkID: store.Membership().Latest().NetworkID},
			Checkpoint: store.Membership().ProveCheckpoint(*store.Checkpoint()),
		})
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	client, err := apiclient.New(apiclient.Options{URL: server.URL})
	require.NoError(t, err)
	return client
}

func TestUnmountedArchiveIsNamedAsTheCause(t *testing.T) {
	// The first segment fails before the response has started, and the third one after.
	for _, segmentName := range []string{"0000000001.segment", "0000000003.segment"} {
		t.Run(segmentName, func(t *testing.T) {
			disk := vfs.NewMem()
			options := ledger.Options{FS: disk, Directory: "ledger", ArchiveDirectory: "archive", Genesis: prooftest.NewGenesis(1, 1, 1), SegmentBytes: 1 << 10}
			store, err := ledger.Open(options)
			require.NoError(t, err)
			const batchCount = 20
			for range batchCount {
				ledgertest.CommitBatch(t, store, nil, make([]byte, 300))
			}
			require.NoError(t, store.Sync())
			require.NoError(t, store.Close())
			for _, directory := range []string{"ledger", "unmounted"} {
				require.NoError(t, disk.MkdirAll(directory, 0o700))
				require.NoError(t, durable.Format{Name: "vinterdb ledger archive ID", Version: 1}.WriteFile(disk, directory+"/archive-id", []byte("id")))
			}
			require.NoError(t, disk.Rename("ledger/"+segmentName, "unmounted/"+segmentName))
			store, err = ledger.Open(options)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, store.Close()) })

			copier, client, directory := Copier{Genesis: options.Genesis, ReportProgress: func(string, ...any) {}}, serveLedger(t, store), t.TempDir()
			_, err = copier.CreateBackup(t.Context(), client, directory)
			require.ErrorContains(t, err, archive.ErrUnavailable.Error())
			require.NotErrorIs(t, err, durable.ErrCorrupt)

			require.NoError(t, disk.Rename("unmounted", "archive"))
			summary, err := copier.CreateBackup(t.Context(), client, directory)
			require.NoError(t, err)
			require.EqualValues(t, batchCount, summary.LedgerHeight)
		})
	}
}
