package spill

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

// releaseTimeout bounds a wait in which no file releases space. A later statement may hold its file without growing, as it does for a slow client.
const releaseTimeout = 2 * time.Second

// Space limits the files of all statements. It is safe for concurrent use.
type Space interface {
	// ReserveTemporary changes nothing if it fails.
	ReserveTemporary(byteCount uint64) error
	ReleaseTemporary(byteCount uint64)
}

// Disk is where the statements of a node spill.
type Disk struct {
	Directory string
	Space     Space

	mutex sync.Mutex
	// files are the open ones, oldest first.
	files      []*File
	fileClosed notify.Signal
	// releaseTime is when a file last released any space.
	releaseTime time.Time
}

// RemoveOrphans deletes the empty files of a process that crashed between creating and unlinking them. No File may be open.
func (disk *Disk) RemoveOrphans() error {
	names, err := fs.Glob(os.DirFS(disk.Directory), namePattern)
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(disk.Directory, name)))
	}
	return err
}

func (disk *Disk) addFile(file *File) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.files = append(disk.files, file)
}

// removeFile releases the byteCount that file has reserved.
func (disk *Disk) removeFile(file *File, byteCount uint64) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.files = slices.DeleteFunc(disk.files, func(other *File) bool { return other == file })
	disk.Space.ReleaseTemporary(byteCount)
	if byteCount > 0 {
		disk.releaseTime = time.Now()
	}
	disk.fileClosed.Broadcast()
}

// reserveBlock fails at once only for the newest file. The others wait for its space, so the oldest statement completes
// however often the later ones are retried.
func (disk *Disk) reserveBlock(file *File) error {
	for startTime := time.Now(); ; {
		disk.mutex.Lock()
		idleDuration := min(time.Since(startTime), time.Since(disk.releaseTime))
		fileClosed, isNewest := disk.fileClosed.Changed(), disk.files[len(disk.files)-1] == file
		err := disk.Space.ReserveTemporary(blockBytes)
		disk.mutex.Unlock()
		if err == nil || isNewest {
			return err
		}
		select {
		case <-fileClosed:
		case <-time.After(releaseTimeout - idleDuration):
			return err
		}
	}
}
