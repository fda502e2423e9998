package inventory

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/proof"
)

const maxConcurrentTransfers = 16

// Download durably replaces directory with the files of the inventory. After an error the directory can have some of them.
func (location *Location) Download(ctx context.Context, fileSystem vfs.FS, directory string) error {
	current, err := location.readManifest(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return ReadStream(&partReader{ctx: ctx, location: location, unrequested: current.partHashes}, fileSystem, directory, nil)
}

type fetchedPart struct {
	content []byte
	err     error
}

// partReader reads the stream, and requests parts ahead.
type partReader struct {
	ctx         context.Context
	location    *Location
	unrequested []proof.Hash
	requests    []chan fetchedPart
	current     fetchedPart
}

func (reader *partReader) Read(destination []byte) (int, error) {
	for len(reader.current.content) == 0 && reader.current.err == nil {
		for ; len(reader.unrequested) > 0 && len(reader.requests) < maxConcurrentTransfers; reader.unrequested = reader.unrequested[1:] {
			hash, result := reader.unrequested[0], make(chan fetchedPart, 1)
			reader.requests = append(reader.requests, result)
			go func() {
				content, err := reader.location.readPart(reader.ctx, hash)
				result <- fetchedPart{content, err}
			}()
		}
		if len(reader.requests) == 0 {
			return 0, io.EOF
		}
		reader.current, reader.requests = <-reader.requests[0], reader.requests[1:]
	}
	length := copy(destination, reader.current.content)
	reader.current.content = reader.current.content[length:]
	return length, reader.current.err
}
