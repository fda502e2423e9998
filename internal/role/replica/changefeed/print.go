package changefeed

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
)

const cursorSaveInterval = time.Second

// PrintChanges runs consumer and writes each change to output as a JSON line. If cursorPath is not empty,
// it resumes from that file and saves the cursor after the output that it covers: every second, and on
// return. So only a crash repeats changes, and none is ever skipped. Canceling ctx is an error unless
// consumer.IsFollowing.
func PrintChanges(ctx context.Context, consumer Consumer, output io.Writer, cursorPath string) error {
	if saved, err := os.ReadFile(cursorPath); err == nil {
		consumer.Cursor = strings.TrimSpace(string(saved))
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	buffered, saveTime := bufio.NewWriterSize(output, 64<<10), time.Now()
	saveCursor := func() error {
		saveTime = time.Now()
		if err := buffered.Flush(); err != nil || cursorPath == "" {
			return err
		} else if err := syncOutput(output); err != nil {
			return err
		}
		return durable.WriteFile(vfs.Default, cursorPath, []byte(consumer.Cursor+"\n"))
	}
	hasEvents, needsStartCursor := false, (consumer.Cursor == CursorNow || consumer.Cursor == CursorSnapshot) && cursorPath != ""
	consumer.HandleEvent = func(operation Operation, line []byte) error {
		if needsStartCursor {
			// The first progress event defines the first height. It is saved before any output, so a restart cannot redefine it.
			if operation != OperationProgress {
				return nil
			}
			progress, err := decodeEventHeader(line)
			if err != nil {
				return err
			}
			consumer.Cursor, needsStartCursor = progress.Cursor, false
			return saveCursor()
		}
		hasEvents = true
		if time.Since(saveTime) > cursorSaveInterval {
			if err := saveCursor(); err != nil {
				return err
			}
		}
		if operation == OperationProgress {
			return buffered.Flush()
		}
		if len(line) > buffered.Available() { // Each write to output ends at a line end, in case the process is killed.
			if err := buffered.Flush(); err != nil {
				return err
			}
		}
		_, err := buffered.Write(line)
		return err
	}
	err := consumer.Run(ctx)
	if errors.Is(err, context.Canceled) {
		err = nil
		if !consumer.IsFollowing {
			err = errors.New("interrupted before the end of the feed")
		}
	}
	if !hasEvents {
		return err
	}
	return cmp.Or(saveCursor(), err)
}

// syncOutput makes output durable if it is a regular file.
func syncOutput(output io.Writer) error {
	file, isFile := output.(interface {
		Stat() (os.FileInfo, error)
		Sync() error
	})
	if !isFile {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}
