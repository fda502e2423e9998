package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyANewDirectoryGetsTheDefaultRetention(t *testing.T) {
	for _, expected := range []Retention{Retention(24 * time.Hour), RetainAll} {
		runtime := &Runtime{FS: vfs.NewMem(), Config: Config{DataDirectory: "/data"}}
		require.NoError(t, runtime.FS.MkdirAll("/data", 0o700))
		for _, hasLedger := range []bool{expected == RetainAll, true} {
			if hasLedger {
				require.NoError(t, runtime.FS.MkdirAll(runtime.GetDataPath(LedgerDirectoryName), 0o700))
			}
			actual, err := runtime.selectRetention()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}
