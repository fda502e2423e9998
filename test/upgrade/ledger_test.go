package upgrade_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A recorded ledger is its genesis file and then each batch with the result root that its release computed.
// testdata/record writes it.
func TestRecordedLedgersReplayToTheirRoots(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.ledger.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			outcomeCounts := replayRecordedLedger(t, canon.NewReader(readCompressedFile(t, path)))
			for code := proof.OutcomeCommitted; code <= proof.OutcomeObjectNotFound; code++ {
				// A division by zero yields NULL, so no rule has that outcome.
				require.Equal(t, code != proof.OutcomeDivisionByZero, outcomeCounts[code] > 0, "outcome=%v", code)
			}
		})
	}
}

func readCompressedFile(t *testing.T, path string) []byte {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	return content
}

func replayRecordedLedger(t *testing.T, recorded canon.Reader) map[proof.OutcomeCode]int {
	genesis, err := proof.ParseGenesis(recorded.ReadBytes())
	require.NoError(t, err)
	membership, err := proof.NewMembership(genesis)
	require.NoError(t, err)
	store, err := state.Open(state.Options{Directory: "state", FS: vfs.NewMem()})
	require.NoError(t, err)
	defer store.Close()
	replayer, err := replay.New(store, genesis, replay.Options{})
	require.NoError(t, err)
	outcomeCounts := map[proof.OutcomeCode]int{}
	for recorded.Remaining() > 0 {
		batch, err := proof.DecodeBatch(recorded.ReadBytes())
		require.NoError(t, err)
		result, err := replayer.Apply(replayer.Prepare(batch, membership))
		require.NoError(t, err)
		require.Equal(t, proof.ReadHash(&recorded).String(), result.ResultRoot.String(), "height=%d has the outcomes %+v", batch.Header.Height, result.Outcomes)
		for _, outcome := range result.Outcomes {
			outcomeCounts[outcome.Code]++
		}
	}
	return outcomeCounts
}
