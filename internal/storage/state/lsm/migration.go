package lsm

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// Releases up to 2eb96b3 kept the spaces in a Pebble database. A file replaces its directory, so that such a release
// refuses the state instead of taking it for an empty one.
const pebblePlaceholder = "The indexes have moved to another directory, in a format that releases up to 2eb96b3 do not read.\n"

// ConvertValue turns the value that an entry of space had in Pebble into the entry's Version and Value.
type ConvertValue func(space Space, entry *sortedrun.Entry) error

// OpenMigrated is Open, after moving the content of the Pebble database at pebblePath, if there is one, to
// options.Directory. Until that database is deleted, it is the only valid copy.
func OpenMigrated(options Options, pebblePath string, convert ConvertValue) (*DB, error) {
	fileSystem := options.FS
	info, err := fileSystem.Stat(pebblePath)
	if err == nil && !info.IsDir() {
		if _, err := fileSystem.Stat(fileSystem.PathJoin(options.Directory, manifestName)); errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: %s has no file %q", appendfile.ErrCorrupt, options.Directory, manifestName)
		}
		return Open(options)
	} else if err == nil {
		if err = copyFromPebble(options, pebblePath, convert); err != nil {
			return nil, fmt.Errorf("migrate %s: %w", pebblePath, err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	db, err := Open(options)
	if err != nil {
		return nil, err
	}
	if err = durable.RemoveDirectory(fileSystem, pebblePath); err == nil {
		err = durable.WriteFile(fileSystem, pebblePath, []byte(pebblePlaceholder))
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

func copyFromPebble(options Options, pebblePath string, convert ConvertValue) (err error) {
	fileSystem := options.FS
	lock, err := pebble.LockDirectory(pebblePath, fileSystem)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	source, err := pebble.Open(pebblePath, &pebble.Options{
		FS: fileSystem, Lock: lock, ReadOnly: true, Logger: pebbleLogger{options},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // The read returns the error.
	})
	if err != nil {
		return classifyPebbleError(err)
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	options.Logger.Info("converting the indexes of an earlier release", "directory", pebblePath, "bytes", source.Metrics().DiskSpaceUsage())
	if err := durable.RemoveDirectory(fileSystem, options.Directory); err != nil {
		return err
	}
	options.CanPause = nil
	db, err := Open(options)
	if err != nil {
		return err
	}
	if err := errors.Join(db.Load(func(writer *Writer) error { return copyEntries(source, writer, convert) }), db.Close()); err != nil {
		return err
	}
	// A scan builds the filters again if a crash loses them.
	if err := fileSystem.Rename(fileSystem.PathJoin(pebblePath, filterDirectoryName), db.getFilterPath("")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func copyEntries(source *pebble.DB, writer *Writer, convert ConvertValue) error {
	entries, err := source.NewIter(nil)
	if err != nil {
		return classifyPebbleError(err)
	}
	var entry sortedrun.Entry
	for isValid := entries.First(); isValid && err == nil; isValid = entries.Next() {
		key := entries.Key()
		if len(key) < len(Space{}) {
			err = fmt.Errorf("key=%x has no space", key)
			break
		}
		entry = sortedrun.Entry{Key: key[len(Space{}):]}
		if entry.Value, err = entries.ValueAndErr(); err == nil {
			err = convert(Space(key), &entry)
			writer.Put(Space(key), &entry)
		}
	}
	return classifyPebbleError(errors.Join(err, entries.Close()))
}

// classifyPebbleError reports every failure as corruption, except that of a system call. Pebble does not mark
// a missing or truncated file, or a manifest or options file that it cannot parse.
func classifyPebbleError(err error) error {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); err == nil || isSystemError && !errors.Is(errno, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", appendfile.ErrCorrupt, err)
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct{ options Options }

func (logger pebbleLogger) Infof(format string, arguments ...any) {
	logger.options.Logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (logger pebbleLogger) Errorf(format string, arguments ...any) {
	logger.options.Logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble calls it for a failed write, of which a read-only database makes none.
func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
