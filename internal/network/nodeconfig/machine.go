package nodeconfig

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/tcp"
)

// Machine replaces what a node, or a command that acts for it, takes from the operating system. A nil field selects
// the real resource. Configuration, key and secret files are always real.
type Machine struct {
	Sockets tcp.Stack
	// FS holds the data directory and a file archive.
	FS vfs.FS
	// VolatileFS outlasts the process, but not a reboot.
	VolatileFS vfs.FS
	// ReadWallClock may jump.
	ReadWallClock func() time.Time
	// OnReceive, if set, sees the decrypted payload of each frame from another node.
	OnReceive func(payload []byte)
}

// GetFS returns FS or its default.
func (machine Machine) GetFS() vfs.FS {
	if machine.FS == nil {
		return vfs.Default
	}
	return machine.FS
}

// GetTime returns the result of ReadWallClock or of its default.
func (machine Machine) GetTime() time.Time {
	if machine.ReadWallClock == nil {
		return time.Now()
	}
	return machine.ReadWallClock()
}
