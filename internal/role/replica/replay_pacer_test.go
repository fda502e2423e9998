package replica

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/txn"
)

func TestLargeTransactionsAreSubmittedOneAtATime(t *testing.T) {
	encodeDeletes := func(count int) []byte {
		writes := slices.Repeat([]txbody.Write{{Kind: txbody.Delete, Key: []byte("key")}}, count)
		return (&txbody.Body{Tables: []txbody.TableAccess{{ID: catalog.FirstUserTableID, Writes: writes}}}).AppendEncoding(nil)
	}
	synctest.Test(t, func(t *testing.T) {
		isDiskBehind, rowBytes := true, 0
		pacer, large := newReplayPacer(func() bool { return isDiskBehind }), encodeDeletes(100_000)
		admitBody := func(body []byte) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return pacer.admitBody(ctx, body, rowBytes, catalog.NewEmpty())
		}
		_, err := admitBody(large)
		require.ErrorIs(t, err, txn.ErrOverloaded)
		isDiskBehind = false
		release, err := admitBody(large)
		require.NoError(t, err)
		_, err = admitBody(encodeDeletes(10))
		require.NoError(t, err)
		_, err = admitBody(large)
		require.ErrorIs(t, err, txn.ErrOverloaded)
		rowBytes = 4_000_000
		_, err = admitBody(encodeDeletes(1))
		require.ErrorIs(t, err, txn.ErrOverloaded)

		release()
		releaseTime := time.Now()
		_, err = admitBody(large)
		require.NoError(t, err)
		require.Greater(t, time.Since(releaseTime), 50*time.Millisecond)
	})
}
