// Package durable provides crash-safe files and checksummed records on a vfs.FS.
package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt is wrapped by every error that reports damaged stored data, as opposed to failed I/O.
var ErrCorrupt = errors.New("corrupt data")

// MakeDirectory creates directory and its missing parents. They are durable on return.
func MakeDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if parent == directory {
		return nil
	}
	if err := MakeDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// SyncDirectory makes the creation, renaming and removal of the files in directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	handle, err := fileSystem.OpenDir(directory)
	if err == nil {
		err = errors.Join(handle.Sync(), handle.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", directory, err)
	}
	return nil
}

// WriteFile replaces the file at path. The content is durable on return, and a crash leaves either
// the old or the new content. Calls for one path must not overlap.
func WriteFile(fileSystem vfs.FS, path string, content []byte) error {
	return StreamFile(fileSystem, path, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	})
}

// StreamFile is WriteFile for content that writeContent produces piece by piece.
func StreamFile(fileSystem vfs.FS, path string, writeContent func(io.Writer) error) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	// WriteAt is used because vfs.File.Write may modify its argument.
	if err = writeContent(io.NewOffsetWriter(file, 0)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fileSystem.Remove(temporaryPath) // A leftover is harmless: the next write replaces it.
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// ReadFile returns the content of the file at path. The error wraps fs.ErrNotExist if there is none.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	if err := ReadAt(file, content, 0); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

// ReadAt fills destination from offset. A file that ends early is reported as ErrCorrupt.
func ReadAt(file io.ReaderAt, destination []byte, offset int64) error {
	count, err := file.ReadAt(destination, offset)
	if count == len(destination) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: expected %d bytes at offset=%d, the file has %d", ErrCorrupt, len(destination), offset, count)
	}
	return err
}

type rewritableFile interface {
	io.ReaderAt
	io.WriterAt
	SyncData() error
}

// RewriteRange makes the bytes [start, end) of file durable as they now read. Recovery must do so for bytes that
// it adopts without knowing that they were synced. Syncing again is not enough: after a failed sync, Linux keeps
// the pages readable but marks them clean, so the next sync succeeds without writing them.
func RewriteRange(file rewritableFile, start, end int64) error {
	if _, err := io.CopyN(io.NewOffsetWriter(file, start), io.NewSectionReader(file, start, end-start), end-start); err != nil {
		return fmt.Errorf("rewrite the offsets %d to %d: %w", start, end, err)
	}
	return file.SyncData()
}

// RenameDirectory durably renames a directory within its parent.
func RenameDirectory(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(newPath))
}

// ReplaceDirectory removes directory and gives replacement its name. A crash can leave only replacement.
func ReplaceDirectory(fileSystem vfs.FS, directory, replacement string) error {
	if err := RemoveDirectory(fileSystem, directory); err != nil {
		return err
	}
	return RenameDirectory(fileSystem, replacement, directory)
}

// RemoveDirectory durably removes directory, if it exists. A crash leaves all of it or none.
func RemoveDirectory(fileSystem vfs.FS, directory string) error {
	removedPath := directory + ".removed"
	if err := fileSystem.RemoveAll(removedPath); err != nil {
		return err
	}
	if err := fileSystem.Rename(directory, removedPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := SyncDirectory(fileSystem, fileSystem.PathDir(directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fileSystem.RemoveAll(removedPath)
}
