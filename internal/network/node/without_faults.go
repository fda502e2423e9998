//go:build !vinterdb_faults

package node

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func newClock(Config) func() time.Time { return time.Now }

func newFileSystem(Config) (vfs.FS, error) { return vfs.Default, nil }
