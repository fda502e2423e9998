package txn

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestTransactionOnAPrunedSnapshotIsEncodedWithoutTheVerifier(t *testing.T) {
	var isOffline atomic.Bool
	complete, schema := statetest.Open(t, vfs.NewMem()), statetest.NewSchema(t, catalog.FirstUserTableID)
	pruned := statetest.OpenWithOptions(t, statetest.NewPrunedOptions(vfs.NewMem(), func(request []byte) ([]byte, error) {
		if isOffline.Load() {
			return nil, errors.New("connection refused")
		}
		return complete.ServeHistory(request)
	}))
	commitRows := func(rowCount int, systemRows ...catalog.Row) {
		for _, store := range []*state.Store{complete, pruned} {
			writer, err := store.Begin()
			require.NoError(t, err)
			window := catalog.WindowLayout{Generations: []catalog.WindowGeneration{{BaseHeight: writer.Height() - 1}}}
			statetest.PutSystemRows(t, writer, slices.Concat(systemRows, []catalog.Row{window.EncodeRow()})...)
			for id := range rowCount {
				_, err := writer.Put(schema.ID, schema, statetest.NewWrite(schema, id, 0, make([]byte, 100)))
				require.NoError(t, err)
			}
			_, err = writer.Commit(nil)
			require.NoError(t, errors.Join(err, store.Sync()))
		}
	}
	commitRows(2000, (&catalog.Table{Schema: schema}).EncodeRow())
	transaction := Begin(pruned, Options{})
	defer transaction.Close()
	rows := transaction.Scan(transaction.Catalog().GetSchema(schema.ID), table.PrimaryIndex, nil, nil, false, table.AllColumns)
	for range 2000 {
		require.True(t, rows.Next())
	}
	rows.Close()
	for _, rowCount := range []int{2000, 2000, 2000, 0, 0, 0, 0, 0, 0} {
		commitRows(rowCount)
	}
	statetest.PruneAll(t, pruned)
	isOffline.Store(true)
	_, err := transaction.EncodeBody()
	require.NoError(t, err)
	require.EqualValues(t, 1, transaction.Height(), "the unchecked reads keep their snapshot")
}
