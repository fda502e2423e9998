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
// return. So only a crash repeats changes, and none is ever skipped.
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
		}
		return durable.WriteFile(vfs.Default, cursorPath, []byte(consumer.Cursor+"\n"))
	}
	hasEvents := false
	consumer.HandleEvent = func(operation Operation, line []byte) error {
		hasEvents = true
		if time.Since(saveTime) > cursorSaveInterval {
			if err := saveCursor(); err != nil {
				return err
			}
		}
		if operation == OperationProgress {
			return buffered.Flush()
		}
		_, err := buffered.Write(line)
		return err
	}
	err := consumer.Run(ctx)
	if !hasEvents {
		return err
	}
	return cmp.Or(saveCursor(), err)
}
