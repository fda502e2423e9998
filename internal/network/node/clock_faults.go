//go:build vinterdb_faults

package node

import (
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

func newMachine(config nodeconfig.Config) (nodeconfig.Machine, error) {
	fileSystem, err := newFileSystem(config)
	return nodeconfig.Machine{FS: fileSystem, ReadWallClock: newClock(config)}, err
}

// newClock returns a wall clock shifted by the duration (such as "-90s") in the file
// DATA_DIR.clock-offset, which fault tests rewrite while the node runs.
func newClock(config nodeconfig.Config) func() time.Time {
	var offset atomic.Int64
	loadOffset := func() {
		content, _ := os.ReadFile(config.DataDirectory + ".clock-offset")
		duration, _ := time.ParseDuration(strings.TrimSpace(string(content)))
		offset.Store(int64(duration))
	}
	loadOffset()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			loadOffset()
		}
	}()
	return func() time.Time { return time.Now().Round(0).Add(time.Duration(offset.Load())) }
}
