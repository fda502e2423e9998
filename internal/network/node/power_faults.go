//go:build vinterdb_faults

package node

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

const powerLossSuffix = ".power-loss"

// powerLoss runs a node on a copy of its data directory in memory.
type powerLoss struct {
	directory string
	memory    *crashfs.FS
	pathPart  string
	seed      uint64

	mutex          sync.Mutex
	hasMatched     bool
	remainingCount int
}

// newFileSystem simulates a power loss if DATA_DIR.power-loss holds a part of a path, a count and a seed. That many
// writes after the first to a matching path, the node replaces its data directory with the synced content and some of
// the rest, removes that file, and blocks all I/O until it is killed.
func newFileSystem(config nodeconfig.Config) (vfs.FS, error) {
	content, err := os.ReadFile(config.DataDirectory + powerLossSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return vfs.Default, nil
	}
	loss := &powerLoss{directory: config.DataDirectory, memory: crashfs.New()}
	_, scanErr := fmt.Sscan(string(content), &loss.pathPart, &loss.remainingCount, &loss.seed)
	err = errors.Join(err, scanErr, durable.MakeDirectory(loss.memory, loss.directory))
	_, cloneErr := vfs.Clone(vfs.Default, loss.memory, loss.directory, loss.directory, vfs.CloneSync)
	return errorfs.Wrap(loss.memory, errorfs.InjectorFunc(loss.countOperation)), errors.Join(err, cloneErr)
}

func (loss *powerLoss) countOperation(operation errorfs.Op) error {
	loss.mutex.Lock()
	defer loss.mutex.Unlock()
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	loss.hasMatched = loss.hasMatched || strings.Contains(operation.Path, loss.pathPart)
	if loss.hasMatched {
		loss.remainingCount--
	}
	if loss.remainingCount >= 0 {
		return nil
	}
	image := loss.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(loss.seed%2) * 50, RNG: rand.New(rand.NewPCG(loss.seed, 0))})
	_, err := vfs.Clone(image, vfs.Default, loss.directory, loss.directory+".image")
	if err = errors.Join(err, durable.ReplaceDirectory(vfs.Default, loss.directory, loss.directory+".image"), os.Remove(loss.directory+powerLossSuffix)); err != nil {
		panic(err)
	}
	select {}
}
