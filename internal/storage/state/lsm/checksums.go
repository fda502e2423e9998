package lsm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// VerifyChecksums reads every block of every table file. An error from throttle, which is called before each
// file, ends it. It must not run concurrently with Close.
func (db *DB) VerifyChecksums(throttle func() error) error {
	levels, err := db.pebble.SSTables()
	if err != nil {
		return classifyError(err)
	}
	for _, table := range slices.Concat(levels...) {
		if err := throttle(); err != nil {
			return err
		}
		path := db.options.FS.PathJoin(db.options.Directory, table.BackingSSTNum.String()+".sst")
		// Open refuses a missing file, so a compaction has replaced any that is missing here.
		if err := db.verifyTableFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("index file %s: %w", path, err)
		}
	}
	return nil
}

func (db *DB) verifyTableFile(path string) error {
	file, err := db.options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, db.pebbleOptions.MakeReaderOptions())
	if err != nil {
		return errors.Join(classifyError(err), readable.Close())
	}
	defer reader.Close()
	return classifyError(reader.ValidateBlockChecksums())
}
