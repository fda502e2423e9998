// Package memdisk is a disk in memory, with a page cache that survives a process but not a power loss.
//
// Pebble's MemFS cannot replace it: its crash image counts all surviving data as synced, so it cannot lose at a later
// power loss what a killed process left unsynced, and each of its syncs copies the whole file.
package memdisk

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is safe for concurrent use. Its operations take no time.
type Disk struct {
	mutex    sync.Mutex
	root     *inode
	isLocked map[string]bool
}

func newDisk(root *inode) *Disk { return &Disk{root: root, isLocked: map[string]bool{}} }

// New returns an empty disk.
func New() *Disk { return newDisk(newDirectory()) }

// Clone returns what the next process would find after a kill: all writes, synced or not, and no lock.
func (disk *Disk) Clone() *Disk {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return newDisk(disk.root.clone(map[*inode]*inode{}))
}

// CloneAfterPowerLoss returns the synced state. Each unsynced block and each unsynced new directory entry also
// survives with the probability survivalShare. An unsynced removal is undone.
func (disk *Disk) CloneAfterPowerLoss(random *rand.Rand, survivalShare float64) *Disk {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return newDisk(disk.root.cloneSurvivors(random, survivalShare))
}

// OperationSync is the Operation.Name of a file's or directory's sync.
const OperationSync = "sync"

// Operation is a call that changes a disk.
type Operation struct{ Name, Path string }

// View implements vfs.FS on a disk.
type View struct {
	disk          *Disk
	isSynchronous bool
	intercept     func(Operation) error
}

// NewView returns a process's view. intercept precedes each change and may fail it. It may call the disk's methods.
func (disk *Disk) NewView(intercept func(Operation) error) *View {
	return &View{disk: disk, intercept: intercept}
}

// NewSynchronousView returns a view whose changes need no sync.
func (disk *Disk) NewSynchronousView() *View {
	return &View{disk: disk, isSynchronous: true, intercept: func(Operation) error { return nil }}
}

func newPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

// modify runs change under the mutex.
func (view *View) modify(operation Operation, change func() error) error {
	err := view.intercept(operation)
	if err == nil {
		view.disk.mutex.Lock()
		defer view.disk.mutex.Unlock()
		err = change()
	}
	return newPathError(operation.Name, operation.Path, err)
}

func (view *View) syncIfSynchronous(node *inode) {
	if view.isSynchronous {
		node.sync()
	}
}

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(character rune) bool { return character == '/' })
}

// entry is a name in a directory. It need not exist.
type entry struct {
	directory *inode
	name      string
}

func (e entry) getNode() *inode { return e.directory.children[e.name] }

// setEntry removes the entry if node is nil.
func (view *View) setEntry(target entry, node *inode) {
	if target.directory.children[target.name] = node; node == nil {
		delete(target.directory.children, target.name)
	}
	view.syncIfSynchronous(target.directory)
}

func (disk *Disk) findNode(name string) (*inode, error) {
	node := disk.root
	for _, element := range splitPath(name) {
		if !node.isDirectory() {
			return nil, syscall.ENOTDIR
		}
		if node = node.children[element]; node == nil {
			return nil, syscall.ENOENT
		}
	}
	return node, nil
}

func (disk *Disk) findEntry(name string) (entry, error) {
	directory, err := disk.findNode(path.Dir(path.Clean(name)))
	if err == nil && !directory.isDirectory() {
		err = syscall.ENOTDIR
	}
	return entry{directory, path.Base(name)}, err
}

// modifyEntry runs change if the parent directory of operation.Path exists.
func (view *View) modifyEntry(operation Operation, change func(entry) error) error {
	return view.modify(operation, func() error {
		target, err := view.disk.findEntry(operation.Path)
		if err != nil {
			return err
		}
		return change(target)
	})
}

func (view *View) openForWriting(name string, replacesFile bool) (opened vfs.File, _ error) {
	err := view.modifyEntry(Operation{"create", name}, func(target entry) error {
		if node := target.getNode(); node != nil && node.isDirectory() {
			return syscall.EISDIR
		} else if node == nil || replacesFile {
			view.setEntry(target, newFile())
		}
		opened = &file{view: view, path: name, node: target.getNode(), isWritable: true}
		return nil
	})
	return opened, err
}

