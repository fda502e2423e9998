//go:build !vinterdb_faults

package node

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

func newClock(nodeconfig.Config) func() time.Time { return time.Now }

func newFileSystem(nodeconfig.Config) (vfs.FS, error) { return vfs.Default, nil }
