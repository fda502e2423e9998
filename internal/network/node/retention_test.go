package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

func TestOnlyANewDirectoryGetsTheDefaultRetention(t *testing.T) {
	for _, expected := range []nodeconfig.Retention{nodeconfig.Retention(24 * time.Hour), nodeconfig.RetainAll} {
		runtime := &Runtime{FS: vfs.NewMem(), Config: nodeconfig.Config{DataDirectory: "/data"}}
		require.NoError(t, runtime.FS.MkdirAll("/data", 0o700))
		for _, hasLedger := range []bool{expected == nodeconfig.RetainAll, true} {
			if hasLedger {
				require.NoError(t, runtime.FS.MkdirAll(runtime.GetDataPath(LedgerDirectoryName), 0o700))
			}
			actual, err := runtime.selectRetention()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}
