package ordering

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func openPayloadLog(t *testing.T, disk vfs.FS) payloadLog {
	store, err := ledger.Open(ledger.Options{FS: disk, Directory: "/ledger", Genesis: prooftest.NewGenesis(3, 1, 3)})
	require.NoError(t, err)
	payloads, err := payload.Open(payload.Options{FS: disk, Directory: "/payloads", Ledger: store, IsLogNode: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(payloads.Close(), store.Close())) })
	log := payloadLog{store, payloads, func() time.Time { return time.Unix(0, 0) }}
	require.NoError(t, log.removeIncompleteTail())
	return log
}

func TestPowerLossBetweenTheTwoSyncsLeavesNoUncommittedBatchWithoutPayloads(t *testing.T) {
	disk := crashfs.New()
	log := openPayloadLog(t, disk)
	var batches []*proof.Batch
	for index := range byte(4) {
		batches = append(batches, ledgertest.BuildBatchWithPayloads(log.Store, [][]byte{{index}}))
		require.NoError(t, log.Append(batches[index]))
		if index == 0 {
			require.NoError(t, log.Sync())
		}
	}
	require.NoError(t, errors.Join(log.SetCheckpoint(ledgertest.SignCheckpoint(t, log.Store, 2)), log.Store.Sync()))

	log = openPayloadLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.EqualValues(t, 2, log.Height())
	synced, err := log.ReadEncodedBatch(1)
	require.NoError(t, err)
	require.Equal(t, batches[0].EncodeWithContents(), synced)
	missing := log.payloads.ListMissing(payload.Reference{}, log.Height(), 10)
	require.Len(t, missing, 1)
	require.EqualValues(t, 2, missing[0].Height)
}