func (view *View) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return view.openForWriting(name, true)
}

func (view *View) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return view.openForWriting(name, false)
}

func (view *View) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := view.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return view.openForWriting(newName, false)
}

func (view *View) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	view.disk.mutex.Lock()
	defer view.disk.mutex.Unlock()
	node, err := view.disk.findNode(name)
	if err != nil {
		return nil, newPathError("open", name, err)
	}
	return &file{view: view, path: name, node: node}, nil
}

func (view *View) OpenDir(name string) (vfs.File, error) { return view.Open(name) }

func (view *View) Stat(name string) (vfs.FileInfo, error) {
	opened, err := view.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

func (view *View) List(directory string) ([]string, error) {
	view.disk.mutex.Lock()
	defer view.disk.mutex.Unlock()
	node, err := view.disk.findNode(directory)
	if err == nil && !node.isDirectory() {
		err = syscall.ENOTDIR
	}
	if err != nil {
		return nil, newPathError("list", directory, err)
	}
	return slices.Sorted(maps.Keys(node.children)), nil
}

func (view *View) Link(oldName, newName string) error {
	return view.modifyEntry(Operation{"link", newName}, func(target entry) error {
		node, err := view.disk.findNode(oldName)
		if err == nil && target.getNode() != nil {
			return syscall.EEXIST
		} else if err == nil {
			view.setEntry(target, node)
		}
		return err
	})
}

func (view *View) Rename(oldName, newName string) error {
	return view.modifyEntry(Operation{"rename", newName}, func(target entry) error {
		source, err := view.disk.findEntry(oldName)
		if err != nil {
			return err
		}
		node := source.getNode()
		if node == nil {
			return syscall.ENOENT
		} else if replaced := target.getNode(); replaced != nil && replaced.isDirectory() {
			return syscall.EEXIST // as os.Rename
		}
		view.setEntry(source, nil)
		view.setEntry(target, node)
		return nil
	})
}

func (view *View) Remove(name string) error {
	return view.modifyEntry(Operation{"remove", name}, func(target entry) error {
		if node := target.getNode(); node == nil {
			return syscall.ENOENT
		} else if len(node.children) > 0 {
			return syscall.ENOTEMPTY
		}
		view.setEntry(target, nil)
		return nil
	})
}

func (view *View) RemoveAll(name string) error {
	return view.modify(Operation{"remove", name}, func() error {
		if target, err := view.disk.findEntry(name); err == nil {
			view.setEntry(target, nil)
		}
		return nil
	})
}

func (view *View) MkdirAll(directory string, _ fs.FileMode) error {
	return view.modify(Operation{"mkdir", directory}, func() error {
		node := view.disk.root
		for _, element := range splitPath(directory) {
			if node.children[element] == nil {
				view.setEntry(entry{node, element}, newDirectory())
			}
			if node = node.children[element]; !node.isDirectory() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

func (view *View) Lock(name string) (io.Closer, error) {
	if _, err := view.openForWriting(name, false); err != nil {
		return nil, err
	}
	view.disk.mutex.Lock()
	defer view.disk.mutex.Unlock()
	if view.disk.isLocked[name] {
		return nil, newPathError("lock", name, syscall.EAGAIN)
	}
	view.disk.isLocked[name] = true
	return fileLock{view.disk, name}, nil
}

type fileLock struct {
	disk *Disk
	name string
}

func (lock fileLock) Close() error {
	lock.disk.mutex.Lock()
	defer lock.disk.mutex.Unlock()
	delete(lock.disk.isLocked, lock.name)
	return nil
}

// GetDiskUsage reports a half-empty disk.
func (*View) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 39, UsedBytes: 1 << 39, TotalBytes: 1 << 40}, nil
}

func (*View) PathBase(name string) string        { return path.Base(name) }
func (*View) PathJoin(elements ...string) string { return path.Join(elements...) }
func (*View) PathDir(name string) string         { return path.Dir(name) }
func (*View) Unwrap() vfs.FS                     { return nil }
