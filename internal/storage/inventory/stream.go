package inventory

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const maxNameBytes = 255

func encodeFileHeader(name string, size int64) []byte {
	return canon.AppendUvarint(canon.AppendString(nil, name), uint64(size))
}

// NewStreamWriter returns a function that writes the input of ReadStream to output.
func NewStreamWriter(output io.Writer) AddFileFunc {
	return func(name string, content *io.SectionReader) error {
		_, err := output.Write(encodeFileHeader(name, content.Size()))
		if err == nil {
			_, err = io.CopyN(output, content, content.Size())
		}
		return err
	}
}

// ReadStream durably replaces directory with the files of a stream. checkFile, unless nil, can refuse each. After an error the
// directory can have some of them.
func ReadStream(input io.Reader, fileSystem vfs.FS, directory string, checkFile func(name string, size uint64) error) (err error) {
	stream := bufio.NewReader(input)
	var writes errgroup.Group // There is a small file for each sealed one, so they are synced in parallel.
	writes.SetLimit(maxConcurrentTransfers)
	defer func() { err = errors.Join(err, writes.Wait()) }()
	err = durable.RemoveDirectory(fileSystem, directory)
	for err == nil {
		if _, err := stream.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		name, size, headerErr := readFileHeader(stream)
		if err = headerErr; err == nil && checkFile != nil {
			err = checkFile(name, size)
		}
		if err == nil {
			err = durable.MakeDirectory(fileSystem, fileSystem.PathJoin(directory, path.Dir(name)))
		}
		if err == nil {
			err = receiveFile(stream, fileSystem, fileSystem.PathJoin(directory, name), size, &writes)
		}
	}
	return err
}

func readBytes(stream io.Reader, length uint64) ([]byte, error) {
	content := make([]byte, length)
	_, err := io.ReadFull(stream, content)
	return content, err
}

func readFileHeader(stream *bufio.Reader) (name string, size uint64, _ error) {
	nameLength, err := binary.ReadUvarint(stream)
	if err != nil || nameLength > maxNameBytes {
		return "", 0, errors.Join(err, fmt.Errorf("expected a file name of at most %d bytes", maxNameBytes))
	}
	encodedName, nameErr := readBytes(stream, nameLength)
	size, err = binary.ReadUvarint(stream)
	if err := errors.Join(nameErr, err); err != nil {
		return "", 0, err
	}
	if name = string(encodedName); !fs.ValidPath(name) || name == "." || size > math.MaxInt64 {
		return "", 0, fmt.Errorf("invalid file name=%q or size=%d", name, size)
	}
	return name, size, nil
}

func receiveFile(stream io.Reader, fileSystem vfs.FS, filePath string, size uint64, writes *errgroup.Group) error {
	if size >= minSeparateBytes {
		return durable.StreamFile(fileSystem, filePath, func(file io.Writer) error {
			_, err := io.CopyN(file, stream, int64(size))
			return err
		})
	}
	content, err := readBytes(stream, size)
	if err == nil {
		writes.Go(func() error { return durable.WriteFile(fileSystem, filePath, content) })
	}
	return err
}

// NewDirectoryWriter returns a function that writes each file below directory.
func NewDirectoryWriter(fileSystem vfs.FS, directory string) AddFileFunc {
	return func(name string, content *io.SectionReader) error {
		if err := durable.MakeDirectory(fileSystem, fileSystem.PathJoin(directory, path.Dir(name))); err != nil {
			return err
		}
		return durable.StreamFile(fileSystem, fileSystem.PathJoin(directory, name), func(file io.Writer) error {
			_, err := io.CopyN(file, content, content.Size())
			return err
		})
	}
}
